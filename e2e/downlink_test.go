package e2e

import (
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

// Nothing is lost on this link. It keeps the order, but for each slot's first video packet, which is 15 ms late.
//
//e2e:cores 3
func TestASlotsFirstGOPSurvivesReordering(t *testing.T) {
	c := startOpenCell(t)
	link, before := c.newNetwork(scenario.Link{Delay: 100 * time.Millisecond}, 1), make(chan struct{})
	close(before)
	sent := make(chan map[uint32]int, 1) // whole frames, by SSRC
	sent <- map[uint32]int{}
	// On a busy machine the link's timers are late, and must not let more than those 15 ms overtake a first packet.
	type firstPacket struct {
		sentAt  time.Time
		arrived chan struct{}
	}
	const late = 15 * time.Millisecond
	firsts := map[uint32]firstPacket{}
	link.timedDownlink = func(datagram []byte, sentAt time.Time) func() bool {
		if rtc.Classify(datagram) != rtc.RTP {
			return func() bool { return true }
		}
		ssrc, frames := binary.BigEndian.Uint32(datagram[8:]), <-sent
		defer func() { sent <- frames }()
		_, kind, ok := rtc.SlotOf(ssrc)
		if ok && kind == rtc.Video && datagram[1]>>7 == 1 {
			frames[ssrc]++
		}
		if ok && kind == rtc.Video && binary.BigEndian.Uint16(datagram[2:]) == 1 {
			arrived := make(chan struct{})
			firsts[ssrc] = firstPacket{sentAt, arrived}
			return func() bool {
				time.Sleep(late)
				time.AfterFunc(time.Millisecond, func() { close(arrived) })
				return true
			}
		}
		first, opened := firsts[ssrc]
		// The link has a timer for each datagram, which alone would not keep their order.
		wait, done := before, make(chan struct{})
		before = done
		return func() bool {
			if <-wait; opened && sentAt.Sub(first.sentAt) > late {
				<-first.arrived
			}
			time.AfterFunc(200*time.Microsecond, func() { close(done) })
			return true
		}
	}
	b := c.joinWith(c.through(link, false), must(c.operator.Invite(t.Context(), c.demo)).Token)
	b.until(`(await inbound("video")).filter((s) => s.keyFramesDecoded >= 3).length == 4`)
	got := eval[[]struct{ SSRC, FramesReceived, FramesDecoded, PLICount, PacketsLost int }](b, `return await inbound("video")`)
	frames := <-sent
	for _, s := range got {
		missing := frames[uint32(s.SSRC)] - s.FramesReceived
		if t.Logf("%+v: %d frames fewer than were sent", s, missing); missing > 8 || s.PLICount > 0 {
			t.Error("the slot's opening was not decoded")
		}
	}
	sent <- frames
}

// A Chromium's downlink has no cap and loses nothing. It stands still for 240 ms, with three datagrams let through after 100 ms.
//
//e2e:cores 3
func TestChromiumKeepsItsVideoThroughAShortStall(t *testing.T) {
	c := startOpenCell(t)
	const between = 3
	var mu sync.Mutex
	var began time.Time
	held, link, before := 0, c.newNetwork(scenario.Link{Delay: 20 * time.Millisecond}, 1), make(chan struct{})
	close(before)
	link.downlink = func([]byte) func() bool {
		mu.Lock()
		defer mu.Unlock()
		until := began.Add(240 * time.Millisecond)
		if !began.IsZero() && held < between {
			held, until = held+1, began.Add(100*time.Millisecond)
		}
		wait, done := before, make(chan struct{})
		before = done
		return func() bool {
			<-wait // This keeps the order.
			time.Sleep(time.Until(until.Add(20 * time.Millisecond)))
			time.AfterFunc(50*time.Microsecond, func() { close(done) })
			return true
		}
	}
	b := c.joinWith(c.through(link, false), must(c.operator.Invite(t.Context(), c.demo)).Token)
	b.until(`(await inbound("video")).filter((s) => s.keyFramesDecoded >= 4).length == 4`)
	eval[any](b, `window.freezes = (async () => {
				const last = {}, longest = {};
				for (const end = performance.now() + 12000; performance.now() < end; await new Promise((done) => setTimeout(done, 50))) {
					for (const {ssrc, framesDecoded} of await inbound("video")) {
						if (last[ssrc]?.framesDecoded !== framesDecoded) last[ssrc] = {framesDecoded, at: performance.now()};
						longest[ssrc] = Math.max(longest[ssrc] ?? 0, Math.round(performance.now() - last[ssrc].at));
					}
				}
				return Object.values(longest);
			})()`)
	mu.Lock()
	began = time.Now()
	mu.Unlock()
	freezes := eval[[]int](b, "return await freezes")
	t.Logf("the longest freeze of each slot, in ms: %v; changes of relay: %d", freezes, eval[int](b, "return speaker.moves"))
	for _, freeze := range freezes {
		if freeze > 1000 {
			t.Error("a picture froze for much longer than the link had stalled")
			break
		}
	}
}
