package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/spool"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// showOnMixers starts a cell with so many mixers, and returns a show of two with the mixer that has it.
func showOnMixers(t *testing.T, mixers int) (*manualCell, room.ID, *manualNode) {
	return showOnRelays(t, 1, mixers)
}

// showOnRelays is showOnMixers with a number of relays too.
func showOnRelays(t *testing.T, relays, mixers int) (*manualCell, room.ID, *manualNode) {
	c := planCell(t)
	for range relays - 1 {
		c.add(ledger.Relay)
	}
	for range mixers - 1 {
		c.add(ledger.Mixer)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(2)
	c.expectSpeakers(id, 2)
	return c, id, c.node(must(c.operator.Room(t.Context(), id)).Mixer)
}

// expectWhole ends a show, and fails if its recording skips time or lacks a speaker, or if a node keeps copies of it.
func (c *manualCell) expectWhole(id room.ID) {
	c.t.Helper()
	asked := time.Now()
	must(c.operator.EndRoom(c.t.Context(), id))
	answered := time.Now()
	moved := c.lastMoves(id)
	expectKeptUntil(c.t, moved[0], asked, answered)
	expectKeptUntil(c.t, moved[1], asked, answered)
	c.expectNoHole(id)
	c.awaitNoBacklog()
}

func (c *manualCell) awaitNoBacklog() {
	c.t.Helper()
	eventually(c.t, "the mixers' spools and the relays' logs to be emptied", func() bool {
		return !slices.ContainsFunc(c.ofRole(ledger.Mixer, ledger.Relay), func(n *manualNode) bool {
			files, _ := os.ReadDir(filepath.Join(n.dir, spool.Folder)) // There may never have been one.
			return n.running() && (len(files)+archivesOf(n) > 0 || n.holdsOverdueMedia())
		})
	})
}

// holdsOverdueMedia reports whether a relay's log has any in memory. That is in no archive yet while the relay's tail covers it.
func (n *manualNode) holdsOverdueMedia() bool {
	metrics, _ := tryDownload("http://" + n.debugAddr() + "/metrics")
	return regexp.MustCompile(`\nkiteline_relay_log_memory_bytes [1-9]`).Match(metrics)
}

// throughAnOutageOfTheStores has something befall a room's mixer 10 s into an outage of 18 s.
func throughAnOutageOfTheStores(t *testing.T, mixers int, befall func(*manualNode)) {
	c, id, mixer := showOnMixers(t, mixers)
	suspendFor(18*time.Second, c.ofRole(ledger.Store)[:2]...)
	time.Sleep(10 * time.Second)
	befall(mixer)
	time.Sleep(12 * time.Second)
	c.expectWhole(id)
}

//e2e:quick
//e2e:shared 2
func TestABacklogOutlivesAMixerThatIsKilled(t *testing.T) {
	throughAnOutageOfTheStores(t, 3, func(mixer *manualNode) { killNodes(mixer) })
}

//e2e:shared 2
func TestABacklogOutlivesAMixerThatIsPaused(t *testing.T) {
	throughAnOutageOfTheStores(t, 2, func(mixer *manualNode) { suspendFor(6*time.Second, mixer) })
}

//e2e:shared 2
func TestABacklogOutlivesAMixerThatIsAskedToStop(t *testing.T) {
	throughAnOutageOfTheStores(t, 2, func(mixer *manualNode) { stopNodes(mixer) })
}

//e2e:shared 3
func TestABacklogOutlivesTheRestartOfTheOnlyMixer(t *testing.T) {
	throughAnOutageOfTheStores(t, 1, func(mixer *manualNode) { killNodes(mixer); mixer.start() })
}

// No other mixer can claim the room until control is back.
//
//e2e:shared 2
func TestAMixerThatStopsInAnOutageOfControlLeavesNoGap(t *testing.T) {
	c, id, mixer := showOnMixers(t, 2)
	suspendFor(18*time.Second, c.ofRole(ledger.Control)[:2]...)
	time.Sleep(6 * time.Second)
	check(mixer.cmd.Process.Signal(syscall.SIGTERM))
	time.Sleep(16 * time.Second)
	eventually(t, "the mixer to stop", func() bool { return !mixer.running() })
	c.expectWhole(id)
}

//e2e:cores 4
func TestAMixerOnANarrowLinkLosesNoSpeech(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "A mixer on a narrow link can stall viewers for a moment")
	path := filepath.Join(t.TempDir(), "report.json")
	code, output := runLabInMemory(t, "run", "../scenarios/extra/narrow-mixer.yaml", "--report", path)
	if code == 1 {
		r := demandNoWrongAnswer(t, path, output)
		if r.HoldMax > 5000 {
			t.Errorf("a picture held for over 5 s:\n%s", output)
		}
		expectOnly(t, bug, r, "hold", "live")
		return
	}
	demandPass(t, code, output)
}

