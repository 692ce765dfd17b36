package e2e

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// One viewer has the audience's link of one room. They make 73 requests, and then one a second to each control node.
// Kicks in other rooms must still be answered, and rooms must still open.
//
// Each body tries to get a name of 4,000 characters past the API's check, and into the room's answers.
//
//e2e:cores 3
func TestOneViewerCannotStopEveryRoomsChanges(t *testing.T) {
	for name, form := range map[string]string{
		"another case": `{"op":"join","name":"x","NAME":%q}`,
		"a later null": `{"op":"join","name":%q,"name":null}`,
	} {
		t.Run(name, func(t *testing.T) { smuggleNames(t, fmt.Sprintf(form, strings.Repeat("<", 4000))) })
	}
}

func smuggleNames(t *testing.T, body string) {
	c := startManualCell(t)
	honest, abused := openTarget(t, c.cell), openTarget(t, c.cell)
	guest := seatSilentGuest(t, c.cell, honest)

	// An ask yields a token, which may make 8 changes a minute.
	var asker singleReply
	for i := range 9 {
		ask := func() singleReply { return abused.post(t.Context(), 0, "/asks", abused.AudienceToken, `{"name":"x"}`) }
		if asker, _ = untilAnswered(ask); asker.status != http.StatusCreated {
			t.Fatalf("ask: %+v", asker)
		}
		for range min(8, 64-8*i) {
			abused.post(t.Context(), 0, "/changes", asker.Token, body)
		}
	}
	repeatEvery(t, time.Second, func(ctx context.Context, _ int) {
		for node := range c.API {
			go abused.post(ctx, node, "/changes", asker.Token, body)
		}
	})
	time.Sleep(2 * time.Second)

	expectPromptKick(t, c.cell, honest, guest.Speaker)
	expectAnOpening(t, c.cell)
}

// One viewer, at one address, has the audience's links of 25 rooms. Every request is valid by the API's description,
// and within its rate limit and its budget. Kicks in other rooms must still be answered.
//
//e2e:cores 3
func TestValidRequestsCannotStopEveryRoomsChanges(t *testing.T) {
	name := strings.Repeat("<", 40) // JSON spells each of these in six bytes.
	ask, join := fmt.Sprintf(`{"name":%q}`, name), fmt.Sprintf(`{"op":"join","speaker":4000000000,"name":%q}`, name)

	c := startManualCell(t)
	honest := openTarget(t, c.cell)
	guest := seatSilentGuest(t, c.cell, honest)
	var abused []*targetRoom
	for range 25 {
		abused = append(abused, openTarget(t, c.cell))
	}

	// In each room: 16 asks, and 8 refused changes by each asker. The last three askers are kept.
	var filling sync.WaitGroup
	askers := make([][3]string, len(abused))
	for i, r := range abused {
		filling.Go(func() {
			for n := range 16 {
				askers[i][n%3] = r.post(t.Context(), n, "/asks", r.AudienceToken, ask).Token
				r.repeat(t.Context(), 8, n, "/changes", askers[i][n%3], join)
			}
		})
	}
	filling.Wait()

	// From now on: one ask in each room at each node every 2 s.
	repeatEvery(t, 2*time.Second, func(ctx context.Context, _ int) {
		for node := range c.API {
			for _, r := range abused {
				go r.post(ctx, node, "/asks", r.AudienceToken, ask)
			}
		}
	})
	time.Sleep(5 * time.Second)

	expectPromptKick(t, c.cell, honest, guest.Speaker)
}

