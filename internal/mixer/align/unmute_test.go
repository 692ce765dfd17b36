package align

import (
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// mutedVideo returns how long before an unmute the first frame after it in the feed was captured. The sender goes on
// through the mute, with nothing but keyframes. If late is set, the mixer comes after the unmute, and mixes from a replay.
// Its offer has stated an encoding time.
func mutedVideo(t *testing.T, s *sender, late bool, stated time.Duration) time.Duration {
	const unmuted = 12*second + 200*ms
	r := newRig(t, feed.Standard, &s.guest)
	s.rig = r
	conns := []*connection{s.connect(0, showLength)}
	var since uint64
	var audio capture.Bounds
	s.link = func(p *sending, _ *rand.Rand) {
		p.truth.Key, p.Key = true, p.Video && !p.Marker
		p.Payload = p.truth.encode()
		s.carry(p, conns)
		stamp := p.relay
		p.relay = func(p *sending) bool { // A relay opens a new stream, with what it is sure is from after the unmute.
			if stamp(p); !p.Video {
				audio = p.Bounds
			}
			p.stream = trunk.NewStream(since, 0)
			earliest := p.BeforeEncoding(audio).Earliest()
			if p.Video {
				earliest = min(earliest, p.Earliest().Add(-stated))
			}
			return since != 0 && earliest >= origin.Add(unmuted)
		}
	}
	r.change(room.Mute, 0)
	r.runTo(unmuted - deadline - 100*ms)
	r.advance(unmuted)
	muted := r.seats
	r.change(room.Unmute, 0)
	r.seats.Date(&muted, origin.Add(unmuted))
	if since = r.seats.Version; late {
		r.advance(unmuted + 2*second)
		r.takeOver()
		r.aligner.Backdate(origin)
	}
	for ; r.now < showLength; r.next++ {
		r.advance(max(r.now, r.profile.Start(r.next+1)+deadline))
		for _, tiles := range r.aligner.Compose(origin.Add(r.now), r.next, origin.Add(r.profile.Start(r.next))).Frames {
			if len(tiles) > 0 {
				return unmuted - tiles[0].Picture.(truth).At
			}
		}
	}
	return -showLength
}

func TestASlowEncoderShowsNothingFromBeforeAnUnmute(t *testing.T) {
	for client, slowest := range map[client]time.Duration{app: 300 * ms, browser: 300 * ms, whip: 100 * ms} {
		for encoding := time.Duration(0); encoding <= slowest; encoding += 50 * ms {
			for _, late := range []bool{false, true} {
				early := mutedVideo(t, &sender{client: client, answers: true, delay: 10 * ms, encoding: encoding}, late, 0)
				if early > 0 || early < -200*ms {
					t.Errorf("client %d takes %v to encode, and is shown from %v before the unmute (by a late mixer: %v)", client, encoding, early, late)
				}
			}
		}
	}
}

func TestASlowEncoderWithoutReportsShowsNothingFromBeforeAnUnmute(t *testing.T) {
	if early := mutedVideo(t, &sender{client: whip, answers: true, delay: 10 * ms, encoding: 300 * ms}, false, second); early > 0 {
		t.Errorf("it is shown from %v before the unmute", early)
	}
}

// The feed leaves out entryMargin after an unmute, and up to a second before a mute. So a shorter time on air is only in the track.
func TestTheFeedLacksOnlyTheMarginsOfATimeOnAir(t *testing.T) {
	const unmuted = 5*second + 70*ms
	for _, length := range []time.Duration{100 * ms, 400 * ms, 1500 * ms, 3 * second} {
		r := newRig(t, feed.Standard, &guest{})
		mixed := map[time.Duration]bool{}
		changeAt := func(at time.Duration, op room.Op) {
			for ; r.profile.Start(r.next+1)+deadline <= at; r.next++ {
				r.advance(r.profile.Start(r.next+1) + deadline)
				for _, s := range r.aligner.Compose(origin.Add(r.now), r.next, origin.Add(r.profile.Start(r.next))).Spans {
					mixed[s.Sound.Origin.(truth).At] = true
				}
			}
			r.advance(at)
			before := r.seats
			r.seats, _, _ = r.seats.Apply(room.Change{Op: op, Speaker: room.Host, By: room.Host})
			r.seats.Date(&before, origin.Add(at))
			r.aligner.Seat(origin.Add(at), &r.seats)
		}
		changeAt(2*second, room.Mute)
		changeAt(unmuted, room.Unmute)
		changeAt(unmuted+length, room.Mute)
		changeAt(12*second, room.Unmute)
		var heard time.Duration
		for at := 2 * second; at < 12*second; at += 20 * ms {
			onAir, owed := at > unmuted && at < unmuted+length, at > unmuted+entryMargin && at < unmuted+length-second
			if mixed[at] && !onAir || !mixed[at] && owed {
				t.Errorf("on air for %v, what was said %v after the unmute is mixed: %v", length, at-unmuted, mixed[at])
			} else if mixed[at] {
				heard += 20 * ms
			}
		}
		t.Logf("the feed has %v of %v", heard, length)
	}
}
