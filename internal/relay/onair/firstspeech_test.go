package onair

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// firstSpeechInAMute plays a speaker who is silent from their join until 10 s into a mute. It returns how many of their packets go to
// the quarantine. If lost is set, their first packet is rebuilt from the RED of their second, and a sender report has come before it.
func firstSpeechInAMute(t *testing.T, lost bool) (quarantined int) {
	r := &rig{T: t, now: start, stalled: true, forwarded: map[int64]bool{}, exits: map[int64]Departure{}, interim: map[int64]Departure{}}
	r.Conditions = Conditions{Timeline: new(Timeline), Transit: 2 * delay, HeardUpTo: room.Never}
	r.goOnAir(0, 0)
	r.run(2 * time.Second)
	r.mute()
	r.run(10 * time.Second)

	first := int64(r.now.Sub(start) / frameTime)
	r.run(3 * frameTime)
	if r.next = first; lost {
		p := trunk.Packet{Seq: first, Time: first * 160, Payload: make([]byte, 160)}
		p.Bounds = capture.Bounds{Capture: capturedAt(first), Error: delay}
		a := Arrival{SSRC: audioSSRC, Bounds: p.Bounds, Earliest: p.Earliest(), Gate: r.Gates[rtc.Audio], Repair: true, Connected: start}
		a.ByOpeningReport = p.Earliest()
		if r.Admit(r.now, &p, &a).Queued {
			r.entered++
		}
		r.arrive(first + 1)
		r.next += 2
	}
	r.stalled = false
	r.run(5 * time.Second)
	r.flush()
	r.expect(capturedAt(first+1), r.now.Add(-time.Second), ToNobody)
	for _, d := range r.exits {
		if d.Exit != ToQuarantine {
			t.Fatalf("a packet from the mute has taken exit %d", d.Exit)
		}
		quarantined++
	}
	return quarantined
}

func TestTheFirstSpeechOfAMutedSpeakerIsDropped(t *testing.T) {
	if n := firstSpeechInAMute(t, false); n > 0 {
		t.Errorf("%d packets are in the quarantine, though none was lost", n)
	}
	if n := firstSpeechInAMute(t, true); n > 0 {
		t.Errorf("%d packets are in the quarantine, since the first was lost", n)
	}
}
