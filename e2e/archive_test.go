package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// throughPausesOfBothRelays pauses each of a room's relays for long enough to lose its assignment, while the cell has no mixer.
func throughPausesOfBothRelays(t *testing.T, relays int, pause time.Duration) {
	c, id, mixer := showOnRelays(t, relays, 1)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	killNodes(mixer)
	time.Sleep(6 * time.Second)
	suspendFor(pause, c.node(r.Relay))
	time.Sleep(8 * time.Second)
	suspendFor(3*time.Second, c.node(r.Standby))
	time.Sleep(8 * time.Second)
	mixer.start()
	c.awaitProgress(id, 24)
	if lost := c.lacking(id); lost > 4*time.Second { // Each move costs the video up to the next keyframe.
		t.Errorf("the recording lacks %v", lost)
	}
}

//e2e:shared 2
func TestAnArchiveOutlivesPostsThatItsRelaysGetBack(t *testing.T) {
	throughPausesOfBothRelays(t, 2, 3*time.Second)
}

//e2e:shared 2
func TestAnArchiveIsFoundOnRelaysThatHoldNoPost(t *testing.T) {
	throughPausesOfBothRelays(t, 4, 9*time.Second)
}

//e2e:shared 2
func TestADrainOfARelayWaitsForItsArchive(t *testing.T) {
	c, id, mixer := showOnRelays(t, 3, 1)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	killNodes(mixer)
	time.Sleep(9 * time.Second)
	for _, name := range []string{r.Standby, r.Relay} {
		must(c.operator.Drain(t.Context(), name))
		eventually(t, "the room to leave the relay", func() bool {
			now := must(c.operator.Room(t.Context(), id))
			return now.Relay != name && now.Standby != name
		})
	}
	time.Sleep(4 * time.Second)
	mixer.start()
	eventually(t, "the relays to exit", func() bool { return !c.node(r.Relay).running() && !c.node(r.Standby).running() })
	c.end(id)
	if lost := c.lacking(id); lost > 4*time.Second { // The move costs the video up to the next keyframe.
		t.Errorf("the recording lacks %v", lost)
	}
}

//e2e:shared 2
func TestATrunkThatBreaksInACatchUpLeavesNoGap(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	c.letRun(id, 2)
	killNodes(mixer)
	time.Sleep(30 * time.Second)
	mixer.start()
	c.awaitProgress(id, 3)
	suspendFor(600*time.Millisecond, mixer)
	shell(t, `nft add table ip cut; nft add chain ip cut out '{ type filter hook output priority 0; }'
		for end in sport dport; do nft add rule ip cut out tcp $end %d 'tcp flags & rst == 0' reject with tcp reset; done
		sleep 0.12; nft delete table ip cut`, c.ofRole(ledger.Relay)[0].port)
	time.Sleep(5 * time.Second)
	c.expectWhole(id)
}

// returnBehindACut kills the only mixer. The port of the only relay is closed to it for 13 s from its return.
func (c *manualCell) returnBehindACut(mixer *manualNode) {
	t := c.t
	killNodes(mixer)
	time.Sleep(9 * time.Second)
	shell(t, "nft add table ip cut; nft add chain ip cut in '{ type filter hook input priority 0; "+
		"}'; nft add rule ip cut in tcp sport %d drop", c.node("relay-0").port)
	mixer.start()
	eventually(t, "the mixer to be up", func() bool { return len(linesOfLog(mixer, "msg=up")) == 2 })
	time.Sleep(13 * time.Second)
	shell(t, "nft delete table ip cut")
}

//e2e:shared 2
func TestAFeedThatIsFarBehindWaitsForARelayThatControlHears(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	c.letRun(id, 2)
	c.returnBehindACut(mixer)
	c.awaitProgress(id, 22)
	c.expectWhole(id)
}

//e2e:shared 2
func TestAFeedThatIsFarBehindWaitsForARelayThatDrains(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	c.letRun(id, 2)
	must(c.operator.Drain(t.Context(), "relay-0"))
	c.returnBehindACut(mixer)
	c.awaitProgress(id, 3)
	c.end(id)
	if lost := c.lacking(id); lost > 0 {
		t.Errorf("the recording lacks %v", lost)
	}
}

