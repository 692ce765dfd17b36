package member

import (
	"reflect"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

func TestEtcdStillKeepsItsTickerWhereWeLookForIt(t *testing.T) {
	raft, _ := reflect.TypeFor[etcdserver.EtcdServer]().FieldByName("r")
	if ticker, _ := raft.Type.FieldByName("ticker"); ticker.Type != reflect.TypeFor[*time.Ticker]() {
		t.Fatalf("EtcdServer.r.ticker is a %v; update paceTicks", ticker.Type)
	}
}

func TestOnlyAStarvedMemberSlowsItsClock(t *testing.T) {
	const ms = time.Millisecond
	for lateness, want := range map[time.Duration]time.Duration{0: tick, 4 * ms: tick, 8 * ms: 3 * tick, time.Second: maxTickStretch * tick} {
		if got := tickFor(lateness); got != want {
			t.Errorf("a member that is %v late ticks every %v, want %v", lateness, got, want)
		}
	}
}

func TestRaftWaitsForASlowMemberOnlyIfItIsNeeded(t *testing.T) {
	const fsync = 200 * time.Millisecond
	voters, slow := rosterOf(enrolment{ID: 1}, enrolment{ID: 2}, enrolment{ID: 3}), status{ID: 3, Sync: fsync}
	if got := tickToAwait(pollOf(three, status{ID: 1}, status{ID: 2, Sync: time.Millisecond}, slow).reply("a", voters)); got != tick {
		t.Errorf("with a quick majority, a member ticks every %v", got)
	}
	if got := tickToAwait(pollOf(three, status{ID: 1}, status{}, slow).reply("a", voters)); electionTicks*got < 3*fsync {
		t.Errorf("an election that needs the slow member is given up after %v", electionTicks*got)
	}
}
