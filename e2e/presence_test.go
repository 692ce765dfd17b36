package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/pion/webrtc/v4"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

// shownGoneWithin is how soon after vanishing a speaker must be shown as gone.
const shownGoneWithin = 5 * time.Second

// A cutLink loses all of a speaker's UDP while it is cut. Their HTTP goes on working.
type cutLink struct{ cut atomic.Bool }

func (l *cutLink) Paths() (up, down speaker.Path)         { return l, l }
func (*cutLink) NextRebind(t time.Time) (time.Time, bool) { return t, false }
func (*cutLink) Clock() (time.Duration, float64)          { return 0, 0 }

func (l *cutLink) Pass(time.Time, int) (delays [2]time.Duration, n int) {
	if l.cut.Load() {
		return delays, 0
	}
	return delays, 1
}

func (*cutLink) DialSignaling(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, address)
}

// A caller is a synthetic speaker who never talks, and who can vanish without a goodbye.
type caller struct {
	cutLink
	kill func()
}

// call seats a speaker and starts their client.
func (c *cell) call(id room.ID, who room.Speaker, token string) *caller {
	must(c.operator.As(token).Change(c.t.Context(), id, room.Join, who))
	ctx, cancel := context.WithCancel(c.t.Context())
	pool := must(speaker.NewPool(feed.Standard, 1))
	var speaking sync.WaitGroup
	s := &caller{kill: sync.OnceFunc(func() { cancel(); speaking.Wait(); pool.Close() })}
	c.t.Cleanup(s.kill)
	speaking.Go(func() {
		_ = pool.Speak(ctx, speaker.Config{Control: c.API, Token: token, Room: id, Speaker: who, Profile: feed.Standard, Link: &s.cutLink})
	})
	return s
}

// A transcript is what a client has been told of a room, with the time of each line.
type transcript struct {
	mu    sync.Mutex
	lines []string
	times []time.Time
	read  int
}

func (tr *transcript) add(line string) {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.lines, tr.times = append(tr.lines, line), append(tr.times, time.Now())
}

func (tr *transcript) addEvent(e room.Event) {
	tr.add(strings.TrimSpace(fmt.Sprintf("%s %d by %d %s", e.Op, e.Speaker, e.By, e.Reason)))
}

// await returns when a line was told, after the one that was last awaited.
func (tr *transcript) await(t *testing.T, line string) (at time.Time) {
	t.Helper()
	eventually(t, fmt.Sprintf("a client to be told %q", line), func() bool {
		tr.mu.Lock()
		defer tr.mu.Unlock()
		i := slices.Index(tr.lines[tr.read:], line)
		if i >= 0 {
			at, tr.read = tr.times[tr.read+i], tr.read+i+1
		}
		return i >= 0
	})
	return at
}

// followSignals returns once the room's signaling has begun.
func (c *cell) followSignals(id room.ID) *transcript {
	tr := new(transcript)
	go func() {
		_ = c.operator.Follow(c.t.Context(), id, func(s api.Signal) {
			switch {
			case s.Seats != nil:
				tr.add("seats")
			case s.Event != nil:
				tr.addEvent(*s.Event)
			case s.Presence != nil:
				tr.add(fmt.Sprint("disconnected ", s.Presence.Disconnected))
			}
		})
	}()
	tr.await(c.t, "seats")
	return tr
}

// awaitPresence waits until every control node shows exactly these speakers as disconnected.
func (c *cell) awaitPresence(id room.ID, disconnected ...room.Speaker) {
	c.t.Helper()
	for i := range c.API {
		eventually(c.t, fmt.Sprint("the API to show ", disconnected, " as disconnected"), func() bool {
			r, err := c.operator.Via(i).Room(c.t.Context(), id)
			return succeeded(err) && slices.Equal(r.Disconnected, disconnected)
		})
	}
}

// segmentAfter waits for the first segment of a room that starts at or after a time, and returns its number.
func (c *cell) segmentAfter(id room.ID, at time.Time) int {
	n := c.firstSegmentAfter(id, at)
	eventually(c.t, fmt.Sprint("segment ", n), func() bool { count, _ := c.segments(id); return count > n })
	return n
}

// awaitMoving waits for a room's feed to be served and to go on, with so many speakers moving in it.
func (c *cell) awaitMoving(id room.ID, speakers int) {
	c.t.Helper()
	eventually(c.t, "the feed to be served", func() bool {
		playlist, _ := tryDownload(c.file(id, "replay.m3u8"))
		return bytes.Contains(playlist, []byte("#EXTINF"))
	})
	c.letRun(id, 1)
	c.expectSpeakers(id, speakers)
}

