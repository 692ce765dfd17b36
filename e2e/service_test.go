package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// twoCellsPort begins 2,400 ports below those of freePorts.
const twoCellsPort = 12_500

// planPeer plans another cell of c's service, which joins it at c's first control node.
func (c *manualCell) planPeer(name string) *manualCell {
	peer := planCell(c.t)
	check(os.WriteFile(peer.secretFile(), must(os.ReadFile(c.secretFile())), 0o600))
	peer.AdminToken, peer.operator = c.AdminToken, api.NewClient(peer.API, c.AdminToken, nil)
	peer.flagControl("--cell", name, "--peer", c.join[0])
	return peer
}

// declarePeer restarts the control nodes of a cell that has served alone, one at a time, with a --peer in another.
func (c *manualCell) declarePeer(other *manualCell) {
	for _, n := range c.ofRole(ledger.Control) {
		stopNodes(n)
		n.flags = append(slices.Clip(n.flags), "--peer", other.join[0])
		n.start()
		awaitReady(n)
	}
}

func (c *manualCell) flagControl(flags ...string) {
	for _, n := range c.ofRole(ledger.Control) {
		n.flags = flags
	}
}

// startService starts the cells main and b.
func startService(t *testing.T) (main, b *manualCell) {
	main = planCell(t)
	b = main.planPeer("b")
	startNodes(slices.Concat(main.nodes, b.nodes)...)
	awaitReady(slices.Concat(main.nodes, b.nodes)...)
	main.awaitCells("b active, main active")
	b.awaitCells("b active, main active")
	main.awaitImports()
	return main, b
}

// awaitCells waits until each of c's control nodes lists the cells so, and has space in those that are active and reachable.
func (c *manualCell) awaitCells(want string) {
	c.t.Helper()
	for node := range c.API {
		eventually(c.t, "the cells to be "+want, func() bool {
			cells, _ := c.operator.Via(node).Cells(c.t.Context())
			var got []string
			for _, cell := range cells {
				if !cell.Reachable {
					cell.State = "unreachable"
				} else if cell.State == "active" && !slices.ContainsFunc(cell.Kinds, api.RoomKind.Fits) {
					return false
				}
				got = append(got, cell.Name+" "+cell.State)
			}
			return strings.Join(got, ", ") == want
		})
	}
}

// awaitImports waits until the home has the keys of every other cell.
func (c *manualCell) awaitImports() {
	c.t.Helper()
	eventually(c.t, "the home to import all keys", func() bool {
		cells, err := c.operator.Cells(c.t.Context())
		return succeeded(err) && !slices.ContainsFunc(cells, func(cell api.Cell) bool { return cell.Keys == "pending" })
	})
}

// An opening is a room or a refusal.
type opening struct {
	api.CreatedRoom
	Code   api.Code
	Reason string
}

// open asks one node for a small room, as curl would. A cell that is busy is asked again.
func (c *cell) open(url, key string) (answer opening) {
	eventually(c.t, "an answer to an opening", func() bool {
		r := must(http.NewRequest(http.MethodPost, url+"/v1/rooms",
			strings.NewReader(`{"engine": "synthetic", "profile": "thin", "speakers": 1}`)))
		r.Header = http.Header{"Authorization": {"Bearer " + c.AdminToken}, api.KeyHeader: {key}}
		res := must(http.DefaultClient.Do(r))
		defer res.Body.Close()
		answer = opening{}
		check(json.NewDecoder(res.Body).Decode(&answer))
		return answer.Code != api.Unavailable
	})
	return answer
}

// openIn opens rooms through c until one is in the named cell, and returns that one and its key.
func (c *cell) openIn(name string) (r opening, key string) {
	c.t.Helper()
	eventually(c.t, "a room to open in cell "+name, func() bool {
		key = fmt.Sprint("key ", time.Now().UnixNano())
		if r = c.open(c.API[0], key); r.Code == "" && r.Cell != name {
			must(c.operator.EndRoom(c.t.Context(), r.ID))
		}
		if r.Code != "" {
			c.t.Log(r.Reason)
		}
		return r.Cell == name
	})
	return r, key
}

