package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// expectNone fails if a listener has got anything that a speaker captured since a time.
func (g *guest) expectNone(from *guest, since clock.Time) {
	g.cell.Helper()
	for id := range g.parts {
		if id.speaker == from.id && from.captured[id] >= since {
			g.cell.Fatalf("speaker %d got %+v", g.id, id)
		}
	}
}

// firstPicture returns when a listener first had a whole frame that a speaker captured since a time.
func (g *guest) firstPicture(from *guest, since clock.Time) clock.Time {
	first := never
	for id, at := range g.whole {
		if id.speaker == from.id && id.video && from.captured[id] >= since {
			first = min(first, at)
		}
	}
	return first
}

func TestWhoHearsThoseBackstage(t *testing.T) {
	for _, relay := range []int{primary, standby} {
		c := newCell(t)
		host, moderator, onStage, first, second := c.join(clean), c.join(clean), c.join(clean), c.join(clean), c.join(clean)
		c.run(time.Second)
		first.move(relay)
		c.change(room.Promote, moderator.id)
		c.change(room.Backstage, first.id)
		c.change(room.Backstage, second.id)
		moved := c.now
		c.run(4 * time.Second)
		settled := moved.Add(2 * time.Second)
		c.expectAll(settled, 400*ms, host, moderator, first, second)
		if got := first.share(onStage, false, settled, c.now.Add(-time.Second), 400*ms); got != 1 {
			t.Errorf("backstage gets %.0f%% of the stage", 100*got)
		}
		onStage.expectNone(first, moved)
		onStage.expectNone(second, moved)

		c.change(room.Demote, moderator.id)
		c.change(room.OnStage, second.id)
		changed := c.now
		c.run(3 * time.Second)
		c.expectAll(changed.Add(2*time.Second), 400*ms, host, moderator, onStage, second)
		moderator.expectNone(first, changed)
		second.expectNone(first, changed)
	}
}

func TestNothingFromOffAirReachesAMixerOrADisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		link               wire
		encoder, rehearsal bool
	}{
		"a good link":  {link: clean},
		"a lossy link": {link: wire{delay: 80 * ms, jitter: 60 * ms, loss: 0.15}},
		"a slow link":  {link: wire{delay: 400 * ms}},
		"an encoder":   {link: clean, encoder: true},
		"a rehearsal":  {link: lossy, rehearsal: true},
	} {
		c := newCell(t)
		c.openStores(1 << 30)
		c.seats.Rehearsal = test.rehearsal
		lift := room.GoLive
		if !test.rehearsal {
			lift = room.OnStage
			c.change(room.Backstage, room.Host)
		}
		if test.encoder {
			c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: rtc.SpeakerFormats} }
		}
		talker := c.join(test.link)
		talker.encoding = 100 * ms
		mixers := []*testSubscriber{c.relays[primary].mixer(1, c.now), c.relays[standby].mixer(1, c.now)}
		c.run(10 * time.Second)
		for _, r := range c.relays {
			if !r.core.store.Empty() {
				t.Errorf("%s: a relay has stored what is off air", name)
			}
		}
		c.change(lift, talker.id)
		lifted := c.now
		c.run(5 * time.Second)
		mixers = append(mixers, c.relays[primary].mixer(2, epoch), c.relays[standby].mixer(2, epoch))
		for i, mixer := range mixers {
			if mixer.catchUp(); len(mixer.got) == 0 {
				t.Errorf("%s: mixer %d got nothing", name, i)
			}
			for _, p := range mixer.got {
				if p.Captured < lifted {
					t.Fatalf("%s: mixer %d got a packet from %v before (video: %v)", name, i, lifted.Sub(p.Captured), p.Video)
				}
			}
		}
	}
}

func TestARelayKeepsNothingThatItsPeerStillTakesForBackstage(t *testing.T) {
	c := newCell(t)
	_, listener, talker := c.join(clean), c.join(clean), c.join(clean)
	c.change(room.Backstage, talker.id)
	c.run(time.Second)
	talker.move(standby)
	c.run(2 * time.Second)

	informed := c.relays[primary].core
	next := informed.roomsByID[testRoom].spec
	seats, _, _ := c.seats.Apply(room.Change{Op: room.OnStage, Speaker: talker.id, By: room.Host})
	next.seats = seats.Seat
	informed.carry(c.now, next)
	c.run(2 * time.Second)
	mixer := c.relays[primary].mixer(1, epoch)
	mixer.catchUp()
	listener.expectNone(talker, epoch)
	if got, _ := mixer.share(talker, false, epoch, c.now); got > 0 {
		t.Errorf("the mixer got %.0f%% of the speech", 100*got)
	}
}

func TestComingOnStageShowsAPicturePromptly(t *testing.T) {
	for _, ops := range [][2]room.Op{{room.Backstage, room.OnStage}, {room.MuteVideo, room.UnmuteVideo}} {
		c := newCell(t)
		_, listener, talker := c.join(clean), c.join(clean), c.join(clean)
		talker.keyEvery = 0
		c.run(4 * time.Second)
		c.change(ops[0], talker.id)
		c.run(4 * time.Second)
		c.change(ops[1], talker.id)
		asked := c.now
		c.run(2 * time.Second)
		took := listener.firstPicture(talker, asked).Sub(asked)
		if t.Log(ops[1], took); took > 550*ms {
			t.Errorf("the picture came %v after %s", took, ops[1])
		}
	}
}

