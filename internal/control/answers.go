package control

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A Caller tells apart those who act as the same speaker: the operator and the host,
// and all viewers. Each has idempotency keys and a budget of their own.
type Caller struct {
	Role token.Role
	// ID is a hash of the caller's identity. It is zero for a host or a guest.
	ID uint64
}

func (r *Request) question() ledger.Question {
	caller := ledger.Caller{By: r.Change.By, ID: r.Caller.ID}
	key, message := xxhash.Sum64String(r.Key), r.Change.Op == room.SendMessage
	return ledger.Question{Room: r.Room, Caller: caller, Key: key, Roams: r.roams, Message: message}
}

// questions returns those that an earlier try may have been. Before the cell's upgrade was finished, none roamed.
func (r *Request) questions() []ledger.Question {
	fixed := r.question()
	fixed.Roams = false
	return slices.Compact([]ledger.Question{r.question(), fixed})
}

// Each answer is a write to the ledger, so callers have budgets, and are told to wait beyond them.
// No budget is shared between classes, so nobody can use up that of someone more trusted.
const (
	operatorClass  = "operator"
	hostClass      = "host"
	moderatorClass = "moderator"
	seatedClass    = "seated"
	invitedClass   = "invited"
	askerClass     = "asker"
	viewerClass    = "viewer"
	anonymousClass = "anonymous"

	// An application sends timed messages for gifts and reactions, at its audience's pace. They must never use up what runs the show.
	operatorsMessages = "operator's messages"
	hostsMessages     = "host's messages"
)

// budgets are in answers per minute, for each caller and for a class together.
var budgets = map[string]struct {
	each, together int
	side           ledger.Side
}{
	operatorClass:  {384, 384, ledger.Hosts},
	hostClass:      {384, 384, ledger.Hosts},
	moderatorClass: {192, 768, ledger.Guests},
	seatedClass:    {64, 64 * room.Slots, ledger.Guests},
	invitedClass:   {64, 384, ledger.Guests},
	askerClass:     {8, 8 * room.MaxAsking, ledger.Viewers},
	viewerClass:    {8, 256, ledger.Viewers},
	anonymousClass: {32, 256, ledger.Viewers},

	operatorsMessages: {384, 384, ledger.Messages},
	hostsMessages:     {384, 384, ledger.Messages},
}

// A room forgets no answer of a host or a guest, so those have quotas for its whole life too. The host and the operator have one each.
// Guests are also bounded together, since the host can invite any number of them.
// So are the moderators, and so are all hosts but the first.
const (
	hostQuota   = 8 * ledger.AnswersKept
	guestQuota  = 2 * ledger.AnswersKept
	guestsQuota = 4 * guestQuota
)

// sideOf returns the side that keeps a caller's answers. It stays the same when the host's role is handed over.
func (u *update) sideOf(c ledger.Caller, class string) ledger.Side {
	switch {
	case isMessages(class):
		return ledger.Messages
	case budgets[class].side == ledger.Viewers:
		return ledger.Viewers
	case c.By > room.Host:
		return ledger.Guests
	}
	return ledger.Hosts
}

func isMessages(class string) bool { return budgets[class].side == ledger.Messages }

// raised reports whether an answer goes to someone who came as a guest, and is now a moderator or the host.
func raised(class string, side ledger.Side) bool {
	return side == ledger.Guests && (class == hostClass || class == hostsMessages || class == moderatorClass)
}

// withinQuota reports whether a caller of that class may have one more answer. Once they may not, they never may again in that class,
// and once they have been told `full`, in none.
func (u *update) withinQuota(c ledger.Caller, class string, side ledger.Side) bool {
	switch t := &u.Tally; {
	case side == ledger.Messages:
		return true // Their traces bound them.
	case u.Accounts[c].Spent:
		return false
	case raised(class, side):
		return t.Raised[class] < hostQuota
	case side == ledger.Guests:
		return u.Accounts[c].Total < guestQuota && t.Sides[side].Count-t.AllRaised() < guestsQuota
	}
	return side == ledger.Viewers || u.Accounts[c].Total < hostQuota
}

