package mixer

import (
	"encoding/json"
	"fmt"
	"image"
	"regexp"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// send has the host send a message that is dated so long from now.
func (s *show) send(data string, date time.Duration) {
	next, _, err := s.seats.Apply(room.Change{Op: room.SendMessage, By: room.Host, Message: data})
	if err != nil {
		s.t.Fatal(err)
	}
	next.Date(&s.seats, s.now.Add(date))
	s.seats = next
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
}

// commitMessages commits what is due, and returns its messages, each with the time of its frame on the room clock.
func (s *show) commitMessages() (got []string) {
	s.cut()
	for _, p := range s.pending {
		for _, text := range regexp.MustCompile(`\{"type":"message".*?\}`).FindAll(p.Data, -1) {
			var e media.Event
			if err := json.Unmarshal(text, &e); err != nil {
				s.t.Fatal(err)
			}
			at := s.head.CapturedAt(0).Add(time.Duration(e.Time * float64(time.Second)))
			got = append(got, fmt.Sprint(e.Data, " ", at.Sub(opening).Round(time.Millisecond)))
		}
		s.head.Messaged = p.Messaged
	}
	s.commit()
	return got
}

func TestAMessageIsInTheFeedOnceAtItsFrameWhoeverMixesIt(t *testing.T) {
	s := started(t)
	expect := func(want ...string) {
		t.Helper()
		if got := s.commitMessages(); !slices.Equal(got, want) {
			t.Fatalf("the feed has the messages %q, want %q", got, want)
		}
	}
	s.send("first", 0)
	s.wait(300 * time.Millisecond)
	s.send("second", 0)
	s.send("dated before it", -200*time.Millisecond)
	s.wait(time.Second)
	s.cut() // These parts die with their mixer.
	s.takeOver()
	expect("first 1.143s", "second 1.343s", "dated before it 1.343s")

	s.takeOver()
	s.send("learned of late", -time.Minute)
	s.send("from a clock that is ahead", time.Hour)
	s.wait(time.Second)
	s.cut()
	s.refuse()
	expect("learned of late 1.743s", "from a clock that is ahead 1.943s")

	s.send("last", 0)
	s.change(room.End, 0)
	s.wait(3 * time.Second)
	if expect("last 3.343s"); !s.head.Ended {
		t.Error("the feed has not ended")
	}
}

// A drawingEngine is one that is given a scene.
type drawingEngine struct{ media.Engine }

func (drawingEngine) Canvas() image.Point { return image.Pt(640, 360) }

func TestASpeakerHasNoTileInPartsFromBeforeTheirUnmute(t *testing.T) {
	s := started(t)
	s.room.engine, s.dark = drawingEngine{s.room.engine}, true
	s.change(room.Mute, 2)
	s.wait(3 * time.Second) // The feed falls behind.
	s.change(room.Unmute, 2)
	unmuted := s.now
	s.wait(2 * time.Second)
	tiles := 0
	for due, _ := s.room.Due(s.now); due <= s.now; due, _ = s.room.Due(s.now) {
		d := s.room.Cut(s.now)
		s.pending = append(s.pending, d.Encode(nil))
		s.commit()
		if tiles = len(d.composition.Scene.Cast); tiles == 2 && due.Add(-Deadline) <= unmuted {
			t.Errorf("the part that ends %v before the unmute has the speaker's tile", unmuted.Sub(due.Add(-Deadline)))
		}
	}
	if tiles != 2 {
		t.Errorf("after the unmute there are %d tiles", tiles)
	}
}

func TestALastMessageIsInTheFeedThoughNoMixerRanForLong(t *testing.T) {
	s := started(t)
	for s.head.Next.Index() != 0 {
		s.wait(100 * time.Millisecond)
		s.commitMessages()
	}
	s.send("last", 0)
	s.change(room.End, 0)
	s.now = s.now.Add(time.Minute)
	s.takeOver()
	var got []string
	for range 5 {
		s.wait(time.Second)
		got = append(got, s.commitMessages()...)
	}
	if len(got) != 1 || !s.head.Ended {
		t.Errorf("the feed has the messages %q, and has ended: %v", got, s.head.Ended)
	}
}

func TestABacklogIsDrawnAsTheRoomLookedAtItsTime(t *testing.T) {
	t.Parallel()
	s := started(t)
	type look struct {
		guest      layout.Member
		namesShown bool
	}
	var want []look
	for _, c := range []room.Change{
		{Op: room.Rename, Speaker: 2, By: 2, Name: "Ben"},
		{Op: room.ScreenOn, Speaker: 2, By: 2},
		{Op: room.SetLayout, By: room.Host, Layout: &room.LayoutChange{HideNames: new(true)}},
		{Op: room.VideoOff, Speaker: 2, By: 2},
		{Op: room.ScreenOn, Speaker: 2, By: 2},
		{Op: room.Leave, Speaker: 2, By: 2},
	} {
		seat := s.seats.Seat[1]
		guest := layout.Member{Seat: 1, Speaker: 2, Name: seat.Name, Featured: s.seats.Featured() == 2, Screen: seat.Shows() == room.Screen}
		want = append(want, look{guest, !s.seats.Layout.HideNames})
		s.wait(900 * time.Millisecond)
		next, _, err := s.seats.Apply(c)
		if err != nil {
			t.Fatal(err)
		}
		next.Date(&s.seats, s.now)
		next.PlaceRevocations(s.seats.Version, room.Position{Relayed: s.now})
		s.seats = next
	}

	s.room = NewRoom("show", feed.Thin, drawingEngine{synthetic.NewEngine(feed.Thin)})
	s.room.Seat(s.now, s.seats, int64(s.seats.Version))
	s.refuse()
	var got []look
	for due, _ := s.room.Due(s.now); due <= s.now; due, _ = s.room.Due(s.now) {
		scene := s.room.Cut(s.now).composition.Scene
		got = append(got, look{scene.Cast[1], !scene.Layout.HideNames})
	}
	if got = slices.Compact(got); !slices.Equal(got, want) {
		t.Errorf("the parts look like\n%+v, want\n%+v", got, want)
	}
	if s.seats.MakeRoom(s.now + 1); s.seats.Looks != nil {
		t.Errorf("once all is saved, the seats still have %+v", s.seats.Looks)
	}
}
