package room

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/clock"
)

// Op is a kind of change.
type Op string

// The changes that a room knows.
const (
	Invite Op = "invite" // names a new guest, who may then join
	Join   Op = "join"   // takes the lowest free seat
	Leave  Op = "leave"  // gives up the seat; the invitation stands
	Kick   Op = "kick"   // takes away the seat, if any, and the invitation, for good
	Mute   Op = "mute"   // removes sound and picture; the seat stays
	Unmute Op = "unmute" // lifts the mute of the caller's side; see [Mutes]
	Rename Op = "rename" // gives the speaker's own seat another name
	End    Op = "end"    // empties the room; nothing follows

	Ask       Op = "ask"       // names a new guest, who waits for the host; a kick declines, a leave withdraws
	Accept    Op = "accept"    // invites a guest who asked
	Spotlight Op = "spotlight" // fills the feed with one speaker, or with Nobody shows the grid
)

// A Reason says why the cell itself made a change that nobody asked for.
type Reason string

// The reasons. Each belongs to one kind of change.
const (
	Disconnected Reason = "disconnected" // a Leave: the speaker was disconnected for too long
	Empty        Reason = "empty"        // an End: no speaker was connected for too long
)

var reasons = map[Op]Reason{Leave: Disconnected, End: Empty}

// A Change is something that a speaker asks of a room.
type Change struct {
	Op Op
	// Speaker is whom the change is about. Invite, Ask and End ignore it.
	Speaker Speaker
	// By is who asks. The operator acts as the Host, and a viewer as Nobody.
	By Speaker
	// Operator says that the operator asks, and not the host.
	Operator bool
	// Origin is where an Ask comes from. Other changes ignore it.
	Origin Origin
	// Name is what to call whoever joins, asks or is renamed. Other changes ignore it.
	Name string
	// Stopped, in a VideoOff, is the speaker's word that they send video only while it is on. Other changes ignore it.
	Stopped bool
	// Layout is what a SetLayout changes, and Message what a SendMessage sends. Other changes have neither.
	Layout  *LayoutChange
	Message string
	// Timeout is set if the cell itself makes the change. By is then Nobody.
	Timeout Reason
}

// Digest returns a hash of what c asks for, without the fields that its op ignores.
func (c Change) Digest() uint64 {
	if c.Op == Invite || c.Op == Ask {
		c.Speaker = Nobody
	}
	text := fmt.Appendf(nil, "%s %d %s", c.Op, c.Speaker, c.GivenName())
	if c.Op == VideoOff && c.Stopped {
		text = append(text, "stopped"...)
	}
	if c.Layout != nil {
		layout, _ := json.Marshal(c.Layout) // It came from JSON.
		text = append(text, layout...)
	}
	return xxhash.Sum64(append(text, c.Message...))
}

// GivenName returns the name that c gives someone. Only a join, an ask and a rename do.
func (c Change) GivenName() string {
	if c.Op == Join || c.Op == Ask || c.Op == Rename {
		return c.Name
	}
	return ""
}

// An Event is a change that happened, at its place in the room's order.
type Event struct {
	Version  uint64  `json:"version" doc:"The change's place in the room's order, from 1, with no gaps."`
	Op       Op      `json:"op" enum:"invite,join,leave,kick,mute,unmute,end,ask,accept,spotlight,rename,mic_on,mic_off,camera_on,screen_on,video_off,layout,message"`
	Speaker  Speaker `json:"speaker,omitempty" doc:"Whom the change is about."`
	By       Speaker `json:"by" doc:"Who asked for it. The operator acts as the host, speaker 1, and a viewer or the cell itself as 0."`
	Seat     int     `json:"seat" doc:"The seat that changed, or -1 if none did."`
	Name     string  `json:"name,omitempty" doc:"What to call whoever joined, asked or was renamed."`
	Operator bool    `json:"operator,omitempty" doc:"The operator asked for it, and not the host."`
	Mutes    Mutes   `json:"mutes,omitzero" doc:"Of a join, a mute or an unmute: who keeps the speaker off the air afterwards, if anyone does."`
	Reason   Reason  `json:"reason,omitempty" enum:"disconnected,empty" doc:"Set if a timeout made the change: the leave of a speaker who was disconnected for too long, who may join again, or the end of an empty room."`
	Layout   *Layout `json:"layout,omitempty" doc:"The whole layout, in the signal of the change that made the present one."`
}

// Change returns the change that, applied to the version before, makes e.
func (e Event) Change() Change {
	return Change{Op: e.Op, Speaker: e.Speaker, By: e.By, Operator: e.Operator, Name: e.Name, Timeout: e.Reason}
}

