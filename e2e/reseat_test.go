package e2e

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A guest runs their RTP timestamps two centuries ahead, sends one odd report, and is kicked.
// The next guest in that seat must be heard.
//
//e2e:quick
//e2e:cores 2
func TestAKickedGuestCannotSilenceTheNextInTheirSeat(t *testing.T) {
	c := startOpenManualCell(t).cell
	id := c.openRoomOfThree(room.Real).ID // A real room takes 1,500 packets a second, so this is quicker there.
	listener := c.talkAs(id, c.seatNewGuest(id))
	hostile := c.seatNewGuest(id)
	a := c.connectBare(id, hostile.Token, false)

	const bound = 1<<62 - 1<<58 // capture.unknown
	const hour = 3600 * 8000    // in PCMU ticks
	target, ticks := rtc.PCMU.Ticks(clock.Time(time.Now().UnixNano()+bound))+4*hour, int64(0)
	for tick := time.Tick(8 * time.Millisecond); ticks < target; <-tick {
		for range 10 {
			a.sendAudio(uint32(ticks), []byte{0xff})
			ticks = min(target, ticks+1<<31-1)
		}
	}
	a.sendAudio(uint32(target), []byte{0xff})
	// A sender report, in one datagram with a receiver report that shows an RTT of 8 hours.
	asked := rtc.NTPAt(clock.Time(time.Now().Add(-8 * time.Hour).UnixNano()))
	report := rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{NTP: asked, Time: uint32(target - 5*hour)})
	a.sendRTCP(rtc.AppendReceiverReport(report, rtc.AudioSSRC, rtc.Reception{
		SSRC: rtc.SlotSSRC(0, rtc.Audio), LastReport: uint32(asked >> 16),
	}))
	a.sendAudio(uint32(target), []byte{0xff})
	time.Sleep(200 * time.Millisecond)
	must(c.operator.Change(t.Context(), id, room.Kick, hostile.Speaker))

	next := c.seatNewGuest(id)
	c.talkAs(id, next)
	eventually(t, "the next guest's video", func() bool { return listener.count(next.Speaker, media.Video) > 30 })
	heard := listener.audioIn(next.Speaker, 10*time.Second)
	if t.Logf("%d of the next guest's 500 audio packets were heard", heard); heard < 400 {
		t.Error("the next guest in the seat is seen, and not heard")
	}
}

// cutTCP drops the TCP connections from one node to others, and any new one that a node makes to those.
// New ones are stopped first: a node that has just started may connect after its connections have been listed.
func (c *manualCell) cutTCP(from *manualNode, to ...*manualNode) {
	shell(c.t, "nft add table ip cut; nft add chain ip cut in '{ type filter hook input priority 0; }'")
	for _, n := range to {
		shell(c.t, "nft add rule ip cut in tcp dport { %d, %d } tcp flags syn drop", n.port, n.port+2) // The second is the ledger's.
		shell(c.t, `ss -Htnp state established dport ge :%d and dport lt :%d | grep 'pid=%d,' | while read _ _ from to _; do
			nft add rule ip cut in tcp sport ${from##*:} tcp dport ${to##*:} drop
			nft add rule ip cut in tcp dport ${from##*:} tcp sport ${to##*:} drop
		done`, n.port, n.port+portsPerNode, from.cmd.Process.Pid)
	}
}

// cutFromLedger keeps some nodes from the control nodes. Those still reach them, and get their heartbeats, which are datagrams.
func (c *manualCell) cutFromLedger(names ...string) {
	for _, name := range names {
		c.cutTCP(c.node(name), c.ofRole(ledger.Control)...)
	}
}

// cutFromControl keeps the control nodes from some nodes.
func (c *manualCell) cutFromControl(names ...string) {
	for _, name := range names {
		for _, control := range c.ofRole(ledger.Control) {
			c.cutTCP(control, c.node(name))
		}
	}
}

