package api

import (
	"errors"
	"fmt"
	"net/http"
	"time"
)

// Code says, for a program, why a request was refused.
type Code string

// The reasons for a refusal. All but Unavailable mean that the try changed nothing.
const (
	BadRequest   Code = "bad_request"
	Unauthorized Code = "unauthorized" // the token is missing, forged or expired
	Forbidden    Code = "forbidden"    // the token is good, but not for this
	NotFound     Code = "not_found"
	KeyReused    Code = "key_reused"   // the idempotency key, or the id of a new room, was used for another change
	Ended        Code = "ended"        // room.ErrEnded
	Live         Code = "live"         // a recording can be deleted a moment after its room has ended
	NotLive      Code = "not_live"     // from an edge: the room is rehearsing; ask again after RetryAfter
	Full         Code = "full"         // room.ErrFull, ErrQueueFull or ErrInvitations
	NotInvited   Code = "not_invited"  // room.ErrNotInvited
	Banned       Code = "banned"       // room.ErrBanned
	Seated       Code = "seated"       // room.ErrSeated
	NotSeated    Code = "not_seated"   // room.ErrNotSeated or ErrNotAsking, or a WHIP session that was replaced
	Moved        Code = "moved"        // the relay does not carry the room; signaling says which do
	Unsafe       Code = "unsafe"       // the change of nodes would cost the ledger its quorum, or packs their copies
	AtCapacity   Code = "at_capacity"  // ask again after RetryAfter, with a new key
	RateLimited  Code = "rate_limited" // this try did nothing; ask again after RetryAfter, with the same key
	Unavailable  Code = "unavailable"  // the outcome is unknown; ask another node, with the same key
)

// Status returns the HTTP status that goes with c.
func (c Code) Status() int {
	switch c {
	case BadRequest:
		return http.StatusBadRequest
	case Unauthorized:
		return http.StatusUnauthorized
	case Forbidden, NotInvited, Banned:
		return http.StatusForbidden
	case NotFound:
		return http.StatusNotFound
	case Ended:
		return http.StatusGone
	case KeyReused:
		return http.StatusUnprocessableEntity
	case RateLimited:
		return http.StatusTooManyRequests
	case AtCapacity, Unavailable:
		return http.StatusServiceUnavailable
	default:
		return http.StatusConflict
	}
}

// Error is the body of every refusal.
type Error struct {
	Status int    `json:"status"`
	Code   Code   `json:"code" enum:"bad_request,unauthorized,forbidden,not_found,key_reused,ended,live,not_live,full,not_invited,banned,seated,not_seated,moved,unsafe,at_capacity,rate_limited,unavailable"`
	Reason string `json:"reason" doc:"What was refused, and what to do about it."`
	// Instead is for a caller to whom one id or key is as good as another.
	Instead string `json:"instead,omitempty" doc:"With unavailable, if an opening needs a cell that does not answer: a cell to ask, with ?cell=NAME, for a new id or under a new key."`
	// RetryAfter travels as the header of that name.
	RetryAfter time.Duration `json:"-"`
}

// CapacityRetryAfter is how long a client that was refused for lack of capacity should wait.
const CapacityRetryAfter = 5 * time.Second

// Refusal returns the refusal with that code and reason, and the usual RetryAfter.
func Refusal(code Code, format string, args ...any) *Error {
	refusal := &Error{Status: code.Status(), Code: code, Reason: fmt.Sprintf(format, args...)}
	switch code {
	case AtCapacity:
		refusal.RetryAfter = CapacityRetryAfter
	case Unavailable, RateLimited:
		refusal.RetryAfter = time.Second
	}
	return refusal
}

// AsRefusal returns the refusal in err, or nil for nil. Any other failure is Unavailable.
func AsRefusal(err error) *Error {
	if refusal, ok := errors.AsType[*Error](err); ok || err == nil {
		return refusal
	}
	return Refusal(Unavailable, "%v", err)
}

func (e *Error) Error() string { return e.Reason }

// GetStatus returns the HTTP status.
func (e *Error) GetStatus() int { return e.Status }

// CodeOf returns the code of the refusal in err. Any other failure leaves the
// outcome unknown, so it counts as Unavailable. The code of nil is empty.
func CodeOf(err error) Code {
	if err == nil {
		return ""
	}
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Code
	}
	return Unavailable
}

// passing reports whether another try could soon have a different answer.
func passing(err error) bool {
	return CodeOf(err) == Unavailable && instead(err) == "" || CodeOf(err) == RateLimited
}

func instead(err error) string {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Instead
	}
	return ""
}
