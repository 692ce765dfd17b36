package mixer

import (
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

func TestEachLadderGetsItsEngineInTheBackgroundAndAnOldRoomKeepsItsOne(t *testing.T) {
	var trials []func() error
	broken := true
	e := &engines{real: map[string]media.Engine{}, retry: func(attempt func() error) { trials = append(trials, attempt) }}
	e.try = func(p room.Placement) (media.Engine, error) {
		if broken {
			return nil, errors.New("no codec")
		}
		return realEngine(t, p.Ladder), nil
	}
	old := room.Placement{Engine: room.Real, Profile: feed.Standard}
	for range 2 {
		if e.of(old) != nil || e.of(usualRoom) != nil {
			t.Fatal("there is an engine before any trial")
		}
	}
	if len(trials) != 2 || trials[0]() == nil || e.gained() || e.takesReal.Load() {
		t.Fatalf("two ladders have had %d trials, or one that failed has counted", len(trials))
	}
	broken = false
	if err := errors.Join(trials[0](), trials[1]()); err != nil || !e.gained() || !e.takesReal.Load() {
		t.Fatalf("no engine was gained: %v", err)
	}
	rate := e.of(old).(media.Laddered).FrameRate()
	if rate != 15 || len(media.Openings(e.of(old))) != 0 || len(media.Openings(e.of(usualRoom))) != 3 {
		t.Errorf("the old room has %d frames a second, or a room has the wrong renditions", rate)
	}
}
