package tariff

import (
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// What a real room takes on a mixer (journal/real-prices.md).
const (
	// baseCPU is for its audio, its thumbnails and its codec's process.
	baseCPU = 25_000
	// These are for each rung: for a thousand macroblocks, and for a kbit.
	macroblocksCPU, kilobitCPU = 1100, 22
	// Those two are for a landscape grid. Where video covers the whole canvas, they are fullCanvas per cent as much.
	// It does so in a portrait room, whose cameras are cropped to fill their tiles, and whenever one speaker is alone.
	fullCanvas = 130
	// largeCameraCPU is for 720p at 30 frames/s and 2.5 Mbit/s, and smallCameraCPU for 360p. Each includes a microphone.
	largeCameraCPU, smallCameraCPU = 100_000, 30_000
	// smallTile is the longest side of a tile that 360p fills, with the gaps around the tile.
	smallTile = 648

	// renditionBytes is each rendition's audio and headers.
	renditionBytes = 9_000
)

// realTariff returns that of a real room. A seat is booked before we know what will be sent. On a relay a speaker is priced as our client's
// three simulcast layers, of which each listener gets the largest (journal/simulcast.md). On a mixer they are priced as a large camera,
// unless the room is booked for simulcast. Late frames and a camera that is a little too fast leave some of its video to its track.
func realTariff(p *room.Placement) *Tariff {
	t := &Tariff{
		Receive: 1400, Forward: 750, Decode: largeCameraCPU, Store: 2700,
		Stream: 210_000, Feed: renditionBytes, Track: 10_000, largeTiles: room.MaxLargeTiles,
	}
	ladder := p.Ladder
	if ladder == nil {
		ladder = feed.DefaultLadder(p.Profile, false)
	}
	var rungs int64
	for _, r := range ladder {
		rungs += int64(r.Width*r.Height/256*r.FrameRate*macroblocksCPU/1000 + r.BitRate*kilobitCPU/1000)
		t.Feed += int64(r.BitRate/8 + renditionBytes)
	}
	canvas := ladder[0]
	if canvas.FrameRate < feed.MaxFrameRate { // The feed leaves out frames of every camera, so our client's middle layer is saved whole.
		t.Track = 44_000
	}
	portrait, covered := canvas.Height > canvas.Width, baseCPU+rungs*fullCanvas/100
	if t.Encode, t.alone = baseCPU+rungs, covered+largeCameraCPU; portrait {
		t.Encode = covered
	}
	if p.Booking.Simulcast && !p.Booking.WholeTracks { // A whole track is of the largest layer, which the mixer then shows.
		t.Decode, t.largeCameras = smallCameraCPU, largeCamerasOn(canvas)
	}
	return t
}

// largeCamerasOn returns up to how many speakers a grid has tiles that need more than 360p.
// A spotlit speaker needs more too, but the others' tiles are then so small that the room costs less than its grid.
func largeCamerasOn(canvas feed.Rung) int {
	switch {
	case max(canvas.Width, canvas.Height)/2 > smallTile: // two rows of two
		return 4
	case canvas.Height > canvas.Width && canvas.Width > smallTile: // one above the other
		return 2
	}
	return 1
}