//e2e:shared 2
func TestAMixersDeathInAnOutageOfControlLeavesNoGap(t *testing.T) {
	c, id, mixer := showOnMixers(t, 2)
	suspendFor(16*time.Second, c.ofRole(ledger.Control)[:2]...)
	time.Sleep(6 * time.Second)
	killNodes(mixer)
	time.Sleep(10 * time.Second)
	c.awaitProgress(id, 10)
	if skipped := c.lacking(id); skipped > 0 {
		t.Errorf("the recording leaves out %v", skipped)
	}
}

// While the cell has no mixer, a guest is muted, unmuted and kicked, the relay dies, and the room ends.
//
//e2e:shared 2
func TestWhatIsSaidWithNoMixerIsRecordedUpToEachExit(t *testing.T) {
	c := planCell(t)
	c.add(ledger.Relay)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(2)
	c.expectSpeakers(id, 2)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	killNodes(c.node(r.Mixer))
	type change struct{ asked, answered time.Time }
	after := func(d time.Duration, op room.Op) change {
		time.Sleep(d)
		asked := time.Now()
		must(c.operator.Change(t.Context(), id, op, room.Host+1))
		return change{asked, time.Now()}
	}
	mute, unmute, kick := after(5*time.Second, room.Mute), after(2*time.Second, room.Unmute), after(5*time.Second, room.Kick)
	killNodes(c.node(r.Relay))
	time.Sleep(4 * time.Second)
	asked := time.Now()
	must(c.operator.EndRoom(t.Context(), id))
	answered := time.Now()
	time.Sleep(3 * time.Second)
	c.node(r.Mixer).start()
	eventually(t, "the playlist to end", func() bool { _, ended := c.segments(id); return ended })

	var reader synthetic.Reader
	moves := map[int][]time.Time{}
	for _, segment := range c.announced(id) {
		for _, data := range synthetic.Split(segment) {
			part := must(reader.Read(data))
			absent := func(seat int, at time.Time) {
				if seat == 1 && (at.After(mute.answered) && at.Before(unmute.asked) || at.After(kick.answered)) {
					t.Fatalf("the guest is in the recording %v after the mute", at.Sub(mute.answered))
				}
			}
			for _, span := range part.Spans {
				absent(span.Seat, span.At.UTC())
			}
			for _, frame := range part.Frames {
				for _, input := range frame.Inputs {
					if absent(input.Seat, frame.At.UTC()); !input.Held {
						moves[input.Seat] = append(moves[input.Seat], frame.At.UTC())
					}
				}
			}
		}
	}
	for seat, times := range moves {
		for i, at := range times[1:] {
			muted := seat == 1 && times[i].After(mute.asked.Add(-2*time.Second)) && at.Before(unmute.answered.Add(2*time.Second))
			if gap := at.Sub(times[i]); gap > 2*time.Second && !muted {
				t.Errorf("seat %d is missing for %v", seat, gap)
			}
		}
	}
	expectKeptUntil(t, moves[0][len(moves[0])-1], asked, answered)
	expectKeptUntil(t, moves[1][len(moves[1])-1], kick.asked, kick.answered)
}

