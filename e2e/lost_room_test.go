package e2e

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
)

// A holdingLink keeps all media until a time, and then delivers it in order at 1,000 datagrams a second. It keeps no signaling.
type holdingLink struct {
	until    atomic.Pointer[time.Time]
	up, down holdingPath
}

type holdingPath struct {
	link *holdingLink
	free time.Time
}

func (p *holdingPath) Pass(now time.Time, _ int) (delays [2]time.Duration, n int) {
	if until := p.link.until.Load(); until != nil && until.After(p.free) {
		p.free = *until
	}
	if p.free.After(now) {
		p.free = p.free.Add(time.Millisecond)
		delays[0] = p.free.Sub(now)
	}
	return delays, 1
}

func (l *holdingLink) Paths() (up, down speaker.Path)           { return &l.up, &l.down }
func (*holdingLink) NextRebind(time.Time) (time.Time, bool)     { return time.Time{}, false }
func (*holdingLink) Clock() (offset time.Duration, ppm float64) { return 0, 0 }
func (*holdingLink) DialSignaling(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, address)
}

// talkThroughAHoldingLink seats a third speaker, who talks until the test ends.
func (c *manualCell) talkThroughAHoldingLink(id room.ID) (who room.Speaker, link *holdingLink) {
	guest, link := c.seatNewGuest(id), new(holdingLink)
	link.up.link, link.down.link = link, link
	pool, left := must(speaker.NewPool(feed.Standard, 1)), make(chan struct{})
	c.t.Cleanup(func() { <-left; pool.Close() })
	go func() {
		defer close(left)
		_ = pool.Speak(c.t.Context(), speaker.Config{
			Control: c.API, Token: guest.Token, Room: id, Speaker: guest.Speaker, Profile: feed.Standard,
			Talking: 1, Stubborn: true, Link: link, Observer: newEar(),
		})
	}()
	c.expectSpeakers(id, 3)
	c.letRun(id, 3)
	return guest.Speaker, link
}

// The guest's link stalls, so they turn to the standby. That relay is drained, and stands still just after it has lost the room.
//
//e2e:shared 2
func TestAFrozenRelayThatHasLostARoomWaitsForAStalledLink(t *testing.T) {
	c, id, _ := showOnRelays(t, 3, 1)
	guest, link := c.talkThroughAHoldingLink(id)
	standby, ends := c.node(must(c.operator.Room(t.Context(), id)).Standby), time.Now().Add(12*time.Second)
	link.until.Store(&ends)
	c.letRun(id, 2)
	must(c.operator.Drain(t.Context(), standby.name))
	eventually(t, "the room to leave the relay", func() bool { return must(c.operator.Room(t.Context(), id)).Standby != standby.name })
	time.Sleep(200 * time.Millisecond) // The relay hears of its loss in this time.
	suspendFor(room.MoveTime+time.Second, standby)
	if within(time.Until(ends), func() bool { return !standby.running() }) {
		t.Error("the relay has left while the link still held speech for it")
	}
	// The guest keeps the connection for 30 s after the stall, but has said that nothing follows. The rest is for the hand-in.
	if !within(room.LongestStall*2/3, func() bool { return !standby.running() }) {
		t.Error("the drain goes on long after the link has delivered all")
	}
	standby.expectExitCode(0)
	c.end(id)
	c.expectKept(id, media.Video, guest)
	c.expectKept(id, media.Audio, guest)
}

//e2e:shared 2
func TestWhatALinkHoldsAtTheRoomsEndIsSaved(t *testing.T) {
	c, id, _ := showOnRelays(t, 2, 1)
	guest, link := c.talkThroughAHoldingLink(id)
	ends := time.Now().Add(12 * time.Second)
	link.until.Store(&ends)
	c.letRun(id, 5)
	asked := time.Now()
	c.end(id)
	eventually(t, "the speech that the link held", func() bool {
		times := c.keptTimes(id, guest, media.Audio)
		return asked.Sub(times[len(times)-1]) < 2*time.Second
	})
	c.expectKept(id, media.Audio, guest)
}
