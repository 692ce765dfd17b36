package tariff

import (
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// What a real room takes on a mixer (journal/room-cost.md).
const (
	// baseCPU is for its audio, its thumbnails and its codec's process.
	baseCPU = 15_000
	// These are for each rung: for a thousand macroblocks, and for a kbit.
	macroblocksCPU, kilobitCPU = 680, 14
	// largeCameraCPU is for 720p at 30 frames/s and 2.5 Mbit/s, and smallCameraCPU for 360p. Each includes a microphone.
	largeCameraCPU, smallCameraCPU = 90_000, 30_000

	// renditionBytes is each rendition's audio and headers.
	renditionBytes = 9_000
)

// realTariff returns that of a real room. A seat is booked before we know what will be sent. On a relay a speaker is priced as our client's
// three simulcast layers, of which each listener gets the largest (journal/simulcast.md). On a mixer they are priced as a large camera,
// unless the room is booked for simulcast. Late frames and a camera that is a little too fast leave some of its video to its track.
func realTariff(p *room.Placement) *Tariff {
	t := &Tariff{
		Receive: 1400, Forward: 750, Encode: baseCPU, Decode: largeCameraCPU, Store: 2700,
		Stream: 210_000, Feed: renditionBytes, Track: 10_000, largeTiles: room.MaxLargeTiles,
	}
	ladder := p.Ladder
	if ladder == nil {
		ladder = feed.DefaultLadder(p.Profile, false)
	}
	for _, r := range ladder {
		t.Encode += int64(r.Width*r.Height/256*r.FrameRate*macroblocksCPU/1000 + r.BitRate*kilobitCPU/1000)
		t.Feed += int64(r.BitRate/8 + renditionBytes)
	}
	canvas := ladder[0]
	if canvas.FrameRate < feed.MaxFrameRate { // The feed leaves out frames of every camera, so our client's middle layer is saved whole.
		t.Track = 44_000
	}
	// In a landscape canvas of up to 720p, only a tile that is alone or spotlit needs more than 360p.
	if p.Booking.Simulcast && canvas.Height < canvas.Width && canvas.Height <= 720 {
		t.Encode, t.Decode = t.Encode+largeCameraCPU-smallCameraCPU, smallCameraCPU
	}
	return t
}
