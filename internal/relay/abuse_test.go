package relay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// An abuser is a seated speaker who sends whatever it likes, with the right keys.
type abuser struct {
	addr   netip.AddrPort
	cipher peersCipher
	ours   rtc.Credentials
	now    clock.Time
	n      int // how many datagrams it has sent
}

func (a *abuser) rtp(kind rtc.Kind, seq int, marker bool, payload []byte) []byte {
	f := rtc.SpeakerFormats
	h := rtc.Header{
		Seq: rtc.Seq(seq), Time: uint32(f.Codec(kind).Ticks(a.now)), SSRC: rtc.AudioSSRC + uint32(kind), Type: f.Media[kind], Marker: marker,
	}
	return a.cipher.SealRTP(nil, h, payload, 0)
}

// nacks returns a datagram of about that size which asks for 17 packets in every 4 bytes.
func (a *abuser) nacks(size int) []byte {
	b := rtc.AppendNack(nil, rtc.AudioSSRC, rtc.SlotSSRC(0, rtc.Video), []rtc.Seq{0})
	b = append(b, bytes.Repeat([]byte{0xc0, 0, 0xff, 0xff}, (size-40)/4)...)
	binary.BigEndian.PutUint16(b[2:], uint16(len(b)/4-1))
	return a.cipher.SealRTCP(nil, b)
}

// paddedCheck returns a STUN request of that size, filled up with empty attributes.
func (a *abuser) paddedCheck(size int) []byte {
	b := rtc.Check(a.ours, a.ours, rtc.Transaction{})
	b = append(b, make([]byte, size-len(b))...)
	binary.BigEndian.PutUint16(b[2:], uint16(size-20))
	return b
}

// abuses are the most expensive inputs that we know of. Each returns the next datagram.
var abuses = []struct {
	name string
	next func(*abuser) []byte
}{
	{"NACKs", func(a *abuser) []byte { return a.nacks(rtc.MaxDatagram) }},
	{"NACKs in 64 KB", func(a *abuser) []byte { return a.nacks(64_000) }},
	{"STUN attributes", func(a *abuser) []byte { return a.paddedCheck(rtc.MaxDatagram) }},
	{"STUN attributes in 64 KB", func(a *abuser) []byte { return a.paddedCheck(64_000) }},
	{"sender reports", func(a *abuser) []byte {
		report := rtc.AppendSenderReport(nil, rtc.AudioSSRC, rtc.Reading{NTP: rtc.NTP(a.n) << 40, Time: uint32(a.n)})
		return a.cipher.SealRTCP(nil, bytes.Repeat(report, 52))
	}},
	{"sequence jumps", func(a *abuser) []byte { return a.rtp(rtc.Video, a.n*600, false, []byte{nalKey}) }},
	{"timestamp jumps", func(a *abuser) []byte {
		a.now = a.now.Add(time.Duration(a.n%7-3) * time.Hour)
		return a.rtp(rtc.Video, a.n, true, []byte{nalKey})
	}},
	{"tiny keyframes", func(a *abuser) []byte { return a.rtp(rtc.Video, a.n, true, []byte{nalKey}) }},
	{"an endless frame", func(a *abuser) []byte { return a.rtp(rtc.Video, a.n, false, []byte{nalKey}) }},
	{"new SSRCs", func(a *abuser) []byte { return a.cipher.SealRTP(nil, rtc.Header{SSRC: uint32(a.n)}, []byte{1}, 0) }},
	{"FEC", func(a *abuser) []byte {
		var parity rtc.FEC
		parity.Add(rtc.Header{Seq: rtc.Seq(a.n * 200), Type: 96}, []byte{nalKey}, 0)
		if a.n == 0 {
			return a.rtp(rtc.Video, 0, false, []byte{nalKey})
		}
		return a.cipher.SealRTP(nil, rtc.Header{Seq: rtc.Seq(a.n), SSRC: rtc.FECSSRC, Type: 98}, parity.Take(), 0)
	}},
	{"RED", func(a *abuser) []byte {
		h := rtc.Header{Seq: rtc.Seq(a.n * 2), Time: uint32(rtc.PCMU.Ticks(a.now)), SSRC: rtc.AudioSSRC, Type: 97}
		return a.cipher.SealRTP(nil, h,
			rtc.AppendRED(nil, 0, make([]byte, 2+a.n%150*2), rtc.REDBlock{Payload: make([]byte, 1+a.n%150*2), Age: 8}), 0)
	}},
	{"audio of growing sizes", func(a *abuser) []byte {
		return a.rtp(rtc.Audio, a.n, false, make([]byte, a.n%125*2+int(a.addr.Port())*11))
	}},
}

