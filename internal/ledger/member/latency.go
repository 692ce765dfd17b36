package member

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const (
	// A member's latency is taken over a few samples, so that one slow sample means nothing.
	latencySamples = 3
	sampleInterval = 200 * time.Millisecond
	// A commit waits for about this many of the leader's fsyncs, and for one RTT to a majority.
	syncsPerCommit = 3
	// It also waits for the leader's scheduler about this many times.
	wakeupsPerCommit = 8
	// slowCommit is the commit latency at which a leader starts to show in the feed's delay.
	slowCommit = 75 * time.Millisecond
	// Members of one kind, in one place and under one load, differ by less than this factor.
	slowerBy = 4
)

// latency is how long a commit would take if a member led, by its last few samples.
// It is zero until one has been taken.
type latency struct{ Fastest, Slowest time.Duration }

// estimate returns a member's latency, given how long each sample took and how long its process then waited for a CPU.
//
// Leading doubles a member's work, and the wait of one that is short of CPU would grow by more than that. Without the
// allowance for it, starved members would pass the lead round and round, as each follower looks quicker than its leader.
func estimate(took, lateness [latencySamples]time.Duration) latency {
	return latency{
		Fastest: slices.Min(took[:]) + wakeupsPerCommit*slices.Min(lateness[:]),
		Slowest: slices.Max(took[:]) + slowerBy*wakeupsPerCommit*lateness[latencySamples-1],
	}
}

// SetLateness tells the member how long ready work has lately waited for a CPU in its process.
func (m *Member) SetLateness(d time.Duration) {
	m.lateness.Store(int64(d))
	if in := m.current.Load(); in.voting() {
		m.paceTicks(in)
	}
}

// farBelow reports whether another member is slow, and this one far quicker.
func (l latency) farBelow(other latency) bool {
	return l != (latency{}) && other.Fastest >= slowCommit && l.Slowest*slowerBy < other.Fastest
}

// successor returns a voter to which the leader, self, should hand over because
// its own disk, network or CPU is far slower, or "". Raft replaces a leader that has
// stopped, but keeps one that only delays every commit.
func (p poll) successor(self string) string {
	own := p.of[self]
	for _, addr := range p.list.Addrs {
		peer := p.of[addr]
		follows := peer.Leader == own.ID // The last answer of the leader before may still be fresh.
		canLead := own.Roster.votes(addr, peer.ID) && own.Roster.hasMajority(p.list)
		if follows && addr != p.list.Leaving && peer.Latency.farBelow(own.Latency) && canLead {
			return addr
		}
	}
	return ""
}

// dispensable reports whether the voters that successor reaches could elect it without the leader, self.
func (p poll) dispensable(self, successor string) bool {
	r := p.of[self].Roster
	return count(p.list.Addrs, func(addr string) bool {
		return addr != self && r.votes(addr, r[addr].ID) && !slices.Contains(p.of[successor].Unreached, addr)
	}) >= quorumOf(r.voters())
}

// A sample is one timing of a member.
type sample struct {
	synced   time.Duration
	lateness time.Duration
	asked    time.Time
	heard    atomic.Pointer[time.Duration] // How long a majority took to answer, once it has.
}

// took returns how long a commit would have taken, or the least that it can yet take.
func (s *sample) took() time.Duration {
	if heard := s.heard.Load(); heard != nil {
		return syncsPerCommit*s.synced + *heard
	}
	return syncsPerCommit*s.synced + time.Since(s.asked)
}

// measureLatency keeps the latency of a running member current until ctx is done, and gives
// up the lead if the member is holding the others back. It waits for no answer, since on a
// congested link each would take as long as all the samples should.
func (m *Member) measureLatency(ctx context.Context) {
	var samples []*sample
	for ctx.Err() == nil {
		start, in := time.Now(), m.current.Load()
		// etcd will say what is wrong with a disk that cannot sync, which may only be full.
		own := in != nil && (in.etcd != nil || in.disk.unbroken)
		if m.probe.syncOneByte(own) != nil || !own || in.etcd == nil {
			clock.Sleep(ctx, sampleInterval)
			continue
		}
		s := &sample{synced: time.Since(start), lateness: time.Duration(m.lateness.Load()), asked: time.Now()}
		m.synced.Store(int64(s.synced))
		go func() { s.heard.Store(new(m.timeMajority(ctx, in.list, in.etcd.roster()))) }()
		m.paceTicks(in)
		if !in.voting() { // There may be no majority to time yet.
			samples = nil
			m.latency.Store(&latency{})
			clock.Sleep(ctx, sampleInterval)
			continue
		}
		clock.Sleep(ctx, sampleInterval-time.Since(start))

		samples = append(samples[max(0, len(samples)+1-latencySamples):], s)
		var took, lateness [latencySamples]time.Duration
		for i, s := range samples {
			took[i], lateness[i] = s.took(), s.lateness
		}
		m.latency.Store(new(estimate(took, lateness)))
		if in := m.current.Load(); in.leads() && m.stepAside(ctx, in) {
			samples = nil
		}
	}
}

// stepAside has a far quicker member lead, and reports whether there was one.
func (m *Member) stepAside(ctx context.Context, in *incarnation) bool {
	p := poll{in.list, m.contacts.latest()}
	p.of[m.cfg.Self] = m.status(in)
	to := p.successor(m.cfg.Self)
	if to == "" {
		return false
	}
	m.cfg.Log.Warn("the ledger's leader hands over because its disk, its network or its CPU is slow",
		"commit", p.of[m.cfg.Self].Latency.Fastest, "to", to)
	if in.etcd.passLead(p.of[to].ID); in.leads() && p.dispensable(m.cfg.Self, to) {
		// The handover is stuck behind all that the link has not yet carried. We drop
		// that, and fall silent until the others have held an election.
		in.etcd.PauseSending()
		m.streams.reset(func(stream) bool { return true })
		clock.Sleep(ctx, passTimeout)
		in.etcd.ResumeSending()
	}
	return true
}

// timeMajority returns how long it takes to hear from enough voters to commit,
// or to learn that they do not answer.
func (m *Member) timeMajority(ctx context.Context, list ledger.Members, r roster) time.Duration {
	start, answers := time.Now(), make(chan bool, len(list.Addrs))
	for _, addr := range list.Addrs {
		go func() { answers <- r.votes(addr, m.ask(ctx, addr).ID) }()
	}
	needed := list.Majority()
	for range list.Addrs {
		if <-answers {
			needed--
		}
		if needed == 0 {
			return time.Since(start)
		}
	}
	return fetch.PeerTimeout
}
