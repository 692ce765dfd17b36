package room

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// Why a change is refused.
var (
	ErrEnded       = errors.New("the room has ended")
	ErrFull        = errors.New("all eight guest seats are taken; try again when a guest has left")
	ErrNotInvited  = errors.New("that guest was kicked or banned, or has no invitation; ask the host for a new one")
	ErrSeated      = errors.New("that speaker has a seat already")
	ErrNotSeated   = errors.New("that speaker has no seat")
	ErrForbidden   = errors.New("only the host may do that")
	ErrNotOwn      = errors.New("only a speaker may change their own name, microphone or video; the host can mute them instead")
	ErrKickHost    = errors.New("the host cannot be kicked; hand the role over first, or end the room")
	ErrWaiting     = errors.New("the host has not accepted the request for a seat yet")
	ErrNotAsking   = errors.New("that guest is not asking for a seat")
	ErrQueueFull   = errors.New("too many viewers are asking for a seat; try again when the host has answered some")
	ErrInvitations = fmt.Errorf("%d invitations stand, which is the most; kick guests who will not come back", MaxInvited)
	ErrBadName     = errors.New("a name is at most 40 characters, on one line")
)

// These bound a room's record.
const (
	MaxInvited = 1000
	MaxAsking  = 16
	maxName    = 40
)

// An Asker is a viewer who waits to be accepted as a guest.
type Asker struct {
	Speaker Speaker `json:"speaker"`
	Name    string  `json:"name,omitempty"`
	User    User    `json:"user,omitzero" required:"false"`
	Origin  Origin  `json:"origin,omitzero" hidden:"true"`
}

// A Seat is one microphone.
type Seat struct {
	Speaker Speaker `json:"speaker,omitempty"`
	Name    string  `json:"name,omitempty"`
	User    User    `json:"user,omitzero" required:"false"`
	// MutedBy sums up Mutes. It is the host if anyone else has muted the speaker, the speaker if only they have, and otherwise Nobody.
	MutedBy Speaker `json:"muted_by,omitempty"`
	Mutes   Mutes   `json:"mutes,omitzero"`
	// Since is the version of the last join, unmute, move to or from backstage, or go_live.
	// It tells a reader that skipped versions whether the on-air interval was broken.
	Since uint64 `json:"since,omitempty"`
	Devices
	Staged
	Rehearsal bool `json:"rehearsal,omitempty" doc:"The room has not gone live."`
}

// endsIn reports whether the seat has an on-air interval that is over in a later state of it.
func (s Seat) endsIn(later Seat) bool { return s.Live() && (!later.Live() || later.Since != s.Since) }