//e2e:shared 2
func TestAMixerThatIsCutOffFromTheRelaysAloneLeavesNoGap(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	c.letRun(id, 2)
	c.cutTCP(mixer, c.ofRole(ledger.Relay)...)
	time.Sleep(8 * time.Second)
	shell(t, "nft flush ruleset")
	c.awaitProgress(id, 8)
	c.end(id)
	if lost := c.lacking(id); lost > 0 {
		t.Errorf("the recording lacks %v", lost)
	}
}

// The other mixer hears the primary, so control finds no fault with that.
//
//e2e:shared 2
func TestAPrimaryThatIsCutOffFromTheMixerAndTheStandbyLeavesNoGap(t *testing.T) {
	c, id, mixer := showOnRelays(t, 2, 2)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	c.cutTCP(c.node(r.Standby), c.node(r.Relay))
	c.cutTCP(mixer, c.node(r.Relay))
	time.Sleep(8 * time.Second)
	shell(t, "nft flush ruleset")
	c.awaitProgress(id, 8)
	c.expectWhole(id)
}

// The speakers cannot reach the primary, and nothing fails over.
//
//e2e:shared 2
func TestAStandbyInUseThatIsCutOffFromTheMixerAndThePrimaryLeavesNoGap(t *testing.T) {
	c, id, mixer := showOnRelays(t, 2, 1)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	primary, standby := c.node(r.Relay), c.node(r.Standby)
	muffle(t, primary)
	c.letRun(id, 3)
	c.cutTCP(primary, standby)
	c.cutTCP(mixer, standby)
	time.Sleep(6 * time.Second)
	shell(t, "nft delete table ip cut")
	c.awaitProgress(id, 8)
	c.expectWhole(id)
}

// Control takes both for dead, and the mixer still hears them.
//
//e2e:shared 2
func TestRelaysThatAreCutOffFromControlLeaveNoGapAsTheyFailOver(t *testing.T) {
	c, id, _ := showOnRelays(t, 3, 1)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	c.cutFromLedger(r.Relay, r.Standby)
	for _, control := range c.ofRole(ledger.Control) {
		c.dropHeartbeats(c.node(r.Relay), control)
		c.dropHeartbeats(c.node(r.Standby), control)
	}
	c.awaitProgress(id, 8)
	shell(t, "nft flush ruleset")
	c.expectWhole(id)
}

// The speakers move to the standby, whose connections have had no media before. Nothing can fail over.
//
//e2e:shared 2
func TestAPauseOfACellsTwoRelaysLeavesNoGap(t *testing.T) {
	c, id, _ := showOnRelays(t, 2, 1)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	suspendFor(5*time.Second, c.node(r.Relay), c.node(r.Standby))
	c.awaitProgress(id, 8)
	c.expectWhole(id)
}

//e2e:shared 2
func TestAPauseOfBothRelaysBesideAThirdLeavesNoGap(t *testing.T) {
	c, id, _ := showOnRelays(t, 3, 1)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	suspendFor(5*time.Second, c.node(r.Relay), c.node(r.Standby))
	c.awaitProgress(id, 8)
	c.end(id)
	c.expectKept(id, media.Video, room.Host, room.Host+1)
}

// The guest's client goes on sending video after it has said that it is off.
//
//e2e:shared 2
func TestVideoThatIsTurnedOffWithNoMixerIsRecordedUpToThen(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	c.letRun(id, 2)
	killNodes(mixer)
	time.Sleep(9 * time.Second)
	guest := token.NewKey(must(mesh.ReadSecret(c.secretFile()))).Sign(token.Speaker(id, room.Host+1), time.Now().Add(time.Hour))
	asked := time.Now()
	must(c.operator.As(guest).Change(t.Context(), id, room.VideoOff, room.Host+1))
	answered := time.Now()
	time.Sleep(2 * time.Second)
	must(c.operator.EndRoom(t.Context(), id))
	mixer.start()
	expectKeptUntil(t, c.lastMoves(id)[1], asked, answered)
	c.expectNoHole(id)
}

