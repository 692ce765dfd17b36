package member

import (
	"context"
	"os"
	"path/filepath"
	"slices"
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
)

// pace is how long a commit would take if a member led, by its last few samples.
// It is zero until one has been taken.
type pace struct{ Fastest, Slowest time.Duration }

// successor returns a voter to which the leader, self, should hand over because
// its own disk or network is far slower, or -1. Raft replaces a leader that has
// stopped, but keeps one that only delays every commit.
func (s survey) successor(self int) int {
	own, r := s[self].Pace.Fastest, s[self].Roster
	if own < slowCommit || r == nil {
		return -1
	}
	for i, peer := range s {
		if peer.Pace != (pace{}) && peer.Pace.Slowest*slowerBy < own && r.trusts(i, peer.ID) {
			return i
		}
	}
	return -1
}

// keepPace keeps the member's pace current until ctx is done.
func (m *Member) keepPace(ctx context.Context) {
	f, err := os.Create(filepath.Join(m.cfg.Dir, "pace"))
	if err != nil {
		return // etcd will say what is wrong with the disk.
	}
	defer func() { _ = f.Close() }()
	var took [paceSamples]time.Duration
	for i := 0; ctx.Err() == nil; i++ {
		start := time.Now()
		if _, err := f.WriteAt([]byte{byte(i)}, 0); err == nil && f.Sync() == nil {
			synced := time.Since(start)
			took[i%paceSamples] = syncsPerCommit*synced + m.timeMajority(ctx)
			m.pace.Store(&pace{slices.Min(took[:]), slices.Max(took[:])})
		}
		clock.Sleep(ctx, paceInterval-time.Since(start))
	}
}

// timeMajority returns how long it takes to hear from enough members to commit,
// or to learn that they do not answer.
func (m *Member) timeMajority(ctx context.Context) time.Duration {
	start, answers := time.Now(), make(chan bool, len(m.peers))
	for i, addr := range m.peers {
		go func() { answers <- i == m.cfg.Self || m.ask(ctx, addr).ID != 0 }()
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
