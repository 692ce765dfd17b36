package control

import (
	"github.com/cespare/xxhash/v2"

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

func (r *Request) question() ledger.Question {
	return ledger.Question{Room: r.Room, Caller: ledger.Caller{By: r.Change.By, ID: r.Caller.ID}, Key: xxhash.Sum64String(r.Key)}
}

// Each answer is a write to the ledger, so callers have budgets, and are told to wait beyond them.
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

// budgets are in answers per minute, for each caller and for a class together.
var budgets = map[string]struct {
	each, together int
	side           ledger.Side
}{
	operatorClass:  {384, 384, ledger.Hosts},
	hostClass:      {384, 384, ledger.Hosts},
	seatedClass:    {64, 64 * room.Slots, ledger.Guests},
	invitedClass:   {64, 384, ledger.Guests},
	askerClass:     {8, 8 * room.MaxAsking, ledger.Viewers},
	viewerClass:    {8, 256, ledger.Viewers},
	anonymousClass: {32, 256, ledger.Viewers},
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

// withinBudget reports whether a caller of that class may have one more answer.
func (u *update) withinBudget(c ledger.Caller, class string) bool {
	return u.Accounts[c].With(u.now).Count <= budgets[class].each && u.Tally.Classes[class].With(u.now).Count <= budgets[class].together
}

// record adds an answer to what will be written, and charges it to the budgets.
func (u *update) record(q ledger.Question, class string, a ledger.Answer) {
	if u.Tally.Classes == nil {
		u.Tally.Classes = map[string]ledger.Rate{}
	}
	account := u.Accounts[q.Caller]
	account.Rate = account.With(u.now)
	u.Accounts[q.Caller], u.Tally.Classes[class], u.Tally.At = account, u.Tally.Classes[class].With(u.now), u.now
	a.Event.Name = ""
	u.Answers[q], u.Decisions, u.altered = a, append(u.Decisions, ledger.Decision{Question: q, Answer: a, Side: budgets[class].side}), true
}

// withdraws reports whether a change that leads to next takes someone off the air or out
// of the room. No budget refuses that. It stays bounded, as it undoes a change that had a budget.
func (u *update) withdraws(op room.Op, next *room.Seats) bool {
	return op == room.End || op == room.Kick || op == room.Leave || next.Silences(&u.Seats)
}

// outcome returns what a try of c is told, given the answer to its key.
func outcome(a ledger.Answer, c room.Change) (room.Event, *api.Error) {
	switch {
	case a.Asked != c.Digest():
		return room.Event{}, refuse(api.KeyReused, "that idempotency key was used for another change; use a new one")
	case a.Code != "":
		return room.Event{}, refusalIn(a)
	}
	a.Event.Name = c.GivenName()
	return a.Event, nil
}

func refusalIn(a ledger.Answer) *api.Error { return refuse(api.Code(a.Code), "%s", a.Reason) }