// Seats is a room's state after Version changes. The zero value is a new room.
type Seats struct {
	Version     uint64             `json:"version"`
	Seat        [MaxSeats]Seat     `json:"seats"`
	Invited     []Speaker          `json:"invited,omitempty"`    // the guests who may join, oldest first
	Silenced    []Speaker          `json:"silenced,omitempty"`   // guests who left under the host's or the operator's mute
	LeftMuted   map[Speaker]Mutes  `json:"left_muted,omitempty"` // the mutes of those who have left, and may join again
	Asking      []Asker            `json:"asking,omitempty"`     // oldest first
	Spotlight   Speaker            `json:"spotlight,omitempty"`  // who fills the feed, or Nobody for the grid
	Guests      uint32             `json:"guests,omitempty"`     // how many guest numbers have been issued
	Peak        int                `json:"peak,omitempty"`       // the most seats that were ever taken at once
	Ended       bool               `json:"ended,omitempty"`
	EndedAt     clock.Time         `json:"ended_at,omitempty" hidden:"true"`  // set by whoever writes the end; format 2 has none
	Witnesses   []Speaker          `json:"witnesses,omitempty" hidden:"true"` // the guests, invited or asking, who must be told of the end
	History     History            `json:"history,omitempty" hidden:"true"`
	Revocations Revocations        `json:"exits,omitzero" hidden:"true"`
	Takeovers   [MaxSeats]Takeover `json:"takeovers,omitzero" hidden:"true"` // by seat; these change without an event
	Clients     [MaxSeats]Clients  `json:"clients,omitzero" hidden:"true"`   // likewise

	// A mixer that is behind must know what was on air at an earlier time, which the next four fields record.
	// Apply has no clock, so the control node that writes a change fills in the times.

	// OnAirAt is when each seat's last on-air interval began.
	OnAirAt [MaxSeats]clock.Time `json:"on_air_at,omitzero" hidden:"true"`
	// VideoOffAt is when each seat's video was last turned off.
	VideoOffAt [MaxSeats]clock.Time `json:"video_off_at,omitzero" hidden:"true"`
	// VideoStopped says that every VideoOff of the seat since VideoOffAt had [Change.Stopped] set.
	// Such a client sends no video while it is off, so video that it sends later may be shown.
	VideoStopped [MaxSeats]bool `json:"video_stopped,omitzero" hidden:"true"`
	// VideoPauses are the finished pauses of speakers' video. Each is kept until the saved feed has passed it.
	VideoPauses []VideoPause `json:"video_pauses,omitempty" hidden:"true"`

	ForgottenPauses ForgottenPauses `json:"forgotten_pauses,omitzero" hidden:"true"`

	// Looks are kept until the saved feed has passed them.
	Looks      Looks      `json:"looks,omitempty" hidden:"true"`
	FiledLooks FiledLooks `json:"filed_looks,omitzero" hidden:"true"`

	// FirstSince is the earliest Since that each seat's speaker has had since they last joined, or 0 while that is the present one.
	FirstSince [MaxSeats]uint64 `json:"first_since,omitzero" hidden:"true"`

	Staging

	Layout Layout `json:"layout,omitzero" required:"false"`
	// Messages are those that may not be in a saved part yet. Whoever writes a change drops the others.
	Messages []Message `json:"messages,omitempty" hidden:"true"`
	// Restreams are the ids of the feed's RTMP destinations, oldest first. An id is the Version at which the destination was added.
	Restreams []uint64 `json:"restreams,omitempty" hidden:"true"`
	// OperatorsRestreams are those of them that the operator is known to have added. Any other ends with the host's role.
	OperatorsRestreams []uint64 `json:"operators_restreams,omitempty" hidden:"true"`

	Host       Speaker     `json:"host,omitempty" doc:"Who is the host. Absent until the role is first handed over, and speaker 1 has it until then."`
	HostUser   User        `json:"host_user,omitzero" required:"false"`
	Moderators []Moderator `json:"moderators,omitempty"`
	// Metadata, like each user's, is filled in only for clients. The ledger stores it separately, in the room's [Details].
	Metadata   string     `json:"metadata,omitempty"`
	Identities Identities `json:"identities,omitzero" hidden:"true"`
}

// A Takeover is the last time that an encoder replaced another client in a seat. An encoder connects
// to one relay, so any other must close the seat's connections that are older than this.
type Takeover struct {
	Count uint64 `json:"count,omitempty"` // of all that the seat has had
	Relay string `json:"relay,omitempty"` // the encoder's
	// Left has the devices that the other client has left switched. They are switched back once the encoder's Session has connected.
	Left    Devices `json:"left,omitzero"`
	Session uint64  `json:"session,omitempty"`
}

// Silences reports whether an on-air interval in earlier, or its video, is over in s.
func (s *Seats) Silences(earlier *Seats) bool {
	for i, was := range earlier.Seat {
		if was.endsIn(s.Seat[i]) || was.mutesVideoIn(s.Seat[i]) {
			return true
		}
	}
	return false
}

// Find returns the seat of who, or -1.
func (s *Seats) Find(who Speaker) int {
	return slices.IndexFunc(s.Seat[:], func(seat Seat) bool { return who != Nobody && seat.Speaker == who })
}

// Taken counts the seats that have a speaker.
func (s *Seats) Taken() (n int) {
	for _, seat := range s.Seat {
		if seat.Speaker != Nobody {
			n++
		}
	}
	return n
}