// BenchmarkAbuse measures the share of a core, sending included, that a room of nine can take when
// one or all of them send 500 datagrams a second: evenly, or saved up for four bursts.
func BenchmarkAbuse(b *testing.B) {
	for _, abuse := range abuses {
		for _, abusers := range []int{1, room.MaxSeats} {
			for _, every := range []time.Duration{10 * ms, 250 * ms} {
				b.Run(fmt.Sprintf("%s/abusers=%d/every=%v", abuse.name, abusers, every), func(b *testing.B) {
					for b.Loop() {
						b.ReportMetric(0, "ns/op")
						b.ReportMetric(1000*newAbusedRoom(b).suffer(abusers, abuse.next, every), "millicores")
					}
				})
			}
		}
	}
}

func TestFeedbackIsChargedForWhatItNames(t *testing.T) {
	n := newAbusedRoom(t)
	a := n.speakers[0]
	send := func(size int) count { return n.core.route(epoch, rtc.Datagram{Addr: a.addr, Data: a.nacks(size)}) }
	if got := send(64_000); got != countGarbage {
		t.Errorf("a datagram of 64 KB was counted in %s", countNames[got].name)
	}
	taken := 0
	for send(rtc.MaxDatagram) == countReceived {
		taken++
	}
	if taken < 10 || taken > 20 { // Of small ones, a burst holds 750.
		t.Errorf("%d datagrams that name 6,200 packets each were taken at once", taken)
	}
}

// An abusedRoom is a full room on a core that writes to a real socket.
type abusedRoom struct {
	driver
	core     *core
	socket   *rtc.Socket
	speakers []*abuser
}

func newAbusedRoom(t testing.TB) *abusedRoom {
	socket, err := rtc.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	n, c := &abusedRoom{socket: socket}, newCell(t)
	n.core = newCore(n, 0, 1)
	for range room.MaxSeats {
		c.join(clean)
	}
	n.core.carry(epoch, roomSpec{room: testRoom, seats: c.seats.Seat, primary: true})
	for _, g := range c.guests {
		a := &abuser{addr: netip.AddrPortFrom(socket.Addr().Addr(), uint16(g.id)), ours: rtc.NewCredentials()}
		client, server := rtc.NewCiphers(rtc.Secret{byte(g.id)})
		_, _ = n.core.admit(epoch, trunk.Offer{Room: testRoom, Speaker: g.id}, testOffer, a.ours)
		n.core.receive(epoch, rtc.Datagram{Addr: a.addr, Data: rtc.Check(a.ours, a.ours, rtc.Transaction{})})
		n.core.byUfrag[a.ours.Ufrag].greeted = epoch
		n.core.secure(epoch, n.core.byUfrag[a.ours.Ufrag], server)
		a.cipher, n.speakers = peersCipher{client}, append(n.speakers, a)
	}
	return n
}

func (n *abusedRoom) write(datagrams []rtc.Datagram) { n.socket.Write(datagrams) }
func (n *abusedRoom) late() bool                     { return false }

// suffer returns the cores that the loop uses while that many speakers send.
func (n *abusedRoom) suffer(abusers int, next func(*abuser) []byte, every time.Duration) float64 {
	const length, spacing = 4 * time.Second, 2 * ms
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var spent time.Duration
	for age := stepEvery; age <= length; age += stepEvery {
		var datagrams []rtc.Datagram
		for _, a := range n.speakers[:abusers] {
			for ; (age+every/2)%every == 0 && a.n < int(age/spacing); a.n++ {
				a.now = epoch.Add(age)
				datagrams = append(datagrams, rtc.Datagram{Addr: a.addr, Data: next(a)})
			}
		}
		began := machine.ThreadTime()
		for _, d := range datagrams {
			n.core.receive(epoch.Add(age), d)
		}
		n.core.step(epoch.Add(age))
		spent += machine.ThreadTime() - began
	}
	return spent.Seconds() / length.Seconds()
}

