package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A client finds its nearest site by probing relays with STUN. Anybody may send a probe, from any forged address. So a loop answers at most
// 5,000 a second, and none in a cell without far relays.
const (
	probePace  = 200 * time.Microsecond
	probeBurst = 500 * probePace
)

// answerProbe answers a datagram from an address that has no connection, if it is a probe.
func (c *core) answerProbe(now clock.Time, d rtc.Datagram) count {
	if !c.probed || !c.probeLimit.take(now, probePace, probeBurst) {
		return countGarbage
	}
	answer, ok := rtc.AnswerProbe(d.Data)
	if !ok {
		return countGarbage
	}
	c.outbox.SendPlain(d.Addr, answer)
	return countReceived
}
