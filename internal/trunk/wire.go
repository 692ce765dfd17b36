package trunk

import (
	"errors"
	"fmt"
	"io"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
)

// Protocol is the name under which a relay serves trunks on the mesh.
const Protocol = "kiteline-trunk/1"

// A Scope says which of a room's streams a subscription is for.
type Scope uint8

const (
	// Local is the streams that come to this relay straight from their speakers.
	Local Scope = iota
	// Everything adds those that it gets from the room's other relay.
	Everything
	// Peer is Local for the other relay, whose speakers are waiting: packets are
	// sent as they come, where a mixer gets them in larger and cheaper batches.
	Peer
)

// A Verb is what a subscriber asks for.
type Verb uint8

// The verbs, with the fields of Request that each one uses beside ID.
const (
	Subscribe   Verb = iota + 1 // Room, Scope, Since
	Unsubscribe                 // none
	Keyframe                    // Stream
)

// A Request goes from a subscriber to a relay.
type Request struct {
	Verb   Verb
	ID     uint32 // the subscriber's number for the subscription
	Scope  Scope
	Since  clock.Time
	Stream Stream
	Room   room.ID
}

// requestHeader is a request without the room's name, whose length ends it.
const requestHeader = 23

// Append appends the request to b.
func (r Request) Append(b []byte) []byte {
	b = le.AppendUint32(append(b, byte(r.Verb), byte(r.Scope)), r.ID)
	b = le.AppendUint64(b, uint64(r.Since))
	b = le.AppendUint64(b, uint64(r.Stream))
	return append(append(b, byte(len(r.Room))), r.Room...)
}

// ReadRequest reads the next request from r.
func ReadRequest(r io.Reader) (Request, error) {
	var h [requestHeader]byte
	if _, err := io.ReadFull(r, h[:]); err != nil {
		return Request{}, err
	}
	name := make([]byte, h[requestHeader-1])
	if _, err := io.ReadFull(r, name); err != nil {
		return Request{}, err
	}
	req := Request{
		Verb: Verb(h[0]), Scope: Scope(h[1]), ID: le.Uint32(h[2:]),
		Since: clock.Time(le.Uint64(h[6:])), Stream: Stream(le.Uint64(h[14:])), Room: room.ID(name),
	}
	if req.Verb < Subscribe || req.Verb > Keyframe || req.Scope > Peer {
		return Request{}, fmt.Errorf("unknown trunk request %d with scope %d", req.Verb, req.Scope)
	}
	return req, nil
}

// A relay's messages share one header: the kind, the length of the records that
// follow, a subscription, and two values whose meaning depends on the kind.
const (
	kindRun     = iota + 1 // speaker, stream
	kindReplay             // the same
	kindCurrent            // lane
	kindUnknown            // nothing
	kindTick               // lane, time

	messageHeader = 19
	// MaxRun is the most bytes of records in one message.
	MaxRun = 1<<16 - 1
	// MaxLanes bounds the lanes of one relay.
	MaxLanes = 256
)

type message struct {
	kind    byte
	id      uint32
	small   uint32
	large   uint64
	records []byte
}

// A Batch is messages from a relay to one subscriber.
//
// A relay serves each room on one lane, which is one of its loops. Lanes share
// the connection and tick apart, so a busy one holds back only its own rooms.
type Batch []byte

func (b *Batch) add(m message) {
	h := le.AppendUint16(append(*b, m.kind), uint16(len(m.records)))
	h = le.AppendUint32(le.AppendUint32(h, m.id), m.small)
	*b = append(le.AppendUint64(h, m.large), m.records...)
}

// Run adds packets, at most MaxRun bytes of them, for subscription id.
func (b *Batch) Run(id uint32, r Run) {
	m := message{kindRun, id, uint32(r.Speaker), uint64(r.Stream), r.Records}
	if r.Replay {
		m.kind = kindReplay
	}
	b.add(m)
}

// Current says that the replay for id is over, and that lane's ticks cover it from now on.
func (b *Batch) Current(id uint32, lane int) {
	b.add(message{kind: kindCurrent, id: id, small: uint32(lane)})
}

// Unknown ends subscription id because the relay does not carry its room, or not
// yet. The client asks again.
func (b *Batch) Unknown(id uint32) { b.add(message{kind: kindUnknown, id: id}) }

// Tick says that all the packets that lane had at time upTo have been sent.
func (b *Batch) Tick(lane int, upTo clock.Time) {
	b.add(message{kind: kindTick, small: uint32(lane), large: uint64(upTo)})
}

var errMessage = errors.New("the relay sent a message that this version does not know")

// read sets m from the message that opens b and returns its size, or 0 if b does
// not hold all of it yet.
func (m *message) read(b []byte) (int, error) {
	if len(b) < messageHeader {
		return 0, nil
	}
	size := messageHeader + int(le.Uint16(b[1:]))
	if len(b) < size {
		return 0, nil
	}
	*m = message{b[0], le.Uint32(b[3:]), le.Uint32(b[7:]), le.Uint64(b[11:]), b[messageHeader:size]}
	namesLane := m.kind == kindCurrent || m.kind == kindTick
	if m.kind < kindRun || m.kind > kindTick || namesLane && m.small >= MaxLanes {
		return 0, errMessage
	}
	return size, nil
}
