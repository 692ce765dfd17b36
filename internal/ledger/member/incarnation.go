package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/sys/retry"
)

const (
	// pollInterval paces every step of a return. A step is a few small requests.
	pollInterval = 100 * time.Millisecond
)

// A pacer spaces the steps of a return. A cold start has about ten, and every feed waits for it, so they follow each other quickly
// while they make progress. But a member that is kept waiting, or whose steps are slow, must not keep its peers busy.
type pacer struct {
	progressed time.Time // when a step last did, or zero
	woke       time.Time // when the present step was due
}

// pause waits for the next step.
func (p *pacer) pause(ctx context.Context) {
	wait := pollInterval
	if time.Since(p.progressed) < 2*ledger.MaxElection {
		wait = min(max(tick, 4*time.Since(p.woke)), pollInterval)
	}
	p.woke = time.Now().Add(wait)
	clock.Sleep(ctx, wait)
}

var errNotListed = errors.New("this node is not a member of the ledger, and serves the API only; `kiteline node add` makes it one")

// An incarnation is the span in which a member has one etcd ID: it waits, runs in at most one
// cluster, and ends. One goroutine owns it, and publishes copies in Member.current.
type incarnation struct {
	id   uint64
	list ledger.Members

	// While it waits:
	disk      contents
	full      bool // The disk had no space for etcd when the incarnation began.
	withdrawn uint64
	obstacle  string
	// Of the last bootstrap that failed without ending the incarnation:
	setback  error
	evidence *evidence
	triedIn  uint64 // The poll's fingerprint.
	triedAt  time.Time

	// While it runs:
	etcd    *etcd
	refused map[uint64]string
	cutOff  bool
}

func (in *incarnation) leads() bool { return in != nil && in.etcd != nil && in.etcd.leads() }

func (in *incarnation) voting() bool { return in != nil && in.etcd != nil && in.etcd.serving.Load() }

func (m *Member) publish(in incarnation) { m.current.Store(&in) }

func (m *Member) status(in *incarnation) status {
	if in == nil {
		return status{}
	}
	superblock := m.cfg.Superblock()
	s := status{ID: in.id, Members: in.list, HighWaterMark: superblock.HighWaterMark, Format: superblock.Format}
	if in.etcd == nil {
		s.Waiting, s.Log, s.Damaged, s.Full, s.Withdrawn = true, in.disk.end, in.disk.damaged, in.full, in.withdrawn
		s.Unbroken, s.Promised = in.disk.unbroken, m.promises.era()
		return s
	}
	s.CaughtUp, s.Voting, s.Latency = in.etcd.caughtUp(), in.voting(), *m.latency.Load()
	s.Sync, s.Leader, s.Backlog = time.Duration(m.synced.Load()), in.etcd.Lead(), in.etcd.backlog()
	s.CutOff, s.Unreached = in.cutOff && s.Leader == 0, m.streams.unreached(in.list.Addrs)
	if in.leads() {
		s.Roster, s.EtcdCluster, s.Refused = in.etcd.roster(), uint64(in.etcd.Cluster().ID()), in.refused
	}
	return s
}

// incarnate runs one incarnation of the member.
func (m *Member) incarnate(ctx context.Context) {
	in := incarnation{id: newID(), disk: m.disk.examine()}
	if in.list = in.disk.list; in.list.Version == 0 { // No list has been saved.
		in.list.Addrs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(in.list.Addrs, m.cfg.Seeds))))
	}
	if in.full = !m.reserves.suffice(in.disk.freshest); in.full {
		m.cfg.Log.Error("the ledger's member waits for disk space", "err", m.DiskFull())
	}
	m.promises.unseal()
	m.released.Store(false)
	m.holdPort()
	m.publish(in)
	defer m.current.Store(nil)

	e, list, err := m.wait(ctx, in)
	if err == nil {
		m.forced.set(nil)
		m.disk.keepOnly(in.disk.freshest, e.Cfg.DataDir)
		m.disk.written = []string{e.Cfg.DataDir}
		if in.disk.unbroken {
			m.disk.written = append(m.disk.written, in.disk.freshest)
		}
		err = m.run(ctx, incarnation{id: in.id, list: list, etcd: e})
		m.streams.reset(func(stream) bool { return true }) // One that is stuck would hold up the stop.
		if e.stop(); e.corrupt.Load() {
			m.disk.condemn(e.Cfg.DataDir)
		}
	}
	if ctx.Err() == nil {
		m.cfg.Log.Warn("the ledger's member starts over", "why", err)
		clock.Sleep(ctx, pollInterval)
	}
}

