package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

func TestALoopReportsTheShareOfItsPacketsThatLeftLate(t *testing.T) {
	for name, c := range map[string]struct {
		step, stall, backlog time.Duration
		withheldRooms        float64
		least, most          int
	}{
		"all is well":                 {step: 5 * ms},
		"bursts of steal":             {step: 45 * ms},
		"one stall":                   {step: 5 * ms, stall: 300 * ms, least: 15, most: 20},
		"a backlog that lasts":        {step: 50 * ms, backlog: 200 * ms, least: 95, most: 100},
		"a fifth of rooms lose video": {step: 20 * ms, withheldRooms: 0.2, least: 19, most: 20},
	} {
		var m latenessMeter
		now, reported, last, most := epoch, epoch, time.Duration(0), 0
		for i := 0; now.Sub(epoch) < 5*time.Second; i++ {
			took := c.step
			if i == 400 {
				took += c.stall
			}
			if now.Sub(reported) >= heartbeat.Interval(ledger.Relay) {
				m.report(c.withheldRooms)
				reported = now
			}
			m.nextStep.Store(int64(now.Add(c.step)))
			most = max(most, m.lateShare(now))
			m.observe(last+c.backlog, took)
			now, last = now.Add(took), took
		}
		if most < c.least || most > c.most {
			t.Errorf("%s: up to %d%% were late", name, most)
		}
		if c.stall > 0 && m.lateShare(now) != 0 {
			t.Errorf("%s: seconds later, %d%% are still late", name, m.lateShare(now))
		}
		if stuck := m.lateShare(now.Add(600 * ms)); stuck < 49 {
			t.Errorf("%s: a loop that has then been stuck for 600 ms says that %d%% are late", name, stuck)
		}
	}
}