// Why a change is refused.
var (
	ErrEnded       = errors.New("the room has ended")
	ErrFull        = errors.New("all eight guest seats are taken; try again when a guest has left")
	ErrNotInvited  = errors.New("that guest was kicked, or has no invitation; ask the host for a new one")
	ErrSeated      = errors.New("that speaker has a seat already")
	ErrNotSeated   = errors.New("that speaker has no seat")
	ErrForbidden   = errors.New("only the host may do that")
	ErrNotOwn      = errors.New("only a speaker may change their own name, microphone or video; the host can mute them instead")
	ErrKickHost    = errors.New("the host cannot be kicked; end the room instead")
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
	Origin  Origin  `json:"origin,omitzero" hidden:"true"`
}

// A Seat is one microphone.
type Seat struct {
	Speaker Speaker `json:"speaker,omitempty"`
	Name    string  `json:"name,omitempty"`
	// MutedBy sums up Mutes: the Host for the host's or the operator's, else the speaker for their own, else Nobody.
	MutedBy Speaker `json:"muted_by,omitempty"`
	Mutes   Mutes   `json:"mutes,omitzero"`
	// Since is the version of the join or unmute that began the current spell on
	// air. It tells a reader that skipped versions whether the spell was broken.
	Since uint64 `json:"since,omitempty"`
	Devices
}

// Live reports whether the seat's sound and picture may be shown.
func (s Seat) Live() bool { return s.Speaker != Nobody && s.MutedBy == Nobody }

// endsIn reports whether the seat has a spell on air that is over in a later state of it.
func (s Seat) endsIn(later Seat) bool { return s.Live() && (!later.Live() || later.Since != s.Since) }

// Seats is a room's state after Version changes. The zero value is a new room.
type Seats struct {
	Version   uint64             `json:"version"`
	Seat      [MaxSeats]Seat     `json:"seats"`
	Invited   []Speaker          `json:"invited,omitempty"`    // the guests who may join, oldest first
	Silenced  []Speaker          `json:"silenced,omitempty"`   // guests who left under the host's or the operator's mute
	LeftMuted map[Speaker]Mutes  `json:"left_muted,omitempty"` // the mutes of those who have left, and may join again
	Asking    []Asker            `json:"asking,omitempty"`     // oldest first
	Spotlight Speaker            `json:"spotlight,omitempty"`  // who fills the feed, or Nobody for the grid
	Guests    uint32             `json:"guests,omitempty"`     // how many were ever named
	Peak      int                `json:"peak,omitempty"`       // the most seats that were ever taken at once
	Ended     bool               `json:"ended,omitempty"`
	EndedAt   clock.Time         `json:"ended_at,omitempty" hidden:"true"`  // set by whoever writes the end; format 2 has none
	Witnesses []Speaker          `json:"witnesses,omitempty" hidden:"true"` // the guests who were invited or asking at the end
	History   History            `json:"history,omitempty" hidden:"true"`
	Exits     Exits              `json:"exits,omitzero" hidden:"true"`
	Takeovers [MaxSeats]Takeover `json:"takeovers,omitzero" hidden:"true"` // by seat; these change without an event
	// OnAirAt is when each seat's last spell on air began, for a feed that is behind. Whoever writes the change sets it.
	OnAirAt [MaxSeats]clock.Time `json:"on_air_at,omitzero" hidden:"true"`
	// VideoOffAt is when each seat's video was last turned off, for a feed that is behind. Whoever writes the change sets it.
	VideoOffAt [MaxSeats]clock.Time `json:"video_off_at,omitzero" hidden:"true"`
	// VideoStopped says of each seat that every VideoOff since then was Stopped. Any later video has then been turned on.
	VideoStopped [MaxSeats]bool `json:"video_stopped,omitzero" hidden:"true"`
	// VideoPauses are those that are over, and that the saved feed has not passed. Whoever writes the change adds to them.
	VideoPauses []VideoPause `json:"video_pauses,omitempty" hidden:"true"`

	Layout Layout `json:"layout,omitzero" required:"false"`
	// Messages are those that may not be in a saved part yet. Whoever writes a change drops the others.
	Messages []Message `json:"messages,omitempty" hidden:"true"`

	// Identities is reserved for who each speaker is to the application. This build does not set it.
	// It carries it through each change, so it loses nothing of a later build's during an upgrade.
	Identities json.RawMessage `json:"identities,omitempty" hidden:"true"`
}

// A Takeover is the last time that an encoder replaced another client in a seat. An encoder connects
// to one relay, so any other must close the seat's connections that are older than this.
type Takeover struct {
	Count uint64 `json:"count,omitempty"` // of all that the seat has had
	Relay string `json:"relay,omitempty"` // the encoder's
}

