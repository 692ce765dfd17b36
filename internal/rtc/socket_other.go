//go:build !linux

package rtc

import (
	"errors"
	"maps"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// This is the portable twin of socket_linux.go: one system call to a datagram.

type native struct{}

func (native) tune() {}

func (native) allowFragments(bool) {}

// SetGRO does nothing, as only Linux has receive offload.
func (*Socket) SetGRO(bool) {}

func (native) reportLocal() error { return nil }

// SourceControl returns nothing, so the kernel picks the address from which a datagram leaves.
func SourceControl(netip.Addr) []byte { return nil }

// ListenEverywhere is not to be had on this system.
func ListenEverywhere() (*Socket, error) { return nil, errors.ErrUnsupported }

// TimeArrivals has Read say how long each datagram waited, where the system can tell.
func (*Socket) TimeArrivals() {}

// DropVideo does nothing: only Linux can filter a UDP socket.
func (*Socket) DropVideo(*PayloadTypes, int, uint32) error { return nil }

// Queue returns an empty one: only Linux tells the state of a socket's buffer.
func (*Socket) Queue() Queue { return Queue{} }

// A Batch is the memory for one Read. Any number of sockets may take turns with it.
type Batch struct {
	// Taken is when the last Read had its datagrams.
	Taken time.Time

	buffers   []byte
	datagrams []Datagram
}

// NewBatch returns a Batch for size datagrams.
func NewBatch(size int) *Batch { return &Batch{buffers: make([]byte, size*bufferStride)} }

// Full reports whether the last Read may have left more waiting.
func (b *Batch) Full() bool { return len(b.datagrams)*bufferStride == len(b.buffers) }

// Read returns some of the datagrams that are waiting, or none if none is. They
// are valid until b is used again.
func (s *Socket) Read(b *Batch) []Datagram {
	b.datagrams = b.datagrams[:0]
	for buffer := range slices.Chunk(b.buffers, bufferStride) {
		n, from, err := unix.Recvfrom(s.fd, buffer, 0)
		if err != nil {
			break
		}
		b.datagrams = append(b.datagrams, Datagram{Addr: addrPort(from), Data: buffer[:n]})
	}
	b.Taken = time.Now()
	return b.datagrams
}

// Write sends datagrams and GSO batches, and returns how many datagrams the kernel
// refused. Those are lost, as they might be on any hop.
func (s *Socket) Write(datagrams []Datagram) (dropped int) {
	for _, d := range datagrams {
		dropped += s.writeApart(d)
	}
	return dropped
}

func (s *Socket) send(b []byte) { _, _ = unix.Write(s.fd, b) }

// A Poller finds which of many sockets have something to read.
type Poller struct {
	ids map[*Socket]int
}

// NewPoller returns a Poller that watches nothing yet.
func NewPoller() (*Poller, error) { return &Poller{ids: map[*Socket]int{}}, nil }

// Add watches s under the given id, until Remove.
func (p *Poller) Add(s *Socket, id int) error {
	p.ids[s] = id
	return nil
}

// Remove stops watching s.
func (p *Poller) Remove(s *Socket) { delete(p.ids, s) }

// Ready returns the ids of the sockets that are worth a Read: here, all of them.
func (p *Poller) Ready() []int { return slices.Collect(maps.Values(p.ids)) }

// Close releases the Poller, but not its sockets.
func (p *Poller) Close() error { return nil }
