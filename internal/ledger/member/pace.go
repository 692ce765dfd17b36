package member

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
)

const (
	// A member is timed a few times over, so that one slow sample means nothing.
	paceSamples  = 3
	paceInterval = 200 * time.Millisecond
	// A commit waits for about this many of the leader's syncs, and for one round
	// trip to a majority.
	syncsPerCommit = 3
	// slowCommit is where a leader starts to show in the feed's delay.
	slowCommit = 75 * time.Millisecond
	// Members of one kind, in one place and under one load, differ by less than this.
	slowerBy = 4
	// answerLife is how long a member's pace is believed. It outlasts the samples that find the leader slow.
	answerLife = 2 * time.Second
)

// pace is how long a commit would take if a member led, by its last few samples.
// It is zero until one has been taken.
type pace struct{ Fastest, Slowest time.Duration }

// outruns reports whether another member is slow, and this one far quicker.
func (p pace) outruns(other pace) bool {
	return p != (pace{}) && other.Fastest >= slowCommit && p.Slowest*slowerBy < other.Fastest
}

// successor returns a voter to which the leader, self, should hand over because
// its own disk or network is far slower, or -1. Raft replaces a leader that has
// stopped, but keeps one that only delays every commit.
func (s survey) successor(self int) int {
	r := s[self].Roster
	for i, peer := range s {
		if r != nil && peer.Pace.outruns(s[self].Pace) && r.trusts(i, peer.ID) {
			return i
		}
	}
	return -1
}

// A sample is one timing of a member.
type sample struct {
	synced time.Duration
	asked  time.Time
	heard  atomic.Pointer[time.Duration] // How long a majority took to answer, once it has.
}

// took returns how long a commit would have taken, or the least that it can yet take.
func (s *sample) took() time.Duration {
	if heard := s.heard.Load(); heard != nil {
		return syncsPerCommit*s.synced + *heard
	}
	return syncsPerCommit*s.synced + time.Since(s.asked)
}

// keepPace keeps the member's pace current until ctx is done, and gives up the lead
// if it is holding the others back. It waits for no answer, since on a link that is
// choked each would take as long as all the samples should.
func (m *Member) keepPace(ctx context.Context) {
	open := func() (*os.File, error) {
		return os.OpenFile(filepath.Join(m.cfg.Dir, "pace"), os.O_WRONLY|os.O_CREATE, 0o600)
	}
	f, err := open()
	for ; err != nil; f, err = open() { // etcd will say what is wrong with the disk, which may only be full.
		if !clock.Sleep(ctx, paceInterval) {
			return
		}
	}
	defer func() { _ = f.Close() }()
	var samples []*sample
	for i := 0; ctx.Err() == nil; i++ {
		start := time.Now()
		if _, err := f.WriteAt([]byte{byte(i)}, 0); err != nil || f.Sync() != nil {
			clock.Sleep(ctx, paceInterval)
			continue
		}
		s := &sample{synced: time.Since(start), asked: time.Now()}
		go func() { s.heard.Store(new(m.timeMajority(ctx))) }()
		clock.Sleep(ctx, paceInterval-time.Since(start))

		samples = append(samples[max(0, len(samples)+1-paceSamples):], s)
		var took [paceSamples]time.Duration
		for i, s := range samples {
			took[i] = s.took()
		}
		m.setPace(pace{slices.Min(took[:]), slices.Max(took[:])})
		if l := m.life.Load(); l.leads() && m.stepAside(ctx, l) {
			samples = nil
		}
	}
}

// lastSaid returns what the others have lately said. A member with a bad link may hear no more of them.
func (m *Member) lastSaid() survey {
	s := make(survey, len(m.peers))
	for i := range s {
		if last := m.answers[i].Load(); last != nil && time.Since(last.at) < answerLife {
			s[i] = last.standing
		}
	}
	return s
}

// setPace records the member's pace, and whether another outruns it.
func (m *Member) setPace(own pace) {
	m.pace.Store(&own)
	if slices.ContainsFunc(m.lastSaid(), func(peer standing) bool { return peer.Pace.outruns(own) }) {
		m.outrunAt.Store(new(time.Now()))
	}
}

// Outrun reports whether this member's disk or network has lately been slow, and another's
// far quicker. That outlasts a handover, in which the member takes no samples.
func (m *Member) Outrun() bool {
	at := m.outrunAt.Load()
	return at != nil && time.Since(*at) < answerLife
}

// stepAside has a far quicker member lead, and reports whether there was one.
func (m *Member) stepAside(ctx context.Context, l *life) bool {
	s := m.lastSaid()
	s[m.cfg.Self] = l.standing(*m.pace.Load())
	i := s.successor(m.cfg.Self)
	if i < 0 {
		return false
	}
	m.cfg.Log.Warn("the ledger's leader hands over because its disk or its network is slow", "commit", s[m.cfg.Self].Pace.Fastest, "to", m.cfg.Members[i])
	if l.etcd.passLead(s[i].ID); l.leads() {
		// The handover is stuck behind all that the link has not yet carried. We drop
		// that, and fall silent until the others have held an election.
		l.etcd.PauseSending()
		m.streams.resetAll()
		clock.Sleep(ctx, passTimeout)
		l.etcd.ResumeSending()
	}
	return true
}

// timeMajority returns how long it takes to hear from enough members to commit,
// or to learn that they do not answer.
func (m *Member) timeMajority(ctx context.Context) time.Duration {
	start, answers := time.Now(), make(chan bool, len(m.peers))
	for i := range m.peers {
		go func() { answers <- i == m.cfg.Self || m.ask(ctx, i).ID != 0 }()
	}
	needed := majority(len(m.peers))
	for range m.peers {
		if <-answers {
			needed--
		}
		if needed == 0 {
			return time.Since(start)
		}
	}
	return askTimeout
}