//e2e:shared 2
func TestAnAcknowledgedUnmuteTakesEffectThoughTheRelayHasLostTheLedger(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t)
	id := c.openRoomOfThree(room.Synthetic).ID
	listener, guest := c.talkAs(id, c.seatNewGuest(id)), c.seatNewGuest(id)
	c.talkAs(id, guest)
	eventually(t, "the guest's video", func() bool { return listener.count(guest.Speaker, media.Video) > 30 })
	must(c.operator.Change(t.Context(), id, room.Mute, guest.Speaker))
	time.Sleep(time.Second)

	c.cutFromLedger("relay-0")
	if must(c.operator.Change(t.Context(), id, room.Unmute, guest.Speaker)); listener.audioIn(guest.Speaker, 5*time.Second) == 0 {
		t.Error("the guest is not heard in the 5 s after their unmute")
	}
	next := c.seatNewGuest(id)
	c.talkAs(id, next)
	eventually(t, "a guest who joins in the cut to be heard", func() bool { return listener.count(next.Speaker, media.Audio) > 0 })
}

//e2e:cores 2
func TestAnAcknowledgedUnmuteIsRecordedThoughTheMixerHasLostTheLedger(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t)
	id := c.openShow(2)
	c.expectSpeakers(id, 2)
	must(c.operator.Change(t.Context(), id, room.Mute, room.Host+1))
	c.cutFromLedger("mixer-0")
	unmuting := time.Now()
	must(c.operator.Change(t.Context(), id, room.Unmute, room.Host+1))
	if took := time.Since(unmuting); took > time.Second {
		t.Errorf("the unmute took %v", took)
	}
	// The guest must be back within 2 s of this, however long it took to make the cut.
	mutedUntil := map[int]time.Time{1: time.Now().Add(-time.Second)}
	time.Sleep(5 * time.Second)
	asked := time.Now()
	must(c.operator.Change(t.Context(), id, room.Mute, room.Host+1))
	answered := time.Now()
	shell(t, "nft delete table ip cut")
	must(c.operator.EndRoom(t.Context(), id))
	expectKeptUntil(t, c.lastMovesSince(id, mutedUntil)[1], asked, answered)
}

// The mixer restarts as the cut ends, so the feed continues from the relay's packet log.
//
//e2e:shared 2
func TestAMuteWhileTheMixerIsCutOffErasesNobodyElse(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t)
	id, mixer := c.openShow(2), c.node("mixer-0")
	c.expectSpeakers(id, 2)
	c.cutFromLedger(mixer.name)
	time.Sleep(2 * time.Second)
	must(c.operator.Change(t.Context(), id, room.Mute, room.Host+1))
	time.Sleep(12 * time.Second)
	killNodes(mixer)
	shell(t, "nft delete table ip cut")
	startNodes(mixer)
	awaitReady(mixer)
	time.Sleep(3 * time.Second)
	asked := time.Now()
	must(c.operator.EndRoom(t.Context(), id))
	expectKeptUntil(t, c.lastMoves(id)[0], asked, time.Now()) // It fails too if the recording skips.
}

// The mixer has lost the ledger. The primary relay dies, and the host mutes a guest at once.
// If control cannot reach the mixer either, only the standby can tell it.
func muteAsThePrimaryDies(t *testing.T, reachable bool) {
	c := startOpenManualCell(t, ledger.Relay)
	id, mixer := c.openShow(2), c.node("mixer-0")
	c.expectSpeakers(id, 2)
	eventually(t, "a standby", func() bool { return must(c.operator.Room(t.Context(), id)).Standby != "" })
	time.Sleep(4 * time.Second)
	if c.cutFromLedger(mixer.name); !reachable {
		c.cutFromControl(mixer.name)
	}
	time.Sleep(4 * time.Second)
	killNodes(c.node(must(c.operator.Room(t.Context(), id)).Relay))
	must(c.operator.Change(t.Context(), id, room.Mute, room.Host+1))
	time.Sleep(12 * time.Second)
	if gap := c.restartAndHeal(id, mixer); gap > 3*time.Second {
		t.Errorf("the recording lacks %v of the host", gap)
	}
}

//e2e:shared 2
func TestAMuteAsThePrimaryDiesErasesNobodyElse(t *testing.T) {
	if inOwnNetwork(t) {
		muteAsThePrimaryDies(t, true)
	}
}

//e2e:shared 2
func TestAStandbyTellsTheMixerOfAMute(t *testing.T) {
	if inOwnNetwork(t) {
		muteAsThePrimaryDies(t, false)
	}
}