// A viewer who has only the audience links of some rooms must not be able to stop a kick in another room.
//
//e2e:cores 3
func TestAViewerCannotStopKicksInOtherRooms(t *testing.T) {
	name := strings.Repeat("<", 40)              // JSON spells each of these in six bytes.
	const rooms, addresses, asksEach = 15, 8, 30 // All is within the documented limits of an address and of a room.
	c := startUnlimited(planCell(t))
	victim := openSmallRoom(c, c.API[0]+"/v1/rooms", "")
	guest := must(c.operator.Invite(t.Context(), victim.ID))
	must(c.operator.As(guest.Token).JoinAs(t.Context(), victim.ID, "Ben"))
	var others []singleReply
	for range rooms {
		others = append(others, openSmallRoom(c, c.API[0]+"/v1/rooms", ""))
	}
	ask := func(r singleReply, node int, from byte) singleReply {
		url := fmt.Sprintf("%s/v1/rooms/%s/asks", c.API[node], r.ID)
		return singleTry{method: http.MethodPost, url: url, token: r.AudienceToken, body: `{"name": "` + name + `"}`, from: from}.send()
	}

	// The viewer asks for a seat 240 times in each of the other rooms, one room after another.
	for _, r := range others {
		var asking sync.WaitGroup
		for address := range byte(addresses) {
			for node := range c.API {
				asking.Go(func() {
					for range asksEach / len(c.API) {
						ask(r, node, 10+address)
					}
				})
			}
		}
		asking.Wait()
	}

	// Then they ask once more in each of those rooms at each node, every 2 s.
	over := make(chan struct{})
	var asking sync.WaitGroup
	defer asking.Wait()
	defer close(over)
	asking.Go(func() {
		for {
			for node := range c.API {
				for _, r := range others {
					asking.Go(func() { ask(r, node, 30) })
				}
			}
			select {
			case <-over:
				return
			case <-time.After(2 * time.Second):
			}
		}
	})
	time.Sleep(time.Second)

	// The host of the first room kicks the guest, and turns to the next node after each failure.
	kick := singleTry{
		method: http.MethodPost, token: victim.HostToken, key: "kick", body: fmt.Sprintf(`{"op": "kick", "speaker": %d}`, guest.Speaker),
	}
	asked := time.Now()
	for node := range c.API {
		kick.url = fmt.Sprintf("%s/v1/rooms/%s/changes", c.API[node], victim.ID)
		reply := kick.send()
		t.Logf("after %v, control-%d answers the kick: %v", time.Since(asked).Round(time.Millisecond), node, reply)
		if reply.status == http.StatusOK {
			break
		}
		if node == len(c.API)-1 {
			t.Errorf("no control node would kick the guest of a room that the viewer has no link to")
		}
	}
}

// A host fills their own room's remembered answers with valid requests. Then each of 46 invitations shows the room
// 25 times at each control node, which is within its burst. That must not cost the control nodes their memory,
// nor another room its feed.
//
//e2e:cores 3
func TestAHostCannotExhaustControlByShowingTheirRoom(t *testing.T) {
	c := startManualCell(t)
	honest := c.openShow(2)
	r := openTarget(t, c.cell)
	guests := r.repeat(t.Context(), 60, 0, "/invitations", r.HostToken, "")

	refused := fmt.Sprintf(`{"op":"join","speaker":4000000000,"name":%q}`, strings.Repeat("<", 40))
	for _, g := range guests[:8] {
		r.post(t.Context(), 0, "/changes", g.Token, `{"op":"join"}`)
	}
	for node := range c.API {
		r.repeat(t.Context(), 30+30*node, node, "/changes", r.HostToken, refused)
		for _, g := range guests[:14] {
			r.repeat(t.Context(), 21, node, "/changes", g.Token, refused)
		}
	}
	longestHold := watchForHolds(t, c.cell, honest)
	time.Sleep(3 * time.Second)
	peaks := func() (mb []int) {
		for _, n := range c.ofRole(ledger.Control) {
			mb = append(mb, peakMemoryMB(n))
		}
		return mb
	}
	before := peaks()
	t.Logf("before: the other feed's longest hold is %v, and the control nodes have had %v MB", longestHold(), before)

	var showing sync.WaitGroup
	var mu sync.Mutex
	statuses := map[int]int{}
	for _, g := range guests[14:] {
		for i := range 25 * len(c.API) {
			showing.Go(func() {
				time.Sleep(time.Duration(i) * 20 * time.Millisecond)
				reply := tryPooled(t.Context(), http.MethodGet, r.url(i, ""), g.Token, "")
				mu.Lock()
				defer mu.Unlock()
				statuses[reply.status]++
			})
		}
	}
	showing.Wait()
	time.Sleep(4 * time.Second)
	hold, after := longestHold(), peaks()
	t.Logf("after the answers %v: the longest hold is %v, and the control nodes have had %v MB", statuses, hold, after)
	if growth := slices.Max(after) - slices.Max(before); growth > 300 {
		t.Errorf("one room's requests took %d MB of a control node", growth)
	}
	if hold > 3*time.Second {
		t.Errorf("another room's feed stood still for %v", hold)
	}
}

