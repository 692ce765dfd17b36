package tariff

import (
	"image"
	"math"
	"testing"

	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

func coresFor(ladder feed.Ladder, booking room.Booking, speakers int) float64 {
	return float64(Of(&room.Placement{Engine: room.Real, Ladder: ladder, Booking: booking}).Mixer(speakers).CPU) / 1e6
}

// The figures are the medians of BenchmarkPricesOfRealRooms in internal/mixer, for one to nine speakers. See journal/real-prices.md.
func TestARealRoomIsBookedAtAboutWhatItWasMeasuredToTake(t *testing.T) {
	for _, c := range []struct {
		portrait, simulcast bool
		measured            [room.MaxSeats]float64
	}{
		{false, true, [...]float64{0.35, 0.26, 0.34, 0.39, 0.36, 0.41, 0.47, 0.47, 0.43}},
		{false, false, [...]float64{0.34, 0.43, 0.58, 0.69, 0.79, 0.86, 0.98, 1.06, 1.18}},
		{true, true, [...]float64{0.43, 0.47, 0.37, 0.41, 0.39, 0.47, 0.44, 0.51, 0.53}},
		{true, false, [...]float64{0.40, 0.53, 0.61, 0.65, 0.74, 0.94, 1.01, 1.05, 1.27}},
	} {
		ladder, costliest := feed.DefaultLadder(feed.Standard, c.portrait), 0.0
		for i, cores := range c.measured {
			costliest = max(costliest, cores) // Any of a room's speakers may be off air.
			if booked := coresFor(ladder, room.Booking{Simulcast: c.simulcast}, i+1); math.Abs(booked/costliest-1) > 0.15 {
				t.Errorf("with %d speakers, %+v is booked at %.2f cores", i+1, c, booked)
			}
		}
	}
}

func TestWholeTracksAreBookedAsLargeCameras(t *testing.T) {
	whole := room.Booking{Simulcast: true}
	whole.WholeTracks = true
	if got, want := coresFor(nil, whole, 6), coresFor(nil, room.Booking{}, 6); got != want {
		t.Errorf("six speakers are booked at %.2f cores, and without simulcast at %.2f", got, want)
	}
}

func TestEveryTileThatNeedsMoreThan360pIsBookedAsALargeCamera(t *testing.T) {
	for _, size := range []image.Point{{1280, 720}, {720, 1280}, {1920, 1080}, {1080, 1920}, {1600, 900}, {540, 960}, {640, 360}} {
		mostLarge := 1
		for n := 1; n <= room.MaxSeats; n++ {
			tile := layout.Arrange(new(room.Layout), size, make([]layout.Member, n))[0]
			width, height := tile.Place.Dx(), tile.Place.Dy()
			if tile.Fill && max(width, height) > 640 || !tile.Fill && width > 640 && height > 360 {
				mostLarge = n
			}
		}
		if got := largeCamerasOn(feed.Rung{Width: size.X, Height: size.Y}); got != mostLarge {
			t.Errorf("on %v, up to %d cameras are booked as large, and up to %d are", size, got, mostLarge)
		}
	}
}
