package relay

import (
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const captureTimeExtension = 9

// A dater adds abs-capture-time to a guest's audio as Chromium does: once a second, and whenever its timestamps have slipped.
type dater struct {
	keys  map[*end]*srtp.Context
	at    map[*end]clock.Time
	slept time.Duration
}

func (d *dater) seal(e *end, h rtc.Header, payload []byte) []byte {
	g, now := e.guest, e.guest.cell.now
	p := rtp.Packet{
		Header: rtp.Header{Version: 2, PayloadType: h.Type, SequenceNumber: uint16(h.Seq), Timestamp: h.Time, SSRC: h.SSRC}, Payload: payload,
	}
	if now.Sub(d.at[e]) > time.Second || g.slept != d.slept {
		date, _ := rtp.NewAbsCaptureTimeExtension(now.UTC()).Marshal()
		_ = p.SetExtension(captureTimeExtension, date)
		d.at[e], d.slept = now, g.slept
	}
	plain, _ := p.Marshal()
	sealed, err := d.keys[e].EncryptRTP(nil, plain, nil)
	if err != nil {
		g.cell.Fatal(err)
	}
	return sealed
}

// A datingShow is a browser that dates its audio, and what a mixer makes of that as it comes.
type datingShow struct {
	*cell
	guest *guest
	off   map[clock.Time]time.Duration // by capture time, for each packet that is not left out
}

func newDatingShow(t *testing.T) *datingShow {
	c := newCell(t)
	c.join(clean)
	offer := *testOffer
	offer.Formats.CaptureTime[rtc.Audio] = captureTimeExtension
	c.offer = func() *rtc.Offer { return &offer }
	g := c.join(clean)
	g.noRTCP, g.dater = true, &dater{keys: map[*end]*srtp.Context{}, at: map[*end]clock.Time{}}
	s, estimator := &datingShow{c, g, map[clock.Time]time.Duration{}}, new(capture.Estimator)
	for relay, e := range g.ends {
		secret := rtc.Secret{byte(g.id), byte(relay)}
		g.dater.keys[e], _ = srtp.CreateContext(secret[:16], secret[32:44], srtp.ProtectionProfileAeadAes128Gcm)
		c.relays[relay].testSubscriber(trunk.Local, c.now).deliver = func(run trunk.Run) {
			for p := range run.Packets() {
				if run.Speaker != g.id || p.Video {
					continue
				}
				estimator.Observe(rtc.Audio, p.Bounds)
				if placed, captured := estimator.Place(p.Bounds, p.Bounds, 280*ms), readFrameTag(p.Payload).Captured; !placed.Unbounded {
					s.off[captured] = placed.Capture.Add(-roomLead).Sub(captured).Abs()
				}
			}
		}
	}
	c.run(3 * time.Second)
	return s
}

// expectPlaced runs on, and fails unless all the audio from now on is in its place.
func (s *datingShow) expectPlaced() {
	s.Helper()
	from := s.now
	s.run(5 * time.Second)
	for id, captured := range s.guest.captured {
		if off, ok := s.off[captured]; !id.video && captured > from && s.now.Sub(captured) > 200*ms && (!ok || off > 20*ms) {
			s.Fatalf("the audio of %v later is left out (%v), or %v from its place", captured.Sub(from), !ok, off)
		}
	}
}

func TestABrowserThatDatesItsAudioIsRecordedWithNoDownlink(t *testing.T) {
	s := newDatingShow(t)
	s.guest.down.loss = 1
	s.run(400 * ms)
	s.guest.move(standby)
	s.expectPlaced()
	s.guest.slept = 400 * ms
	s.guest.move(primary)
	s.expectPlaced()
}

func TestABrowserThatDatesItsAudioLosesNothingOnWaking(t *testing.T) {
	for _, sleep := range []time.Duration{300 * ms, 800 * ms, 7 * time.Second} {
		s := newDatingShow(t)
		(&waking{cell: s.cell, guest: s.guest}).sleep(sleep)
		s.expectPlaced()
	}
}

func TestDatedAudioFromBeforeASleepIsNotPlacedAfterIt(t *testing.T) {
	const sleep = 7 * time.Second
	for _, held := range []time.Duration{20 * ms, 60 * ms, 200 * ms} {
		s := newDatingShow(t)
		s.change(room.Mute, s.guest.id)
		began := s.now
		for end := s.now.Add(held); s.now < end; s.run(ms) {
			s.guest.up.delay = end.Sub(s.now) + sleep + clean.delay // They come in a burst as it wakes.
		}
		s.guest.up.delay = clean.delay
		s.after(time.Second, func() { s.change(room.Unmute, s.guest.id) })
		(&waking{cell: s.cell, guest: s.guest}).sleep(sleep)
		s.run(3 * time.Second)
		for captured := range s.off {
			if captured > began && captured.Sub(began) <= held {
				t.Errorf("with %v held, the muted audio of %v is mixed", held, captured.Sub(began))
			}
		}
	}
}
