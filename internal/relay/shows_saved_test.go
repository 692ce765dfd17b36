package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/recording/feed"
	saved "kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A savedShow is a random show whose packets go through a mixer's own verdicts. That mixer mixes nothing, and so must save everything.
type savedShow struct {
	*show
	keeper leftover.Keeper
	part   feed.Part
	// These have a bit for each packet of a frame.
	inTrack, inQuarantine map[frameID]uint8
	// misplaced is how much later than its capture each frame lies in the track.
	misplaced map[frameID]time.Duration
}

func newSavedShow(t *testing.T, seed uint64) *savedShow { return newShow(t, seed).saved() }

// saved gives the show its mixer.
func (played *show) saved() *savedShow {
	s := &savedShow{show: played, inTrack: map[frameID]uint8{}, inQuarantine: map[frameID]uint8{}}
	s.misplaced = map[frameID]time.Duration{}
	s.keeper.Seat(s.now.Add(roomLead), new(s.seats))
	for _, r := range s.relays {
		r.testSubscriber(trunk.Local, epoch).deliver = func(run trunk.Run) { s.keeper.Receive(run) }
	}
	var everyPart func()
	everyPart = func() { s.cut(false); s.after(500*ms, everyPart) }
	everyPart()
	s.play(200 * ms) // The relays replay the show's beginning.
	return s
}

// write dates whatever an action changes, as control does, and tells the mixer.
func (s *savedShow) write(action func()) {
	before, now := s.seats, s.now.Add(roomLead)
	if action(); s.seats.Version != before.Version {
		s.seats.Date(&before, now)
		s.seats.PlaceRevocations(before.Version, room.Position{Relayed: now.Add(-100 * ms)})
		s.seats.SetCutoff(before.Version, room.Cutoff{At: now.Add(room.NoticeTime), Sources: [2]uint64{1, 2}})
		s.keeper.Seat(now, new(s.seats))
		s.announce()
		last := &s.audiences[len(s.audiences)-1]
		last.mixer[rtc.Video] = last.mixer[rtc.Video] && !s.made[room.VideoOff]
	}
}

// toggleCamera has the guest turn their camera off or on. They go on sending its pictures.
func (s *savedShow) toggleCamera() {
	if s.now.Sub(s.queuedAt) < 1500*ms {
		return
	}
	op := map[bool]room.Op{false: room.VideoOff, true: room.CameraOn}[s.made[room.VideoOff]]
	s.seats, _, _ = s.seats.Apply(room.Change{Op: op, Speaker: s.guest.id, By: s.guest.id})
	s.made[room.VideoOff], s.changedAt = op == room.VideoOff, s.now
	s.note(op)
	s.noteAudience()
}

func (s *savedShow) cut(last bool) {
	if q, ok := s.keeper.Question(); ok {
		s.keeper.Answer(q, s.seats.Version, s.seats.AirLogAfter(0))
	}
	now := s.now.Add(roomLead)
	for _, chunk := range s.keeper.Cut(leftover.Cut{Part: s.part, Now: now, Passed: now.Add(-400 * ms), Last: last}).Chunks {
		packets, _ := saved.Decode(chunk.Data)
		for _, p := range packets {
			tag, in := readFrameTag(p.Payload), s.inTrack
			if chunk.Quarantined {
				in = s.inQuarantine
			} else {
				s.misplaced[frameID{tag.Speaker, tag.Video, tag.Frame}] = p.Capture.Add(-roomLead).Sub(tag.Captured)
			}
			in[frameID{tag.Speaker, tag.Video, tag.Frame}] |= 1 << tag.Part
		}
	}
	s.part++
	s.keeper.Commit(s.part)
}

// judge wants all that reached a relay of each on-air frame saved, and nothing from off air in the track.
func (s *savedShow) judge() {
	delivered, faults := map[frameID]uint8{}, map[string][]time.Duration{}
	for id := range s.delivered {
		delivered[id.frameID] |= 1 << id.part
	}
	for id, parts := range delivered {
		at, kind := s.guest.captured[id], rtc.Audio
		if id.video {
			kind = rtc.Video
		}
		note := func(what string) {
			what = fmt.Sprintf("%s (video: %v)", what, id.video)
			faults[what] = append(faults[what], at.Sub(epoch))
		}
		switch may, known := s.audienceAt(at); {
		case !known:
		case !may.mixer[kind] && s.inTrack[id] != 0:
			note("from off air are in the track")
		case may.mixer[kind] && (s.inTrack[id]|s.inQuarantine[id])&parts != parts:
			note("are lost")
		}
	}
	for what, at := range faults {
		s.Errorf("%d frames %s, from %v to %v", len(at), what, slices.Min(at), slices.Max(at))
	}
}

func TestNoRandomShowLosesOrLeaksAFrameOnItsWayThroughAMixer(t *testing.T) {
	t.Parallel()
	for n := range *showSeeds / 2 {
		seed := 100_000 + n
		t.Run(fmt.Sprint(senderKinds[seed%uint64(len(senderKinds))].name, seed), func(t *testing.T) {
			t.Parallel()
			s := newSavedShow(t, seed)
			s.guest.nameClient([]string{"", "named"}[n%2])
			for range 40 {
				if n%3 == 0 && s.random.IntN(6) == 0 {
					s.write(s.toggleCamera)
				} else {
					s.write(s.act)
				}
				s.play(s.between(20*ms, time.Second))
			}
			if n%4 < 2 { // The kick finds the link in any state.
				s.write(func() { s.change(room.Kick, s.guest.id) })
				s.made[room.Mute] = true
				s.noteAudience()
			}
			s.drainAt, s.drain = 0, max(s.drain, 3*ms)
			s.play(8 * time.Second)
			s.expectNothingLost()
			s.cut(false)
			s.cut(true)
			s.judge()
		})
	}
}
