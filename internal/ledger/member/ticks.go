package member

import (
	"reflect"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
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

// paceTicks sets the period of Raft's clock. Elections, once they are needed, run at full speed.
func (e *etcd) paceTicks(lateness time.Duration) {
	if e.Leader() == 0 {
		lateness = 0
	}
	if period := tickFor(lateness); time.Duration(e.tickPeriod.Swap(int64(period))) != period {
		raftTicker(e.EtcdServer).Reset(period)
	}
}

// raftTicker returns the ticker that drives a server's Raft. etcd takes its period only at the start, and
// does not export it. A test fails if a new version of etcd moves it.
func raftTicker(server *etcdserver.EtcdServer) *time.Ticker {
	return (*time.Ticker)(reflect.ValueOf(server).Elem().FieldByName("r").FieldByName("ticker").UnsafePointer())
}
