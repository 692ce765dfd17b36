package member

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"kiteline.dev/kiteline/internal/clock"
)

const (
	// surveyInterval paces every step of a return. A step is a few small requests.
	surveyInterval = 100 * time.Millisecond
	// leaderlessLimit is how long a member goes without a leader before it asks
	// whether there can be one. It is time for a few rounds of election.
	leaderlessLimit = time.Second
	// complainEvery paces the log of a member that is kept waiting.
	complainEvery = 10 * time.Second
)

// life is the span in which a member has one identity: it waits, runs etcd at
// most once, and ends.
type life struct {
	id       uint64
	evidence evidence
	full     bool  // The disk had no space for etcd when the life began.
	etcd     *etcd // It is nil while the member waits.
}

func (l *life) leads() bool { return l != nil && l.etcd != nil && l.etcd.leads() }

func (l *life) standing(p pace) standing {
	if l.etcd == nil {
		return standing{ID: l.id, Waiting: true, Log: l.evidence.end, Damaged: l.evidence.damaged, Full: l.full}
	}
	s := standing{ID: l.id, CaughtUp: l.etcd.caughtUp(), Pace: p}
	if l.leads() {
		s.Roster = l.etcd.roster()
	}
	return s
}

// live runs one life of the member.
func (m *Member) live(ctx context.Context) {
	l := life{id: 1 + rand.Uint64N(math.MaxUint64), evidence: m.disk.examine()}
	if l.full = !m.reserves.suffice(l.evidence.dir); l.full {
		m.cfg.Log.Error("the ledger's member waits for disk space", "err", m.DiskFull())
	}
	m.life.Store(&l)
	defer m.life.Store(nil)

	e, err := m.wait(ctx, l)
	if err == nil {
		m.life.Store(&life{id: l.id, etcd: e})
		err = m.run(ctx, l.id, e)
		e.stop()
	}
	if ctx.Err() == nil {
		m.cfg.Log.Warn("the ledger's member starts over", "why", err)
		clock.Sleep(ctx, surveyInterval)
	}
}

// wait returns a running etcd, once this member is invited to join a leader or
// must found the cluster itself.
func (m *Member) wait(ctx context.Context, l life) (*etcd, error) {
	var before survey
	var obstacle error
	for complained := time.Now(); ctx.Err() == nil; clock.Sleep(ctx, surveyInterval) {
		s := m.survey(ctx)
		if full := !m.reserves.suffice(l.evidence.dir); full != l.full {
			// The members agree on a founder only because nothing that one reports changes within a life.
			return nil, errors.New("the free space on its disk has changed")
		} else if full {
			obstacle = m.DiskFull()
		} else if r := s.invitation(m.cfg.Self); r != nil {
			m.reserves.releaseToStart(l.evidence.dir)
			// Joining fails, with nothing started, if the roster has just changed.
			e, err := m.join(l.id, r)
			if err == nil {
				return e, nil
			}
			obstacle = err
		} else if s.founder(before) == m.cfg.Self {
			m.reserves.releaseToStart(l.evidence.dir)
			return m.found(l)
		}
		before = s
		if time.Since(complained) > complainEvery {
			complained = time.Now()
			m.complain(s, obstacle)
		}
	}
	return nil, ctx.Err()
}

func (m *Member) complain(s survey, obstacle error) {
	var silent, damaged, full []string
	for i, peer := range s {
		if peer.ID == 0 {
			silent = append(silent, m.cfg.Members[i])
		} else if peer.Damaged {
			damaged = append(damaged, m.cfg.Members[i])
		} else if peer.Full {
			full = append(full, m.cfg.Members[i])
		}
	}
	m.cfg.Log.Warn("the ledger waits for a leader, or else for all of its members; start the silent ones, on an empty disk if theirs is lost",
		"silent", silent, "damaged", damaged, "disk_full", full, "err", obstacle)
}

// run looks after a running etcd, and returns why it should stop.
func (m *Member) run(ctx context.Context, id uint64, e *etcd) error {
	if got := uint64(e.MemberID()); got != id {
		return fmt.Errorf("a peer that is behind took this member for %x, which it no longer is", got)
	}
	e.ResumeSending()
	led, committed := time.Now(), e.CommittedIndex()
	for ; ctx.Err() == nil; clock.Sleep(ctx, surveyInterval) {
		// A learner never forgets its leader, so the proof that there is one is a
		// commit or, when all is idle, the leader's own word.
		switch {
		case e.stopped():
			return fmt.Errorf("its identity %x was removed from the cluster", id)
		case e.CommittedIndex() > committed:
			led, committed = time.Now(), e.CommittedIndex()
		case time.Since(led) > leaderlessLimit/2:
			if s := m.survey(ctx); s.invitation(m.cfg.Self) != nil {
				led = time.Now()
			} else if time.Since(led) > leaderlessLimit && s.stranded(m.cfg.Self) {
				return fmt.Errorf("it has had no leader for %v, and will get none", time.Since(led).Round(time.Millisecond))
			}
		}
		if e.leads() {
			m.tend(ctx, e)
		}
		// Until it has caught up, a new etcd believes that every member votes.
		if !e.serving.Load() && e.caughtUp() && e.roster().trusts(m.cfg.Self, id) {
			if err := m.serve(e); err != nil {
				return err
			}
			m.disk.keepOnly(e.Cfg.DataDir)
			m.cfg.Log.Info("the ledger's member has caught up, and votes", "rev", e.KV().Rev())
		}
	}
	m.handOver(e)
	return ctx.Err()
}

// tend brings the leader's roster one step closer to the lives that the members
// are really in.
func (m *Member) tend(ctx context.Context, e *etcd) {
	r := e.roster()
	for i, peer := range m.survey(ctx) {
		if !e.leads() {
			return
		}
		if err := e.do(ctx, choreFor(r[i], peer), r[i].ID, peer.ID, m.peers[i]); err != nil {
			m.cfg.Log.Debug("a change of the ledger's members will be tried again", "member", m.cfg.Members[i], "err", err)
		}
	}
}

// handOver passes the lead, if this member has it, to a voter that answers, and
// forwards what clients send until they have turned there.
func (m *Member) handOver(e *etcd) {
	if !e.leads() {
		return
	}
	r := e.roster()
	for i, peer := range m.survey(context.Background()) {
		if i != m.cfg.Self && peer.ID != 0 && r.trusts(i, peer.ID) {
			e.passLead(peer.ID)
			time.Sleep(clientsTurn)
			return
		}
	}
}
