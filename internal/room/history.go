package room

import (
	"encoding/binary"
	"slices"
)

// Remembered is how many of its latest events a room's record holds. That is
// over a minute of the busiest room, and a speaker is back within seconds.
const Remembered = 64

// History is a room's latest events, oldest first. It travels with the Seats to
// every node, so any control node can resume any speaker's signaling from
// memory. That is why it is packed, eventSize bytes to an event.
type History []byte

// An event packs as its op with a flag for "by the host", its seat and its speaker.
// Whoever is not the host can only have asked about themselves.
const (
	eventSize = 6
	byHost    = 0x80
)

var ops = []Op{Invite, Join, Leave, Kick, Mute, Unmute, End}

// with returns a copy of h that ends with e.
func (h History) with(e Event) History {
	op := byte(slices.Index(ops, e.Op))
	if e.By == Host {
		op |= byHost
	}
	kept := h[max(0, len(h)-(Remembered-1)*eventSize):]
	return slices.Concat(kept, binary.BigEndian.AppendUint32([]byte{op, byte(e.Seat)}, uint32(e.Speaker)))
}

// EventsAfter returns the events that lead from version to s, if it still
// remembers them all.
func (s *Seats) EventsAfter(version uint64) (events []Event, ok bool) {
	if version > s.Version || s.Version-version > uint64(len(s.History)/eventSize) {
		return nil, false
	}
	for b := range slices.Chunk(s.History[len(s.History)-int(s.Version-version)*eventSize:], eventSize) {
		version++
		who := Speaker(binary.BigEndian.Uint32(b[2:]))
		e := Event{Version: version, Op: ops[b[0]&^byHost], Speaker: who, By: who, Seat: int(int8(b[1]))}
		if b[0]&byHost != 0 {
			e.By = Host
		}
		events = append(events, e)
	}
	return events, true
}
