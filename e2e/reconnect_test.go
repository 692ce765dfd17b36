package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
)

// startRoamingRoom gives the test's network an interface, and opens a room whose relays are reached through it.
// A guest talks in it, and heard reports whether that guest has heard anyone since its last call.
func startRoamingRoom(t *testing.T) (c *cell, id room.ID, heard func() bool) {
	addInterface(t, 1)
	// On loopback a browser could fall back to a TCP connection that uses no interface.
	shell(t, "ip addr add 192.0.2.1/32 dev lo")
	c = startOpenCell(t, "relay=--listen=192.0.2.1", "relay=--advertise=192.0.2.1")
	id = c.openRoomOfThree(room.Synthetic).ID
	guest := c.seatNewGuest(id)
	other := c.connectBare(id, guest.Token, false)
	go other.talk(t.Context(), id, guest.Speaker)
	return c, id, func() bool { return other.audio.Swap(0) > 0 }
}

// changeNetwork takes a browser's network interface away, and gives it another after a while.
func changeNetwork(t *testing.T, firefox bool, offline time.Duration) {
	if !inOwnNetwork(t) {
		return
	}
	c, id, heard := startRoamingRoom(t)
	var b *browser
	if !firefox {
		b = openUsersBrowser(c)
	} else {
		b = openFirefox(t, c.Edges[0]+"/studio", prefs{"media.peerconnection.ice.loopback": false})
	}
	c.joinWith(b, must(c.operator.Invite(t.Context(), id)).Token)
	eventually(t, "the browser to be heard", heard)
	time.Sleep(8 * time.Second)

	shell(t, "ip link del eth1")
	time.Sleep(offline)
	addInterface(t, 2)
	changed := time.Now()
	time.Sleep(500 * time.Millisecond)
	heard() // That came by the old network.
	eventually(t, "the browser to be heard again", heard)
	gap := time.Since(changed)
	if t.Logf("heard again after %.1f s", gap.Seconds()); gap > 3*time.Second {
		t.Error("the speaker was off the air for over 3 s after they had a network")
	}
}

// The next network is there at once, as when a phone leaves its Wi-Fi.
//
//e2e:cores 3
func TestChromiumIsBackSoonAfterAChangeOfNetwork(t *testing.T) { changeNetwork(t, false, 0) }

// The next network is there at once, as when a phone leaves its Wi-Fi.
//
//e2e:cores 3
func TestFirefoxIsBackSoonAfterAChangeOfNetwork(t *testing.T) { changeNetwork(t, true, 0) }

// The old connections have failed by the time that there is a network.
//
//e2e:cores 3
func TestChromiumIsBackSoonAfterALongTimeWithoutANetwork(t *testing.T) {
	changeNetwork(t, false, 25*time.Second)
}

// moveToAndFro has a browser's downlink out for 600 ms, twice. Its uplink never is. Each time it moves to the standby,
// and some seconds later back to the primary. The others and the feed must hear it throughout.
func moveToAndFro(t *testing.T, firefox bool, engine room.Engine) {
	c := startOpenManualCell(t, ledger.Relay).cell
	id := c.openRoomOfThree(engine).ID
	other := c.connectBare(id, c.seatNewGuest(id).Token, false)
	go keepCalling(t.Context(), 20*time.Millisecond, func() {
		other.sendAudio(uint32(time.Now().UnixMilli()*8), []byte(strings.Repeat("\xff", 160)))
	})

	var out atomic.Bool
	link := c.newNetwork(scenario.Link{Delay: 20 * time.Millisecond}, 1)
	link.downlink = func([]byte) func() bool { return func() bool { return !out.Load() } }
	var b *browser
	if !firefox {
		b = ann.open(t, c.API[0]+"/openapi.json")
	} else {
		b = openFirefox(t, c.Edges[0]+"/studio", prefs{"media.navigator.audio.fake_frequency": ann.hertz})
	}
	c.joinWith(c.reroute(b, link, false), must(c.operator.Invite(t.Context(), id)).Token)
	eventually(t, "the browser to be heard", func() bool { return other.audio.Load() > 0 })
	eval[any](b, `let at = speaker.relay; window.moves = [];
				speaker.addEventListener("change", () => speaker.relay !== at &&
					moves.push("to " + (at = speaker.relay) + " at " + Math.round(performance.now() - began) + " ms"))`)
	time.Sleep(6 * time.Second)

	const outage = 600 * time.Millisecond
	for range 2 {
		eval[any](b, "window.began = performance.now(); moves.length = 0")
		began, last, count := time.Now(), time.Now(), other.audio.Load()
		out.Store(true)
		time.AfterFunc(outage, func() { out.Store(false) })
		var gaps, silent []string
		for ; time.Since(began) < 16*time.Second ||
			time.Since(last) > 100*time.Millisecond && time.Since(began) < time.Minute; time.Sleep(5 * time.Millisecond) {
			if n := other.audio.Load(); n > count {
				if gap := time.Since(last); gap > 400*time.Millisecond {
					gaps = append(gaps, fmt.Sprintf("%d ms from %d ms", gap.Milliseconds(), last.Sub(began).Milliseconds()))
				}
				last, count = time.Now(), n
			}
		}
		first := c.firstSegmentAfter(id, began)
		eventually(t, "the feed", func() bool { n, _ := c.segments(id); return n >= first+15 })
		for n := first; n < first+15 && engine == room.Real; n++ {
			if !strings.Contains(c.look(id, n).heard, ann.name) {
				silent = append(silent, fmt.Sprint(n-first))
			}
		}
		t.Logf("moves %q; gaps at the listener %q; silent seconds of the feed %v", eval[[]string](b, "return moves"), gaps, silent)
		if len(gaps) > 0 || len(silent) > 1 {
			t.Error("the speaker was not heard, although all that they sent arrived")
		}
	}
}

