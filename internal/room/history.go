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
// byte of length. Flags beside the op say who asked: speaker 1, the operator, the cell, or else the speaker.
// Flags beside a seat hold the event's mutes. Anything rarer is in a [Remark].
type History []byte

const (
	eventHeader = 7
	byHost      = 0x80
	byCell      = 0x40
	byOperator  = 0x20

	selfMute     = 0x10
	hostMute     = 0x20
	operatorMute = 0x40
)

var ops = []Op{
	Invite, Join, Leave, Kick, Mute, Unmute, Ask, Accept, Spotlight, End, MicOn, MicOff, CameraOn, ScreenOn, VideoOff, Rename,
	SetLayout, SendMessage, BanUser, UnbanUser, Promote, Demote, HandOver, SetMetadata, Restream,
	Backstage, OnStage, GoLive, MuteVideo, UnmuteVideo,
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// split returns the packed events.
func (h History) split() []History {
	events := make([]History, 0, Remembered)
	for len(h) >= eventHeader {
		size := min(eventHeader+int(h[eventHeader-1]), len(h))
		events, h = append(events, h[:size]), h[size:]
	}
	return events
}

// with returns a copy of h that ends with e.
func (h History) with(e Event) History {
	packed := History{byte(slices.Index(ops, e.Op)), byte(e.Seat)}
	packed[0] |= flagIf(e.By == Host, byHost) | flagIf(e.Operator, byOperator) | flagIf(e.Change().Timeout != "", byCell)
	packed[1] |= flagIf(e.Mutes.Self, selfMute) | flagIf(e.Mutes.Host, hostMute) | flagIf(e.Mutes.Operator, operatorMute)
	packed = append(binary.BigEndian.AppendUint32(packed, uint32(e.Speaker)), byte(len(e.Name)))
	if events := h.split(); len(events) == Remembered {
		h = h[len(events[0]):]
	}
	return slices.Concat(h, packed, History(e.Name))
}

// Public returns s as a client is shown it, without its hidden fields or the origins of its asks.
func (s Seats) Public() Seats {
	s.upgradeMutes()
	s.History, s.Revocations, s.Witnesses, s.EndedAt, s.Asking = nil, Revocations{}, nil, 0, slices.Clone(s.Asking)
	s.Takeovers, s.VideoPauses, s.Messages, s.Looks = [MaxSeats]Takeover{}, nil, nil, nil
	s.Identities, s.Restreams, s.OperatorsRestreams = Identities{}, nil, nil
	s.LiveAt, s.ForgottenPauses, s.FiledLooks = 0, ForgottenPauses{}, FiledLooks{}
	clear(s.Clients[:])
	clear(s.VideoOnAt[:])
	clear(s.VideoUnmutes[:])
	clear(s.OnAirAt[:])
	clear(s.FirstSince[:])
	clear(s.VideoOffAt[:])
	clear(s.VideoStopped[:])
	for i := range s.Asking {
		s.Asking[i].Origin = Origin{}
	}
	return s
}

// EventsAfter returns the events that lead from version to s, if it still
// remembers them all. They lack what [Details.EventsAfter] adds.
func (s *Seats) EventsAfter(version uint64) (events []Event, ok bool) {
	packed := s.History.split()
	if version > s.Version || s.Version-version > uint64(len(packed)) {
		return nil, false
	}
	for _, b := range packed[len(packed)-int(s.Version-version):] {
		version++
		e := Event{
			Version: version, Op: ops[b[0]&^(byHost|byCell|byOperator)], Seat: -1, Operator: b[0]&byOperator != 0,
			Speaker: Speaker(binary.BigEndian.Uint32(b[2:])), Name: string(b[eventHeader:]),
		}
		if hasSeat := int8(b[1]) >= 0; hasSeat {
			e.Seat = int(b[1] &^ (selfMute | hostMute | operatorMute))
			e.Mutes = Mutes{Self: b[1]&selfMute != 0, Host: b[1]&hostMute != 0, Operator: b[1]&operatorMute != 0}
		}
		switch {
		case b[0]&byHost != 0:
			e.By = Host
		case b[0]&byCell != 0:
			e.Reason = reasons[e.Op]
		case e.Op != Ask:
			e.By = e.Speaker
		}
		s.recall(&e)
		if e.Op == Mute {
			e.Mutes = e.Mutes.with(e) // An event from before format 6 has no such flags.
		}
		events = append(events, e)
	}
	return events, true
}

// Owes reports whether who, having been told of version, has yet to hear of their own removal or of the room's end.
func (s *Seats) Owes(who Speaker, version uint64) bool {
	if s.EndedWith(who) {
		return version < s.Version
	}
	return s.RemovedAt(who) > version
}

// EndedWith reports whether the room has ended, and knew who until then.
func (s *Seats) EndedWith(who Speaker) bool {
	return s.Ended && (who == s.HostNow() || slices.Contains(s.Witnesses, who))
}

// RemovedAt returns the version of the event that removed who, or 0 if the history has none.
func (s *Seats) RemovedAt(who Speaker) uint64 {
	events, _ := s.EventsAfter(s.Version - uint64(len(s.History.split())))
	if i := slices.IndexFunc(events, func(e Event) bool { return e.Removes(who) }); i >= 0 {
		return events[i].Version
	}
	return 0
}

// Removes reports whether the room ceases to know who with e, which is so after a kick and after an asker's leave.
func (e Event) Removes(who Speaker) bool {
	return e.Speaker == who && (e.Op == Kick || e.Op == Leave && e.Seat < 0)
}