// The relay hears nothing from control. A guest leaves, which is written and not acknowledged, and sends on.
//
//e2e:shared 2
func TestAKickAfterAnUnheardLeaveWaitsForTheRelay(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t)
	id := c.openRoomOfThree(room.Synthetic).ID
	listener, guest := c.connectBare(id, c.seatNewGuest(id).Token, false), c.seatNewGuest(id)
	go c.connectBare(id, guest.Token, false).talk(t.Context(), id, guest.Speaker)
	eventually(t, "the guest's audio", func() bool { return listener.audio.Load() > 50 })
	c.cutFromLedger("relay-0")
	c.cutFromControl("relay-0")
	singleTry{
		method: http.MethodPost, url: c.API[0] + "/v1/rooms/" + string(id) + "/changes", token: guest.Token, body: `{"op":"leave"}`,
	}.send()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	if _, err := c.operator.Change(ctx, id, room.Kick, guest.Speaker); err == nil {
		t.Error("the kick is acknowledged, though the relay goes on forwarding the guest")
	}
}

// muteInACut cuts a room's relay and mixer off from control but for their heartbeats, and asks for a mute some time later.
// The mixer restarts as the cut ends. It returns the longest time for which the recording lacks the host.
func muteInACut(t *testing.T, after time.Duration) time.Duration {
	c := startOpenManualCell(t)
	id, mixer := c.openShow(2), c.node("mixer-0")
	c.expectSpeakers(id, 2)
	c.cutFromLedger(mixer.name)
	c.cutFromControl("relay-0")
	c.cutFromLedger("relay-0")
	time.Sleep(after)
	ctx, cancel := context.WithTimeout(t.Context(), 11*time.Second)
	defer cancel()
	if _, err := c.operator.Change(ctx, id, room.Mute, room.Host+1); err == nil {
		t.Error("a mute that no relay has heard of is acknowledged")
	}
	return c.restartAndHeal(id, mixer)
}

// restartAndHeal ends the cuts while the room's mixer restarts. It returns the longest time for which the recording lacks the host.
func (c *manualCell) restartAndHeal(id room.ID, mixer *manualNode) (gap time.Duration) {
	t := c.t
	killNodes(mixer)
	shell(t, "nft delete table ip cut")
	startNodes(mixer)
	back := clock.At(time.Now().Add(time.Second))
	eventually(t, "the host to be in the feed again", func() bool {
		var last clock.Time
		playlist, _ := tryDownload(c.file(id, "replay.m3u8"))
		c.eachFrame(id, string(playlist), func(at clock.Time, inputs []synthetic.Input) {
			if slices.ContainsFunc(inputs, func(in synthetic.Input) bool { return in.Seat == 0 && !in.Held }) {
				gap, last = max(gap, at.Sub(cmp.Or(last, at))), at
			}
		})
		return last > back
	})
	return gap
}

//e2e:shared 2
func TestAMuteWhileTheRoomIsCutOffErasesNobodyElse(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	if gap := muteInACut(t, 4*time.Second); gap > 3*time.Second {
		t.Errorf("the recording lacks %v of the host", gap)
	}
}

//e2e:shared 2
func TestAMuteAsTheRoomIsCutOffErasesNobodyElse(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	if gap := muteInACut(t, 0); gap > 3*time.Second {
		t.Errorf("the recording lacks %v of the host", gap)
	}
}

// The other mixer has lost the ledger too, and holds copies of parts that the mute refuses. The room's own dies as the cut ends.
//
//e2e:shared 2
func TestAMuteAsTheRoomIsCutOffErasesNobodyElseThoughThePartsWereCopied(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t, ledger.Mixer)
	id := c.openShow(2)
	c.expectSpeakers(id, 2)
	mixer := c.node(must(c.operator.Room(t.Context(), id)).Mixer)
	c.cutFromLedger(map[string]string{"mixer-0": "mixer-1", "mixer-1": "mixer-0"}[mixer.name])
	time.Sleep(4 * time.Second)
	c.cutFromControl(mixer.name, "relay-0")
	c.cutFromLedger(mixer.name, "relay-0")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := c.operator.Change(ctx, id, room.Mute, room.Host+1); err == nil {
		t.Error("a mute that no relay has heard of is acknowledged")
	}
	<-ctx.Done()
	if gap := c.restartAndHeal(id, mixer); gap > 3*time.Second {
		t.Errorf("the recording lacks %v of the host", gap)
	}
}