// Firefox's timestamps stand still on the connection that it does not use.
//
//e2e:cores 4
func TestFirefoxIsHeardAfterItMovesBack(t *testing.T) { moveToAndFro(t, true, room.Real) }

// So do Chromium's, with PCMU.
//
//e2e:cores 3
func TestChromiumIsHeardAfterItMovesBack(t *testing.T) { moveToAndFro(t, false, room.Synthetic) }

// A Firefox's connection fails during one of the client's calls of getStats, and the client connects again.
//
//e2e:shared 3
func TestFirefoxShowsVideoAfterAConnectionHasFailed(t *testing.T) {
	c := startOpenManualCell(t).cell
	id := c.openShow(1)
	var b *browser
	for range 2 { // Firefox has no H.264, so what it can show is another Firefox's.
		b = c.joinWith(c.openChromiumOr(true), must(c.operator.Invite(t.Context(), id)).Token)
	}
	const shown = "speaker.seats.some((seat) => !seat.self && seat.showsVideo)"
	b.until(shown)
	eval[any](b, `
		const get = RTCPeerConnection.prototype.getStats;
		await new Promise((done) => (RTCPeerConnection.prototype.getStats = function () {
			const stats = get.call(this);
			RTCPeerConnection.prototype.getStats = get;
			Object.defineProperty(this, "connectionState", {value: "failed"});
			done(this.onconnectionstatechange());
			return stats;
		}))`)
	time.Sleep(5 * time.Second) // The old connection's frames no longer count.
	b.until(shown)
}

// The primary's UDP port is cut off from the speakers, but only on the way in. The standby is well.
//
//e2e:cores 2
func TestSpeakersLeaveARelayThatCannotHearThem(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t, ledger.Relay).cell
	id := c.openRoomOfThree(room.Synthetic).ID
	listener, talker, probe := c.talkAs(id, c.seatNewGuest(id)), c.seatNewGuest(id), c.seatNewGuest(id)
	c.talkAs(id, talker)
	port := c.connectBare(id, probe.Token, false).relay.(*net.UDPAddr).Port
	must(c.operator.Change(t.Context(), id, room.Kick, probe.Speaker))
	time.Sleep(5 * time.Second)

	shell(t, `nft add table ip cut; nft add chain ip cut in '{ type filter hook input priority 0; }'`)
	shell(t, "nft add rule ip cut in udp dport %d drop", port)
	var longest time.Duration
	for began, last, count := time.Now(), time.Now(), 0; time.Since(began) < 14*time.Second; time.Sleep(10 * time.Millisecond) {
		if n := listener.count(talker.Speaker, media.Audio); n > count {
			last, count = time.Now(), n
		}
		longest = max(longest, time.Since(last))
	}
	if t.Logf("the longest silence was %v", longest.Round(10*time.Millisecond)); longest > 3*time.Second {
		t.Error("the speakers stayed with a relay that did not hear them")
	}
}

