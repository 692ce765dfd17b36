package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// expectFeedStatus waits until an edge answers a room's playlist with a status, and some text.
func (c *cell) expectFeedStatus(id room.ID, want int, text string) {
	c.t.Helper()
	eventually(c.t, "the playlist to be answered with "+http.StatusText(want), func() bool {
		status, body := request(c.t, http.MethodGet, c.file(id, "index.m3u8"), "", "")
		return status == want && strings.Contains(string(body), text)
	})
}

// A mixer is drained and a relay dies while two rooms rehearse. One then goes live, and the other ends.
//
//e2e:shared 2
func TestARehearsalOutlastsItsNodesAndIsRecordedOnlyOnceItIsLive(t *testing.T) {
	var told sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		if json.NewDecoder(r.Body).Decode(&d) == nil && len(d.Events) > 0 {
			told.Store(d.Events[0].Op, d.Room.ID)
		}
	}))
	defer receiver.Close()
	c := planOpenCell(t)
	c.add(ledger.Relay)
	c.add(ledger.Mixer)
	for _, n := range c.ofRole(ledger.Control) {
		n.flags = append(n.flags, "--webhook", receiver.URL)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)

	terms := api.NewRoom{Engine: room.Synthetic, Rehearsal: true, WholeTracks: true}
	show, unaired := c.createRoom(terms), c.createRoom(terms)
	guest := must(c.operator.InviteAs(t.Context(), show.ID, api.InvitationRequest{Backstage: true}))
	host := api.Invitation{Event: room.Event{Speaker: room.Host}, Token: show.HostToken}
	for _, who := range []api.Invitation{host, guest} {
		must(c.operator.As(who.Token).Change(t.Context(), show.ID, room.Join, who.Speaker))
	}
	hostsEar := c.talkAs(show.ID, host)
	c.talkAs(show.ID, guest)
	hearGuest := func() {
		from := hostsEar.count(guest.Speaker, media.Audio)
		eventually(t, "the host to hear the guest", func() bool { return hostsEar.count(guest.Speaker, media.Audio) > from+100 })
	}
	hearGuest()
	placed := must(c.operator.Room(t.Context(), show.ID))
	must(c.operator.DrainUntilConfirmed(t.Context(), placed.Mixer))
	eventually(t, "another mixer", func() bool { return must(c.operator.Room(t.Context(), show.ID)).Mixer != placed.Mixer })
	killNodes(c.node(placed.Relay))
	hearGuest()
	c.expectFeedStatus(show.ID, http.StatusConflict, "not_live")

	live := time.Now()
	must(c.operator.As(show.HostToken).Change(t.Context(), show.ID, room.GoLive, room.Nobody))
	c.expectFeedStatus(show.ID, http.StatusOK, "0.m4s")
	c.expectSpeakers(show.ID, 1)
	eventually(t, "the webhook", func() bool { id, _ := told.Load(room.GoLive); return id == show.ID })
	if _, err := c.operator.As(guest.Token).Change(t.Context(), show.ID, room.OnStage, guest.Speaker); api.CodeOf(err) != api.Forbidden {
		t.Errorf("a guest who puts themselves on stage is answered %v", err)
	}
	onAir := []time.Time{live, time.Now()}
	must(c.operator.Change(t.Context(), show.ID, room.OnStage, guest.Speaker))
	c.expectSpeakers(show.ID, 2)
	c.end(show.ID)
	c.eachFrame(show.ID, string(download(t, c.file(show.ID, "replay.m3u8"))), func(_ clock.Time, inputs []synthetic.Input) {
		for _, in := range inputs {
			if early := onAir[in.Seat].Sub(time.Unix(0, in.Captured)); early > 0 {
				t.Fatalf("the feed shows seat %d from %v before it was on air", in.Seat, early)
			}
		}
	})
	for seat, who := range []room.Speaker{room.Host, guest.Speaker} {
		for kind, frameTags := range c.savedFrameTags(show.ID, who) {
			if len(frameTags) == 0 || time.Unix(0, frameTags[0].Captured).Before(onAir[seat]) {
				t.Errorf("the saved %v of speaker %d is empty, or begins before they were on air", media.Kind(kind), who)
			}
		}
	}

	must(c.operator.EndRoom(t.Context(), unaired.ID))
	c.expectFeedStatus(unaired.ID, http.StatusNotFound, "")
	if list := must(c.operator.Recordings(t.Context(), 10)); len(list) != 1 || list[0].ID != show.ID {
		t.Errorf("the recordings are %+v", list)
	}
}

