package e2e

import (
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

// An fecTrap loses the first packet of some of the frames that have FEC, and its retransmissions. It goes by the RTP
// headers, which SRTP leaves in the clear. Once it has damaged enough frames it lets no more video through.
type fecTrap struct {
	mu               sync.Mutex
	frames           map[frameKey]*trappedFrame // nil until the trap is set
	protected, whole int                        // how many frames had FEC, and how many were sent whole
}

type frameKey struct {
	slot int
	time uint32
}

type trappedFrame struct{ protected, damaged bool }

const trapEvery, trapFrames = 8, 30

func (f *fecTrap) done() bool { return f.protected >= trapEvery*trapFrames }

func (f *fecTrap) enter(datagram []byte) (arrives func() bool) {
	always, never := func() bool { return true }, func() bool { return false }
	if rtc.Classify(datagram) != rtc.RTP {
		return always
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	ssrc, timestamp := binary.BigEndian.Uint32(datagram[8:]), binary.BigEndian.Uint32(datagram[4:])
	if slot, ok := rtc.SlotOfRepair(ssrc); ok {
		switch frame := f.frames[frameKey{slot, timestamp}]; {
		case ssrc == rtc.SlotRTXSSRC(slot) && f.done():
			return never
		case frame == nil:
		case ssrc == rtc.SlotRTXSSRC(slot) && frame.damaged:
			return never
		case ssrc == rtc.SlotFECSSRC(slot) && !frame.protected && !f.done():
			f.protected++
			frame.protected, frame.damaged = true, f.protected%trapEvery == 0
		}
		return always
	}
	slot, kind, _ := rtc.SlotOf(ssrc)
	switch {
	case kind == rtc.Audio && datagram[3]%8 == 0: // The relay sends FEC only on a link that shows loss.
		return never
	case kind == rtc.Audio || f.frames == nil:
		return always
	case f.done():
		return never
	case datagram[1]>>7 == 1: // the marker
		f.whole++
	}
	if f.frames[frameKey{slot, timestamp}] != nil {
		return always
	}
	frame := new(trappedFrame)
	f.frames[frameKey{slot, timestamp}] = frame
	return func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return !frame.damaged
	}
}

// The RTT is too long for retransmissions, so the relay sends FEC.
//
//e2e:cores 4
func TestChromiumRecoversVideoFromFEC(t *testing.T) {
	t.Parallel()
	recoverFromFEC(t, new(fecTrap), trapFrames*3/2)
}

// The slots' opening GOPs count too.
//
//e2e:cores 3
func TestChromiumRecoversVideoFromFECFromTheJoinOn(t *testing.T) {
	recoverFromFEC(t, &fecTrap{frames: map[frameKey]*trappedFrame{}}, 2*trapFrames)
}

// recoverFromFEC fails if a Chromium behind a trap lacks so many frames. A trap that is not set is set once the slots have opened.
func recoverFromFEC(t *testing.T, trap *fecTrap, allowance int) {
	c, set := startCell(t), trap.frames != nil
	link := c.newNetwork(scenario.Link{Delay: 100 * time.Millisecond}, 1)
	link.downlink = trap.enter
	b := c.joinWith(c.through(link, false), must(c.operator.Invite(t.Context(), c.demo)).Token)
	const received = `(await inbound("video")).reduce((sum, s) => sum + s.framesReceived, 0)`
	var before, sent int
	if !set {
		b.until(`(await inbound("video")).filter((s) => s.keyFramesDecoded >= 3).length == 4`)
		trap.mu.Lock()
		trap.frames = map[frameKey]*trappedFrame{}
		trap.mu.Unlock()
		before = eval[int](b, "return "+received)
	}
	eventually(t, "enough frames with FEC", func() bool {
		trap.mu.Lock()
		defer trap.mu.Unlock()
		sent = trap.whole
		return trap.done()
	})
	// A frame that is not recovered takes with it all those up to the next keyframe, which are 15 on average.
	b.until(received+" > %d", before+sent-allowance)
	t.Logf("of %d frames, %d were received", sent, eval[int](b, "return "+received)-before)
}