// The work of a relay is mostly the packets that it sends.
func TestAHostileRoomCostsAboutItsPrice(t *testing.T) {
	honest, _ := forwardedInASecond(t, 3*time.Second, nil)
	hostile, _ := forwardedInASecond(t, 3*time.Second, func(g *guest) { g.sendFrame(rtc.Video, nalDelta, 40) })
	if hostile > 2*honest {
		t.Errorf("a hostile room sends %d packets a second, and an honest one %d", hostile, honest)
	}
}

// Admission counts a room's price and its excess.
func TestAHostileRoomCostsAboutWhatAdmissionCounts(t *testing.T) {
	const settled = 12 * time.Second
	honest, none := forwardedInASecond(t, settled, nil)
	hostile, excess := forwardedInASecond(t, settled, func(g *guest) { g.sendFrame(rtc.Video, nalDelta, 40) })
	price := tariff.Of(&room.Placement{}).Relay(3)
	if counted := float64(price.CPU+excess.CPU) / float64(price.CPU); float64(hostile) > 2*counted*float64(honest) {
		t.Errorf("a hostile room sends %d packets a second, and an honest one %d, but it counts as %.1f rooms", hostile, honest, counted)
	}
	if none != (tariff.Cost{}) {
		t.Errorf("an honest room has an excess of %+v", none)
	}
}

func TestACostlyRoomLosesItsVideoFirst(t *testing.T) {
	c, guests := start(t, clean, clean, clean)
	r := c.relays[primary]
	r.core.carry(c.now, roomSpec{room: "newer", opened: 1, primary: true})
	flood(c, guests, 4*time.Second, func(g *guest) { g.sendFrame(rtc.Video, nalDelta, 40) })
	r.punctual, r.served = 1, 0
	r.core.step(c.now.Add(idleTick))
	if costly, newer := r.core.rooms[0], r.core.rooms[1]; costly.withheld == 0 || newer.withheld != 0 {
		t.Errorf("video was withheld from the costly room: %v, and from the newer: %v", costly.withheld != 0, newer.withheld != 0)
	}
}

func TestARoomOnLossyLinksHasNoExcess(t *testing.T) {
	c, guests := start(t, lossy, lossy, lossy, wire{delay: 80 * ms, jitter: 60 * ms, loss: 0.15})
	for i, g := range guests {
		g.protected, g.silent = true, i > 1
	}
	for range 15 {
		if c.run(time.Second); c.relays[primary].core.excess() != (tariff.Cost{}) {
			t.Fatalf("it has one of %+v", c.relays[primary].core.excess())
		}
	}
}

func TestAFloodOfAudioIsNotPassedOn(t *testing.T) {
	honest, _ := forwardedInASecond(t, 3*time.Second, nil)
	hostile, _ := forwardedInASecond(t, 3*time.Second, func(g *guest) { g.sendFrame(rtc.Audio, nalDelta, 40) })
	if hostile > 2*honest {
		t.Errorf("a hostile room sends %d packets a second, and an honest one %d", hostile, honest)
	}
}

// forwardedInASecond returns how many packets a room of three takes after some time, and its excess,
// if each speaker also sends something every 3 ms.
func forwardedInASecond(t *testing.T, after time.Duration, also func(*guest)) (uint64, tariff.Cost) {
	c, guests := start(t, clean, clean, clean)
	core := c.relays[primary].core
	flood(c, guests, after, also)
	core.counts[countForwarded] = 0
	flood(c, guests, time.Second, also)
	return core.counts[countForwarded], core.excess()
}

func flood(c *cell, guests []*guest, d time.Duration, also func(*guest)) {
	for range d / time.Second * (time.Second / (3 * ms)) {
		for _, g := range guests {
			if also != nil {
				also(g)
			}
		}
		c.run(3 * ms)
	}
}