//e2e:shared 2
func TestWhatIsSaidWithNoMixerOutlivesTheRelay(t *testing.T) { outlivesTheRelay(t, 9*time.Second) }

//e2e:shared 2
func TestTheLastSecondOutlivesTheOnlyMixerAndRelay(t *testing.T) {
	outlivesTheRelay(t, 300*time.Millisecond)
}

//e2e:shared 2
func TestWhatIsSaidOutlivesTheRelayThoughTheRoomEndsAtOnce(t *testing.T) {
	c, id, died := showThroughARelaysDeath(t, 9*time.Second, 0)
	if missing := c.missingBefore(id, died); missing > time.Second {
		t.Errorf("the feed lacks a seat for the last %v before the relay's death", missing)
	}
	for _, who := range []room.Speaker{room.Host, room.Host + 1} {
		kept := slices.DeleteFunc(c.keptTimes(id, who, media.Video), died.Before)
		if missing := died.Sub(slices.MaxFunc(kept, time.Time.Compare)); missing > 500*time.Millisecond {
			t.Errorf("speaker %d is in neither the feed nor their track for the last %v before the relay's death", who, missing)
		}
	}
}

// A feed may lack the last second before its end, so the show goes on for two after the relay's death.
func outlivesTheRelay(t *testing.T, later time.Duration) {
	c, id, died := showThroughARelaysDeath(t, later, 2*time.Second)
	if missing := c.missingBefore(id, died); missing > 500*time.Millisecond {
		t.Errorf("a seat is missing for the last %v before the relay's death", missing)
	}
}

// showThroughARelaysDeath kills a show's only mixer, and some time later its only relay. It restarts both, and ends the show.
func showThroughARelaysDeath(t *testing.T, later, goesOn time.Duration) (*manualCell, room.ID, time.Time) {
	c, id, mixer := showOnMixers(t, 1)
	relay := c.node("relay-0")
	killNodes(mixer)
	time.Sleep(later)
	died := time.Now()
	killNodes(relay)
	startNodes(relay, mixer)
	c.awaitProgress(id, 4)
	time.Sleep(time.Until(died.Add(goesOn)))
	c.end(id)
	return c, id, died
}

// missingBefore returns the most that the feed lacks of a seat just before its relay died.
// Nobody hears the speakers from then until they have connected again, so the time after it does not count.
func (c *manualCell) missingBefore(id room.ID, died time.Time) time.Duration {
	t := c.t
	moved := map[int]time.Time{}
	c.eachFrame(id, string(download(t, c.file(id, "replay.m3u8"))), func(at clock.Time, inputs []synthetic.Input) {
		for _, input := range inputs {
			if input.Held || at.UTC().After(died) {
				continue
			}
			if before, seen := moved[input.Seat]; seen && at.UTC().Sub(before) > 500*time.Millisecond {
				t.Errorf("seat %d is missing for %v", input.Seat, at.UTC().Sub(before))
			}
			moved[input.Seat] = at.UTC()
		}
	})
	t.Logf("the seats were last seen %v and %v before the death", died.Sub(moved[0]), died.Sub(moved[1]))
	return max(died.Sub(moved[0]), died.Sub(moved[1]))
}

//e2e:shared 2
func TestAShortCutOfTheOnlyMixerLeavesNoGap(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	c.cutTCP(mixer, c.ofRole(ledger.Control, ledger.Relay)...)
	time.Sleep(3 * time.Second)
	shell(t, "nft flush ruleset")
	time.Sleep(7 * time.Second)
	c.expectWhole(id)
}

//e2e:shared 2
func TestARelayThatIsSilentAsItsMixerReturnsIsWaitedFor(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	suspendFor(20*time.Second, mixer)
	time.Sleep(19800 * time.Millisecond)
	suspendFor(1500*time.Millisecond, c.node("relay-0"))
	time.Sleep(6 * time.Second)
	if lost := c.lacking(id); lost > 4*time.Second { // The relay's own pause is lost, up to the next keyframe.
		t.Errorf("the recording lacks %v", lost)
	}
	c.expectSpeakers(id, 2)
}

