package relay

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A storm drives one core whose speakers take no turns. It records the handshakes that start.
type storm struct {
	core    *core
	now     clock.Time
	port    uint16
	started []*conn
	fed     int
}

func (s *storm) readClock() clock.Time                                { return s.now }
func (s *storm) late() bool                                           { return false }
func (s *storm) write([]rtc.Datagram)                                 {}
func (s *storm) follow(string, room.ID, trunk.Scope, clock.Time) link { return nil }
func (s *storm) accept(c *conn) handshake                             { s.started = append(s.started, c); return s }
func (s *storm) Feed([]byte) bool                                     { s.fed++; return true }
func (s *storm) Close()                                               {}

func newStorm() *storm {
	s := &storm{now: epoch}
	s.core = newCore(s, 0, 0)
	return s
}

// greet has speakers of a full room make an offer, a check and a ClientHello. It returns the first refusal.
func (s *storm) greet(id room.ID, primary bool, seats ...int) error {
	ch := roomSpec{room: id, primary: primary}
	for i := range ch.seats {
		ch.seats[i].Speaker = room.Speaker(i + 1)
	}
	s.core.carry(s.now, ch)
	for _, seat := range seats {
		ours, err := s.core.admit(s.now, trunk.Offer{Room: id, Speaker: ch.seats[seat].Speaker}, testOffer, rtc.NewCredentials())
		if err != nil {
			return err
		}
		s.port++
		from, hello := netip.AddrPortFrom(netip.IPv6Loopback(), s.port), append([]byte{22}, make([]byte, 100)...)
		for _, datagram := range [][]byte{rtc.Check(rtc.NewCredentials(), ours, rtc.Transaction{}), hello} {
			s.core.receive(s.now, rtc.Datagram{Addr: from, Data: datagram})
		}
	}
	return nil
}

func (s *storm) run(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(stepEvery) {
		s.core.step(s.now)
	}
}

func TestAStormIsPacedAndEveryRoomGetsOneSpeakerBackFirst(t *testing.T) {
	const rooms = 80
	s := newStorm()
	for i := range rooms {
		_ = s.greet(room.ID(fmt.Sprint("standby-", i)), false, 0, 1, 2)
		_ = s.greet(room.ID(fmt.Sprint("displaced-", i)), true, 0, 1, 2, 3, 4, 5)
	}
	s.run(150 * ms)
	if n, most := len(s.started), handshakeBurst+int(150*ms/handshakeCost); n < rooms || n > most {
		t.Errorf("%d handshakes started in 150 ms, want %d to %d", n, rooms, most)
	}
	s.run(time.Second)
	var order []int
	for _, c := range s.started {
		if order = append(order, c.seat); !c.room.spec.primary {
			order[len(order)-1] += 100
		}
	}
	if len(order) != 9*rooms || s.fed != len(order) || !slices.IsSorted(order) {
		t.Errorf("%d ClientHellos were passed on, and the seats began in this order, with 100 added at a standby: %v", s.fed, order)
	}
}

func TestAJoinDoesNotWaitForAStorm(t *testing.T) {
	s := newStorm()
	_ = s.greet("settled", true, 0, 1, 2, 3, 4, 5)
	s.run(stepEvery)
	for _, c := range s.started {
		cipher, _ := rtc.NewCiphers(rtc.Secret{})
		s.core.secure(s.now, c, cipher)
	}
	s.run(deliveryLife)
	for i := range 100 {
		_ = s.greet(room.ID(fmt.Sprint("displaced-", i)), true, 0, 1, 2, 3, 4, 5)
	}
	s.run(200 * ms)
	s.started = nil
	_ = s.greet("settled", true, 6)
	if s.run(stepEvery); len(s.started) == 0 || s.started[0].room.spec.room != "settled" {
		t.Error("the guest of a settled room waited behind the second speakers of a failover")
	}
}

func TestAFullLoopStillAdmitsTheFirstSpeakerOfARoom(t *testing.T) {
	s := newStorm()
	for i := 0; s.core.pending < maxPending; i++ {
		_ = s.greet(room.ID(fmt.Sprint(i)), true, 0, 1, 2, 3)
	}
	if first, second := s.greet("late", true, 0), s.greet("late", true, 1); first != nil || !errors.Is(second, trunk.ErrBusy) {
		t.Errorf("the first speaker was told %v, and the second %v", first, second)
	}
}
