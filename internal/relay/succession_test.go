package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

// isServed runs on for a moment, and reports whether the subscriber got packets meanwhile.
func (t *testSubscriber) isServed() bool {
	t.relay.cell.run(200 * ms)
	had := len(t.got)
	t.relay.cell.run(200 * ms)
	return len(t.got) > had
}

func (c *cell) nameMixer(epoch uint64) {
	c.mixerEpoch = epoch
	c.announce()
}

func TestOnlyAMixerThatTheLedgerNamesEndsTheExportToEarlierOnes(t *testing.T) {
	for name, test := range map[string]struct {
		named  uint64
		epochs []uint64
		served []bool
	}{
		"a takeover":                          {5, []uint64{2, 5}, []bool{false, true}},
		"a paused mixer comes back":           {5, []uint64{5, 2}, []bool{true, false}},
		"the successor has not claimed":       {5, []uint64{2}, []bool{true}},
		"the relay has not heard of it":       {2, []uint64{2, 5}, []bool{true, true}},
		"a mixer from before a rollback":      {3, []uint64{3, 9}, []bool{true, true}},
		"a relay from before a rollback":      {9, []uint64{3, 4}, []bool{true, true}},
		"the ledger names no mixer":           {0, []uint64{2, 5}, []bool{true, true}},
		"another relay subscribes beside one": {5, []uint64{0, 5}, []bool{true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := start(t, clean)
			c.nameMixer(test.named)
			var mixers []*testSubscriber
			for _, epoch := range test.epochs {
				mixers = append(mixers, c.relays[primary].subscribe(trunk.Request{Epoch: epoch}, c.now))
				c.run(100 * ms)
			}
			for i, m := range mixers {
				if served := m.isServed(); served != test.served[i] {
					t.Errorf("the subscriber of epoch %d is served: %v", test.epochs[i], served)
				}
			}
		})
	}
}

func TestASuspendedMixerIsToldOfNoProgressAndMissesNothingIfItsSuccessorLeaves(t *testing.T) {
	c, guests := start(t, clean, clean)
	r, since := c.relays[primary], c.now
	first := r.subscribe(trunk.Request{Epoch: 2}, since)
	c.run(500 * ms)
	second := r.subscribe(trunk.Request{Epoch: 5, Wants: trunk.Wants{{Layers: 1}}}, since)
	c.nameMixer(5)
	succeeded := c.now
	c.run(time.Second)
	if first.reached == 0 || first.reached > succeeded.Add(exportEvery) {
		t.Errorf("the suspended mixer's watermark stands at %v from its succession", first.reached.Sub(succeeded))
	}
	first.Want(trunk.Wants{})
	if c.run(100 * ms); r.core.rooms[0].mixerWants == (trunk.Wants{}) {
		t.Error("a suspended mixer has chosen the room's layers")
	}
	second.Close()
	if !first.isServed() {
		t.Fatal("the first mixer is not served again")
	}
	got := map[receivedPacket]bool{}
	var once []receivedPacket
	for _, p := range first.got {
		if !got[p] {
			got[p], once = true, append(once, p)
		}
	}
	expectReceived(c, once, since, c.now.Add(-200*ms), 10*ms, guests...)
}
