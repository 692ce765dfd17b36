package mixer

import (
	"fmt"
	"image"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

var pricedLadders = []struct {
	name string
	feed.Ladder
}{
	{"landscape", feed.DefaultLadder(feed.Standard, false)},
	{"portrait", feed.DefaultLadder(feed.Standard, true)},
	{"1080p", append(feed.Ladder{{Width: 1920, Height: 1080, FrameRate: 30, BitRate: 4_500_000}},
		feed.DefaultLadder(feed.Standard, false)...)},
	{"360p", feed.Ladder{{Width: 640, Height: 360, FrameRate: 30, BitRate: 600_000}}},
	{"180p15", feed.Ladder{{Width: 320, Height: 180, FrameRate: 15, BitRate: 200_000}}},
}

// BenchmarkPricesOfRealRooms reports the typical cores that real rooms of one to nine take in a grid, beside their prices.
// With simulcast, each camera sends the layer of our client's that fills its tile. Without, each sends 720p at 2.5 Mbit/s.
func BenchmarkPricesOfRealRooms(b *testing.B) {
	roomsPerCore, err := measureRoomsPerCore()
	if err != nil {
		b.Fatal(err)
	}
	b.Logf("a core is worth %.2f typical ones", coreSpeed(roomsPerCore))
	for _, ladder := range pricedLadders {
		b.Run(ladder.name, func(b *testing.B) {
			engine := realEngine(b, ladder.Ladder)
			for _, simulcast := range []bool{true, false} {
				for speakers := 1; speakers <= room.MaxSeats; speakers++ {
					b.Run(fmt.Sprintf("simulcast=%v/%d", simulcast, speakers), func(b *testing.B) {
						c, took := pricedRoom(b, engine, ladder.Canvas(feed.Standard), speakers, simulcast), time.Duration(0)
						for b.Loop() {
							took += c.mix(engine)
						}
						placement := room.Placement{Engine: room.Real, Ladder: ladder.Ladder, Booking: room.Booking{Simulcast: simulcast}}
						b.ReportMetric(0, "ns/op")
						b.ReportMetric(coreSpeed(roomsPerCore)*took.Seconds()/(showSeconds-1)/float64(b.N), "cores")
						b.ReportMetric(float64(tariff.Of(&placement).Mixer(speakers).CPU)/1e6, "booked")
					})
				}
			}
		})
	}
}

// pricedRoom returns a room whose cameras are held as its canvas is. The first is handheld.
func pricedRoom(b *testing.B, engine media.Engine, canvas image.Point, speakers int, simulcast bool) *contest {
	c := &contest{footage: openFootage(b)}
	c.upright = canvas.Y > canvas.X
	r := NewRoom("priced", feed.Standard, engine)
	r.Seat(opening, seatsOf(speakers), 1)
	for seat := range speakers {
		height, kbps := 720, 2500
		if simulcast {
			height, kbps = layerFor(r.Wants()[seat], c.upright)
		}
		c.cameras, c.microphones = append(c.cameras, c.camera("mixed", seat%6, height, kbps)), append(c.microphones, c.microphone(seat%6))
	}
	return c
}

func layerFor(want trunk.Want, upright bool) (height, kbps int) {
	for _, layer := range [][2]int{{180, 110}, {360, 350}} {
		size := image.Pt(layer[0]*16/9, layer[0])
		if upright {
			size.X, size.Y = size.Y, size.X
		}
		if want.FilledBy(size) {
			return layer[0], layer[1]
		}
	}
	return 720, 1100
}

func seatsOf(speakers int) (seats room.Seats) {
	for seat := range speakers {
		if seat > 0 {
			seats, _, _ = seats.Apply(room.Change{Op: room.Invite, By: room.Host})
		}
		seats, _, _ = seats.Apply(room.Change{Op: room.Join, Speaker: room.Host + room.Speaker(seat), By: room.Host})
	}
	return seats
}
