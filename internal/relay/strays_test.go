package relay

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// justChecked plays until the guest has sent its regular ICE checks, so that the next are 2 s away.
func (s *show) justChecked() {
	for (s.now.Sub(epoch)+s.guest.phase)%(2*time.Second) != 0 {
		s.play(ms)
	}
}

// The guest resends nothing, as if each NACK had gone to their old port.
func TestMediaThatComesFromANewPortBeforeItsCheckIsInItsTrack(t *testing.T) {
	t.Parallel()
	for _, early := range []time.Duration{30 * ms, 400 * ms} {
		for kind := range uint64(3) {
			t.Run(fmt.Sprint(senderKinds[kind].name, early), func(t *testing.T) {
				t.Parallel()
				s := calmShow(t, kind)
				s.guest.resend = func(*end, rtc.Header) bool { return true }
				s.justChecked()
				rebound, e := s.now, s.guest.active
				e.rebind()
				s.play(early)
				s.move()
				s.after(100*ms, func() { e.send(e.check()) })
				s.play(5 * time.Second)
				s.end()
				if in, out := s.tracked(rebound, rebound.Add(early)); out > 0 {
					t.Errorf("the track lacks %d of the %d frames from the new port", out, in+out)
				}
			})
		}
	}
}

// The guest's timestamps stand still after the muted speech, and a round trip on the old port ends before the new one's check.
func TestMutedSpeechFromANewPortStaysOffAirIfItsCheckFollowsAnUnmute(t *testing.T) {
	t.Parallel()
	for kind := range uint64(3) {
		s := calmShow(t, kind)
		s.guest.resend = func(*end, rtc.Header) bool { return true }
		s.revoke(room.Mute)
		s.play(time.Second)
		s.justChecked()
		e := s.guest.active
		old := e.addr
		e.rebind()
		s.play(300 * ms)
		s.move()
		fresh := e.addr
		e.addr, e.relay.ends[old] = old, e
		s.unmute()
		s.play(time.Second)
		e.addr = fresh
		e.send(e.check())
		s.move()
		s.play(5 * time.Second)
		s.end()
	}
}

func TestAFloodOfStraysTakesBoundedMemoryAndTheLatestAreKeptInOrder(t *testing.T) {
	var s strays
	from := netip.MustParseAddrPort("10.0.0.1:1")
	const sent = 2*maxStrays + 5
	for i := range sent {
		s.keep(epoch, rtc.Datagram{Addr: from, Data: fmt.Append(nil, i)})
	}
	next := sent - maxStrays
	for _, d := range s.take(epoch, from) {
		if string(d.Data) != fmt.Sprint(next) {
			t.Fatalf("datagram %s came in place of %d", d.Data, next)
		}
		next++
	}
	for range s.take(epoch, from) {
		t.Fatal("a datagram was taken twice")
	}
	if next != sent {
		t.Errorf("the datagrams ended at %d of %d", next, sent)
	}
}
