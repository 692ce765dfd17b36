package wan

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// An ocean joins a sender to a receiver in virtual time, with 70 ms and up to 2 ms of jitter each way.
type ocean struct {
	now      time.Time
	random   *rand.Rand
	lose     func(datagram []byte) bool
	flying   map[time.Time][]func()
	sender   *sender
	receiver *receiver
	got      map[uint32][]byte
}

func newOcean(t *testing.T, seed uint64) *ocean {
	t.Helper()
	sealer, err := newSealer(1, make([]byte, 16))
	if err != nil {
		t.Fatal(err)
	}
	o := &ocean{now: time.Unix(1, 0), random: rand.New(rand.NewPCG(seed, 0)), flying: map[time.Time][]func(){}, got: map[uint32][]byte{}}
	o.receiver = newReceiver(sealer, func(channel uint32, b []byte) { o.got[channel] = append(o.got[channel], b...) })
	o.sender = newSender(sealer, func(datagram []byte) { o.carry(datagram, func() { o.receiver.receive(datagram) }) })
	return o
}

func (o *ocean) carry(datagram []byte, arrive func()) {
	if at := o.now.Add(time.Duration(70+o.random.IntN(3)) * time.Millisecond); o.lose == nil || !o.lose(datagram) {
		o.flying[at] = append(o.flying[at], arrive)
	}
}

// run lets time pass, with a tick on channel 0 every 50 ms as on any trunk.
func (o *ocean) run(d time.Duration) {
	for range d / time.Millisecond {
		o.now = o.now.Add(time.Millisecond)
		for _, arrive := range o.flying[o.now] {
			arrive()
		}
		if ack := o.receiver.ack(o.now); ack != nil {
			o.carry(ack, func() { o.sender.receive(o.now, ack) })
		}
		if o.now.UnixMilli()%50 == 0 {
			o.send(0, []byte{1})
		}
	}
}

func (o *ocean) send(channel uint32, b []byte) {
	o.sender.add(o.now, channel, b)
	o.sender.flush(o.now)
}

func (o *ocean) loseOnce(numbers ...uint64) {
	o.lose = func(datagram []byte) bool {
		i := slices.Index(numbers, le.Uint64(datagram[5:]))
		if i < 0 || kind(datagram[4]) != data {
			return false
		}
		numbers = slices.Delete(numbers, i, i+1)
		return true
	}
}

func TestEveryChannelArrivesWholeAndInOrder(t *testing.T) {
	for seed, loss := range []float64{0, 0.002, 0.05, 0.3} {
		o, sent := newOcean(t, uint64(seed)), map[uint32][]byte{}
		o.lose = func([]byte) bool { return o.random.Float64() < loss }
		for range 1000 {
			for range o.random.IntN(6) {
				channel, b := 1+o.random.Uint32N(20), make([]byte, 1+o.random.IntN(1<<o.random.IntN(13)))
				for i := range b {
					b[i] = byte(o.random.Uint32())
				}
				o.sender.add(o.now, channel, b)
				sent[channel] = append(sent[channel], b...)
			}
			o.sender.flush(o.now)
			o.run(5 * time.Millisecond)
		}
		o.run(5 * time.Second)
		for channel, want := range sent {
			if !bytes.Equal(o.got[channel], want) {
				t.Errorf("at %v loss, channel %d got %d bytes that are not the %d sent", loss, channel, len(o.got[channel]), len(want))
			}
		}
		if held := len(o.sender.unacked) + len(o.sender.last) + len(o.receiver.bodies) + len(o.receiver.parities); held > 60 {
			t.Errorf("at %v loss, an idle trunk holds %d entries", loss, held)
		}
	}
}

func TestALossDelaysOnlyItsOwnChannel(t *testing.T) {
	o := newOcean(t, 1)
	o.loseOnce(1, 2) // Parity cannot mend two.
	for _, channel := range []uint32{1, 1, 1, 2} {
		o.send(channel, []byte("frame"))
	}
	if o.run(73 * time.Millisecond); len(o.got[1]) != 0 || len(o.got[2]) == 0 {
		t.Fatalf("after one crossing the channels have %q and %q", o.got[1], o.got[2])
	}
	if o.run(170 * time.Millisecond); string(o.got[1]) != "frameframeframe" {
		t.Fatalf("a round trip later the first has %q", o.got[1])
	}
}

func TestParityMendsALossWithoutARoundTrip(t *testing.T) {
	o := newOcean(t, 1)
	o.loseOnce(1)
	o.send(1, []byte("frame"))
	if o.run(123 * time.Millisecond); string(o.got[1]) != "frame" {
		t.Fatalf("got %q", o.got[1])
	}
}

func TestForgedAndRepeatedDatagramsAreIgnored(t *testing.T) {
	o := newOcean(t, 1)
	o.send(1, []byte("frame"))
	datagram := o.sender.unacked[0].datagram
	for i := 1; i < len(datagram); i++ {
		forged := slices.Clone(datagram)
		forged[i] ^= 1
		o.receiver.receive(forged)
		o.receiver.receive(datagram[:i])
	}
	if len(o.got) != 0 {
		t.Fatalf("forgeries delivered %v", o.got)
	}
	o.receiver.receive(datagram)
	o.receiver.receive(datagram)
	ack := o.receiver.ack(o.now)
	if string(o.got[1]) != "frame" || !o.sender.receive(o.now, ack) || o.sender.receive(o.now, ack) {
		t.Fatalf("got %q, or an ack did not count exactly once", o.got[1])
	}
}