func (c *cell) awaitClosedRecording(id room.ID) {
	c.t.Helper()
	eventually(c.t, "the recording to be closed", func() bool {
		playlist, _ := tryDownload(c.file(id, "replay.m3u8"))
		return bytes.Contains(playlist, []byte("#EXT-X-ENDLIST"))
	})
}

func expectBetween(t *testing.T, what string, took, least, most time.Duration) {
	t.Helper()
	if t.Logf("%s after %v", what, took.Round(time.Millisecond)); took < least || took > most {
		t.Errorf("want that after %v to %v", least, most)
	}
}

//e2e:cores 6
func TestAbsentSpeakersLoseTheirSeatsAndEmptyRoomsEnd(t *testing.T) {
	t.Parallel()
	const seatTimeout, roomTimeout = 8 * time.Second, 14 * time.Second
	var webhook sync.Map // room.ID to *transcript
	delivered := func(id room.ID) *transcript {
		tr, _ := webhook.LoadOrStore(id, new(transcript))
		return tr.(*transcript)
	}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		_ = json.NewDecoder(r.Body).Decode(&d)
		for _, e := range d.Events {
			delivered(d.Room.ID).addEvent(e)
		}
	}))
	defer receiver.Close()
	shared := startCell(t, "control=--admission=off", "control=--webhook="+receiver.URL,
		"control=--seat-timeout="+seatTimeout.String(), "control=--empty-room-timeout="+roomTimeout.String())

	// The cases mostly wait, so they run side by side, each in a room of its own.
	var cases sync.WaitGroup
	run := func(name string, test func(*testing.T, *cell)) {
		cases.Go(func() {
			t.Run(name, func(t *testing.T) {
				c := *shared
				c.t = t
				test(t, &c)
			})
		})
	}

	run("a guest loses the network, returns, and is killed", func(t *testing.T, c *cell) {
		r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
		invitation := must(c.operator.Invite(t.Context(), r.ID))
		c.call(r.ID, room.Host, r.HostToken)
		guest := c.call(r.ID, 2, invitation.Token)
		c.awaitMoving(r.ID, 2)
		told := c.followSignals(r.ID)

		guest.cut.Store(true)
		vanished := time.Now()
		expectBetween(t, "shown as disconnected", told.await(t, "disconnected [2]").Sub(vanished), 0, shownGoneWithin)
		c.awaitPresence(r.ID, 2)
		list := must(exec.Command(kiteline, "seat", "list", string(r.ID), "--cluster", filepath.Join(c.dir, up.FileName)).Output())
		if !regexp.MustCompile(`(?s)0 +1 +on air.*1 +2 +disconnected`).Match(list) {
			t.Errorf("kiteline seat list prints\n%s", list)
		}
		guest.cut.Store(false)
		told.await(t, "disconnected []")
		c.awaitMoving(r.ID, 2)

		guest.kill()
		vanished = time.Now()
		n := c.segmentAfter(r.ID, vanished.Add(shownGoneWithin-feed.SegmentDuration))
		part := synthetic.Split(download(t, c.file(r.ID, fmt.Sprint(n, ".m4s"))))[0]
		if inputs := must(new(synthetic.Reader).Read(part)).Frames[0].Inputs; len(inputs) != 1 || inputs[0].Seat != 0 {
			t.Errorf("segment %d shows %+v, want only the host", n, inputs)
		}
		expectBetween(t, "the seat is freed", told.await(t, "leave 2 by 0 disconnected").Sub(vanished), seatTimeout, 2*seatTimeout)
		delivered(r.ID).await(t, "leave 2 by 0 disconnected")

		c.call(r.ID, 2, invitation.Token)
		c.awaitMoving(r.ID, 2)
	})

	run("a muted guest outlasts the host, and then vanishes too", func(t *testing.T, c *cell) {
		r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
		invitation := must(c.operator.Invite(t.Context(), r.ID))
		told := c.followSignals(r.ID)
		host, guest := c.call(r.ID, room.Host, r.HostToken), c.call(r.ID, 2, invitation.Token)
		must(c.operator.Change(t.Context(), r.ID, room.Mute, 2))
		c.awaitMoving(r.ID, 1)
		host.kill()
		told.await(t, "leave 1 by 0 disconnected")
		if now := must(c.operator.Room(t.Context(), r.ID)); now.State.Find(2) < 0 || len(now.Disconnected) > 0 {
			t.Errorf("the room is %+v, want the guest seated and connected", now)
		}
		guest.kill()
		vanished := time.Now()
		told.await(t, "leave 2 by 0 disconnected")
		expectBetween(t, "the room ends", told.await(t, "end 0 by 0 empty").Sub(vanished), roomTimeout, 2*roomTimeout)
		delivered(r.ID).await(t, "end 0 by 0 empty")
		c.awaitClosedRecording(r.ID)
	})

	run("nobody joins", func(t *testing.T, c *cell) {
		r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
		delivered(r.ID).await(t, "end 0 by 0 empty")
		c.awaitClosedRecording(r.ID)
	})

	run("the host takes a seat and follows signaling, but never connects", func(t *testing.T, c *cell) {
		r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
		told := c.followSignals(r.ID)
		must(c.operator.As(r.HostToken).Change(t.Context(), r.ID, room.Join, room.Host))
		for _, line := range []string{"disconnected [1]", "leave 1 by 0 disconnected", "end 0 by 0 empty"} {
			told.await(t, line)
		}
		c.awaitClosedRecording(r.ID)
	})

	run("a WHIP client on TCP sends no media, and then stops", func(t *testing.T, c *cell) {
		r := c.createRoom(api.NewRoom{Engine: room.Synthetic})
		told := c.followSignals(r.ID)
		peer := c.whipOverTCP(r)
		time.Sleep(shownGoneWithin + roomTimeout)
		if now := must(c.operator.Room(t.Context(), r.ID)); now.Speakers != 1 || len(now.Disconnected) > 0 {
			t.Errorf("the room is %+v, want the host seated and connected", now)
		}
		told.await(t, "join 1 by 1")
		_ = peer.Close()
		told.await(t, "disconnected [1]")
		told.await(t, "leave 1 by 0 disconnected")
	})

	run("a guest closes the tab", closeTheTab)
	cases.Wait()

	if demo := must(shared.operator.Room(t.Context(), shared.demo)); demo.Speakers != 4 {
		t.Errorf("the demo room has %d speakers left, want 4", demo.Speakers)
	}
}