// Admits reports whether who is the host or a guest whose invitation stands.
func (s *Seats) Admits(who Speaker) bool {
	return who == s.HostNow() || slices.Contains(s.Invited, who)
}

// Knows reports whether who is admitted or asking. Once that has ceased to be so,
// it never is again.
func (s *Seats) Knows(who Speaker) bool { return s.Admits(who) || s.asker(who) >= 0 }

func (s *Seats) asker(who Speaker) int {
	return slices.IndexFunc(s.Asking, func(a Asker) bool { return a.Speaker == who })
}

// Apply returns the state after c and the event that records it, or why c is
// refused. It shares no memory that it writes with s, which stays valid.
func (s Seats) Apply(c Change) (Seats, Event, error) {
	if c.Operator && c.By != Nobody {
		c.By = s.HostNow()
	}
	if err := cmp.Or(s.permit(c), c.User.Validate()); err != nil {
		return s, Event{}, err
	}
	next := s
	next.upgradeMutes()
	next.Version++
	e := Event{Version: next.Version, Op: c.Op, Speaker: c.Speaker, By: c.By, Operator: c.Operator, Seat: s.Find(c.Speaker), Reason: c.Timeout}

	if err := next.change(&e, &c); err != nil {
		return s, Event{}, err
	}
	if next.Find(next.Spotlight) < 0 {
		next.Spotlight = Nobody
	}
	if c.Op == VideoOff {
		next.VideoStopped[e.Seat] = c.Stopped && (s.Seat[e.Seat].Video != NoVideo || s.VideoStopped[e.Seat])
	}
	if e.Speaker != Nobody {
		e.User = c.Op.shown(c.User)
	}
	e.setActor(c.Actor)
	next.creditMutes()
	next.applyStaging(&e, &c)
	next.updateBindings(&e)
	next.noteRemark(&e)
	next.noteRevocations(&s)
	next.noteFirstSince(&s)
	next.noteHostsSeat(&s)
	next.forgetClients(&s)
	next.countVideoUnmutes(&s)
	next.Peak, next.History = max(s.Peak, next.Taken()), s.History.with(e)
	return next, e, nil
}

// change makes the change that e describes, and completes e.
func (s *Seats) change(e *Event, c *Change) (err error) {
	asker := s.asker(e.Speaker)
	if e.Op.Names() {
		if e.Name, err = nameFor(c); err != nil {
			return err
		}
	}
	switch e.Op {
	case Invite:
		e.Speaker, e.Seat, e.Moderator = s.nextGuest(), -1, c.Moderator
		if err = cmp.Or(s.bind(e.Speaker, c.User), s.invite(e.Speaker)); err == nil && c.Moderator {
			err = s.promote(e.Speaker, c.User)
		}
	case Ask:
		e.Speaker, e.By, e.Seat = s.nextGuest(), Nobody, -1
		if err = s.bind(e.Speaker, c.User); err == nil && len(s.Asking) == MaxAsking {
			return ErrQueueFull
		}
		s.Asking = slices.Concat(s.Asking, []Asker{{Speaker: e.Speaker, Name: e.Name, User: c.User, Origin: c.Origin}})
	case Accept:
		if asker < 0 {
			return ErrNotAsking
		}
		s.Asking = without(s.Asking, asker)
		err = s.invite(e.Speaker)
	case Join:
		e.Mutes = s.takeMutes(e.Speaker)
		e.Seat, err = s.join(e, c.User)
	case Kick, Leave:
		if c.Banned {
			e.Reason = Banned
		}
		switch {
		case asker >= 0:
			s.Asking = without(s.Asking, asker)
		case e.Op == Kick:
			err = s.kick(e.Speaker)
		default:
			err = s.alter(e)
		}
	case Rename, Mute, Unmute, MicOn, MicOff, CameraOn, ScreenOn, VideoOff:
		err = s.alter(e)
	case Spotlight:
		if e.Seat < 0 && e.Speaker != Nobody {
			return ErrNotSeated
		}
		s.Spotlight = e.Speaker
	case Backstage, OnStage, GoLive, MuteVideo, UnmuteVideo:
		err = s.stage(e)
	case SetLayout:
		err = s.setLayout(c.Layout)
	case Restream:
		err = s.changeRestreams(c.Restream, c.Operator)
	case SendMessage:
		err = s.addMessage(c.Message)
	case Promote:
		err = s.promote(e.Speaker, c.User)
	case Demote:
		err = s.checkGuest(e.Speaker)
		s.demote(e.Speaker)
	case HandOver:
		err = s.handOver(e.Speaker, c.User)
	case BanUser, UnbanUser:
		e.Speaker, e.Seat, e.User = Nobody, -1, e.Op.shown(c.User)
		err = s.changeBan(e)
	case SetMetadata:
		e.Metadata, s.Metadata, s.Identities.MetadataAt = c.Metadata, c.Metadata, e.Version
		err = CheckMetadata(c.Metadata, MaxRoomMetadata)
	case End:
		e.Speaker, e.Seat = Nobody, -1
		s.Witnesses = slices.Clone(s.Invited)
		for _, a := range s.Asking {
			s.Witnesses = append(s.Witnesses, a.Speaker)
		}
		s.Seat, s.Invited, s.Asking, s.Moderators, s.Ended = [MaxSeats]Seat{}, nil, nil, nil, true
	default:
		err = fmt.Errorf("there is no change called %q", e.Op)
	}
	return err
}

