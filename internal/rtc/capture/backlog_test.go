package capture

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A speaker visits a standby twice, each time within a stall. An exact report in between makes the track converge.
func TestTheFirstFrameOfAStalledReturnIsNotTakenToHaveMetNoQueue(t *testing.T) {
	const flight, interval, ssrc = 40 * ms, 60 * ms, uint32(rtc.Video)
	ticks := func(captured time.Duration) uint32 { return uint32(rtc.H264.Ticks(clock.Time(captured))) }
	for _, stall := range []time.Duration{700 * ms, 4 * time.Second} {
		line, seq := newPipeline(), rtc.Seq(0)
		// visit sends the frames from one time to another, of which the link holds all until a third.
		visit := func(from, to, held time.Duration) (last time.Duration) {
			for captured := from; captured < to; captured += interval {
				seq, held, last = seq+1, held+ms, captured
				line.packet(epoch.Add(max(captured, held)+flight), rtc.Video, seq, ticks(captured))
				if unqueued := line.Unqueued(ssrc).Sub(epoch); unqueued > captured+flight+rttJitter {
					t.Fatalf("in a stall of %v, the frame from %v would have come at %v with no queue", stall, captured, unqueued)
				}
			}
			return last
		}
		visit(0, stall, stall)
		const reported = 8 * time.Second
		line.RTCP(epoch.Add(reported+flight), []Report{report(rtc.Video, epoch.Add(reported), ticks(reported))}, &ReceiverReport{RTT: 2 * flight})
		last := visit(15*time.Second, 23*time.Second, 15*time.Second+stall)
		if unqueued := line.Unqueued(ssrc).Sub(epoch); unqueued < last {
			t.Errorf("seconds after a stall of %v, the lag is still %v", stall, last+flight-unqueued)
		}
	}
}

// Each visit to a standby begins within a stall, and ends with it. Round trips narrow the bounds in between.
func TestASecondVisitWithinAStallIsNotTakenForPrompt(t *testing.T) {
	const delay, stall, frameTime = 40 * ms, 4 * time.Second, 66 * ms
	c := NewConnection(epoch, rtc.PCMU, 0)
	var seq rtc.Seq
	for _, began := range []time.Duration{time.Second, 16 * time.Second} {
		arrived := epoch.Add(began + stall + delay)
		for since := time.Duration(0); since < stall; since += frameTime {
			captured := epoch.Add(began + since)
			seq++
			c.Packet(arrived, rtc.Video, rtc.Header{SSRC: rtc.VideoSSRC, Seq: seq, Time: uint32(rtc.H264.Ticks(captured))}, false)
			if off := c.Unqueued(rtc.VideoSSRC).Sub(captured); off > delay+maxJump {
				t.Fatalf("in the visit from %v, a frame would have come %v after its capture even with no queue", began, off)
			}
		}
		c.tracks[rtc.Video].converged = true
	}
}