// wait returns a running etcd and its member list, once a leader invites this member or the
// member must bootstrap the cluster itself.
func (m *Member) wait(ctx context.Context, in incarnation) (*etcd, ledger.Members, error) {
	var before poll
	var removed bool
	pace := pacer{woke: time.Now()}
	report := obstacleLog{log: m.cfg.Log}
	for list := in.list; ctx.Err() == nil; pace.pause(ctx) {
		forced := m.forced.get()
		if forced != nil {
			list = *forced
		}
		p := m.pollWidely(ctx, list)
		if forced == nil {
			list = p.newestList(m.cfg.Self)
		}
		candidate, obstacle := p.candidate(before, forced != nil)
		if candidate == "" && forced == nil && time.Since(m.started) > fetch.PeerTimeout { // Members that start together are worth a moment.
			candidate = p.candidateOfMajority(before)
		}
		if p.fingerprint() != before.fingerprint() {
			pace.progressed = time.Now() // A member has come or gone.
		}
		before = p

		switch leader, invited := p.invitation(m.cfg.Self); {
		case m.reserves.suffice(in.disk.freshest) == in.full:
			// The members agree on a candidate only because what one reports of its disk never changes.
			return nil, list, errors.New("the free space on its disk has changed")
		case in.full:
			obstacle = m.DiskFull()
		case p.newerFormat() != nil:
			obstacle = p.newerFormat()
		case invited:
			m.reserves.releaseToStart(in.disk.freshest)
			// Joining fails, with nothing started, if the roster has just changed.
			var e *etcd
			if e, obstacle = m.joinWhileInvited(ctx, in.id, leader); errors.Is(obstacle, errLeaderGone) {
				return nil, list, obstacle
			} else if obstacle != nil {
				break
			}
			if uint64(e.MemberID()) != in.id || uint64(e.Cluster().ID()) != leader.EtcdCluster {
				e.stop()
				return nil, list, errors.New("etcd took its IDs from a leader that has been replaced")
			}
			return e, leader.Members, nil
		case p.refusal(m.cfg.Self) == idRemoved:
			return nil, list, errors.New(idRemoved)
		case p.refusal(m.cfg.Self) != "":
			obstacle = fmt.Errorf("the leader refuses this member: %s; nothing in %s has been changed; if that is the wrong disk, restart "+
				"this node on its own or on an empty one; if it is the right one, restart the other control nodes on theirs",
				p.refusal(m.cfg.Self), m.cfg.Dir)
		case p.claimed(m.cfg.Self, m.cfg.Seeds) != nil:
			obstacle = p.claimed(m.cfg.Self, m.cfg.Seeds)
		case p.starter(candidate) == m.cfg.Self && list.Version == p.list.Version && list.Cluster == p.list.Cluster && m.hasListened(list):
			if m.worthTrying(ctx, &in, p, candidate) {
				m.reserves.releaseToStart(in.disk.freshest)
				e, list, err := m.bootstrap(ctx, &in, p, candidate, forced != nil)
				if in.triedIn, in.triedAt = p.fingerprint(), time.Now(); !m.takeSetback(&in, candidate, err) {
					return e, list, err
				}
			}
			obstacle = both(obstacle, in.setback)
		case (in.disk.freshest != "" || in.disk.damaged) && !slices.Contains(list.WithJoining(), m.cfg.Self) && m.released.Swap(false):
			m.disk.keepOnly()
			return nil, list, errors.New("it serves the API only, and has deleted its old log")
		case !list.Has(m.cfg.Self) || removed && list.Version == in.list.Version:
			// When the members of the newer list go silent, the list on this disk is not news.
			obstacle, removed = errNotListed, list.Version > in.list.Version || removed
		case obstacle == nil && p.of[candidate].Full:
			obstacle = fmt.Errorf("%s has the freshest log, and no space on its disk to start from it", candidate)
		}
		in.obstacle = report.note(obstacle)
		m.publish(in)
	}
	return nil, in.list, ctx.Err()
}

