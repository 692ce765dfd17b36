package member

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// maxTickStretch keeps a starved leader's heartbeats well within an idle follower's election timeout.
const maxTickStretch = 4

// tickFor returns the period of Raft's clock on a member that has a leader, and whose work waits this long for a CPU.
//
// When all members are starved, the leader's heartbeats are late now and then, and an election would replace it with
// one that is no quicker, at the cost of every call in flight. So a member that is late itself is as much more patient.
// If only the leader is starved, the followers' clocks stay as they are.
func tickFor(lateness time.Duration) time.Duration {
	return min(max(tick, (wakeupsPerCommit*lateness).Truncate(tick)), maxTickStretch*tick)
}

// reply returns how long it takes until enough other voters have answered a message that they must
// first write to their disks. It is 0 if too few of them answer at all.
func (p poll) reply(self string, r roster) time.Duration {
	delays := []time.Duration{0}
	for addr, s := range p.of {
		if addr != self && r.votes(addr, s.ID) {
			delays = append(delays, s.rtt+s.Sync)
		}
	}
	if slices.Sort(delays); len(delays) < quorumOf(r.voters()) {
		return 0
	}
	return delays[quorumOf(r.voters())-1]
}

// tickToAwait returns the period of Raft's clock on a member whose majority takes this long to reply.
//
// A candidate gives up after an election timeout, and so does a leader that has heard from no majority. With one
// member dead, a slow or distant one must be waited for, and its answer may queue behind two earlier writes.
func tickToAwait(reply time.Duration) time.Duration {
	return min(max(tick, (4*reply/electionTicks).Truncate(tick/2)), maxTickStretch*tick)
}

// irreplaceable reports whether the leader answers, and so many members do not that no other could be elected without it.
// A quick election then gains nothing, and a short pause of any member would start one.
func (p poll) irreplaceable(leader uint64, self string, r roster) bool {
	answers := func(addr string) bool {
		return r.votes(addr, r[addr].ID) && (addr == self || r.votes(addr, p.of[addr].ID))
	}
	answering := count(p.list.Addrs, answers)
	leaderAnswers := slices.ContainsFunc(p.list.Addrs, func(addr string) bool { return r.votes(addr, leader) && answers(addr) })
	return leaderAnswers && answering < len(p.list.Addrs) && answering == quorumOf(r.voters())
}

// paceTicks sets the period of Raft's clock. A lack of CPU does not slow an election that is needed.
func (m *Member) paceTicks(in *incarnation) {
	e := in.etcd
	p, r := poll{in.list, m.contacts.latest()}, e.roster()
	period := tickToAwait(p.reply(m.cfg.Self, r))
	if leader := uint64(e.Leader()); p.irreplaceable(leader, m.cfg.Self, r) {
		period = maxTickStretch * tick
	} else if leader != 0 {
		period = max(period, tickFor(time.Duration(m.lateness.Load())))
	}
	e.pacing.Lock()
	defer e.pacing.Unlock()
	if e.tickPeriod != period && !e.stopped() {
		e.tickPeriod = period
		// etcd takes the period only at its start.
		(*unexported[*time.Ticker](e.EtcdServer, "r", "ticker")).Reset(period)
	}
}

// maxElection is time for a few rounds of election, at the present pace.
func (e *etcd) maxElection() time.Duration {
	e.pacing.Lock()
	defer e.pacing.Unlock()
	return ledger.MaxElection / tick * max(tick, e.tickPeriod)
}