//e2e:shared 2
func TestAStandbyThatCannotHearOfAKickLosesTheRoom(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t, ledger.Relay)
	id := c.openRoomOfThree(room.Synthetic).ID
	guest := c.seatNewGuest(id)
	var standby string
	eventually(t, "a standby", func() bool { standby = must(c.operator.Room(t.Context(), id)).Standby; return standby != "" })
	listener, spare := c.connectBare(id, c.seatNewGuest(id).Token, false), c.connectBareTo(standby, id, guest.Token, false)
	go c.connectBare(id, guest.Token, false).talk(t.Context(), id, guest.Speaker)
	eventually(t, "the guest's audio", func() bool { return listener.audio.Load() > 50 })
	c.cutFromLedger(standby)
	c.cutFromControl(standby)
	must(c.operator.Change(t.Context(), id, room.Kick, guest.Speaker))
	kicked := time.Now()
	if r := must(c.operator.Room(t.Context(), id)); r.Standby == standby || r.Relay == standby {
		t.Errorf("%s still has the room, with the kicked speaker seated", standby)
	}

	go spare.talk(t.Context(), id, guest.Speaker) // The guest turns to the relay that still has them seated.
	time.Sleep(time.Second)
	heard := listener.audio.Load()
	c.letRun(id, 5)
	if more := listener.audio.Load() - heard; more > 0 {
		t.Errorf("%d packets of the guest were forwarded over a second after their kick", more)
	}
	if late := slices.MaxFunc(c.keptTimes(id, guest.Speaker, media.Audio), time.Time.Compare).Sub(kicked); late > room.NoticeTime {
		t.Errorf("the guest is saved for %v after their kick", late)
	}
}

// watchSeat is a script that measures for 2 s what a page would play in one speaker's seat.
const watchSeat = `
	const seat = () => speaker.seats.find((seat) => seat.speaker === %d), got = {};
	const count = async () => [...await inbound("video"), ...await inbound("audio")].reduce((sum, s) => sum + s.packetsReceived, 0);
	const audio = new AudioContext(), ear = audio.createMediaStreamSource(seat().stream).connect(audio.createAnalyser());
	const video = document.querySelectorAll("video")[seat().seat], pen = new OffscreenCanvas(32, 18).getContext("2d");
	const before = await count(), samples = new Float32Array(ear.fftSize);
	for (const end = performance.now() + 2000; performance.now() < end; await new Promise((done) => setTimeout(done, 20))) {
		ear.getFloatTimeDomainData(samples);
		pen.drawImage(video, 0, 0, 32, 18);
		got.sound ||= samples.some((sample) => Math.abs(sample) > 0.001);
		got.picture ||= pen.getImageData(0, 0, 32, 18).data.some((value, i) => i %% 4 < 3 && value > 24);
		got.enabled ||= seat().stream.getTracks().some((track) => track.enabled);
		got.showsVideo ||= seat().showsVideo;
		got.talking ||= seat().talking;
	}
	audio.close();
	return {...got, packets: await count() - before};`

type played struct {
	Sound, Picture, Enabled, ShowsVideo, Talking bool
	Packets                                      int // in any slot
}

// kickAndReseat has the host kick a guest who goes on sending, while some relays have lost the ledger. Another guest
// takes the seat, and sends nothing. It returns what a browser plays there.
// If the relays are deaf, control cannot reach them either, and must acknowledge neither change.
func kickAndReseat(t *testing.T, firefox, deaf bool, cut ...string) played {
	c := startOpenManualCell(t, ledger.Relay)
	var id room.ID
	eventually(t, "a room", func() bool {
		r, err := c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Relay: "relay-0"})
		id = r.ID
		return succeeded(err)
	})
	b := c.joinWith(c.openChromiumOr(firefox), must(c.operator.Invite(t.Context(), id)).Token)
	kicked := c.seatNewGuest(id)
	c.talkAs(id, kicked)
	b.until(`speaker.seats.find((seat) => seat.speaker === %d)?.talking`, kicked.Speaker)
	eventually(t, "the first guest to be played", func() bool {
		got := eval[played](b, watchSeat, kicked.Speaker)
		// Firefox has no H.264, and may have no sound card.
		return got.Talking && got.Enabled && (got.Sound && got.Picture && got.ShowsVideo || firefox)
	})

	change := func(op room.Op, who room.Speaker) { must(c.operator.Change(t.Context(), id, op, who)) }
	if c.cutFromLedger(cut...); deaf {
		c.cutFromControl(cut...)
		change = func(op room.Op, who room.Speaker) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if _, err := c.operator.Change(ctx, id, op, who); err == nil {
				t.Errorf("a %s that no relay has heard of is acknowledged", op)
			}
		}
	}
	change(room.Kick, kicked.Speaker)
	time.Sleep(5 * time.Second)
	next := must(c.operator.Invite(t.Context(), id))
	change(room.Join, next.Speaker)
	b.until(`speaker.seats.some((seat) => seat.speaker === %d)`, next.Speaker)
	if got := eval[played](b, watchSeat, next.Speaker); got != (played{Packets: got.Packets}) {
		t.Errorf("the browser plays the kicked speaker under the name of the next guest: %+v", got)
	}
	time.Sleep(5 * time.Second)
	return eval[played](b, watchSeat, next.Speaker)
}