// ReleaseLog says that the node serves the API only, and that the running ledger has just shown that it descends from the node's disk.
// The member then deletes its old log, which would keep the members from starting afresh if they lost their disks.
// ReleaseLog reports whether the disk has no log.
func (m *Member) ReleaseLog() (gone bool) {
	in := m.current.Load()
	gone = in != nil && in.etcd == nil && in.disk.freshest == "" && !in.disk.damaged
	m.released.Store(in != nil && in.etcd == nil && !gone)
	return gone
}

// worthTrying reports whether a bootstrap from the log of source may pass, though an earlier one has failed.
// Each copies the database, and so is not tried at every poll.
func (m *Member) worthTrying(ctx context.Context, in *incarnation, p poll, source string) bool {
	if in.triedIn != p.fingerprint() {
		in.evidence = nil
		return true
	}
	if errors.Is(in.setback, errUnproved) {
		in.setback = m.mayGoWithout(ctx, p, in.evidence, p.nextPromise(p.of[source].Log, in.id))
	}
	return in.setback == nil || !errors.Is(in.setback, errUnproved) && time.Since(in.triedAt) > retry.LogInterval
}

// takeSetback reports whether the incarnation goes on waiting after a bootstrap that ended with err.
func (m *Member) takeSetback(in *incarnation, source string, err error) bool {
	switch in.setback = err; {
	case errors.Is(err, errUnproved):
	case err == nil || errors.Is(err, errNewerList):
		return false
	case source != m.cfg.Self:
		m.promises.unseal()
		in.setback = fmt.Errorf("%s has the freshest log, and no space on its disk to start from it; nor could this member: %w", source, err)
	case errors.Is(err, errWithdrawn):
		m.cfg.Log.Warn("this member leaves the cold start to the others", "why", err)
		in.withdrawn, in.setback = in.triedIn, nil
	default:
		return false
	}
	return true
}

// both joins two errors, either of which may be nil, on one line.
func both(first, second error) error {
	if first == nil || second == nil {
		return cmp.Or(first, second)
	}
	return fmt.Errorf("%w; %w", first, second)
}

// hasListened reports whether the member may act on list although no other disk confirms it,
// because the list comes from --join or names this member alone. If the flag is wrong or the
// disk is old, the members of the real list are polling this address, and it takes them up to
// fetch.PeerTimeout to be heard.
func (m *Member) hasListened(list ledger.Members) bool {
	return list.Version > 0 && len(list.Addrs) > 1 || time.Since(m.started) > fetch.PeerTimeout
}

// An obstacleLog tells the operator what keeps a member waiting.
type obstacleLog struct {
	log      *slog.Logger
	obstacle string
	due      time.Time
}

// note logs an obstacle that has outlasted an ordinary return, and returns its text.
func (l *obstacleLog) note(obstacle error) string {
	text := ""
	if obstacle != nil {
		text = obstacle.Error()
	}
	switch now := time.Now(); {
	case text != l.obstacle:
		l.obstacle, l.due = text, now.Add(ledger.MaxElection)
	case text == "" || now.Before(l.due):
	case errors.Is(obstacle, errNotListed):
		l.log.Info(text)
		l.due = now.Add(math.MaxInt64) // It is no fault, and is said once.
	default:
		l.log.Warn("the ledger's member waits", "why", text)
		l.due = now.Add(retry.LogInterval)
	}
	return text
}