// The guest's client goes on sending video while it says that it is off.
//
//e2e:shared 2
func TestVideoThatIsOffForAWhileWithNoMixerIsNotRecordedMeanwhile(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	c.letRun(id, 2)
	killNodes(mixer)
	guest := c.operator.As(token.NewKey(must(mesh.ReadSecret(c.secretFile()))).Sign(token.Speaker(id, room.Host+1), time.Now().Add(time.Hour)))
	must(guest.Change(t.Context(), id, room.VideoOff, room.Host+1))
	off := time.Now()
	time.Sleep(8 * time.Second)
	on := time.Now()
	must(guest.Change(t.Context(), id, room.CameraOn, room.Host+1))
	mixer.start()
	c.end(id)
	shown := 0
	c.eachFrame(id, string(download(t, c.file(id, "replay.m3u8"))), func(at clock.Time, inputs []synthetic.Input) {
		if at.UTC().Sub(off) > time.Second && on.Sub(at.UTC()) > time.Second &&
			slices.ContainsFunc(inputs, func(input synthetic.Input) bool { return input.Seat == 1 }) {
			shown++
		}
	})
	if shown > 0 {
		t.Errorf("%d frames show the guest while their video was off", shown)
	}
}

// Control marks the relay down, and the trunk times out.
//
//e2e:shared 2
func TestALongPauseOfTheOnlyRelayLeavesNoGap(t *testing.T) {
	c, id, _ := showOnMixers(t, 1)
	c.letRun(id, 2)
	suspendFor(9*time.Second, c.node("relay-0"))
	time.Sleep(9 * time.Second)
	c.letRun(id, 3)
	c.expectWhole(id)
}

func archivesOf(n *manualNode) int {
	files, _ := os.ReadDir(filepath.Join(n.dir, packetlog.Folder)) // There may never have been one.
	return len(files)
}

// The mixer is back long before the relay, which had the only copy. The guest goes on sending after the kick.
//
//e2e:shared 2
func TestAnArchiveOnDiskIsWaitedForRecordedUpToAKickAndErased(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	relay := c.node("relay-0")
	c.letRun(id, 2)
	killNodes(mixer)
	time.Sleep(6 * time.Second)
	asked := time.Now()
	must(c.operator.Change(t.Context(), id, room.Kick, room.Host+1))
	answered := time.Now()
	eventually(t, "the relay to write its archive", func() bool { return archivesOf(relay) > 0 })
	time.Sleep(4 * time.Second)
	ending := time.Now()
	must(c.operator.EndRoom(t.Context(), id))
	ended := time.Now()
	time.Sleep(2 * time.Second)
	killNodes(relay)
	mixer.start()
	time.Sleep(12 * time.Second)
	relay.start()
	moved := c.lastMoves(id)
	expectKeptUntil(t, moved[0], ending, ended)
	expectKeptUntil(t, moved[1], asked, answered)
	c.expectNoHole(id)
	eventually(t, "the archive to be erased", func() bool { return archivesOf(relay) == 0 })
}

// The room gets a new standby, which holds nothing of the pause's first half.
// Which relay the mixer reads first is a race, so there are several rooms.
//
//e2e:shared 2
func TestAMixerThatWakesToANewStandbySkipsNothing(t *testing.T) {
	c, id, mixer := showOnRelays(t, 3, 1)
	standby := c.node(must(c.operator.Room(t.Context(), id)).Standby)
	shows := []room.ID{id}
	for range 7 {
		shows = append(shows, c.openShow(2))
	}
	for _, id := range shows {
		c.expectSpeakers(id, 2)
	}
	c.letRun(id, 2)
	defer time.AfterFunc(10*time.Second, func() { killNodes(standby) }).Stop()
	suspendFor(20*time.Second, mixer)
	c.awaitProgress(id, 16)
	for _, id := range shows {
		if skipped := skippedTime(c, id); skipped > 0 {
			t.Errorf("room %s skips %v", id, skipped)
		}
	}
}