// whipOverTCP seats the host of a room as a stock PeerConnection that has no UDP, and sends no media.
func (c *cell) whipOverTCP(r api.CreatedRoom) *webrtc.PeerConnection {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeTCP4})
	peer := must(webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{}))
	c.t.Cleanup(func() { _ = peer.Close() })
	for _, codec := range []string{webrtc.MimeTypePCMU, webrtc.MimeTypeH264} {
		track := must(webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: codec}, codec, "encoder"))
		must(peer.AddTransceiverFromTrack(track, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}))
	}
	check(peer.SetLocalDescription(must(peer.CreateOffer(nil))))
	status, answer := request(c.t, http.MethodPost,
		fmt.Sprintf("%s/v1/rooms/%s/whip", c.API[0], r.ID), r.HostToken, peer.LocalDescription().SDP)
	if status != http.StatusCreated {
		c.t.Fatalf("the offer got %d %s", status, answer)
	}
	check(peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: string(answer)}))
	return peer
}

func closeTheTab(t *testing.T, c *cell) {
	host := ann.open(t, c.API[0]+"/studio#token="+c.AdminToken)
	host.enter(ann.name)
	id := room.ID(eval[string](host, `return watch.href.split("/").pop()`))
	link := host.link("Invite a guest")
	// The guest's browser has two tabs, so that it outlives the one that is closed.
	otherTab := bob.open(t, "about:blank")
	ctx, closeTab := chromedp.NewContext(otherTab.ctx)
	defer closeTab()
	check(chromedp.Do(ctx, chromedp.Navigate(link)))
	(&browser{t: t, ctx: ctx}).enter(bob.name)
	host.seesMoving(2)
	c.expectFeed(id, "AnnBob")

	eval[any](host, `
		window.video = tiles.querySelector('[aria-label="Bob"] video');
		new MutationObserver(() => video.checkVisibility({visibilityProperty: true}) || (window.hiddenAt ??= Date.now()))
			.observe(tiles, {subtree: true, attributes: true})`)
	closeTab()
	vanished := time.Now()
	host.until(`window.hiddenAt && tiles.querySelector('[aria-label="Bob"]').innerText.includes("disconnected")`)
	expectBetween(t, "the studio hides the video", time.UnixMilli(eval[int64](host, "return hiddenAt")).Sub(vanished), 0, shownGoneWithin)
	host.screenshot("disconnected")
	if s := c.look(id, c.segmentAfter(id, vanished.Add(shownGoneWithin-feed.SegmentDuration))); s.seen != ann.name {
		t.Errorf("the feed has %+v, want only Ann", s)
	}

	check(chromedp.Do(otherTab.ctx, chromedp.Navigate(link)))
	otherTab.enter(bob.name)
	host.until(`tiles.querySelector('[aria-label="Bob"]:not(.dark)')`)
	c.expectFeed(id, "AnnBob")

	// A guest whose media is lost while the page lives on is told why the seat is gone, and can take one again.
	eval[any](otherTab, `
		const {Connection} = await import("/static/client/connection.js");
		const listen = Connection.prototype.listen;
		Connection.prototype.listen = function () { this.close() };
		window.heal = () => (Connection.prototype.listen = listen);`)
	otherTab.until(`why.innerText.includes("your seat was freed")`)
	host.until(`!tiles.querySelector('[aria-label="Bob"]')`)
	otherTab.screenshot("freed")
	eval[any](otherTab, "heal()")
	otherTab.press("", "Take a seat again")
	otherTab.press("", "Take a seat")
	host.seesMoving(2)
}