// run looks after a running etcd, and returns why it should stop.
func (m *Member) run(ctx context.Context, in incarnation) error {
	e := in.etcd
	m.publish(in)
	e.ResumeSending()
	led, committed, saved := time.Now(), e.CommittedIndex(), in.list.Version
	var outvoted time.Time // when too few voters last answered for an election
	var alone time.Time    // when too few members last answered for a cold start
	pace := pacer{led, led}
	for followed := led; ctx.Err() == nil; pace.pause(ctx) {
		if e.Leader() != 0 {
			followed = time.Now()
		}
		in.cutOff = time.Since(followed) > 2*ledger.MaxElection && (poll{in.list, m.contacts.recent()}).led()
		m.streams.reset(func(s stream) bool { return e.IsIDRemoved(s.reader) })
		// A learner never forgets its leader, so the proof that there is one is a
		// commit or, when all is idle, the leader's own word.
		switch {
		case e.stopped() || e.serving.Load() && !e.IsMemberExist(e.MemberID()):
			return fmt.Errorf("its ID %x was removed from the cluster", in.id)
		case e.corrupt.Load():
			m.handOver(e, in.list)
			return errCorrupt
		case e.CommittedIndex() > committed:
			led, committed = time.Now(), e.CommittedIndex()
			m.forced.set(nil)
		case time.Since(led) > ledger.MaxElection/2:
			p := m.pollWidely(ctx, in.list)
			// Voters that have just found each other again elect a leader sooner than they could start cold.
			electing := !p.led() && time.Since(outvoted) < 2*e.maxElection()
			if !p.canElect(e.roster()) {
				outvoted, electing = time.Now(), false
			}
			if len(p.present()) < p.list.Majority() {
				alone = time.Now()
			}
			// A member that answers again, and still runs, was paused or cut off. The others may be about to return too.
			returning := time.Since(alone) < e.maxElection() && len(p.where(func(s status) bool { return s.Waiting })) == 0
			overdue := time.Since(led) > m.electionWait(p, e) && !electing
			hopeless := func() bool { return p.stranded(m.cfg.Self) || !returning && p.blocksColdStart(m.cfg.Self, e) }
			if leader, invited := p.invitation(m.cfg.Self); invited && leader.EtcdCluster != uint64(e.Cluster().ID()) {
				return errors.New("the ledger has started anew while this member was joining it")
			} else if invited && m.forced.get() == nil {
				led = time.Now()
			} else if overdue && (hopeless() || m.forced.get() != nil) {
				return fmt.Errorf("it has had no leader for %v, and will get none", time.Since(led).Round(time.Millisecond))
			}
		}
		// Until it has caught up, a new etcd has no list, and believes that every member votes.
		caughtUp := e.caughtUp()
		if list, err := e.members(); err == nil && list.Version >= in.list.Version {
			if !slices.Equal(list.Addrs, in.list.Addrs) {
				m.cfg.Log.Info("the ledger's members have changed", "members", list.Addrs)
			}
			in.list = list
		}
		// A cold start finds the list in the log if it could not be saved.
		if saved != in.list.Version && m.disk.saveList(in.list) == nil {
			saved = in.list.Version
		}
		if len(in.list.Addrs) == 1 { // It has no peer whose loss would show that its disk is wrong.
			if err := m.pollWidely(ctx, in.list).claimed(m.cfg.Self, m.cfg.Seeds); err != nil {
				return err
			}
		}
		if e.leads() {
			refused, isolated := m.reconcile(ctx, e, in.list)
			if isolated {
				return errors.New("it leads, but a majority of the members cannot join it")
			}
			m.logRefusals(in.refused, refused)
			in.refused = refused
		}
		m.publish(in)
		r, mayBegin := e.roster(), !e.serving.Load() && caughtUp
		if mayBegin && r.votes(m.cfg.Self, in.id) && r.hasMajority(in.list) && e.commitsOnMajority() {
			if err := m.serve(e); err != nil {
				return err
			}
			pace.progressed = time.Time{}
			m.disk.keepOnly(e.Cfg.DataDir)
			m.promises.reserve()
			m.cfg.Log.Info("the ledger's member has caught up, and votes", "rev", e.KV().Rev())
		}
	}
	m.handOver(e, in.list)
	return ctx.Err()
}

// electionWait returns how long a member with no leader waits for an election before it may stop for a cold start. One round will do
// if some members are absent and the processes of all those have died, since none of them can then turn out to be only slow.
// So it will if all answer, and too few of them still have the vote that they had.
func (m *Member) electionWait(p poll, e *etcd) time.Duration {
	absent := p.where(status.silent)
	mayRun := func(addr string) bool { _, closed := m.streams.silence(addr); return !closed }
	outlived := e.serving.Load() && !p.canElect(e.roster())
	if len(absent) == 0 && !outlived || slices.ContainsFunc(absent, mayRun) {
		return e.maxElection()
	}
	return e.maxElection() / 2
}

// logRefusals logs the refusals that are new.
func (m *Member) logRefusals(before, now map[uint64]string) {
	for addr, s := range m.contacts.recent() {
		if now[s.ID] != "" && now[s.ID] != idRemoved && before[s.ID] == "" {
			m.cfg.Log.Warn("the ledger's leader refuses a member, whose own log says what to do", "member", addr, "why", now[s.ID])
		}
	}
}