func TestAMuteOfVideoLeavesTheSoundWhole(t *testing.T) {
	for _, relay := range []int{primary, standby} {
		c := newCell(t)
		listener, talker := c.join(clean), c.join(clean)
		talker.keyEvery, talker.encoding = 0, 100*ms
		mixer := c.relays[relay].testSubscriber(trunk.Local, c.now)
		c.run(time.Second)
		talker.move(relay)
		c.run(3 * time.Second)
		c.change(room.MuteVideo, talker.id)
		muted := c.now
		newcomer := c.join(clean)
		c.run(3 * time.Second)
		if newcomer.firstPicture(talker, epoch) != never {
			t.Error("a newcomer was sent the keyframe from before the mute")
		}
		c.change(room.UnmuteVideo, talker.id)
		unmuted := c.now
		c.run(3 * time.Second)
		c.expectAll(unmuted.Add(time.Second), 400*ms, listener, talker, newcomer)

		from, until := muted.Add(-time.Second), unmuted.Add(time.Second)
		if mixed, _ := mixer.share(talker, false, from, until); mixed != 1 || listener.share(talker, false, from, until, 400*ms) != 1 {
			t.Error("the sound has a gap")
		}
		if mixed, _ := mixer.share(talker, true, muted, unmuted); mixed > 0 || listener.share(talker, true, muted, unmuted, time.Minute) > 0 {
			t.Error("muted video was passed on")
		}
	}
}

func TestAGuestWhoIsLetBackstageSeesNothingOfItFromBefore(t *testing.T) {
	for _, op := range []room.Op{room.Backstage, room.Promote, room.HandOver} {
		for _, relay := range []int{primary, standby} {
			c := newCell(t)
			_, listener, talker := c.join(clean), c.join(clean), c.join(clean)
			c.run(time.Second)
			talker.move(relay)
			c.change(room.Backstage, talker.id)
			hidden := c.now
			c.run(5 * time.Second)
			c.change(op, listener.id)
			admitted := c.now
			c.run(2 * time.Second)
			if first := listener.firstPicture(talker, admitted); first.Sub(admitted) > 550*ms {
				t.Errorf("the picture came %v after the %s", first.Sub(admitted), op)
			}
			if share := listener.share(talker, true, hidden, admitted.Add(-50*ms), time.Minute); share > 0 {
				t.Errorf("after a %s, a guest got %.0f%% of the pictures from before it", op, 100*share)
			}
		}
	}
}

func TestAGuestWhoJoinsBackstageSeesNothingOfItFromBefore(t *testing.T) {
	c := newCell(t)
	c.change(room.Backstage, room.Host)
	talker := c.join(clean)
	c.run(5 * time.Second)
	c.seats.Backstage = append(c.seats.Backstage, talker.id+1)
	admitted := c.now
	listener := c.join(clean)
	c.run(3 * time.Second)
	if first := listener.firstPicture(talker, admitted); first.Sub(admitted) > 2*time.Second {
		t.Errorf("the picture came %v after the join", first.Sub(admitted))
	}
	if share := listener.share(talker, true, epoch, admitted.Add(-50*ms), time.Minute); share > 0 {
		t.Errorf("they got %.0f%% of the pictures from before they joined", 100*share)
	}
}

func TestADemotedListenerGetsNoRepairsOfBackstage(t *testing.T) {
	c, guests := start(t, clean, clean, clean)
	listener, talker := guests[1], guests[2]
	c.change(room.Promote, listener.id)
	c.change(room.Backstage, talker.id)
	c.run(2 * time.Second)
	since := c.now
	listener.down.loss = 1
	c.run(100 * ms)
	c.change(room.Demote, listener.id)
	listener.down.loss = 0
	c.run(time.Second)
	listener.expectNone(talker, since)
}

func TestListenersGetNothingFromUnderAMuteThatTheirRelaysPeerHasMissed(t *testing.T) {
	c, guests := start(t, clean, clean)
	listener, talker, informed := guests[0], guests[1], c.relays[primary].core
	talker.move(standby)
	c.run(3 * time.Second)
	link, muted := informed.roomsByID[testRoom].link.(*testSubscriber), c.now
	change := func(op room.Op) {
		c.seats, _, _ = c.seats.Apply(room.Change{Op: op, Speaker: talker.id, By: room.Host})
		next := informed.roomsByID[testRoom].spec
		next.seats, link.stalled = c.seats.Seat, op == room.Mute
		informed.carry(c.now, next)
	}
	change(room.Mute)
	c.run(time.Second)
	change(room.Unmute)
	unmuted := c.now
	c.run(3 * time.Second)
	leaked := listener.share(talker, false, muted, unmuted, time.Minute)
	if heard := listener.share(talker, false, unmuted.Add(300*ms), c.now.Add(-time.Second), 400*ms); leaked > 0 || heard < 1 {
		t.Errorf("a listener got %.0f%% of the muted speech, and %.0f%% of what followed", 100*leaked, 100*heard)
	}
}
