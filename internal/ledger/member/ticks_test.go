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
		t.Fatalf("EtcdServer.r.ticker is a %v; update raftTicker", ticker.Type)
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
