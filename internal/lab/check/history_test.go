package check

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

func TestAPictureThatOutlivesAMuteDoesNotShowARacingUnmute(t *testing.T) {
	const ms, muted = time.Millisecond, 10 * time.Second
	h := history{told: map[uint64]record.Signal{2: {At: muted + 900*ms}}}
	for _, test := range []struct {
		name                  string
		version               uint64
		asked, answered, want record.Time
	}{
		{"an unmute on its own", 1, muted + 1000*ms, muted + 3000*ms, muted + 1000*ms},
		{"one that raced, and was answered first", 1, muted - 30*ms, muted - 5*ms, muted},
		{"one that raced, and came a second later", 1, muted - 5000*ms, muted + 1200*ms, muted + 1200*ms},
		{"of which a speaker heard sooner", 2, muted - 5000*ms, muted + 1200*ms, muted + 900*ms},
	} {
		unmute := record.Change{Event: room.Event{Version: test.version}}
		unmute.Asked, unmute.Answered = test.asked, test.answered
		if got := h.showsFrom(unmute, muted); got != test.want {
			t.Errorf("%s: got %v, want %v", test.name, got, test.want)
		}
	}
}

func TestOnlyASpeakerWhomNobodyHeardMayLoseTheirSeatToATimeout(t *testing.T) {
	for lastHeard, want := range map[float64]bool{10: true, 30: false} {
		join := record.Change{Change: room.Change{Op: room.Join, Speaker: room.Host, By: room.Host}}
		freed := room.Event{Version: 2, Op: room.Leave, Speaker: room.Host, Reason: room.Disconnected}
		listener := &record.Speaker{
			Heard: map[room.Speaker]*record.Tracks{room.Host: {}}, Signals: []record.Signal{{At: sec(71), Event: &freed}},
		}
		listener.Heard[room.Host][rtc.Audio].Set(0, sec(lastHeard))
		r := &record.Room{Speakers: []*record.Speaker{listener}}
		seated, _ := newSeats(r).apply(join.Change)
		h := newHistory(r)
		leave, known := h.version(freed.Version)
		if explained, after := seated.step(leave); known != want || known && (!explained || after.seatOf(room.Host) >= 0) {
			t.Errorf("last heard at %v s: the leave is known: %v, and explained: %v", lastHeard, known, explained)
		}
	}
}

func TestASpeakerWhoOnlyListensLosesNoSeatToATimeout(t *testing.T) {
	freed := room.Event{Version: 2, Op: room.Leave, Speaker: 2, Reason: room.Disconnected}
	muted := &record.Speaker{
		ID: freed.Speaker, Heard: map[room.Speaker]*record.Tracks{room.Host: {}}, Signals: []record.Signal{{At: sec(71), Event: &freed}},
	}
	muted.Heard[room.Host][rtc.Audio].Set(0, sec(30))
	h := newHistory(&record.Room{Speakers: []*record.Speaker{muted}})
	if _, known := h.version(freed.Version); known {
		t.Error("the leave is accepted")
	}
}
