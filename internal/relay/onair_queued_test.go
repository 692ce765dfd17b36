package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A mutedVisit is a muted speaker's visit to the standby, over a link that queues and keeps its order. The link loses ten packets of
// speech, which the speaker retransmits when the standby's NACKs reach them. The unmute follows the visit by a second.
type mutedVisit struct {
	up, down time.Duration // the link's queues
	drains   bool          // the link delivers all that it holds at once, one queue's length after the unmute
	goesOn   time.Duration // for how long the visit goes on after the loss
}

// leaked plays the visit, and returns how many packets of speech from under the mute are in the speaker's track.
func (v mutedVisit) leaked(t *testing.T) (packets int) {
	c := newCell(t)
	g := c.join(clean)
	s := (&show{cell: c, guest: g, audiences: []audience{{}}}).saved()
	var report func()
	report = func() { g.reportExactly(); c.after(500*ms, report) }
	c.after(100*ms, report)
	c.run(3 * time.Second)
	s.write(func() { c.change(room.Mute, g.id) })
	c.run(time.Second)

	muted, e := c.now, g.ends[standby]
	g.up.delay += v.up
	g.down.delay += v.down
	g.move(standby)
	c.run(time.Second)
	e.withheld = func(key rtc.Header) bool { return key.SSRC == rtc.AudioSSRC }
	c.run(200 * ms)
	e.withheld = nil
	c.run(v.goesOn)
	g.move(primary)
	c.run(time.Second)

	unmuted := c.now
	s.write(func() { c.change(room.Unmute, g.id) })
	if c.run(100 * ms); v.drains {
		g.up, g.down = clean, clean
		g.up.stalledTo, g.down.stalledTo = c.now.Add(v.up), c.now.Add(v.down)
	}
	c.run(2*v.up + v.down + 5*time.Second)
	return s.speechInTrack(muted, unmuted)
}

// speechInTrack ends the recording, and returns how many packets of speech from between two times are in the guest's track.
func (s *savedShow) speechInTrack(from, to clock.Time) (packets int) {
	s.cut(true)
	if len(s.inTrack) == 0 {
		s.Error("the track is empty")
	}
	for id, at := range s.guest.captured {
		if !id.video && from <= at && at < to && s.inTrack[id] != 0 {
			packets++
		}
	}
	return packets
}

func TestMutedSpeechThatIsRetransmittedToARelayThatItsSpeakerHasLeftStaysOffAir(t *testing.T) {
	t.Parallel()
	for name, visit := range map[string]mutedVisit{
		"with no queue":                    {},
		"with a later packet in the visit": {up: 2 * time.Second, drains: true, goesOn: 500 * ms},
		"after a queue has drained":        {up: 2 * time.Second, drains: true},
		"over 30 s after the unmute":       {up: 12 * time.Second, down: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if leaked := visit.leaked(t); leaked > 0 {
				t.Errorf("the track has %d packets from under the mute", leaked)
			}
		})
	}
}

// A muted speaker's last packets to the primary are lost. The speaker is unmuted at the standby, and returns after 3 s.
func TestMutedSpeechThatIsRetransmittedAtItsSpeakersReturnStaysOffAir(t *testing.T) {
	t.Parallel()
	const away = 3 * time.Second
	for name, tail := range map[string]struct {
		outage, slept time.Duration // the guest's timestamps stand still for slept
	}{
		"a guess repairs the loss":   {60 * ms, away},
		"the timestamps run on":      {200 * ms, 0},
		"the timestamps stand still": {200 * ms, away},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCell(t)
			g := c.join(clean)
			s := (&show{cell: c, guest: g, audiences: []audience{{}}}).saved()
			var report func()
			report = func() { g.reportExactly(); c.after(time.Second, report) }
			c.after(100*ms, report)
			c.run(3 * time.Second)
			s.write(func() { c.change(room.Mute, g.id) })
			muted, e := c.now, g.ends[primary]
			c.run(2 * time.Second)

			e.withheld = func(key rtc.Header) bool { return key.SSRC == rtc.AudioSSRC }
			c.run(tail.outage)
			e.withheld = nil
			g.move(standby)
			c.run(away / 2)
			unmuted := c.now
			s.write(func() { c.change(room.Unmute, g.id) })
			c.run(away / 2)
			g.slept = tail.slept
			g.move(primary)
			c.run(8 * time.Second)

			if leaked := s.speechInTrack(muted, unmuted); leaked > 0 {
				t.Errorf("the track has %d packets from under the mute", leaked)
			}
		})
	}
}
