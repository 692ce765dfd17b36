package control

import (
	"slices"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/token"
)

// A Caller tells apart those who act as the same speaker: the operator and the host,
// and all viewers. Each has idempotency keys and a budget of their own.
type Caller struct {
	Role token.Role
	// ID is a hash of the caller's identity. It is zero for a host or a guest.
	ID uint64
}

// A room remembers each answer for [room.AnswerLife], since forgetting one early could make a
// change happen twice. To bound that record, callers have budgets, and are told to wait beyond them.
// No budget is shared between classes, so nobody can use up that of someone more trusted.
const (
	operatorClass  = "operator"
	hostClass      = "host"
	seatedClass    = "seated"
	invitedClass   = "invited"
	askerClass     = "asker"
	viewerClass    = "viewer"
	anonymousClass = "anonymous"
)

// budgets are in answers per AnswerLife, for each caller and for a class together.
var budgets = map[string]struct{ each, together int }{
	operatorClass:  {384, 384},
	hostClass:      {384, 384},
	seatedClass:    {64, 64 * room.Slots},
	invitedClass:   {64, 384},
	askerClass:     {8, 8 * room.MaxAsking},
	viewerClass:    {8, 256},
	anonymousClass: {32, 256},
}

func (u *update) classOf(r *Request) string {
	switch by := r.Change.By; {
	case r.Caller.Role == token.Operator:
		return operatorClass
	case r.Caller.Role == token.Host || by == room.Host:
		return hostClass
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

// withinBudget forgets the answers that are old, and reports whether a can be remembered too.
func (u *update) withinBudget(a ledger.Answer) bool {
	u.Answers = slices.DeleteFunc(u.Answers, func(old ledger.Answer) bool { return old.Old(u.now) })
	var own, together int
	for _, earlier := range u.Answers {
		if earlier.Class == a.Class {
			together++
		}
		if earlier.SameCaller(a) {
			own++
		}
	}
	return own < budgets[a.Class].each && together < budgets[a.Class].together
}

// withdraws reports whether a change that leads to next takes someone off the air or out
// of the room. No budget refuses that. It stays bounded, as it undoes a change that had a budget.
func (u *update) withdraws(op room.Op, next *room.Seats) bool {
	return op == room.End || op == room.Kick || op == room.Leave || next.Silences(&u.Seats)
}

// replay answers a request whose caller has used its key before.
func replay(a ledger.Answer, c room.Change) (room.Event, *api.Error) {
	namesGuest := c.Op == room.Invite || c.Op == room.Ask
	if a.Event.Op != c.Op || a.Event.Name != nameIn(c) || !namesGuest && a.Event.Speaker != c.Speaker {
		return room.Event{}, refuse(api.KeyReused, "that idempotency key was used for another change; use a new one")
	}
	return outcome(a)
}

// nameIn returns the name that a change gives someone. Only a join and an ask do.
func nameIn(c room.Change) string {
	if c.Op == room.Join || c.Op == room.Ask {
		return c.Name
	}
	return ""
}

func outcome(a ledger.Answer) (room.Event, *api.Error) {
	if a.Code != "" {
		return room.Event{}, refusalIn(a)
	}
	return a.Event, nil
}

func refusalIn(a ledger.Answer) *api.Error { return refuse(api.Code(a.Code), "%s", a.Reason) }
