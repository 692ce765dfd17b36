package speaker

import (
	"context"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestAnUnmutesKeyframeIsTakenOnceTheRelayWillKeepIt(t *testing.T) {
	const told, frame = 995 * ms, time.Second / 15
	for trip, want := range map[time.Duration]time.Duration{10 * ms: 16 * frame, 100 * ms: 16 * frame} {
		l := &loop{wakes: []clock.Time{never}}
		cfg := Config{
			Control: []string{"unused"}, Speaker: room.Host, Profile: feed.Standard, Stubborn: true, Link: perfect{}, Observer: Unobserved{},
		}
		s := newSpeaker(context.Background(), nil, l, cfg)
		c := newConnection(s, room.Assignment{}, never)
		c.cipher, _ = rtc.NewCiphers(rtc.Secret{})
		c.rtt = trip
		s.move(epoch, c)

		var keyframes []time.Duration
		for age := time.Duration(0); age < 1500*ms; age += ms {
			if l.now, s.up = epoch.Add(age), (Traffic{}); age == told {
				s.hear(api.Signal{Seats: &room.Seats{Seat: [room.MaxSeats]room.Seat{{Speaker: room.Host, Since: 1}}}})
			}
			if s.captureVideo(l.now); s.up.Packets > fecGroup {
				keyframes = append(keyframes, age.Round(frame))
			}
		}
		if !slices.Equal(keyframes, []time.Duration{0, want}) {
			t.Errorf("with a round trip of %v, the keyframes are at %v", trip, keyframes)
		}
	}
}
