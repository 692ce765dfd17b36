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
// memory. That is why it is packed.
//
// An event is its op, its seat, its speaker in four bytes, and its name after a
// byte of length. Two flags beside the op say who asked: the host, the cell, or else the speaker.
type History []byte

const (
	eventHeader = 7
	byHost      = 0x80
	byCell      = 0x40
)

var ops = []Op{Invite, Join, Leave, Kick, Mute, Unmute, Ask, Accept, Spotlight, End, MicOn, MicOff, CameraOn, ScreenOn, VideoOff}

// split returns the packed events.
func (h History) split() (events []History) {
	for len(h) >= eventHeader {
		size := min(eventHeader+int(h[eventHeader-1]), len(h))
		events, h = append(events, h[:size]), h[size:]
	}
	return events
}

// with returns a copy of h that ends with e.
func (h History) with(e Event) History {
	packed := History{byte(slices.Index(ops, e.Op)), byte(e.Seat)}
	if e.By == Host {
		packed[0] |= byHost
	} else if e.Reason != "" {
		packed[0] |= byCell
	}
	packed = append(binary.BigEndian.AppendUint32(packed, uint32(e.Speaker)), byte(len(e.Name)))
	if events := h.split(); len(events) == Remembered {
		h = h[len(events[0]):]
	}
	return slices.Concat(h, packed, History(e.Name))
}

// Public returns s as a client is shown it, without its history, its exits or the origins of its asks.
func (s Seats) Public() Seats {
	s.History, s.Exits, s.Asking = nil, Exits{}, slices.Clone(s.Asking)
	for i := range s.Asking {
		s.Asking[i].Origin = Origin{}
	}
	return s
}

// EventsAfter returns the events that lead from version to s, if it still
// remembers them all.
func (s *Seats) EventsAfter(version uint64) (events []Event, ok bool) {
	packed := s.History.split()
	if version > s.Version || s.Version-version > uint64(len(packed)) {
		return nil, false
	}
	for _, b := range packed[len(packed)-int(s.Version-version):] {
		version++
		e := Event{
			Version: version, Op: ops[b[0]&^(byHost|byCell)], Seat: int(int8(b[1])),
			Speaker: Speaker(binary.BigEndian.Uint32(b[2:])), Name: string(b[eventHeader:]),
		}
		switch {
		case b[0]&byHost != 0:
			e.By = Host
		case b[0]&byCell != 0:
			e.Reason = reasons[e.Op]
		case e.Op != Ask:
			e.By = e.Speaker
		}
		events = append(events, e)
	}
	return events, true
}