// without returns a copy of list that lacks element i.
func without[T any](list []T, i int) []T { return slices.Concat(list[:i], list[i+1:]) }

// withoutAny returns list if it has no element to drop, and otherwise a copy that lacks them, or nil if that is empty.
func withoutAny[T any](list []T, drop func(T) bool) []T {
	if !slices.ContainsFunc(list, drop) {
		return list
	}
	return slices.Concat(slices.DeleteFunc(slices.Clone(list), drop))
}

func (s *Seats) nextGuest() Speaker {
	s.Guests++
	return Host + Speaker(s.Guests)
}

func (s *Seats) invite(guest Speaker) error {
	if len(s.Invited) == MaxInvited {
		return ErrInvitations
	}
	s.Invited = slices.Concat(s.Invited, []Speaker{guest})
	return nil
}

func (s *Seats) join(e *Event, u User) (int, error) {
	who, seat := e.Speaker, s.freeSeat(e.Speaker)
	switch {
	case s.asker(who) >= 0:
		return -1, ErrWaiting
	case !s.Admits(who):
		return -1, ErrNotInvited
	case s.Find(who) >= 0:
		return -1, ErrSeated
	case seat < 0:
		return -1, ErrFull
	}
	s.Seat[seat] = Seat{Speaker: who, Name: e.Name, User: u, Since: s.Version}
	s.Seat[seat].setMutes(e.Mutes)
	return seat, nil
}

func (s *Seats) kick(who Speaker) error {
	i := slices.Index(s.Invited, who)
	switch {
	case who == s.HostNow():
		return ErrKickHost
	case i < 0:
		return ErrNotInvited
	}
	s.Invited = without(s.Invited, i)
	s.demote(who)
	s.takeMutes(who) // Only those who could still join are kept, which bounds the record.
	if seat := s.Find(who); seat >= 0 {
		s.Seat[seat] = Seat{}
	}
	return nil
}

// alter changes a taken seat. Muting the muted and unmuting the live succeed,
// and take a place in the order: whoever asked has what they wanted.
func (s *Seats) alter(e *Event) (err error) {
	if e.Seat < 0 {
		return ErrNotSeated
	}
	switch seat := &s.Seat[e.Seat]; e.Op {
	case Leave:
		s.keepMutes(seat.Speaker, seat.Mutes)
		*seat = Seat{}
	case Mute:
		e.Mutes = seat.Mutes.with(*e)
		seat.setMutes(e.Mutes)
	case Unmute:
		if e.Mutes, err = seat.Mutes.without(*e); !seat.Speaks() && !e.Mutes.Any() {
			seat.Since = s.Version
		}
		seat.setMutes(e.Mutes)
	case Rename:
		seat.Name = e.Name
	default:
		seat.apply(e.Op)
	}
	return err
}
