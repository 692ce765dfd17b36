package check

import (
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

func TestOneMachineThatLagsIsNoticedAmongMany(t *testing.T) {
	s := &scenario.Scenario{Duration: time.Minute}
	machine := func(late int) Tallies {
		var lag record.Histogram
		for i := range 100 {
			if i < late {
				lag.Add(50 * time.Millisecond)
			} else {
				lag.Add(time.Millisecond)
			}
		}
		own := NewTallies(s, 1)
		own[0].AddLag(lag)
		return own
	}
	nowhere := func(int, string) bool { return false }
	all := machine(5)
	if _, _, invalid := all.Shard(nowhere); len(invalid) != 1 {
		t.Errorf("a machine that woke late 5 times in 100 was judged %q", invalid)
	}
	for range 9 {
		all.Add(machine(0))
	}
	if _, _, invalid := all.Shard(nowhere); len(invalid) != 0 {
		t.Errorf("ten machines together hide it, but were judged %q", invalid)
	}
}

func TestAShardTellsHowLongItsRelaysWereLocal(t *testing.T) {
	own := NewTallies(&scenario.Scenario{Duration: 40 * time.Second}, 1)
	relays := []record.Visit{{At: -sec(9), Node: "relay-1"}, {At: sec(10), Node: "relay-2"}, {At: sec(20), Node: "relay-1"}}
	own[0].sums.Rooms = []*roomTally{{Name: "talk-0", Closed: sec(42), Placement: record.Placement{Relays: relays}}}
	if figures, _, _ := own.Shard(func(_ int, relay string) bool { return relay == "relay-1" }); figures.Local != 0.75 {
		t.Errorf("the relay was local for %v of the time, want 0.75", figures.Local)
	}
}

func TestEveryBreachCanBeListed(t *testing.T) {
	s := loadSample(t)
	for at := 3.0; at < 27; at += 3 {
		partAt(s.quiet, sec(at)).Flaw = "planted"
	}
	var list strings.Builder
	if err := s.judge(t).WriteBreaches(&list); err != nil {
		t.Fatal(err)
	}
	if got := strings.Count(list.String(), "planted"); got != 8 {
		t.Errorf("%d of 8 breaches in one room are listed:\n%s", got, &list)
	}
}