// One relay is cut off, and the other is well.
//
//e2e:shared 3
func TestARelayWithoutTheLedgerLosesItsRooms(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	if got := kickAndReseat(t, false, false, "relay-0"); got != (played{}) {
		t.Errorf("12 s after the kick, the browser still gets the kicked speaker: %+v", got)
	}
}

//e2e:shared 3
func TestRelaysThatHaveAllLostTheLedgerForwardNoKickedSpeaker(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	if got := kickAndReseat(t, false, false, "relay-0", "relay-1"); got != (played{}) {
		t.Errorf("12 s after the kick, the browser still gets the kicked speaker: %+v", got)
	}
}

// Both relays are cut off, so the kicked speaker's packets go on coming.
//
//e2e:shared 3
func TestChromiumPlaysNobodyUnderAnothersName(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	if got := kickAndReseat(t, false, true, "relay-0", "relay-1"); got.Packets == 0 || got != (played{Packets: got.Packets}) {
		t.Errorf("want packets that are not played, and got %+v", got)
	}
}

// Both relays are cut off, so the kicked speaker's packets go on coming.
//
//e2e:shared 3
func TestFirefoxPlaysNobodyUnderAnothersName(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	if got := kickAndReseat(t, true, true, "relay-0", "relay-1"); got.Packets == 0 || got != (played{Packets: got.Packets}) {
		t.Errorf("want packets that are not played, and got %+v", got)
	}
}

// The page has lost its signaling, so it is the relay that knows better who has a seat.
//
//e2e:shared 3
func TestABrowserWithoutSignalingPlaysNobodyUnderAnothersName(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	id := c.openRoomOfThree(room.Synthetic).ID
	b := c.openChromiumOr(false)
	eval[any](b, `
		const real = fetch, add = RTCPeerConnection.prototype.addTransceiver;
		window.cut = new AbortController();
		window.fetch = (url, options) => real(url, url.includes("/signals") ? {...options, signal: cut.signal} : options);
		window.receivers = [];
		RTCPeerConnection.prototype.addTransceiver = function (...kind) {
			const t = add.call(this, ...kind);
			return receivers.push(t.receiver), t;
		};`)
	c.joinWith(b, must(c.operator.Invite(t.Context(), id)).Token)
	first := c.seatNewGuest(id)
	c.talkAs(id, first)
	b.until(`speaker.seats.find((seat) => seat.speaker === %d)?.talking`, first.Speaker)
	eval[any](b, `
		cut.abort();
		window.mistaken = new Set(), window.known = new Set();
		const look = (receiver) => receiver.getContributingSources()
			.forEach(({source}) => (source === %d ? known : mistaken).add(receiver.track.kind));
		setInterval(() => receivers.forEach(look), 5);`, first.Speaker)
	b.until(`known.has("audio")`) // Otherwise the look would prove nothing.
	must(c.operator.Change(t.Context(), id, room.Kick, first.Speaker))
	next := c.seatNewGuest(id)
	c.talkAs(id, next)
	const packets = `(await inbound("audio"))[0].packetsReceived`
	b.until(packets+" > %d", eval[int](b, "return "+packets)+200)
	if kinds := eval[[]string](b, "return [...mistaken]"); len(kinds) > 0 {
		t.Errorf("the next speaker's %v reached the tracks of the first", kinds)
	}
	eval[any](b, "window.cut = new AbortController()")
	b.until(`speaker.seats.some((seat) => seat.speaker === %d && seat.talking && seat.showsVideo)`, next.Speaker)
}
