package problem

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAProblemLastsWhileItIsNotedAndThenClearsItself(t *testing.T) {
	var s Set
	at := func(seconds float64) clock.Time { return clock.Time(seconds * float64(time.Second)) }
	s.Note(at(10), Video, Policed, "first")
	s.Note(at(10), Audio, Late, "other")
	s.Note(at(11.5), Video, Policed, "second")
	for seconds, want := range map[float64]string{
		11.9: "[{3 video policed first} {3 audio late other}]", 13: "[{3 video policed first}]", 13.5: "[]",
	} {
		if got := fmt.Sprint(s.Append(nil, at(seconds), 3)); got != want {
			t.Errorf("at %v s the problems are %s, want %s", seconds, got, want)
		}
	}
	if allocations := testing.AllocsPerRun(10, func() { s.Note(at(12), Video, Policed, "again") }); allocations > 0 {
		t.Errorf("each dropped packet allocates %v times", allocations)
	}
}

func TestAReportOfAWholeNodeIsLittleMoreThanItsRoomIDs(t *testing.T) {
	for _, c := range []struct {
		message func(int) string
		most    int
	}{{func(int) string { return "the same" }, 40_000}, {func(i int) string { return fmt.Sprintf("%0200d", i) }, 120_000}} {
		var rooms []InRoom
		for i := range 2000 {
			rooms = append(rooms, InRoom{room.ID(fmt.Sprintf("%016d", i)), []Problem{{room.Nobody, Video, Shed, c.message(i)}}})
		}
		r, listed := NewReport(rooms), 0
		for _, group := range r {
			listed += len(group.Rooms)
		}
		if text, _ := json.Marshal(r); len(text) > c.most || listed != len(rooms) {
			t.Errorf("%d rooms take %d bytes", listed, len(text))
		}
	}
}
