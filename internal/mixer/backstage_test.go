package mixer

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// stage makes a change as control does, whose last word from the relays is some time old.
func (s *taping) stage(op room.Op, age time.Duration) {
	before := s.seats
	var err error
	if s.seats, _, err = s.seats.Apply(room.Change{Op: op, Speaker: room.Host, By: room.Host}); err != nil {
		s.t.Fatal(err)
	}
	s.seats.Date(&before, s.now)
	s.seats.PlaceRevocations(before.Version, room.Position{Relayed: s.now.Add(-age)})
	s.seats.SetCutoff(before.Version, room.Cutoff{At: s.now, Sources: [2]uint64{1}})
	if op == room.OnStage || op == room.GoLive {
		s.stream = trunk.NewStream(s.seats.Seat[0].Since, 1)
	}
	s.camera.RequestKeyframe()
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
}

// The relay has missed the first change, and sends all of it on.
func TestNothingFromBackstageOrUnderAMuteOfVideoIsMixedOrSaved(t *testing.T) {
	for _, ops := range [][2]room.Op{{room.Backstage, room.OnStage}, {room.MuteVideo, room.UnmuteVideo}} {
		for _, trouble := range []string{"none", "whole tracks", "a late relay", "a lagging mixer", "a takeover"} {
			t.Run(fmt.Sprint(ops[0], " with ", trouble), func(t *testing.T) {
				s := newTaping(t, trouble == "whole tracks")
				if trouble == "a late relay" {
					s.delay = func(*trunk.Packet, time.Duration) time.Duration { return 3 * time.Second }
				}
				s.run(5 * time.Second)
				off := s.now
				for s.stage(ops[0], 0); s.now < off.Add(3*time.Second); s.step() {
					if trouble != "a lagging mixer" && trouble != "a takeover" {
						s.commit()
					}
				}
				on := s.now
				switch s.stage(ops[1], 0); trouble {
				case "a lagging mixer":
					s.refuse()
				case "a takeover":
					s.takeOver()
				}
				s.run(5 * time.Second)
				affected := func(p logged) bool { return p.Capture < on && (p.Video || ops[0] == room.Backstage) }
				s.wantAllKept(func(p logged) bool { return affected(p) && p.Capture > off.Add(-350*time.Millisecond) })
				for _, p := range s.log {
					mixed, steady := s.mixed[frameName{p.Video, p.Capture}], p.Capture > opening.Add(time.Second) && trouble != "a late relay"
					if affected(p) && p.Capture >= off && (mixed || s.isSaved(p)) {
						t.Fatalf("the %v from %v after the change is mixed or saved", p.Codec(), p.Capture.Sub(off))
					}
					if !p.Video && ops[0] == room.MuteVideo && steady && !mixed {
						t.Fatalf("the feed's sound has a gap %v after the mute", p.Capture.Sub(off))
					}
				}
			})
		}
	}
}

func TestVideoThatARelayTookBeforeTheCutoffOfItsMuteIsSaved(t *testing.T) {
	s := newTaping(t, false)
	s.run(5 * time.Second)
	for range 100 {
		s.step()
	}
	muted := s.now
	s.stage(room.MuteVideo, 2*time.Second)
	s.refuse()
	s.run(2 * time.Second)
	s.delay = func(*trunk.Packet, time.Duration) time.Duration { return -1 }
	s.run(time.Second)
	if q, ok := s.room.tracks.Question(); ok { // Only the ledger can say that the mute goes on.
		s.room.tracks.Answer(q, s.seats.Version, room.AirLog{})
	}
	s.wantAllKept(func(p logged) bool { return p.Video && p.arrived > muted })
}

func TestAFeedStartsWhereItsRoomWentLiveHoweverLateItsMixerIs(t *testing.T) {
	for _, late := range []time.Duration{0, time.Second, 5 * time.Second} {
		s := newTaping(t, false)
		s.seats = room.Seats{Staging: room.Staging{Rehearsal: true}}
		s.stage(room.Join, 0)
		s.run(3 * time.Second)
		s.stage(room.GoLive, 0)
		live := s.now
		for s.now < live.Add(late) {
			s.step()
		}
		s.head, s.mixed, s.reader = feed.Head{Profile: feed.Standard}, map[frameName]bool{}, newTaping(t, false).reader // It had no mixer so far.
		s.takeOver()
		s.run(3 * time.Second)
		if lead := live.Sub(s.head.CapturedAt(0)); lead < 0 || lead >= 500*time.Millisecond {
			t.Errorf("with a mixer that is %v late, the feed starts %v before go_live", late, lead)
		}
		for _, p := range s.log {
			due := !p.Video && p.Capture > live.Add(150*time.Millisecond) && p.Capture < live.Add(time.Second)
			if mixed := s.mixed[frameName{p.Video, p.Capture}]; mixed && p.Capture < live || due && !mixed {
				t.Fatalf("with a mixer that is %v late, the %v from %v after go_live is mixed: %v", late, p.Codec(), p.Capture.Sub(live), mixed)
			}
		}
	}
}

func TestAGuestBackstageHasNoTileOrName(t *testing.T) {
	s := started(t)
	s.room.engine, s.dark = drawingEngine{s.room.engine}, true
	s.change(room.Backstage, 2)
	s.change(room.Spotlight, 2)
	moved := s.now
	s.wait(3 * time.Second)
	parts := 0
	for due, _ := s.room.Due(s.now); due <= s.now; due, _ = s.room.Due(s.now) {
		if c := s.room.Cut(s.now).composition; c.At >= moved {
			if parts++; len(c.Scene.Cast) != 1 {
				t.Errorf("the cast is %+v", c.Scene.Cast)
			}
		}
	}
	if parts == 0 {
		t.Error("no part was cut")
	}
}
