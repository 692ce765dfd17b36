package trunk

import (
	"fmt"
	"io"
	"math"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Protocol is the name under which a relay serves trunks on the mesh.
const Protocol = "kiteline-trunk/4"

// A Scope says which of a room's streams a subscription is for.
type Scope uint8

const (
	// Local is the streams that come to this relay straight from their speakers.
	Local Scope = iota
	// Copies is all else that it holds: what it has got from the room's other relays, and what its earlier runs left on its disk.
	Copies
	// Peer is Local for the other relay, whose speakers are waiting: packets are
	// sent as they come, where a mixer gets them in larger and cheaper batches.
	Peer
	// Backup is what the mixer gets of Local, in rare batches, for the standby to keep.
	Backup
	// Log is what the relay's store holds of all the room's sources, for the other relay to keep. It has no live packets.
	Log
	// Far is Peer for a relay in another region. No tick covers it, as it may be overtaken: it gets a Reached with each instead.
	// A relay of the cell's own region reports the mixer's progress on it, and its Wants then include the mixer's.
	Far
)

// Forwarded reports whether the subscriber passes the packets on to speakers.
func (s Scope) Forwarded() bool { return s == Peer || s == Far }

// A Verb is what a subscriber asks for.
type Verb uint8

// The verbs, with the fields of Request that each one uses beside ID.
const (
	Subscribe   Verb = iota + 1 // Room, Scope, Since, Wants, Epoch, Offsets
	Unsubscribe                 // none
	Keyframe                    // Source
	Choose                      // Wants
	Progress                    // Since, Safe, Offsets
)

// A Request goes from a subscriber to a relay.
type Request struct {
	Verb   Verb
	ID     uint32 // the subscriber's number for the subscription
	Scope  Scope
	Since  clock.Time
	Safe   clock.Time // no mixer will need what was captured before
	Epoch  uint64     // of a mixer's assignment; 0 from a relay
	Source Source
	Wants  Wants
	Room   room.ID
	// Offsets are those of the room's committed head, as far as its mixer knows. Only the last 255 are sent.
	Offsets feed.Offsets
}

const (
	// requestHeader is a request without its offsets and the room's name, whose lengths end it.
	requestHeader = 41 + room.MaxSeats*wantSize
	offsetSize    = 16
)

// Append appends the request to b.
func (r Request) Append(b []byte) []byte {
	b = le.AppendUint32(append(b, byte(r.Verb), byte(r.Scope)), r.ID)
	b = le.AppendUint64(b, uint64(r.Since))
	b = le.AppendUint64(le.AppendUint64(b, uint64(r.Safe)), r.Epoch)
	b = le.AppendUint64(b, uint64(r.Source.Stream))
	b = r.Wants.append(append(b, byte(r.Source.Layer)))
	offsets := r.Offsets[max(0, len(r.Offsets)-math.MaxUint8):]
	b = append(b, byte(len(offsets)), byte(len(r.Room)))
	for _, o := range offsets {
		b = le.AppendUint64(le.AppendUint64(b, o.Source), uint64(o.Before))
	}
	return append(b, r.Room...)
}

// ReadRequest reads the next request from r.
func ReadRequest(r io.Reader) (Request, error) {
	var h [requestHeader]byte
	if _, err := io.ReadFull(r, h[:]); err != nil {
		return Request{}, err
	}
	nameAt := offsetSize * int(h[requestHeader-2])
	rest := make([]byte, nameAt+int(h[requestHeader-1]))
	if _, err := io.ReadFull(r, rest); err != nil {
		return Request{}, err
	}
	req := Request{
		Verb: Verb(h[0]), Scope: Scope(h[1]), ID: le.Uint32(h[2:]),
		Since: clock.Time(le.Uint64(h[6:])), Safe: clock.Time(le.Uint64(h[14:])), Epoch: le.Uint64(h[22:]),
		Source: Source{Stream(le.Uint64(h[30:])), Layer(h[38])}, Wants: readWants(h[39:]), Room: room.ID(rest[nameAt:]),
	}
	for o := range slices.Chunk(rest[:nameAt], offsetSize) {
		req.Offsets = append(req.Offsets, feed.Offset{Source: le.Uint64(o), Before: clock.Time(le.Uint64(o[8:]))})
	}
	if req.Verb < Subscribe || req.Verb > Progress || req.Scope > Far {
		return Request{}, fmt.Errorf("unknown trunk request %d with scope %d", req.Verb, req.Scope)
	}
	return req, nil
}

// A Kind is what a message from a relay says.
type Kind uint8

// The kinds, with the fields of Message that each one uses.
const (
	// Packets carries a Run, of at most MaxRun bytes, for subscription ID.
	Packets Kind = iota + 1
	// Current says that the replay for ID is over, and that Loop's ticks cover it. Source is the relay's own, as in Reached.
	Current
	// Unknown ends subscription ID because the relay does not carry its room, or
	// not yet. The client asks again.
	Unknown
	// Tick says that all the packets that Loop had at time UpTo have been sent.
	Tick
	// Resumes says that a mixer's replay from long ago, for ID, goes on from UpTo: the relay has nothing between the
	// mixer's progress and then. It opens such a replay, and comes again before each long gap.
	Resumes
	// Reached says that the replay for ID has had all that the relay had at time UpTo, and waits for Progress.
	// No tick covers ID until Current.
	Reached
	// Copied says that the relay's copy of Source is whole from the mixer's offset to UpTo. ID has had it as far as it has had anything.
	// If Source is a [feed.LossOf], it says instead that the relay may have dropped what it received itself up to UpTo.
	Copied
	// Covered says likewise that no part from the mixer's progress to UpTo need wait for Source. That is also so while nobody sends to it.
	Covered
)

const (
	// MaxRun is the most bytes of records in one message.
	MaxRun = 1<<16 - 1
	// MaxLoops bounds the loops of one relay.
	MaxLoops = 256

	messageHeader = 20
	// sourceSize is that of the source which follows the header of Packets. They have no Loop, and that byte
	// holds this size, or 0 in a file of format 5.
	sourceSize = 8
	// logSize takes its place if a run's Arrived, and a byte with its Saved and Stored, follow too.
	logSize = sourceSize + 9
	// slackSize takes its place if the run's Slack follows those.
	slackSize = logSize + 2
	// clockSize takes its place if the run's Clock follows that.
	clockSize = slackSize + senderClockSize

	savedBit  = 0x01
	storedBit = 0x02
	offAirBit = 0x04
	// The run's Interim is in the two bits above those.
	interimShift = 3

	replayBit  = 0x80
	spareBit   = 0x40
	statesBit  = 0x20
	encoderBit = 0x10
)

// A Message goes from a relay to a subscriber.
//
// A relay serves each room on one of its loops. The loops share
// the connection and tick separately, so a busy one holds back only its own rooms.
type Message struct {
	Kind   Kind
	Loop   uint8
	ID     uint32
	UpTo   clock.Time
	Source uint64 // the ID of a [room.Source]; the wire has 32 bits for it
	Run    Run
}

// Append appends the message to b.
func (m Message) Append(b []byte) []byte {
	kind, subject, value := byte(m.Kind), uint32(m.Run.Speaker), uint64(m.Run.Stream)
	if m.Run.Replay {
		kind |= replayBit
	}
	if m.Run.Spare {
		kind |= spareBit
	}
	if m.Run.States {
		kind |= statesBit
	}
	if m.Run.Encoder {
		kind |= encoderBit
	}
	if m.Kind != Packets {
		subject, value = uint32(m.Source), uint64(m.UpTo)
	}
	logBits := byte(m.Run.Interim) << interimShift
	if m.Run.Saved {
		logBits |= savedBit
	}
	if m.Run.Stored {
		logBits |= storedBit
	}
	if m.Run.OffAir {
		logBits |= offAirBit
	}
	switch {
	case m.Kind != Packets:
	case m.Run.Clock.Client != 0:
		m.Loop = clockSize
	case m.Run.Slack != 0:
		m.Loop = slackSize
	case logBits != 0 || m.Run.Arrived != 0:
		m.Loop = logSize
	default:
		m.Loop = sourceSize
	}
	b = le.AppendUint16(append(b, kind, m.Loop), uint16(len(m.Run.Records)))
	b = le.AppendUint32(le.AppendUint32(b, m.ID), subject)
	if b = le.AppendUint64(b, value); m.Kind != Packets {
		return b
	}
	if b = le.AppendUint64(b, m.Run.Source); m.Loop >= logSize {
		b = append(le.AppendUint64(b, uint64(m.Run.Arrived)), logBits)
	}
	if m.Loop >= slackSize {
		b = le.AppendUint16(b, uint16(m.Run.Slack))
	}
	if m.Loop >= clockSize {
		b = m.Run.Clock.append(b)
	}
	return append(b, m.Run.Records...)
}

// Read sets m from the message that opens b and returns its size, or 0 if b does
// not hold all of it yet. A run's records are not copied.
func (m *Message) Read(b []byte) (int, error) {
	if len(b) < messageHeader {
		return 0, nil
	}
	kind, recordsAt := Kind(b[0]&^(replayBit|spareBit|statesBit|encoderBit)), messageHeader
	if kind == Packets {
		recordsAt += int(b[1])
	}
	size := recordsAt + int(le.Uint16(b[2:]))
	if len(b) < size {
		return 0, nil
	}
	*m = Message{Kind: kind, Loop: b[1], ID: le.Uint32(b[4:])}
	switch value := le.Uint64(b[12:]); m.Kind {
	case Packets:
		m.Loop, m.Run = 0, Run{
			Speaker: room.Speaker(le.Uint32(b[8:])), Stream: Stream(value), Records: b[recordsAt:size],
			Replay: b[0]&replayBit != 0, Spare: b[0]&spareBit != 0, States: b[0]&statesBit != 0, Encoder: b[0]&encoderBit != 0,
		}
		if b[1] >= sourceSize {
			m.Run.Source = le.Uint64(b[messageHeader:])
		}
		if b[1] >= logSize {
			logBits := b[messageHeader+logSize-1]
			m.Run.Arrived = clock.Time(le.Uint64(b[messageHeader+sourceSize:]))
			m.Run.Saved, m.Run.Stored, m.Run.OffAir = logBits&savedBit != 0, logBits&storedBit != 0, logBits&offAirBit != 0
			m.Run.Interim = Interim(logBits>>interimShift) & Withdrawn
		}
		if b[1] >= slackSize {
			m.Run.Slack = Slack(le.Uint16(b[messageHeader+logSize:]))
		}
		if b[1] >= clockSize {
			m.Run.Clock = readSenderClock(b[messageHeader+slackSize:])
		}
	case Current, Unknown, Tick, Resumes, Reached, Copied, Covered:
		m.Source, m.UpTo = uint64(le.Uint32(b[8:])), clock.Time(value)
	default:
		return 0, fmt.Errorf("the relay sent a message of unknown kind %d", m.Kind)
	}
	return size, nil
}