// The mixer hears nobody for a while: its relay's port is closed to it, and control is down.
//
//e2e:shared 2
func TestAMixerThatIsCutOffInAnOutageOfControlLeavesNoGap(t *testing.T) {
	c, id, _ := showOnMixers(t, 1)
	suspendFor(16*time.Second, c.ofRole(ledger.Control)[:2]...)
	time.Sleep(3 * time.Second)
	shell(t, "nft add table ip cut; nft add chain ip cut in '{ type filter hook input priority 0; "+
		"}'; nft add rule ip cut in tcp sport %d drop", c.node("relay-0").port)
	time.Sleep(10 * time.Second)
	shell(t, "nft delete table ip cut")
	time.Sleep(7 * time.Second)
	c.expectWhole(id)
}

//e2e:shared 2
func TestAMixersPauseInAnOutageOfControlLeavesNoGap(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	suspendFor(16*time.Second, c.ofRole(ledger.Control)[:2]...)
	time.Sleep(2 * time.Second)
	suspendFor(12*time.Second, mixer)
	time.Sleep(18 * time.Second)
	c.expectWhole(id)
}

//e2e:shared 2
func TestABacklogOutlivesTwoMixers(t *testing.T) {
	c, id, mixer := showOnMixers(t, 3)
	if skipped := c.skippedWithout(id, mixer); skipped > 0 {
		t.Errorf("the recording leaves out %v", skipped)
	}
}

//e2e:shared 2
func TestABacklogOutlivesTwoMixersAndAnEdge(t *testing.T) {
	c, id, mixer := showOnMixers(t, 3)
	if skipped := c.skippedWithout(id, mixer, c.node("edge-0")); skipped > 0 {
		t.Errorf("the recording leaves out %v", skipped)
	}
}

// withNextMixer returns a mixer and the one after it.
func (c *manualCell) withNextMixer(mixer *manualNode) []*manualNode {
	mixers := c.ofRole(ledger.Mixer)
	return []*manualNode{mixer, mixers[(slices.Index(mixers, mixer)+1)%len(mixers)]}
}

// skippedWithout kills a room's mixer and another 10 s into an outage of 18 s, and restarts some edges on empty
// folders. It returns how much the recording skips, or has with a seat missing.
func (c *manualCell) skippedWithout(id room.ID, mixer *manualNode, edges ...*manualNode) time.Duration {
	suspendFor(18*time.Second, c.ofRole(ledger.Store)[:2]...)
	time.Sleep(10 * time.Second)
	killNodes(append(c.withNextMixer(mixer), edges...)...)
	wipeNodes(edges...)
	startNodes(edges...)
	time.Sleep(8 * time.Second)
	c.awaitProgress(id, 10)
	return c.lacking(id)
}

//e2e:shared 2
func TestARecordingOutlastsAnOutageOfAnyLength(t *testing.T) {
	c, id, _ := showOnMixers(t, 2)
	suspendFor(55*time.Second, c.ofRole(ledger.Store)[:2]...)
	time.Sleep(58 * time.Second)
	c.awaitProgress(id, 10)
	if skipped := c.lacking(id); skipped > 0 {
		t.Errorf("the recording leaves out %v", skipped)
	}
}

// The successor composes more than it keeps in memory, and the room ends before any of that is saved.
//
//e2e:shared 2
func TestALongBacklogOutlivesItsMixerAndItsRoom(t *testing.T) {
	c, id, mixer := showOnMixers(t, 3)
	stores := c.ofRole(ledger.Store)[:2]
	killNodes(stores...)
	time.Sleep(50 * time.Second)
	killNodes(mixer)
	time.Sleep(5 * time.Second)
	time.AfterFunc(3*time.Second, func() { startNodes(stores...) })
	c.expectWhole(id)
}

