package recovery

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestAddendaAndAirLogsComeBackFromTheStoresAlone(t *testing.T) {
	c := newCell(t)
	c.publish("show", "ab.")
	var table feed.Bundle
	table.Add(feed.SpeakerMedia, 2, "", []byte("late"))
	b := pack.NewBuilder(feed.PackID{Writer: 77})
	late := b.AddBundle(pack.Label{Room: "show", Part: pack.Late}, table, []byte("late"))
	air := b.Add(pack.Label{Room: "show", Kind: pack.AirLog}, []byte("{}"))
	check(c.Write(t.Context(), b.Finish()))

	c.replaceLedger(memory.New())
	check(c.recovery().run(t.Context()))
	head, _, err := catalog.New(c.Read).Head(t.Context(), must(ledger.ReadCatalog(t.Context(), c.kv)).Root, "show")
	if err != nil || !slices.Equal(head.Addenda, []feed.Ref{late}) || head.AirLog != air || head.Next != 2 {
		t.Errorf("the recovered head is %+v, %v", head, err)
	}
}

func (c *cell) airLogOf(id room.ID) (air room.AirLog) {
	head, _, err := catalog.New(c.Read).Head(c.Context(), must(ledger.ReadCatalog(c.Context(), c.kv)).Root, id)
	check(err)
	check(json.Unmarshal(must(c.Read(c.Context(), head.AirLog)), &air))
	return air
}

// airOf returns when each of the recovered room's on-air intervals ends, by speaker, and whether the log allows video.
func (c *cell) airOf(id room.ID) (ends string, video bool) {
	air := c.airLogOf(id)
	for _, x := range air.Revocations {
		ends, video = ends+fmt.Sprintf("%d:%d ", x.Speaker, x.Relayed), video || air.VideoOn(&x, 1)
	}
	return ends, video
}

func TestALiveRoomsAirLogComesBackUpToItsLastPart(t *testing.T) {
	const kickedAt = clock.Time(7)
	untilPart := func(n feed.Part) clock.Time { return clock.Time(1).Add(feed.Standard.Start(n)) }
	for _, test := range []struct {
		name  string
		fault func(*cell)
		want  string
		video bool
	}{
		{"all packs", func(*cell) {}, fmt.Sprintf("2:7 1:%d ", untilPart(3)), true},
		{"no pack from the kick on", func(c *cell) {
			c.lose(feed.PackID{Writer: 1, Seq: 2}, 3)
			c.lose(feed.PackID{Writer: 1, Seq: 3}, 3)
		}, fmt.Sprintf("1:%[1]d 2:%[1]d ", untilPart(1)), true},
		{"no pack with the kick", func(c *cell) { c.lose(feed.PackID{Writer: 1, Seq: 2}, 3) }, "1:0 2:0 ", false},
		{"a part before its seats", func(c *cell) {
			part := c.next["live"]
			part.SeatsVersion = 9
			c.next["live"] = part
			c.publish("live", "e")
		}, "2:7 ", true},
	} {
		c, seats := newCell(t), room.Seats{Version: 3}
		c.publish("live", "")
		seats.Seat[0], seats.Seat[1] = room.Seat{Speaker: 1, Since: 1}, room.Seat{Speaker: 2, Since: 3}
		c.publisher.Seat("live", seats, 1)
		c.publish("live", "ab")
		seats.Version, seats.Seat[1] = 4, room.Seat{}
		seats.Revocations.Latest = []room.Revocation{{Version: 4, Seat: 1, Speaker: 2, Since: 3, Position: room.Position{Relayed: kickedAt}}}
		c.publisher.Seat("live", seats, 2)
		for _, letter := range "cd" {
			part := c.next["live"]
			part.SeatsVersion = seats.Version
			c.next["live"] = part
			c.publish("live", string(letter))
		}
		test.fault(c)
		for range 2 { // The second recovery must not take the first one's log for final.
			c.replaceLedger(memory.New())
			r := c.recovery()
			r.force = true
			check(r.run(t.Context()))
			if ends, video := c.airOf("live"); ends != test.want || video != test.video {
				t.Errorf("with %s, the intervals end at %q and video is %v, want %q and %v", test.name, ends, video, test.want, test.video)
			}
			c.superblock.Identity = must(ledger.ReadIdentity(t.Context(), c.kv))
		}
	}
}

func TestALiveRoomsTrackKeepsItsUserThroughARecovery(t *testing.T) {
	c, ada, seats := newCell(t), room.User{ID: "ada", Name: "Ada"}, room.Seats{Version: 1}
	c.publish("live", "")
	seats.Seat[0] = room.Seat{Speaker: room.Host, Since: 1, User: ada}
	c.publisher.Seat("live", seats, 1)
	c.publish("live", "ab")
	c.replaceLedger(memory.New())
	check(c.recovery().run(t.Context()))
	if air := c.airLogOf("live"); air.UserOf(room.Host) != ada {
		t.Errorf("the user is %+v", air.UserOf(room.Host))
	}
}

func TestASpeakerKeepsTheirLastNameThroughARecovery(t *testing.T) {
	c, seats := newCell(t), room.Seats{}
	c.publish("live", "")
	for i, name := range []string{"Ada", "Bea", "Cy", "Di", "Eve", ""} {
		seats.Version++
		if seats.Seat[1] = (room.Seat{Speaker: 2, Since: 1, Name: name}); name == "" {
			seats.Seat[1] = room.Seat{}
		}
		c.publisher.Seat("live", seats, int64(i+1))
		c.publish("live", "a")
	}
	c.replaceLedger(memory.New())
	check(c.recovery().run(t.Context()))
	if name := c.airLogOf("live").Names[2]; name != "Eve" {
		t.Errorf("the guest who has left is called %q", name)
	}
}