// afford returns the side that keeps a change's answer, or refuses one too many.
// withdraws says that it succeeds, and is exempt from the budgets.
// Such a refusal cannot always be recorded, so it must either hold for good or leave the key open.
func (u *update) afford(c ledger.Caller, class string, change room.Change, withdraws bool) (ledger.Side, *api.Error) {
	side := u.sideOf(c, class)
	declines := (change.Op == room.Kick || change.Op == room.Leave) && !u.Seats.Admits(change.Speaker)
	switch within := u.withinQuota(c, class, side); {
	case withdraws && !within && declines:
		// No quota bounds the asks, so this decline is kept only as long as they are. Its asker is gone for good, so no later copy can succeed.
		side = ledger.Viewers
	case withdraws:
	case !within && !slices.Contains(revocationOps, change.Op):
		return side, refuse(api.Full, "room %s has had as many changes from this caller as it can remember, "+
			"and takes only their mutes, leaves, kicks and its end; go on in a new room", u.ID)
	case isMessages(class) && !u.withinBudget(c, class):
		return side, refuse(api.RateLimited, "room %s has been sent too many messages; ask again shortly, with the same key", u.ID)
	case !within || !u.withinBudget(c, class):
		return side, refuse(api.RateLimited, "room %s has been asked for too many changes; ask again shortly, with the same key", u.ID)
	}
	return side, nil
}

// checkTrace refuses a request whose answer the room may have forgotten, or could not later tell that it had.
func (u *update) checkTrace(q ledger.Question, class string, op room.Op) *api.Error {
	switch side := u.sideOf(q.Caller, class); {
	case op == room.Leave: // An asker's leave always succeeds, so a known caller's cannot be among what was forgotten.
	case (side != ledger.Hosts || q.Message) && u.MayHaveForgotten(q):
		return refuse(api.KeyReused,
			"that idempotency key may have been used long ago, and room %s no longer has the answer; use a new one", u.ID)
	case side == ledger.Viewers && !u.CanTrace(q):
		return refuse(api.Full, "room %s has had as many requests from this asker, or from its audience, as it can remember", u.ID)
	case side == ledger.Messages && !u.CanTrace(q):
		return refuse(api.Full, "room %s has had as many messages as it can remember; go on in a new room", u.ID)
	}
	return nil
}

// closeAccount records the first `full` that a guest is told. Another role has another quota, under which
// a copy of that request, or of a later one that was refused, could otherwise succeed.
func (u *update) closeAccount(r *Request, class string, side ledger.Side, refusal *api.Error) {
	q := r.question()
	if account := u.Accounts[q.Caller]; refusal.Code == api.Full && side == ledger.Guests && !account.Spent {
		account.Spent = true
		u.Accounts[q.Caller] = account
		u.record(q, class, side, ledger.Answer{Asked: r.digest(), Code: string(refusal.Code), Reason: refusal.Reason})
	}
}

func (u *update) classOf(r *Request) string {
	switch by, message := r.Change.By, r.Change.Op == room.SendMessage; {
	case r.Caller.Role == token.Operator && message:
		return operatorsMessages
	case by == u.Seats.HostNow() && message:
		return hostsMessages
	case r.Caller.Role == token.Operator:
		return operatorClass
	case by == u.Seats.HostNow():
		return hostClass
	case u.Seats.Moderates(by):
		return moderatorClass
	case u.Seats.Find(by) >= 0:
		return seatedClass
	case u.Seats.Admits(by):
		return invitedClass
	case by != room.Nobody:
		return askerClass
	case r.Change.Origin.Identified:
		return viewerClass
	}
	return anonymousClass
}

