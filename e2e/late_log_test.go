package e2e

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// keptTimes returns when each of a speaker's frames was captured that is in the feed or in their saved track, in order.
func (c *manualCell) keptTimes(id room.ID, who room.Speaker, kind media.Kind) (times []time.Time) {
	frameTags := c.savedFrameTags(id, who)
	var reader synthetic.Reader
	for _, data := range synthetic.Split(slices.Concat(c.announced(id)...)) {
		part := must(reader.Read(data))
		for _, span := range part.Spans {
			frameTags[media.Audio] = append(frameTags[media.Audio], span.FrameTag)
		}
		for _, frame := range part.Frames {
			for _, input := range frame.Inputs {
				frameTags[media.Video] = append(frameTags[media.Video], input.FrameTag)
			}
		}
	}
	for _, frameTag := range frameTags[kind] {
		if frameTag.Source == speaker.Source(id, who) {
			times = append(times, time.Unix(0, frameTag.Captured))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// expectKept fails if, once the relays have handed in their logs, over 500 ms of a speaker are neither in the feed nor in their track.
func (c *manualCell) expectKept(id room.ID, kind media.Kind, speakers ...room.Speaker) {
	c.t.Helper()
	c.awaitNoBacklog()
	for _, who := range speakers {
		times := c.keptTimes(id, who, kind)
		for i, at := range times[1:] {
			if gap := at.Sub(times[i]); gap > 500*time.Millisecond {
				c.t.Errorf("speaker %d is missing for %v, after %v", who, gap, times[i].Sub(times[0]))
			}
		}
	}
}

// muffle drops the media that a relay sends, so that its speakers leave it.
func muffle(t *testing.T, relay *manualNode) {
	shell(t, `nft add table ip media; nft add chain ip media out '{ type filter hook output priority 0; }'
		nft add rule ip media out udp sport %d drop`, relay.port)
}

// The speakers are at the standby, and have nowhere to go for 2 s of its pause. The feed goes on without it.
//
//e2e:shared 2
func TestWhatOnlyAStandbyThatLosesItsPostHasIsKept(t *testing.T) {
	c, id, _ := showOnRelays(t, 2, 1)
	c.letRun(id, 2)
	r := must(c.operator.Room(t.Context(), id))
	muffle(t, c.node(r.Relay))
	c.letRun(id, 3)
	suspendFor(6*time.Second, c.node(r.Standby))
	time.Sleep(2 * time.Second)
	shell(t, "nft delete table ip media")
	time.Sleep(4 * time.Second)
	c.awaitProgress(id, 4)
	c.end(id)
	c.expectKept(id, media.Video, room.Host, room.Host+1)
}

// The speakers talk on at a relay that no other node hears. It misses the room's end, dies, and comes back.
//
//e2e:shared 2
func TestARelayThatReturnsAfterTheEndIsStillHeard(t *testing.T) {
	c, id, mixer := showOnRelays(t, 1, 1)
	relay, guest := c.node("relay-0"), room.Host+1
	c.letRun(id, 2)
	c.cutTCP(mixer, relay)
	cut := time.Now()
	time.Sleep(4 * time.Second)
	check(relay.cmd.Process.Signal(syscall.SIGSTOP))
	stopped := time.Now()
	c.add(ledger.Relay).start()
	c.awaitProgress(id, 2)
	c.end(id)
	inTheCut := func(at time.Time) bool { return at.After(cut.Add(time.Second)) && at.Before(stopped) }
	if slices.ContainsFunc(c.keptTimes(id, guest, media.Video), inTheCut) {
		t.Fatal("the recording already has what only the relay should")
	}

	killNodes(relay)
	shell(t, "nft flush ruleset")
	relay.start()
	awaitReady(relay)
	c.awaitNoBacklog()
	for _, who := range []room.Speaker{room.Host, guest} {
		reached := cut.Add(-time.Second)
		for _, at := range c.keptTimes(id, who, media.Video) {
			if at.After(reached) && at.Sub(reached) < 100*time.Millisecond {
				reached = at
			}
		}
		if lost := stopped.Sub(reached); lost > 2*time.Second {
			t.Errorf("speaker %d lacks the last %v that the relay had", who, lost)
		}
	}
}

// An encoder follows no move and obeys no kick. Its relay is paused through both, and wakes to all that it has sent.
//
//e2e:shared 2
func TestARelayThatMissedAKickHandsInOnlyWhatCameBefore(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	s := c.openEncoderShow()
	c.letRun(s.id, 3)
	relay := c.node(must(c.operator.Room(t.Context(), s.id)).Relay)
	check(relay.cmd.Process.Signal(syscall.SIGSTOP))
	time.Sleep(5 * time.Second)
	asked := time.Now()
	must(c.operator.Change(t.Context(), s.id, room.Kick, s.whip))
	answered := time.Now()
	time.Sleep(2 * time.Second)
	check(relay.cmd.Process.Signal(syscall.SIGCONT))
	c.letRun(s.id, 3)
	c.end(s.id)
	c.expectKept(s.id, media.Audio, s.whip)
	times := c.keptTimes(s.id, s.whip, media.Audio)
	expectKeptUntil(t, times[len(times)-1], asked, answered)
}

// The mixer has the time in which it was away from the relay's disk.
//
//e2e:shared 2
func TestWhatIsMixedFromARestartedRelaysLogIsNotInTheTracksToo(t *testing.T) {
	c, id, mixer := showOnMixers(t, 1)
	relay := c.node("relay-0")
	killNodes(mixer)
	from := time.Now().Add(time.Second)
	time.Sleep(10 * time.Second)
	killNodes(relay)
	relay.start()
	awaitReady(relay)
	mixer.start()
	c.awaitProgress(id, 15)
	c.end(id)
	c.awaitNoBacklog()
	inTheOutage := func(at time.Time) bool { return at.After(from) && at.Before(from.Add(4*time.Second)) }
	if !slices.ContainsFunc(c.keptTimes(id, room.Host, media.Audio), inTheOutage) {
		t.Error("the recording has nothing of that time")
	}
	saved := c.savedFrameTags(id, room.Host)[media.Audio]
	saved = slices.DeleteFunc(saved, func(s synthetic.FrameTag) bool { return !inTheOutage(time.Unix(0, s.Captured)) })
	if len(saved) > 20 {
		t.Errorf("the track has %d of the 200 packets of 4 s", len(saved))
	}
}

// The speaker takes 300 ms to notice the stop.
//
//e2e:shared 2
func TestWhatIsSentToARelayAsItStopsIsKept(t *testing.T) {
	t.Parallel()
	c := startOpenManualCell(t, ledger.Relay)
	r, guest := c.openWholeShow()
	relay, stopped := c.node(must(c.operator.Room(t.Context(), r.ID)).Relay), time.Now()
	stopNodes(relay)
	relay.start()
	awaitReady(relay)
	c.awaitSaved(r.ID, guest.Speaker, time.Now())
	c.end(r.ID)
	c.awaitNoBacklog()
	sounds := c.savedFrameTags(r.ID, guest.Speaker)[media.Audio]
	for i, s := range sounds[1:] {
		if after := time.Unix(0, s.Captured).Sub(stopped); after > 0 && s.Index != sounds[i].Index+1 {
			t.Errorf("%v after the stop, the sound goes from packet %d to %d", after, sounds[i].Index, s.Index)
		}
	}
}