func (c *cell) expectVerb(line, want string, fails bool) {
	c.t.Helper()
	if out, err := c.verb(line); !strings.Contains(out, want) || fails != (err != nil) {
		c.t.Fatalf("kiteline %s printed %q (%v), want %q", line, out, err, want)
	}
}

//e2e:shared 8
func TestAnyCellAnswersForAnyRoomAndOutlivesAnother(t *testing.T) {
	t.Parallel()
	main, b := startUnlimitedService(t)
	ctx := t.Context()

	// Each key is tried at all six control nodes at once.
	urls, inCell := slices.Concat(main.API, b.API), map[string]int{}
	for key := range 24 {
		answers := make([]opening, len(urls))
		var tries sync.WaitGroup
		for i, url := range urls {
			tries.Go(func() { answers[i] = main.open(url, fmt.Sprint("hedged ", key)) })
		}
		tries.Wait()
		if slices.ContainsFunc(answers, func(a opening) bool { return a.ID != answers[0].ID || a.Code != answers[0].Code }) {
			t.Fatalf("one key got different answers: %+v", answers)
		}
		if answers[0].Code == "" {
			inCell[answers[0].ID.Cell()]++
		}
	}
	if listed := must(b.operator.Rooms(ctx)); len(listed) != inCell["main"]+inCell["b"] || inCell["main"] == 0 || inCell["b"] == 0 {
		t.Fatalf("the keys opened %v, and %d rooms are listed", inCell, len(listed))
	}

	// The clients of a room in b know only main's nodes: an EventSource, a host, an encoder and a viewer.
	far, farKey := main.openIn("b")
	route := main.API[0] + "/v1/rooms/" + string(far.ID)
	stream := must(http.DefaultClient.Do(
		must(http.NewRequestWithContext(ctx, http.MethodGet, route+"/signals?access_token="+far.HostToken, nil))))
	defer stream.Body.Close()
	signals := bufio.NewScanner(stream.Body)
	hear := func(text string) {
		t.Helper()
		for !strings.Contains(signals.Text(), text) {
			if !signals.Scan() {
				t.Fatalf("the stream ended before %s: %v", text, signals.Err())
			}
		}
	}
	hear(`"relays"`)
	must(main.operator.As(far.HostToken).JoinAs(ctx, far.ID, "Ada"))
	hear(`"Ada"`)
	encoder := must(webrtc.NewPeerConnection(webrtc.Configuration{}))
	defer encoder.Close()
	must(encoder.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio,
		webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	if status, body := request(t, http.MethodPost, route+"/whip", far.HostToken,
		must(encoder.CreateOffer(nil)).SDP); status != http.StatusCreated {
		t.Fatalf("WHIP through the other cell: %d %s", status, body)
	}
	logo := must(main.operator.UploadImage(ctx, far.ID, must(os.ReadFile("../docs/images/phone.png"))))
	must(main.operator.SetLayout(ctx, far.ID, room.LayoutChange{Logo: &room.Logo{Image: logo.ID}}))
	hear(string(logo.ID))
	for file, want := range map[string]string{"recording.mp4?from=9999": "the recording has", "thumbnail.jpg?t=x": "are seconds"} {
		eventually(t, "the other cell's answer to "+file, func() bool {
			_, body := request(t, http.MethodGet, main.file(far.ID, file), "", "")
			return strings.Contains(string(body), want)
		})
	}
	limited := false
	for i := 0; i < 60 && !limited; i++ { // A viewer's burst is 10 at each of three nodes.
		status, _ := request(t, http.MethodPost, main.API[i%3]+"/v1/rooms/"+string(far.ID)+"/asks", far.AudienceToken, `{}`)
		limited = status == http.StatusTooManyRequests
	}
	if !limited {
		t.Error("a viewer's rate limit did not hold through the other cell")
	}
	main.expectVerb("room show "+string(far.ID), "mixer-0 b", false) // The operator is told which cell has the room.
	main.expectVerb("node drain relay-0", "cells b and main each have", true)
	main.expectVerb("node members --cell b", b.join[0], false)

	// One silent node of b costs nothing that lasts.
	signalNodes(syscall.SIGSTOP, b.node("control-0"))
	must(main.operator.Via(0).Invite(ctx, far.ID))

	// All of b falls silent.
	near, nearKey := main.openIn("main")
	signalNodes(syscall.SIGSTOP, b.nodes...)
	for i := range 8 {
		if r := main.open(main.API[i%3], fmt.Sprint("during the outage ", i)); r.Cell == "b" {
			t.Fatalf("a room opened in a silent cell: %+v", r)
		}
	}
	main.awaitCells("b unreachable, main active")
	must(main.operator.As(near.HostToken).JoinAs(ctx, near.ID, "Ben"))
	if again := main.open(main.API[1], nearKey); again.ID != near.ID {
		t.Errorf("the key of room %s now gives %+v", near.ID, again)
	}
	if status, body := request(t, http.MethodGet, route, far.HostToken, ""); status != http.StatusServiceUnavailable ||
		!strings.Contains(string(body), "cell b cannot be reached") {
		t.Errorf("a room of the silent cell: %d %s", status, body)
	}
	rooms, err := main.operator.Rooms(ctx)
	partial, _ := errors.AsType[*api.PartialError](err)
	if partial == nil || partial.Unreachable[0].Cell != "b" || len(rooms) <= inCell["main"] {
		t.Errorf("the list has %d rooms, and says %v", len(rooms), err)
	}
	main.expectVerb("capacity", "the answer lacks cell b", true)
	main.expectVerb("cell remove b", "--force", true)

	signalNodes(syscall.SIGCONT, b.nodes...)
	main.awaitCells("b active, main active")
	if again := main.open(main.API[2], farKey); again.ID != far.ID {
		t.Errorf("the key of room %s now gives %+v", far.ID, again)
	}
}

//e2e:shared 4
func TestACellIsAddedDrainedRecoveredAndRemovedWhileTheOthersRun(t *testing.T) {
	main := startManualCell(t)
	ctx := t.Context()
	old, oldKey := main.openIn("main")

	// The new cell first has the wrong secret, and then a name that is taken.
	b := main.planPeer("main")
	secret, control := must(os.ReadFile(b.secretFile())), b.ofRole(ledger.Control)
	check(os.WriteFile(b.secretFile(), must(os.ReadFile(planCell(t).secretFile())), 0o600))
	startNodes(control...)
	control[0].awaitLog("both cells have the same secret")
	killNodes(control...)
	check(os.WriteFile(b.secretFile(), secret, 0o600))
	startNodes(control...)
	control[0].awaitLog("already has another cell called main")
	if control[0].ready() {
		t.Error("a cell that was refused says that it is ready")
	}
	main.awaitCells("main active")
	killNodes(control...)
	b.flagControl("--cell", "b", "--peer", main.join[0])
	startNodes(b.nodes...)
	awaitReady(b.nodes...)
	main.awaitCells("b active, main active")
	b.awaitCells("b active, main active")

	// A room from before has an id that names no cell.
	if again := b.open(b.API[0], oldKey); again.ID != old.ID || old.ID.Cell() != "" || must(b.operator.Room(ctx, old.ID)).Cell != "main" {
		t.Errorf("the key of room %s now gives %+v", old.ID, again)
	}

	main.declarePeer(b)
	main.awaitCells("b active, main active")
	b.awaitCells("b active, main active")
	r, _ := main.openIn("b")
	main.expectVerb("cell remove b", "still takes new rooms", true)
	main.expectVerb("cell drain b", "Cell b is draining.", false)
	for i := range 12 {
		if opened := b.open(b.API[i%3], fmt.Sprint("while draining ", i)); opened.Cell == "b" {
			t.Fatalf("a draining cell opened %s", opened.ID)
		}
	}
	must(main.operator.As(r.HostToken).Change(ctx, r.ID, room.Join, room.Host))
	main.expectVerb("cell remove b", "has 1 live rooms", true)
	must(main.operator.EndRoom(ctx, r.ID))
	eventually(t, "the recording to hold up the removal", func() bool {
		out, _ := main.verb("cell remove b")
		return strings.Contains(out, "--abandon-recordings")
	})
	b.expectVerb("cell remove b --abandon-recordings", "has left the service", false)
	b.expectVerb("cell remove b --abandon-recordings", "has left the service", false) // So is a repeat answered.
	b.expectVerb("cell remove . --abandon-recordings", "has left the service", false)
	main.awaitCells("main active")
	main.expectVerb("room show "+string(r.ID), "which was removed from the service", true)

	// It is added back, and gets a show whose speaker and viewer know only main's nodes.
	main.expectVerb("cell add "+b.join[1], "Cell b is active.", false)
	main.awaitCells("b active, main active")
	main.expectVerb("cell drain main", "draining", false)
	show := main.openShow(1)
	main.expectVerb("cell undrain main", "active", false)
	main.expectVerb("cell drain b", "draining", false)

	// Its control nodes come back on empty disks, and without the flags that named the cell and its service.
	killNodes(control...)
	for _, n := range control {
		check(os.RemoveAll(n.dir))
	}
	b.flagControl()
	startNodes(control...)
	must(b.recover())
	main.awaitCells("b draining, main active")
	b.awaitCells("b draining, main active")
	main.expectVerb("room recordings", string(show), false)

	// It is lost, and removed by force. When it returns it stays out, though it has --peer.
	killNodes(b.nodes...)
	b.flagControl("--cell", "b", "--peer", main.join[0])
	main.expectVerb("cell remove b --force", "has left the service", false)
	startNodes(b.nodes...)
	b.awaitCells("b removed")
	main.awaitCells("main active")
	short, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if opened, err := b.operator.CreateRoom(short, api.NewRoom{Engine: room.Synthetic}); err == nil {
		t.Errorf("a cell that was removed opened %s", opened.ID)
	}
}

//e2e:shared 8
func TestUpRunsTwoCellsAndAPageOutlivesTheOneThatServedIt(t *testing.T) {
	t.Parallel()
	c := startUp(t, &cell{t: t, dir: t.TempDir(), port: twoCellsPort, cells: 2})
	for _, name := range []string{"main", "b"} {
		eventually(t, "a room to open in "+name, func() bool {
			out, err := c.verb("room create --engine synthetic --cell " + name)
			return succeeded(err) && strings.Contains(out, " "+name+"-")
		})
	}
	status := openBrowser(t, c.API[0]+"/status#token="+c.AdminToken)
	status.until(`cells.innerText.includes("cell b") && nodes.innerText.includes("b-relay-1") && rooms.rows.length == 3`)
	status.screenshot("status-cells")

	// The first cell's nodes are stopped and not killed, since `up` would restart them.
	signalMain := func(signal syscall.Signal) {
		for _, n := range c.Nodes {
			if n.Cell == "main" {
				_ = syscall.Kill(n.PID, signal)
			}
		}
	}
	signalMain(syscall.SIGSTOP)
	defer signalMain(syscall.SIGCONT)
	status.until(`summary.innerText.includes("not counting cell main") && nodes.innerText.includes("cell main cannot be reached")`)
	status.screenshot("status-cell-lost")
}

//e2e:shared 2
func TestTheRemovalOfAnotherCellsMemberShowsThatCellsMembers(t *testing.T) {
	main := planOpenCell(t)
	b := main.planPeer("b")
	for _, n := range b.nodes {
		n.name = "b-" + n.name
	}
	startNodes(slices.Concat(main.nodes, b.nodes)...)
	awaitReady(slices.Concat(main.nodes, b.nodes)...)
	main.awaitCells("b active, main active")
	killNodes(b.node("b-control-2"))
	var out string
	eventually(t, "the removal", func() bool {
		text, err := main.verb("node remove b-control-2")
		out = text
		return succeeded(err)
	})
	if !strings.Contains(out, "b-control-0") {
		t.Errorf("it printed:\n%s", out)
	}
}