// Silences reports whether a spell on air in earlier is over in s.
func (s *Seats) Silences(earlier *Seats) bool {
	for i, was := range earlier.Seat {
		if was.endsIn(s.Seat[i]) {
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
func (s *Seats) Admits(who Speaker) bool { return who == Host || slices.Contains(s.Invited, who) }

// Knows reports whether who is admitted or asking. Once that has ceased to be so,
// it never is again.
func (s *Seats) Knows(who Speaker) bool { return s.Admits(who) || s.asker(who) >= 0 }

func (s *Seats) asker(who Speaker) int {
	return slices.IndexFunc(s.Asking, func(a Asker) bool { return a.Speaker == who })
}

// Apply returns the state after c and the event that records it, or why c is
// refused. It shares no memory that it writes with s, which stays valid.
func (s Seats) Apply(c Change) (Seats, Event, error) {
	if err := s.permit(c); err != nil {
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
	next.noteExits(&s)
	next.Peak, next.History = max(s.Peak, next.Taken()), s.History.with(e)
	return next, e, nil
}

// permit lets the host do anything but change a guest's devices or name, a guest look after their own seat,
// a viewer ask, and the cell make the change that a reason stands for.
func (s *Seats) permit(c Change) error {
	personal := c.Op.SwitchesDevice() || c.Op == Rename
	own := c.Speaker == c.By && (personal || slices.Contains([]Op{Join, Leave, Mute, Unmute}, c.Op))
	switch {
	case s.Ended:
		return ErrEnded
	case !utf8.ValidString(c.Name) || utf8.RuneCountInString(c.Name) > maxName || strings.ContainsFunc(c.Name, unicode.IsControl):
		return ErrBadName
	case c.Timeout != "" && (c.By != Nobody || c.Timeout != reasons[c.Op]):
		return ErrForbidden
	case c.By == Nobody && (c.Op == Ask || c.Timeout != ""):
		return nil
	case !s.Knows(c.By):
		return ErrNotInvited
	case personal && !own:
		return ErrNotOwn
	case c.By != Host && !own:
		return ErrForbidden
	}
	return nil
}

// change makes the change that e describes, and completes e.
func (s *Seats) change(e *Event, c *Change) (err error) {
	asker, name := s.asker(e.Speaker), c.Name
	switch e.Op {
	case Invite:
		e.Speaker, e.Seat = s.nextGuest(), -1
		err = s.invite(e.Speaker)
	case Ask:
		if len(s.Asking) == MaxAsking {
			return ErrQueueFull
		}
		e.Speaker, e.By, e.Seat, e.Name = s.nextGuest(), Nobody, -1, name
		s.Asking = slices.Concat(s.Asking, []Asker{{e.Speaker, name, c.Origin}})
	case Accept:
		if asker < 0 {
			return ErrNotAsking
		}
		s.Asking = without(s.Asking, asker)
		err = s.invite(e.Speaker)
	case Join:
		e.Name, e.Mutes = name, s.takeMutes(e.Speaker)
		e.Seat, err = s.join(e.Speaker, name, e.Mutes)
	case Rename:
		e.Name = name
		err = s.alter(e)
	case Kick, Leave:
		switch {
		case asker >= 0:
			s.Asking = without(s.Asking, asker)
		case e.Op == Kick:
			err = s.kick(e.Speaker)
		default:
			err = s.alter(e)
		}
	case Mute, Unmute, MicOn, MicOff, CameraOn, ScreenOn, VideoOff:
		err = s.alter(e)
	case Spotlight:
		if e.Seat < 0 && e.Speaker != Nobody {
			return ErrNotSeated
		}
		s.Spotlight = e.Speaker
	case SetLayout:
		err = s.setLayout(c.Layout)
	case SendMessage:
		err = s.addMessage(c.Message)
	case End:
		e.Speaker, e.Seat = Nobody, -1
		s.Witnesses = slices.Clone(s.Invited)
		for _, a := range s.Asking {
			s.Witnesses = append(s.Witnesses, a.Speaker)
		}
		s.Seat, s.Invited, s.Asking, s.Ended = [MaxSeats]Seat{}, nil, nil, true
	default:
		err = fmt.Errorf("there is no change called %q", e.Op)
	}
	return err
}

// without returns a copy of list that lacks element i.
func without[T any](list []T, i int) []T { return slices.Concat(list[:i], list[i+1:]) }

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

func (s *Seats) join(who Speaker, name string, mutes Mutes) (seat int, err error) {
	switch {
	case s.asker(who) >= 0:
		return -1, ErrWaiting
	case !s.Admits(who):
		return -1, ErrNotInvited
	case s.Find(who) >= 0:
		return -1, ErrSeated
	case who != Host:
		seat = 1 + slices.Index(s.Seat[1:], Seat{})
		if seat == 0 {
			return -1, ErrFull
		}
	}
	s.Seat[seat] = Seat{Speaker: who, Name: name, Since: s.Version}
	s.Seat[seat].setMutes(mutes)
	return seat, nil
}

func (s *Seats) kick(who Speaker) error {
	i := slices.Index(s.Invited, who)
	switch {
	case who == Host:
		return ErrKickHost
	case i < 0:
		return ErrNotInvited
	}
	s.Invited = without(s.Invited, i)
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
		if e.Mutes, err = seat.Mutes.without(*e); !seat.Live() && !e.Mutes.Any() {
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