// withinBudget reports whether a caller of that class may have one more answer.
func (u *update) withinBudget(c ledger.Caller, class string) bool {
	own := isMessages(class) || u.Accounts[c].With(u.now).Count <= budgets[class].each
	return own && u.Tally.Classes[class].With(u.now).Count <= budgets[class].together
}

// record adds an answer to what will be written, and charges it to the budgets.
func (u *update) record(q ledger.Question, class string, side ledger.Side, a ledger.Answer) {
	u.payers = append(u.payers, payer{u.ID, class})
	if u.Tally.Classes == nil {
		u.Tally.Classes = map[string]ledger.Rate{}
	}
	account := u.Accounts[q.Caller]
	if !isMessages(class) {
		account.Rate = account.With(u.now)
	}
	if side != ledger.Messages {
		account.Total++
	}
	u.Accounts[q.Caller], u.Tally.Classes[class], u.Tally.At = account, u.Tally.Classes[class].With(u.now), u.now
	if raised(class, side) {
		if u.Tally.Raised == nil {
			u.Tally.Raised = map[string]int{}
		}
		u.Tally.Raised[class]++
	}
	if a.Event.Name, a.Event.Metadata = "", ""; a.Event.Op == room.Invite || a.Event.Op == room.Ask {
		a.Event.User.Metadata = "" // Every try brings these.
	}
	u.Answers[q.Filed()], u.Decisions, u.altered = a, append(u.Decisions, ledger.Decision{Question: q, Answer: a, Side: side}), true
}

// noteDepartures lists who is gone for good after a change: an asker who has left or was displaced, or someone who was kicked.
func (u *update) noteDepartures(next *room.Seats) {
	events, _ := next.EventsAfter(u.Seats.Version)
	for _, e := range events {
		if e.Removes(e.Speaker) {
			u.Departed = append(u.Departed, e.Speaker)
		}
	}
}

// revocationOps are the changes that can take someone off the air.
var revocationOps = []room.Op{room.Kick, room.Mute, room.Leave, room.End, room.BanUser, room.Backstage, room.MuteVideo}

// withdraws reports whether a change that leads to next adds a mute, ends a moderator's role, or takes someone out
// of the room. No budget refuses that. It stays bounded, as it undoes a change that had a budget.
// The same goes for a move to backstage, a mute of video, and the one change that starts the feed.
func (u *update) withdraws(op room.Op, next *room.Seats) bool {
	addsMute := op == room.Mute && next.Seat != u.Seats.Seat
	revokes := len(next.Invited) < len(u.Seats.Invited) || len(next.Moderators) < len(u.Seats.Moderators)
	hides := len(next.Backstage) > len(u.Seats.Backstage) || len(next.VideoMuted) > len(u.Seats.VideoMuted)
	restages := hides && slices.Contains(revocationOps, op) || next.Rehearsal != u.Seats.Rehearsal
	return slices.Contains([]room.Op{room.End, room.Kick, room.Leave}, op) || addsMute || revokes || restages
}

// digest tells apart the changes that may be asked for under one key.
func (r *Request) digest() uint64 { return hashOf(fmt.Sprint(r.Change.Digest(), " ", r.Session)) }

// outcome returns what a try is told, given the answer to its key.
func outcome(a ledger.Answer, r *Request) (room.Event, *api.Error) {
	c := r.Change
	switch {
	case a.Asked != r.digest() && a.Asked != c.Digest(): // An answer of format 3 or older does not know its session.
		return room.Event{}, refuse(api.KeyReused, "that idempotency key was used for another change; use a new one")
	case a.Code != "":
		return room.Event{}, refusalIn(a)
	}
	if a.Event.Metadata = c.Metadata; c.Op == room.Invite || c.Op == room.Ask {
		a.Event.User.Metadata = c.User.Metadata
	}
	if c.Op.Names() {
		a.Event.Name = cmp.Or(a.Event.User.Name, c.Name)
	}
	return a.Event, nil
}

func refusalIn(a ledger.Answer) *api.Error { return refuse(api.Code(a.Code), "%s", a.Reason) }