// A speaker's other candidates send their ICE checks. The address that carries the media must stay good.
//
//e2e:cores 2
func TestChecksFromOtherAddressesKeepTheOneInUse(t *testing.T) {
	c := startOpenManualCell(t).cell
	const others = 4
	id := c.openRoomOfThree(room.Synthetic).ID
	listener, guest := c.talkAs(id, c.seatNewGuest(id)), c.seatNewGuest(id)
	a := c.connectBare(id, guest.Token, false)
	go a.talk(t.Context(), id, guest.Speaker)
	eventually(t, "the speaker to be heard", func() bool { return listener.audioIn(guest.Speaker, 500*time.Millisecond) > 20 })
	var spares []net.Conn
	for range others {
		spares = append(spares, must(net.Dial("udp", a.relay.String())))
		defer spares[len(spares)-1].Close()
	}
	heard := 0
	for range 10 {
		for _, spare := range spares {
			_, _ = spare.Write(a.check())
		}
		heard += listener.audioIn(guest.Speaker, time.Second)
	}
	if t.Logf("with %d other addresses, %d of 500 audio packets were heard", others, heard); heard < 475 {
		t.Error("the relay has dropped the media of the address in use")
	}
}

// A speaker opens their link in a second browser, and leaves the first open.
//
//e2e:cores 3
func TestTheNewerOfTwoClientsWithOneTokenKeepsTheSeat(t *testing.T) {
	c := startOpenCell(t)
	token := must(c.operator.Invite(t.Context(), c.demo)).Token
	older := c.join(token)
	older.until(`(await inbound("video")).some((s) => s.framesDecoded > 45)`)
	newer := c.join(token)
	older.until(`speaker.state === "replaced"`)
	if eval[bool](older, `return speaker.join().then(() => true, () => false)`) {
		t.Error("a Speaker that has ended takes the seat again")
	}
	newer.until(`(await inbound("video")).some((s) => s.framesDecoded > 45)`)
	if moves := eval[int](newer, "return speaker.moves"); moves > 1 {
		t.Errorf("the newer client changed its connection %d times", moves)
	}
	if time.Sleep(3 * time.Second); !eval[bool](newer, `return speaker.state === "seated" && Boolean(speaker.relay)`) {
		t.Error("the newer client has given way too")
	}
}

// The first three of a browser's six control nodes are those of a cell that has fallen silent.
//
//e2e:cores 3
func TestABrowserJoinsPromptlyPastADeadCell(t *testing.T) {
	c := startOpenCell(t)
	silent := must(net.Listen("tcp", "127.0.0.1:0")) // It accepts nothing.
	defer silent.Close()
	b, guest := c.openChromiumOr(false), must(c.operator.Invite(t.Context(), c.demo))
	urls := slices.Concat(slices.Repeat([]string{"http://" + silent.Addr().String()}, 3), c.API)
	for _, call := range []string{`change("join")`, `offer("", "v=0").catch((error) => { if (error.code !== "bad_request") throw error })`} {
		took := eval[float64](b, `
			const {Control} = await import(%q), began = performance.now();
			await new Control(%s, %q).%s;
			return performance.now() - began`, c.Edges[0]+"/static/client/kiteline.js", must(json.Marshal(urls)), guest.Token, call)
		if took > 2000 {
			t.Errorf("%s took %.0f ms", call, took)
		}
	}
}

// A speaker's laptop sleeps, and they go on from their phone. The relays are upgraded, and the laptop wakes.
//
//e2e:shared 3
func TestAnOlderClientThatWakesDoesNotTakeTheSeat(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	id := c.openRoomOfThree(room.Synthetic).ID
	token := must(c.operator.Invite(t.Context(), id)).Token
	older := c.joinWith(c.openChromiumOr(false), token)
	older.until("speaker.relay")
	time.Sleep(4 * time.Second)
	wake := make(chan struct{})
	alarm := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		select {
		case <-wake:
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(alarm.Close)
	// freezes the page
	eval[any](older, `setTimeout(() => { const x = new XMLHttpRequest(); x.open("GET", %q, false); x.send() }, 50)`, alarm.URL)
	newer := c.joinWith(c.openChromiumOr(false), token)
	newer.until("speaker.relay")
	time.Sleep(3 * time.Second)
	for _, n := range c.ofRole(ledger.Relay) {
		must(c.operator.Drain(t.Context(), n.name))
		eventually(t, "the drained relay to exit", func() bool { return !n.running() })
		n.start()
		awaitReady(n)
		time.Sleep(6 * time.Second)
	}
	const state = `return speaker.state + " at " + speaker.relay`
	t.Log("before: newer is", eval[string](newer, state))
	close(wake)
	time.Sleep(12 * time.Second)
	t.Log("after: older is", eval[string](older, state), "and newer is", eval[string](newer, state))
	if !eval[bool](newer, `return speaker.state === "seated"`) || !eval[bool](older, `return speaker.state === "replaced"`) {
		t.Error("the older client has taken the seat")
	}
}
