package admission_test

import (
	"strings"
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/api"
)

var fullHD = feed.Ladder{{Width: 1920, Height: 1080, FrameRate: 30, BitRate: 6e6}, {Width: 1280, Height: 720, FrameRate: 30, BitRate: 2e6}}

// realWorld has three mixers with the real engine, of so many cores each.
func realWorld(t *testing.T, cores float64) *World {
	w, mixers := NewWorld(t, Config{}, 6, 3), []string{"mixer-0", "mixer-1", "mixer-2"}
	w.Equip(machine.Resources{Cores: cores}, mixers...)
	for _, name := range mixers {
		w.Node(name).Report.Real = true
	}
	w.Pass(time.Second)
	return w
}

func TestARealRoomIsPricedByItsLadderAndItsInputs(t *testing.T) {
	last := 0
	for _, ask := range []api.NewRoom{
		{Speakers: 6, Ladder: fullHD}, {Speakers: 6}, {Speakers: 6, Simulcast: true}, {Speakers: 2, Simulcast: true},
		{Speakers: 2, Simulcast: true, Ladder: feed.DefaultLadder(feed.Standard, false)[1:]},
	} {
		admitted := len(realWorld(t, 4).Open(100, ask))
		if t.Logf("%d rooms of %+v", admitted, ask); admitted <= last {
			t.Error("that is no more than of the costlier kind before")
		}
		last = admitted
	}
}

func TestALadderThatTheMixersCannotAffordIsRefusedByName(t *testing.T) {
	expect := func(w *World, ask api.NewRoom, want string) {
		t.Helper()
		refusal := w.Rush(1, ask)[0].Refusal
		if refusal == nil || !strings.Contains(refusal.Error(), "cannot afford this ladder") || !strings.Contains(refusal.Error(), want) {
			t.Errorf("got %v, want a refusal of the ladder that says %q", refusal, want)
		}
		if ask.Ladder = nil; len(w.Open(1, ask)) != 1 {
			t.Error("the default ladder is refused too")
		}
	}
	expect(realWorld(t, 1), api.NewRoom{Speakers: 6, Ladder: fullHD}, "no mixer is that large")

	w, ask := realWorld(t, 2), api.NewRoom{Speakers: 1, Ladder: fullHD}
	w.Open(len(realWorld(t, 2).Open(100, api.NewRoom{Speakers: 1}))-1, api.NewRoom{Speakers: 1})
	expect(w, ask, "space only for that")
}

// A host who is alone covers the whole canvas with a large camera, and so takes about as much as a grid of six small ones.
func TestHardlyMoreSoloRoomsFitThanRoomsOfSix(t *testing.T) {
	for _, portrait := range []bool{false, true} {
		solo := len(realWorld(t, 4).Open(100, api.NewRoom{Speakers: 1, Simulcast: true, Portrait: portrait}))
		six := len(realWorld(t, 4).Open(100, api.NewRoom{Speakers: 6, Simulcast: true, Portrait: portrait}))
		if solo < six || solo > six*4/3 {
			t.Errorf("with portrait %v, %d solo rooms are admitted, and %d of six", portrait, solo, six)
		}
	}
}
