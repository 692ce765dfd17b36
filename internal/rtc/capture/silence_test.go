package capture

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestARoundTripBetweenTwoVisitsSaysNothingOfTheQueueThatBothMet(t *testing.T) {
	const start, queue, frame = clock.Time(1_800_000_000e9), time.Second, 20 * time.Millisecond
	c := NewConnection(start, rtc.PCMU, DefaultRTT)
	h := rtc.Header{SSRC: 1}
	for _, visit := range []clock.Time{start.Add(time.Second), start.Add(10 * time.Second)} {
		c.Answered(visit.Add(-frame), DefaultRTT)
		for captured := visit; captured.Sub(visit) < time.Second; captured = captured.Add(frame) {
			h.Seq, h.Time = h.Seq+1, uint32(rtc.PCMU.Ticks(captured))
			if _, b := c.Packet(captured.Add(queue), rtc.Audio, h, false); !b.Unbounded && b.Earliest() > captured {
				t.Fatalf("a packet is said to be at least %v newer than it is", b.Earliest().Sub(captured))
			}
		}
	}
}
