package e2e

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/hostile"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// fill opens rooms until the cell has no place for another, and returns them in two halves.
func (c *manualCell) fill(kind api.NewRoom) (first, second []room.ID) {
	var rooms []room.ID
	eventually(c.t, "the cell to fill", func() bool {
		r, err := c.operator.CreateRoom(c.t.Context(), kind)
		if succeeded(err) {
			rooms = append(rooms, r.ID)
		}
		return len(rooms) > 1 && err != nil && strings.Contains(err.Error(), "booked up")
	})
	return rooms[:len(rooms)/2], rooms[len(rooms)/2:]
}

func (c *manualCell) overAllowance(id room.ID) bool {
	problems := must(c.operator.Room(c.t.Context(), id)).Problems
	return slices.ContainsFunc(problems, func(p problem.Problem) bool { return p.Reason == problem.OverAllowance })
}

func expectNeverCutBack(n *manualNode, id room.ID) {
	for _, line := range linesOfLog(n, "over_allowance") {
		if strings.Contains(line, string(id)) {
			n.cell.t.Errorf("an honest room was cut back: %s", line)
		}
	}
}

//e2e:cores 3
func TestHalfOfAFullRelaysRoomsTurnHostile(t *testing.T) {
	const speakers = 2
	c := planCell(t)
	relay := c.node("relay-0")
	relay.flags = []string{"--loops=1", "--rooms-per-core=1"}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	honest, costlyRooms := c.fill(api.NewRoom{Engine: room.Synthetic, Speakers: speakers})
	var ears []*ear
	var talkers []room.Speaker
	for _, id := range honest {
		talker := c.seatNewGuest(id)
		c.talkAs(id, talker)
		ears, talkers = append(ears, c.talkAs(id, c.seatNewGuest(id))), append(talkers, talker.Speaker)
	}
	flooders := c.connectRawGuests(t, slices.Repeat(costlyRooms, speakers))
	for i, id := range honest {
		eventually(t, "the honest rooms' video", func() bool {
			_, ok := tryDownload(c.file(id, "0.m4s"))
			return ok && ears[i].count(talkers[i], media.Video) > 0
		})
		defer c.watchFeed(t, id)()
	}

	keyframe := hostile.Payloads((&hostile.Video{Width: 1, Height: 1}).Keyframe())
	go repeatFrame(t.Context(), flooders, 3*time.Millisecond, keyframe) // One every 5 ms is within the allowance.
	for _, id := range costlyRooms {
		eventually(t, "a hostile room to be told", func() bool { return c.overAllowance(id) })
	}
	before, began := make([]int, len(ears)), time.Now()
	for i, e := range ears {
		before[i] = e.count(talkers[i], media.Video)
	}
	time.Sleep(8 * time.Second)
	for i, e := range ears {
		if got, due := e.count(talkers[i], media.Video)-before[i], int(15*(time.Since(began).Seconds()-1)); got < due {
			t.Errorf("an honest listener got %d frames of at least %d", got, due)
		}
		expectNeverCutBack(relay, honest[i])
	}
}

// No room sends twice its price, so none needs a loan.
//
//e2e:cores 2
func TestAFullLinkIsRationed(t *testing.T) {
	const speakers, every = 2, 14 * time.Millisecond
	c := planCell(t)
	relay := c.node("relay-0")
	relay.flags = []string{"--link-mbps=10.5"}
	startUnlimited(c)
	var rooms []room.ID
	eventually(t, "four rooms, which book 79% of the link", func() bool {
		if r, err := c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Speakers: speakers}); err == nil {
			rooms = append(rooms, r.ID)
		}
		return len(rooms) == 4
	})
	honest, costlyRooms := rooms[0], rooms[1:]
	talker := c.seatNewGuest(honest)
	c.talkAs(honest, talker)
	listener := c.talkAs(honest, c.seatNewGuest(honest))
	senders := c.connectRawGuests(t, slices.Repeat(costlyRooms, speakers))

	filler := append([]byte{0, 0, 0, 1, 12}, bytes.Repeat([]byte{0xff}, 850)...)
	keyframe := hostile.Payloads(append((&hostile.Video{Width: 1, Height: 1}).Keyframe(), filler...))
	go repeatFrame(t.Context(), senders, every, keyframe)
	for _, id := range costlyRooms {
		eventually(t, "a costly room to be told", func() bool { return c.overAllowance(id) })
	}
	before := listener.count(talker.Speaker, media.Video)
	eventually(t, "the honest room's video", func() bool { return listener.count(talker.Speaker, media.Video) > before+45 })
	expectNeverCutBack(relay, honest)
}

// repeatFrame has each sender send a video frame at an interval, until ctx ends. It makes up for those that it is late for.
func repeatFrame(ctx context.Context, senders []*rawSpeaker, interval time.Duration, payloads [][]byte) {
	for due := time.Now(); ctx.Err() == nil; due = due.Add(interval) {
		time.Sleep(time.Until(due))
		for _, a := range senders {
			a.sendFrame(due, rtc.Video, payloads...)
		}
	}
}

func (c *manualCell) connectRawGuests(t *testing.T, rooms []room.ID) (guests []*rawSpeaker) {
	for _, id := range rooms {
		var as api.CreatedRoom
		as.ID, as.HostToken = id, c.seatNewGuest(id).Token
		guests = append(guests, c.connectRaw(t, as))
	}
	return guests
}

//e2e:cores 4
func TestHalfOfAFullMixersCamerasTurnDear(t *testing.T) {
	film, video := greyFilm(t, "1280x720", 60), hostile.FullHD()
	costly := [][]byte{video.Keyframe()}
	for range 29 {
		costly = append(costly, video.OverlappingSkips(32)) // Even the fastest cores need several times the allowance for that.
	}
	c := planCell(t)
	mixer := c.node("mixer-0")
	cores := fourCores(t)
	mixer.wrapper, mixer.flags = []string{"taskset", "-c", cores[0] + "," + cores[1]}, []string{"--rooms-per-core=270"} // Four rooms fill it.
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	honest, costlyRooms := c.fill(api.NewRoom{Engine: room.Real, Speakers: 1})
	for _, id := range honest {
		startFilmCamera(c, id, film)
	}
	var from []int
	for _, id := range honest {
		eventually(t, "the room's first segment", func() bool { _, ok := tryDownload(c.file(id, "0.m4s")); return ok })
		awaitMotion(c, id)
		n, _ := c.segments(id)
		from = append(from, n)
		defer c.watchFeed(t, id)()
	}

	for _, id := range costlyRooms {
		startFilmCamera(c, id, costly)
	}
	eventually(t, "a costly room to be told", func() bool { return slices.ContainsFunc(costlyRooms, c.overAllowance) })
	c.letRun(honest[0], 8)
	for i, id := range honest {
		to, _ := c.segments(id)
		if longest, _ := stillness(middleGreys(c, id, from[i], to)); longest > 500*time.Millisecond {
			t.Errorf("an honest camera froze for %v", longest)
		}
		expectNeverCutBack(mixer, id)
	}
}
