package room

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAVideoMuteLetsOutNoPictureFromUnderAnEarlierPause(t *testing.T) {
	at := func(ms int) clock.Time { return clock.Time(1_800_000_000e9).Add(time.Duration(ms) * time.Millisecond) }
	mute := Revocation{Version: 4, Speaker: Host, Since: 4, VideoOnly: true, Cutoff: Cutoff{At: at(1750), Sources: [2]uint64{1}}}
	mute.Relayed = at(1350)
	log := AirLog{Revocations: []Revocation{mute}, Pauses: []VideoPause{
		{Version: 3, Speaker: Host, From: at(-5000), To: at(1000)},
		{Version: 5, Speaker: Host, From: at(1350), To: at(2000), Unmutes: 1},
	}}
	leave := Revocation{Version: 6, Speaker: Host, Since: 1, Position: Position{Relayed: Never}}
	for name, c := range map[string]struct {
		captured, off   int
		unbounded, kept bool
	}{
		"surely after the pause": {captured: 1300, off: 150, kept: true},
		"dated within it":        {captured: 950, off: 150},
		"perhaps within it":      {captured: 1050, off: 150},
		"of unknown age":         {captured: 1300, unbounded: true},
	} {
		e := Evidence{
			Source: 1, Arrived: at(1500), Sent: at(1500), Video: true, Unbounded: c.unbounded,
			Capture: at(c.captured), Latest: at(c.captured + c.off), Error: time.Duration(c.off) * time.Millisecond,
		}
		if kept := log.Keeps(&leave, e); kept != c.kept {
			t.Errorf("a picture that is %s: kept is %v", name, kept)
		}
	}
}

// Such a relay has not held back what the sender still had from under the pause, and dates that as new.
func TestVideoThatARelayTookBeforeItHeardOfCameraOnIsKeptOnlyOnProof(t *testing.T) {
	at := func(seconds int) clock.Time {
		return clock.Time(1_800_000_000e9).Add(time.Duration(seconds) * time.Second)
	}
	var seats Seats
	for i, op := range []Op{Join, VideoOff, CameraOn} {
		next, _, err := seats.Apply(Change{Op: op, Speaker: Host, By: Host})
		if err != nil {
			t.Fatal(err)
		}
		next.Date(&seats, at(10*i))
		seats = next
	}
	log := seats.AirNews(0)
	for name, c := range map[string]struct {
		earliest clock.Time
		unmutes  uint16
		kept     bool
	}{
		"from a queue":           {earliest: at(16)},
		"of unknown age":         {},
		"surely new":             {earliest: at(24), kept: true},
		"from a relay that knew": {unmutes: seats.VideoUnmutes[0], kept: true},
	} {
		e := Evidence{Sent: at(25), Video: true, Earliest: c.earliest, Capture: at(25), Latest: at(25), Unmutes: c.unmutes}
		if kept := log.Keeps(&log.Revocations[0], e); kept != c.kept {
			t.Errorf("a picture that is %s: kept is %v", name, kept)
		}
	}
}