//e2e:shared 2
func TestARecoveryEndsARehearsalAndKeepsTheShowThatFollowedOne(t *testing.T) {
	c := startOpenManualCell(t)
	terms := api.NewRoom{Engine: room.Synthetic, Rehearsal: true}
	show, unaired := c.createRoom(terms).ID, c.createRoom(terms).ID
	must(c.operator.Change(t.Context(), show, room.GoLive, room.Nobody))
	c.expectFeedStatus(show, http.StatusOK, "0.m4s")
	before, _ := c.segments(show)

	control := c.ofRole(ledger.Control)
	killNodes(control...)
	for _, n := range control {
		check(os.RemoveAll(n.dir))
	}
	startNodes(control...)
	eventually(t, "the recovery", func() bool { _, err := c.recover(); return succeeded(err) })
	awaitReady(c.nodes...)
	c.awaitEnded(show)
	if after, _ := c.segments(show); after < before {
		t.Errorf("the show had %d segments and has %d", before, after)
	}
	c.expectFeedStatus(unaired, http.StatusNotFound, "")
	if listed := c.run("room recordings"); !strings.Contains(listed, string(show)) || strings.Contains(listed, string(unaired)) {
		t.Errorf("of the show %s and the rehearsal %s, the recordings are: %s", show, unaired, listed)
	}
}

//e2e:cores 3
func TestAGuestInChromiumComesThroughBackstageIntoARealShow(t *testing.T) {
	c := startOpenCell(t)
	show := c.createRoom(api.NewRoom{Rehearsal: true})
	invited := must(c.operator.InviteAs(t.Context(), show.ID, api.InvitationRequest{Backstage: true}))
	page := c.API[0] + "/openapi.json"
	host, guest := c.joinWith(ann.open(t, page), show.HostToken), c.joinWith(bob.open(t, page), invited.Token)
	talk := func() {
		for _, b := range []*browser{host, guest} {
			eval[any](b, `
				const sum = async (kind, figure) => (await inbound(kind)).reduce((sum, s) => sum + (s[figure] ?? 0), 0);
				window.got = async () => [await sum("video", "framesDecoded"), await sum("audio", "packetsReceived")];
				window.before = await got();`)
			b.until(`(await got()).every((count, i) => count > before[i] + 10)`)
		}
	}
	// change returns the first segment that starts after the acknowledgement.
	change := func(op room.Op) int {
		must(c.operator.As(show.HostToken).Change(t.Context(), show.ID, op, invited.Speaker))
		acknowledged := time.Now()
		c.expectFeedStatus(show.ID, http.StatusOK, ".m4s")
		return c.firstSegmentAfter(show.ID, acknowledged)
	}
	// expectOnly reads on from a segment until one has these people, and fails at any that has another.
	expectOnly := func(segment int, seen, heard string) {
		t.Helper()
		eventually(t, seen+" to be seen, and "+heard+" to be heard", func() bool {
			if saved, _ := c.segments(show.ID); saved <= segment {
				return false
			}
			s := c.look(show.ID, segment)
			if segment++; !strings.Contains(seen, s.seen) || !strings.Contains(heard, s.heard) {
				t.Fatalf("segment %d has %+v", segment-1, s)
			}
			return slices.Equal([]string{s.seen, s.heard}, []string{seen, heard})
		})
	}

	talk()
	change(room.GoLive)
	talk()
	expectOnly(0, "Ann", "Ann")
	expectOnly(change(room.OnStage), "AnnBob", "AnnBob")
	expectOnly(change(room.MuteVideo), "Ann", "AnnBob")
	expectOnly(change(room.UnmuteVideo), "AnnBob", "AnnBob")
	talk()
	expectOnly(change(room.Backstage), "Ann", "Ann")
	talk()
}

//e2e:shared 8
func TestARelaysDrainEndsWhileARoomThatItCarriedRehearses(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay, ledger.Relay)
	id := c.createRoom(api.NewRoom{Engine: room.Synthetic, Rehearsal: true}).ID
	c.talkAs(id, c.seatNewGuest(id))
	drained := c.node(must(c.operator.Room(t.Context(), id)).Relay)
	must(c.operator.Drain(t.Context(), drained.name))
	eventually(t, "the drained relay to exit", func() bool { return !drained.running() })
}
