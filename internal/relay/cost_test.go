package relay

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	benchRooms, benchTapes = 120, 12
	// The histories are full after benchWarm.
	benchWarm, benchLength = 7 * time.Second, 4 * time.Second
)

// BenchmarkLoop measures what a loop spends on rooms of six, kernel included. It
// replays to real sockets what speakers sent in virtual time, so one core will do.
func BenchmarkLoop(b *testing.B) {
	for _, link := range []wire{clean, lossy} {
		for _, spread := range []int{0, 900} {
			for _, tick := range []time.Duration{5 * ms, 10 * ms, 20 * ms, 30 * ms, 50 * ms, 80 * ms} {
				b.Run(fmt.Sprintf("loss=%v/spread=%d/tick=%v", link.loss, spread, tick), func(b *testing.B) {
					var tapes []*tape
					for seed := range uint64(benchTapes) {
						tapes = append(tapes, record(b, seed, link, spread, tick))
					}
					for b.Loop() {
						newBench(b, tapes, tick).run()
					}
				})
			}
		}
	}
}

// A tape is what one room's primary received, step by step.
type tape struct {
	seats [room.MaxSeats]room.Seat
	steps [][]taped
}

type taped struct {
	speaker room.Speaker
	data    []byte
}

func record(b *testing.B, seed uint64, link wire, spread int, tick time.Duration) *tape {
	c, t := newCell(b), &tape{steps: make([][]taped, (benchWarm+benchLength)/stepEvery)}
	c.random, c.relays[primary].core.tick = rand.New(rand.NewPCG(seed, 0)), tick
	c.relays[primary].spy = func(e *end, data []byte) {
		if step := (c.now.Sub(epoch) - ms) / stepEvery; rtc.Classify(data) != rtc.STUN {
			t.steps[step] = append(t.steps[step], taped{e.guest.id, slices.Clone(data)})
		}
	}
	for range 6 {
		g := c.join(link)
		g.spread, g.protected, g.frames[rtc.Video] = spread, link.loss > 0, c.random.Uint32N(g.keyEvery)
	}
	for range (benchWarm + benchLength) / time.Second {
		for _, g := range c.guests {
			g.silent = c.random.IntN(4) > 0
		}
		c.run(time.Second)
	}
	t.seats = c.seats.Seat
	return t
}

// A bench is a driver and a pipe.
type bench struct {
	*testing.B
	driver
	core     *core
	socket   *rtc.Socket
	tapes    []*tape
	speakers [][]*rtc.Socket // by room, then speaker
	trips    int
	bytes    int
}

func newBench(b *testing.B, tapes []*tape, tick time.Duration) *bench {
	n := &bench{B: b, tapes: tapes}
	n.core, n.socket = newCore(n, 0, 1), n.listen()
	n.core.tick = tick
	n.socket.TimeArrivals()
	mixer := newSubscriber(n)
	n.core.attach(mixer)
	for i := range benchRooms {
		id := room.ID(fmt.Sprint(i))
		n.core.carry(epoch, roomSpec{room: id, seats: tapes[i%len(tapes)].seats, primary: true})
		n.core.request(epoch, mixer, trunk.Request{Verb: trunk.Subscribe, ID: uint32(i), Room: id})
		n.speakers = append(n.speakers, make([]*rtc.Socket, 7))
		for who := room.Host; who <= 6; who++ {
			socket, ours := n.listen(), rtc.NewCredentials()
			_, cipher := rtc.NewCiphers(rtc.Secret{byte(who), primary})
			_, _ = n.core.admit(epoch, trunk.Offer{Room: id, Speaker: who}, testOffer, ours)
			n.core.receive(epoch, rtc.Datagram{Addr: socket.Addr(), Data: rtc.Check(ours, ours, rtc.Transaction{})})
			n.core.byUfrag[ours.Ufrag].greeted = epoch
			n.core.secure(epoch, n.core.byUfrag[ours.Ufrag], cipher)
			n.speakers[i][who] = socket
		}
	}
	return n
}

func (n *bench) listen() *rtc.Socket {
	socket, err := rtc.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	if err != nil {
		n.Fatal(err)
	}
	socket.SetGRO(true)
	n.Cleanup(func() { _ = socket.Close() })
	return socket
}

func (n *bench) late() bool           { return false }
func (n *bench) backlog() int         { return 0 }
func (n *bench) send(b []byte) []byte { return b[:0] }

func (n *bench) write(datagrams []rtc.Datagram) {
	n.socket.Write(datagrams)
	for _, d := range datagrams {
		n.trips, n.bytes = n.trips+1, n.bytes+len(d.Data)
	}
}

func (n *bench) run() {
	batch, sink := rtc.NewBatch(readBatch), rtc.NewBatch(8)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var spent time.Duration
	for step := range len(n.tapes[0].steps) {
		age := time.Duration(step+1) * stepEvery
		if age == benchWarm {
			spent, n.trips, n.bytes, n.core.counts = 0, 0, 0, [counts]uint64{}
		}
		n.speak(step, sink)
		began := machine.ThreadTime()
		n.step(epoch.Add(age), batch)
		spent += machine.ThreadTime() - began
	}
	packets := float64(n.core.counts[countForwarded])
	n.ReportMetric(0, "ns/op")
	n.ReportMetric(float64(spent)/packets, "ns/packet")
	n.ReportMetric(float64(n.trips)/packets, "trips/packet")
	n.ReportMetric(float64(n.bytes)/packets, "bytes/packet")
}

func (n *bench) step(now clock.Time, batch *rtc.Batch) {
	for more := true; more; {
		datagrams := n.socket.Read(batch)
		n.core.warm(datagrams)
		for _, d := range datagrams {
			n.core.receive(now, d)
		}
		more = len(datagrams) == readBatch
	}
	n.core.step(now)
}

// speak sends a step of each tape, and has some of the speakers empty their sockets.
func (n *bench) speak(step int, sink *rtc.Batch) {
	for i, sockets := range n.speakers {
		for _, t := range n.tapes[i%len(n.tapes)].steps[step] {
			sockets[t.speaker].Write([]rtc.Datagram{{Addr: n.socket.Addr(), Data: t.data}})
		}
		for socket := sockets[1+(i+step)%6]; len(socket.Read(sink)) >= 8; {
			continue
		}
	}
}
