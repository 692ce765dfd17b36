package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// leaf is the second relay of a cell that is apart.
const leaf, leafSource = 1, 2

func setApart(spec roomSpec, relay int) roomSpec {
	spec.far = []farSource{{spec.peerSource, spec.peer, spec.peerFrom}}
	spec.primary, spec.peer, spec.peerSource = true, "", 0
	if relay == leaf {
		spec.site = "far"
	}
	return spec
}

// startApart seats two guests in each region.
func startApart(t *testing.T) (*cell, []*guest) {
	c := newCell(t)
	c.apart = true
	for i := range 4 {
		c.join(clean).settleAt(i / 2)
	}
	c.run(2 * time.Second)
	return c, c.guests
}

// settleAt leaves a guest who has just joined with a connection to one relay only.
func (g *guest) settleAt(own int) {
	other := g.cell.relays[1-own].core
	other.close(other.byUfrag[g.ends[1-own].credentials.Ufrag])
	g.cell.after(clean.delay, func() { g.move(own) })
}

func (c *cell) cutOcean(cut bool) {
	for _, r := range c.relays {
		r.core.rooms[0].far[0].link.(*testSubscriber).stalled = cut
	}
}

func TestAStreamCrossesOnceForAllListenersAndTheMixer(t *testing.T) {
	c, guests := startApart(t)
	since := c.now
	mixer := c.relays[primary].subscribe(trunk.Request{Scope: bothScopes, Epoch: 1}, since)
	c.run(5 * time.Second)
	c.expectAll(since, 135*ms, guests...)
	expectReceived(c, mixer.got, since.Add(100*ms), c.now.Add(-200*ms), 20*ms, guests...)
	if n := len(c.relays[leaf].core.rooms[0].subscriptions); n != 1 {
		t.Errorf("the far relay has %d subscribers, want the primary alone", n)
	}
	if lag := c.now.Sub(min(mixer.copied, mixer.covered)); lag > 2*exportEvery+10*ms {
		t.Errorf("the far source's watermark is %v behind at the mixer", lag)
	}
}

func TestAMuteBindsTheFarRelay(t *testing.T) {
	c, guests := startApart(t)
	c.change(room.Mute, guests[2].id)
	since := c.now
	c.run(2 * time.Second)
	guests[3].expectNone(guests[2], since)
	guests[0].expectNone(guests[2], since)
	c.expectAll(since, 135*ms, guests[0], guests[1], guests[3])
}

func TestACutLeavesEachRegionTalkingAndMovesNoOffsetPastItsGap(t *testing.T) {
	c, guests := startApart(t)
	mixer := c.relays[primary].subscribe(trunk.Request{Scope: bothScopes, Epoch: 1}, c.now)
	c.run(time.Second)
	cutAt := c.now
	c.cutOcean(true)
	c.run(15 * time.Second)
	c.expectAll(cutAt, 135*ms, guests[:2]...)
	c.expectAll(cutAt, 135*ms, guests[2:]...)

	c.cutOcean(false)
	c.run(3 * time.Second)
	if mixer.copied > cutAt {
		t.Fatalf("the copy is called whole for %v past the cut", mixer.copied.Sub(cutAt))
	}
	// The mixer has read the gap from the source itself, and committed it.
	healed, saved := c.now, c.now.Add(roomLead-time.Second)
	mixer.Progress(saved, saved, feed.Offsets{{Source: leafSource, Before: saved}})
	c.run(2 * time.Second)
	c.expectAll(healed, 135*ms, guests...)
	if mixer.copied < healed {
		t.Errorf("the copy is still %v behind", c.now.Sub(mixer.copied))
	}
	if got := c.relays[leaf].core.rooms[0].log.Offsets().Of(leafSource); got != saved {
		t.Errorf("the far relay has the offset %v, want %v", got, saved)
	}
}

func TestARestartedFarRelayDoesNotSpeakForItsLastRun(t *testing.T) {
	c, _ := startApart(t)
	mixer := c.relays[primary].subscribe(trunk.Request{Scope: bothScopes, Epoch: 1}, c.now)
	c.run(time.Second)
	restarted := c.now
	c.relays[leaf].core.rooms[0].spec.source = 0
	if c.run(time.Second); mixer.copied > restarted {
		t.Errorf("the copy is called whole for %v past the restart", mixer.copied.Sub(restarted))
	}
}

func TestASpeakerIsToldToSendWhatAFarListenerDecodes(t *testing.T) {
	c, guests := startApart(t)
	s := c.relays[primary].core.rooms[0]
	for i := range s.seats {
		s.seats[i].codecs = videoCodecs{}
	}
	s.seats[0].codecs = videoCodecs{sends: 1<<rtc.VP8 | 1<<rtc.H264, preferred: rtc.VP8}
	s.spec.soleCodecs = map[room.Speaker]string{guests[3].id: rtc.H264.String()}
	if got := s.chooseCodecs(); len(got) != 1 || got[0].Speaker != guests[0].id || got[0].Codec != rtc.H264.String() {
		t.Errorf("the choices are %+v", got)
	}
}

func TestOnlyTheLayersThatAListenerNeedsCross(t *testing.T) {
	c := newRealCell(newCell(t))
	c.apart = true
	cam, listener := c.joinWithCamera(clean, high, low, middle), c.join(clean)
	cam.guest.settleAt(primary)
	listener.settleAt(leaf)
	c.run(3 * time.Second)
	for target, e := range []encoding{low, middle, high} {
		listener.aim(target)
		c.run(2*peerLinger + time.Second)
		listener.expectHeight(e)
		for i, l := range c.relays[leaf].core.rooms[0].seats[0].layers() {
			if crosses := c.now.Sub(l.demand.heard) < time.Second; crosses != (i == 0 || i == target) {
				t.Errorf("for a listener of layer %d, layer %d crosses: %v", target, i, crosses)
			}
		}
	}
}

func TestBackstageAtAFarSiteReachesOnlyTheHost(t *testing.T) {
	c, guests := startApart(t)
	c.change(room.Backstage, guests[2].id)
	c.run(time.Second)
	since := c.now
	mixer := c.relays[primary].subscribe(trunk.Request{Scope: bothScopes, Epoch: 1}, since)
	c.run(3 * time.Second)
	guests[1].expectNone(guests[2], since)
	guests[3].expectNone(guests[2], since)
	c.expectAll(since.Add(time.Second), 135*ms, guests[0], guests[2])
	for _, p := range mixer.got {
		if p.Speaker == guests[2].id && p.Captured > since {
			t.Fatal("the mixer got a packet from backstage")
		}
	}
}

func TestANewModeratorGetsNothingOfBackstageThatACutHasDelayed(t *testing.T) {
	c, guests := startApart(t)
	c.change(room.Backstage, guests[2].id)
	moved := c.now
	c.run(time.Second)
	c.cutOcean(true)
	c.run(300 * ms)
	c.change(room.Promote, guests[1].id)
	promoted := c.now
	c.cutOcean(false)
	c.run(3 * time.Second)
	c.expectAll(promoted.Add(2*time.Second), 135*ms, guests[1], guests[2])
	for id := range guests[1].parts {
		if at := guests[2].captured[id]; id.speaker == guests[2].id && at > moved && at < promoted.Add(-clean.delay) {
			t.Fatalf("the moderator got %+v, from %v before their promotion", id, promoted.Sub(at))
		}
	}
}