//e2e:cores 4
func TestAnOutageOfTheCellFreesNoSeatAndEndsNoRoom(t *testing.T) {
	// Each outage lasts for longer than it takes to notice a silence and to time out.
	const seatTimeout, roomTimeout, outage = 3 * time.Second, 7 * time.Second, 9 * time.Second
	c := planCell(t)
	c.add(ledger.Relay)
	controls, relays := c.ofRole(ledger.Control), c.ofRole(ledger.Relay)
	for _, n := range controls {
		n.flags = []string{"--admission=off", "--seat-timeout=" + seatTimeout.String(), "--empty-room-timeout=" + roomTimeout.String()}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	open := func() (r api.CreatedRoom) {
		eventually(t, "a room on two relays", func() bool {
			var err error
			r, err = c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic})
			return succeeded(err) && r.Standby != ""
		})
		return r
	}
	show := open()
	host := c.call(show.ID, room.Host, show.HostToken)
	c.awaitMoving(show.ID, 1)

	signal := func(nodes []*manualNode, s syscall.Signal) func() {
		return func() {
			for _, n := range nodes {
				check(n.cmd.Process.Signal(s))
			}
		}
	}
	media := c.ofRole(ledger.Relay, ledger.Mixer)
	var empty api.CreatedRoom
	for _, fault := range []struct {
		name       string
		begin, end func()
	}{
		{"both relays are cut off from the speakers", func() { host.cut.Store(true) }, func() { host.cut.Store(false) }},
		{"both relays are paused", signal(relays, syscall.SIGSTOP), signal(relays, syscall.SIGCONT)},
		{"control has no majority", signal(controls[1:], syscall.SIGSTOP), signal(controls[1:], syscall.SIGCONT)},
		{"both relays and the mixer are dead", func() { killNodes(media...) }, func() { startNodes(media...) }},
		{"the whole cell is dead", func() { killNodes(c.nodes...) }, func() { startNodes(c.nodes...) }},
	} {
		t.Log(fault.name)
		empty = open() // It is being counted down when the outage begins.
		time.Sleep(time.Second)
		fault.begin()
		time.Sleep(outage)
		fault.end()
		// The empty room's count must start again, so it cannot end within roomTimeout of this.
		for over := time.Now(); time.Since(over) < roomTimeout/2; time.Sleep(100 * time.Millisecond) {
			if _, err := c.operator.Room(t.Context(), empty.ID); api.CodeOf(err) == api.Ended && time.Since(over) < roomTimeout {
				t.Fatalf("the empty room had ended %v after the outage", time.Since(over))
			}
		}
		c.awaitMoving(show.ID, 1)
		if r := must(c.operator.Room(t.Context(), show.ID)); r.State.Version != 1 {
			t.Fatalf("the show's seats are %+v, want them unchanged since the host joined", r.State)
		}
	}
	c.awaitClosedRecording(empty.ID) // The timeouts were in force all along.
}
