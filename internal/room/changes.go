package room

import (
	"encoding/json"
	"fmt"

	"github.com/cespare/xxhash/v2"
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
	// By is who asks. The operator acts as whoever is the host, and a viewer as Nobody.
	By Speaker
	// User and Actor are the users that Speaker and By are. A ban and an unban have only a User.
	User, Actor User
	// Moderator, in an Invite, makes the guest one. Banned, in a Kick, says that it is part of a ban.
	Moderator, Banned bool
	// Backstage, in an Invite or an Accept, has the guest begin there.
	Backstage bool
	// Metadata is what a SetMetadata sets.
	Metadata string
	// Operator says that the operator asks, and not the host.
	Operator bool
	// Origin is where an Ask comes from. Other changes ignore it.
	Origin Origin
	// Name is what to call whoever joins, asks or is renamed. Other changes ignore it.
	Name string
	// Stopped, in a VideoOff, declares that the speaker sends video only while it is on. Other changes ignore it.
	Stopped bool
	// Layout is what a SetLayout changes, and Message what a SendMessage sends. Other changes have neither.
	Layout  *LayoutChange
	Message string
	// Restream is what a change of that name does.
	Restream *RestreamChange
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
	if c.ToBackstage() {
		text = append(text, "backstage"...)
	}
	if c.Layout != nil {
		layout, _ := json.Marshal(c.Layout) // It came from JSON.
		text = append(text, layout...)
	}
	if c.Restream != nil {
		text = fmt.Append(text, *c.Restream)
	}
	if c.Op == Ask {
		c.User.ID = "" // Each user has keys of their own.
	}
	if c.User != (User{}) || c.Moderator || c.Metadata != "" {
		text = fmt.Appendf(text, "%q %t %q", c.User, c.Moderator, c.Metadata)
	}
	return xxhash.Sum64(append(text, c.Message...))
}

// GivenName returns the name that c gives someone. Only a join, an ask and a rename do.
func (c Change) GivenName() string {
	if c.Op.Names() {
		return c.Name
	}
	return ""
}

// Names reports whether a change of this kind gives someone a name.
func (op Op) Names() bool { return op == Join || op == Ask || op == Rename }

// An Event is a change that happened, at its place in the room's order.
type Event struct {
	Version  uint64  `json:"version" doc:"The change's place in the room's order, from 1, with no gaps."`
	Op       Op      `json:"op" enum:"invite,join,leave,kick,mute,unmute,end,ask,accept,spotlight,rename,mic_on,mic_off,camera_on,screen_on,video_off,layout,message,restream,ban,unban,promote,demote,hand_over,metadata,backstage,on_stage,go_live,mute_video,unmute_video"`
	Speaker  Speaker `json:"speaker,omitempty" doc:"Whom the change is about."`
	By       Speaker `json:"by" doc:"Who asked for it. The operator acts as the host, and a viewer or the cell itself as 0."`
	Seat     int     `json:"seat" doc:"The seat that changed, or -1 if none did."`
	Name     string  `json:"name,omitempty" doc:"What to call whoever joined, asked or was renamed."`
	Operator bool    `json:"operator,omitempty" doc:"The operator asked for it, and not the host."`
	Mutes    Mutes   `json:"mutes,omitzero" doc:"Of a join, a mute or an unmute: who keeps the speaker off the air afterwards, if anyone does."`
	Reason   Reason  `json:"reason,omitempty" enum:"disconnected,empty,banned" doc:"Set if a timeout made the change: the leave of a speaker who was disconnected for too long, who may join again, or the end of an empty room. Also set in each kick that a ban makes."`
	Layout   *Layout `json:"layout,omitempty" doc:"The whole layout, in the signal of the change that made the present one."`

	User      User   `json:"user,omitzero" required:"false" doc:"The user whom the change is about. Only an invite, an ask, a join, a promote and a hand_over have their metadata."`
	Actor     User   `json:"actor,omitzero" required:"false" doc:"The user who asked for it, without metadata."`
	Moderator bool   `json:"moderator,omitempty" doc:"Of an invite: the guest is a moderator."`
	Metadata  string `json:"metadata,omitempty" doc:"Of a change of the room's metadata: the new text."`

	Staged // of an invite, an accept or a join
}

// Change returns the change that, applied to the version before, makes e.
func (e Event) Change() Change {
	c := Change{Op: e.Op, Speaker: e.Speaker, By: e.By, Operator: e.Operator, Name: e.Name, Timeout: e.Reason, Backstage: e.Backstage}
	c.User, c.Actor, c.Moderator, c.Metadata = e.User, e.Actor, e.Moderator, e.Metadata
	if e.Reason == Banned {
		c.Timeout, c.Banned = "", true
	}
	return c
}