// For 70 s, a host and 14 guests of one room take turns to ask for a change that is refused: 20 a second in all, which is
// within their rate limits and budgets. That must not cost the control nodes their memory and their disks.
//
//e2e:shared 3
func TestOneRoomCannotFillTheControlNodes(t *testing.T) {
	c := startManualCell(t)
	r := openTarget(t, c.cell)
	tokens := []string{r.HostToken, r.HostToken, r.HostToken, r.HostToken, r.HostToken, r.HostToken}
	for i, g := range r.repeat(t.Context(), 14, 0, "/invitations", r.HostToken, "") {
		if tokens = append(tokens, g.Token); i < 8 {
			r.post(t.Context(), 0, "/changes", g.Token, `{"op":"join"}`)
		}
	}
	use := func() (memory, disk int) { // in MB, of the node that has the least
		memory, disk = 1<<30, 1<<30
		for _, n := range c.ofRole(ledger.Control) {
			bytes := int64(0)
			_ = filepath.WalkDir(n.dir, func(_ string, entry fs.DirEntry, err error) error {
				if err != nil {
					return err
				}
				if info, err := entry.Info(); err == nil {
					bytes += info.Size()
				}
				return nil
			})
			memory, disk = min(memory, peakMemoryMB(n)), min(disk, int(bytes>>20))
		}
		return memory, disk
	}
	memory0, disk0 := use()

	body, statuses := fmt.Sprintf(`{"op":"join","speaker":4000000000,"name":%q}`, strings.Repeat("<", 40)), map[int]int{}
	for n, tick, end := 0, time.Tick(50*time.Millisecond), time.Now().Add(70*time.Second); time.Now().Before(end); n++ {
		<-tick
		statuses[tryPooled(t.Context(), http.MethodPost, r.url(n, "/changes"), tokens[n%len(tokens)], body).status]++
	}
	memory, disk := use()
	t.Logf("after the answers %v, every control node has gone from %d to %d MB of memory, and from %d to %d MB of disk",
		statuses, memory0, memory, disk0, disk)
	if memory-memory0 > 300 || disk-disk0 > 200 {
		t.Error("one room's refused changes fill the control nodes")
	}
}

// A guest who sends no media mutes and unmutes themselves 31 times, 120 ms apart, at the control nodes in turn. That is
// within their rate limit and their budget. Four cameras are on air, and the room's feed must go on.
//
//e2e:cores 4
func TestAGuestCannotFreezeTheFeedByMutingThemselves(t *testing.T) {
	off, on := `{"op":"mute"}`, `{"op":"unmute"}`
	c := startManualCell(t)
	r := openTargetAs(t, c.cell, api.NewRoom{Engine: room.Real})
	film := encodeColour(t, onlyHigh, "gray", "-vf", "noise=alls=12:allf=t", "-b:v", "1100k")
	for range 4 {
		c.seatCamera(r.ID, onlyHigh, 0, film)
	}
	guest := seatSilentGuest(t, c.cell, r)
	eventually(t, "the room's third segment", func() bool { _, ok := tryDownload(c.file(r.ID, "2.m4s")); return ok })
	longestHold := watchForHolds(t, c.cell, r.ID)
	time.Sleep(3 * time.Second)
	t.Logf("by itself the feed holds for %v", longestHold())

	accepted := 0
	for i, tick := 0, time.Tick(120*time.Millisecond); i < 31; i++ {
		for _, body := range []string{off, on} {
			if r.post(t.Context(), i, "/changes", guest.Token, body).status == http.StatusOK {
				accepted++
			}
		}
		<-tick
	}
	time.Sleep(4 * time.Second)
	hold := longestHold()
	if t.Logf("%d changes were accepted, and the longest hold was %v", accepted, hold); hold > 3*time.Second {
		t.Errorf("the feed stood still for %v", hold)
	}
}