//e2e:quick
//e2e:shared 2
func TestPicturesOutliveARelayAndAMixerThatDieTogether(t *testing.T) {
	c := planCell(t)
	c.add(ledger.Relay)
	c.add(ledger.Mixer)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.openShow(2)
	c.letRun(id, 5)
	r := must(c.operator.Room(t.Context(), id))
	died := time.Now()
	killNodes(c.node(r.Relay), c.node(r.Mixer))
	c.letRun(id, 4)

	var reader synthetic.Reader
	var moved time.Time
	for _, segment := range c.announced(id) {
		for _, data := range synthetic.Split(segment) {
			for _, frame := range must(reader.Read(data)).Frames {
				if frame.At.UTC().Before(died) && len(frame.Inputs) > 0 && !frame.Inputs[0].Held {
					moved = frame.At.UTC()
				}
			}
		}
	}
	if lost := died.Sub(moved); lost > 500*time.Millisecond {
		t.Errorf("the recording lacks the pictures of the last %v before the fault", lost)
	}
}

// A room's mixer and another restart, and a third takes the room. They are back long before the stores.
//
//e2e:shared 3
func TestABacklogOutlivesTheRestartOfTwoMixers(t *testing.T) {
	c, id, mixer := showOnMixers(t, 3)
	stores := c.ofRole(ledger.Store)[:2]
	killNodes(stores...)
	time.Sleep(12 * time.Second)
	holders := c.withNextMixer(mixer)
	stopNodes(holders...)
	time.Sleep(2 * time.Second)
	startNodes(holders...)
	eventually(t, "the mixers to be up", func() bool {
		return len(linesOfLog(holders[0], "msg=up"))+len(linesOfLog(holders[1], "msg=up")) == 4
	})
	time.Sleep(4 * time.Second)
	startNodes(stores...)
	time.Sleep(5 * time.Second)
	c.expectWhole(id)
}

// The only mixer is asked to stop in an outage of the stores, and another is started.
//
//e2e:shared 2
func TestTheOnlyMixerIsReplacedInAnOutageWithoutAHole(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	stores := c.ofRole(ledger.Store)[:2]
	killNodes(stores...)
	time.Sleep(6 * time.Second)
	check(mixer.cmd.Process.Signal(syscall.SIGTERM))
	time.Sleep(2 * time.Second)
	c.add(ledger.Mixer).start()
	<-mixer.exited
	exited := time.Now()
	eventually(t, "the room to move", func() bool { return must(c.operator.Room(t.Context(), id)).Mixer != mixer.name })
	t.Logf("the room moved %v after its mixer had left", time.Since(exited))
	time.Sleep(4 * time.Second)
	startNodes(stores...)
	time.Sleep(4 * time.Second)
	c.expectWhole(id)
}

// lacking returns how much time a recording skips, or its longest hole if that is longer. A short gap is filled, not skipped.
func (c *manualCell) lacking(id room.ID) time.Duration {
	return max(skippedTime(c, id), c.longestHole(id))
}

// expectNoHole fails if a seat's video stands still or is missing in the middle of a recording.
func (c *manualCell) expectNoHole(id room.ID) {
	c.t.Helper()
	if hole := c.longestHole(id); hole > 0 {
		c.t.Errorf("a seat is missing for %v", hole)
	}
}

// longestHole returns the longest such time, or 0 if none is over 500 ms.
func (c *manualCell) longestHole(id room.ID) (hole time.Duration) {
	var reader synthetic.Reader
	last := map[int]time.Time{}
	for _, segment := range c.announced(id) {
		for _, data := range synthetic.Split(segment) {
			for _, frame := range must(reader.Read(data)).Frames {
				for _, input := range frame.Inputs {
					if input.Held {
						continue
					}
					if before, seen := last[input.Seat]; seen && frame.At.UTC().Sub(before) > 500*time.Millisecond {
						hole = max(hole, frame.At.UTC().Sub(before))
					}
					last[input.Seat] = frame.At.UTC()
				}
			}
		}
	}
	return hole
}
