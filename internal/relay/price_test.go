package relay

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// BenchmarkRoom measures the CPU, kernel included, and the traffic of one room on a busy loop at 5% loss. Admission prices
// rooms of cameras by their ratio to the standard room. Unlike BenchmarkLoop, it has listeners whose feedback follows what they get.
func BenchmarkRoom(b *testing.B) {
	const rooms, warm, length = 4, 10 * time.Second, 4 * time.Second
	for _, tt := range []struct {
		name     string
		layers   []encoding
		speakers []int
	}{
		{"standard", nil, []int{6}},
		{"simulcast", []encoding{low, middle, high}, []int{2, 4, 6, 9}},
		{"single", []encoding{{size: high.size, kbps: 2500, every: 1, keyBytes: 100_000}}, []int{2, 4}},
	} {
		for _, speakers := range tt.speakers {
			b.Run(fmt.Sprint(tt.name, "/speakers=", speakers), func(b *testing.B) {
				runtime.LockOSThread()
				defer runtime.UnlockOSThread()
				for b.Loop() {
					m := newRoomMeter(b)
					for seed := range uint64(rooms) {
						m.add(seed, speakers, tt.layers)
					}
					m.run(warm)
					m.spent, m.toListeners, m.toMixer = 0, 0, 0
					m.run(length)
					seconds := rooms * length.Seconds()
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(m.spent.Microseconds())/seconds, "µs/s")
					b.ReportMetric(float64(m.toListeners)/seconds/1000, "kB/s-listeners")
					b.ReportMetric(float64(m.toMixer)/seconds/1000, "kB/s-mixer")
				}
			})
		}
	}
}

// A roomMeter steps the primaries of some cells itself. Their datagrams also pass through real sockets, for the kernel's cost.
type roomMeter struct {
	*bench
	cells    []*cell
	far      *rtc.Socket
	arrived  map[*cell][]arrival
	outgoing []rtc.Datagram

	spent                time.Duration
	toListeners, toMixer int
}

type arrival struct {
	from netip.AddrPort
	data []byte
	age  time.Duration // since the epoch
}

func newRoomMeter(b *testing.B) *roomMeter {
	m := &roomMeter{bench: &bench{B: b}, arrived: map[*cell][]arrival{}}
	m.socket, m.far = m.listen(), m.listen()
	m.socket.TimeArrivals()
	return m
}

func (m *roomMeter) send(batch []byte) []byte {
	m.toMixer += len(batch)
	return batch[:0]
}

func (m *roomMeter) add(seed uint64, speakers int, layers []encoding) {
	c := newCell(m.B)
	c.random, c.alone, c.real = rand.New(rand.NewPCG(seed, 0)), true, layers != nil
	if c.real {
		f := testOffer.Formats
		f.FEC, f.Camera, f.SlotVideo = 0, both, rtc.VideoFormats{rtc.VP8: {Type: vp8Type, RTX: vp8Type + 1}}
		f.SlotRED[rtc.PCMU], f.SlotFEC, f.SlotTransportCC = f.RED, 110, [rtc.Kinds]uint8{3, 3}
		c.offerFormats(f)
	}
	for i := range speakers {
		if !c.real {
			g := c.join(lossy)
			g.protected, g.silent = true, (i+int(seed))%4 > 0
			continue
		}
		c.joinWithCamera(lossy, layers...).frame = c.random.IntN(60)
	}
	r, mixer := c.relays[primary], newSubscriber(m)
	r.dead, r.core.pace = true, load(0.6).pace() // The cell leaves a dead relay alone.
	r.spy = func(e *end, data []byte) {
		m.arrived[c] = append(m.arrived[c], arrival{e.addr, data, c.now.Sub(epoch)})
	}
	r.core.outbox.Write = func(datagrams []rtc.Datagram) { m.write(r, datagrams) }
	wants := trunk.Wants(slices.Repeat([]trunk.Want{tileFor(middle)[0]}, len(trunk.Wants{})))
	r.core.attach(mixer)
	r.core.request(c.now, mixer, trunk.Request{Verb: trunk.Subscribe, Room: testRoom, Wants: wants})
	m.cells = append(m.cells, c)
}

func (m *roomMeter) write(r *testRelay, datagrams []rtc.Datagram) {
	const udpAndIP = 28
	began := machine.ThreadTime()
	r.write(datagrams)
	m.outgoing = m.outgoing[:0]
	for _, d := range datagrams {
		d.Addr = m.far.Addr()
		m.outgoing = append(m.outgoing, d)
		for segment := range slices.Chunk(d.Data, cmp.Or(d.Segment, len(d.Data))) {
			m.toListeners += len(segment) + udpAndIP
		}
	}
	m.spent -= machine.ThreadTime() - began
	m.socket.Write(m.outgoing)
}

func (m *roomMeter) run(d time.Duration) {
	batch := rtc.NewBatch(readBatch)
	for range d / stepEvery {
		for _, c := range m.cells {
			c.run(stepEvery)
			for _, a := range m.arrived[c] {
				m.far.Write([]rtc.Datagram{{Addr: m.socket.Addr(), Data: a.data}})
			}
		}
		began := machine.ThreadTime()
		for len(m.socket.Read(batch)) >= readBatch {
			continue
		}
		for _, c := range m.cells {
			core := c.relays[primary].core
			for _, a := range m.arrived[c] {
				core.receive(epoch.Add(a.age), rtc.Datagram{Addr: a.from, Data: a.data})
			}
			core.step(c.now)
		}
		m.spent += machine.ThreadTime() - began
		for clear(m.arrived); len(m.far.Read(batch)) > 0; {
			continue
		}
	}
}
