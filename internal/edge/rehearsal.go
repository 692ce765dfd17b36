package edge

import (
	"encoding/json"
	"errors"
	"net/http"

	"kiteline.dev/kiteline/internal/wire/api"
)

var errNotLive = errors.New("the show has not started yet; ask again in a second")

// rehearses reports whether a view, which may be nil, is of a room that has yet to go live. Only a fresh read may say so to a viewer.
func (v *view) rehearses() bool { return v != nil && v.Rehearsal && v.Next == 0 && !v.Ended }

// notLive is the one refusal that a cache may keep, for a second: a crowd may wait for a long time, and all of it polls.
func notLive() answer {
	body, _ := json.Marshal(api.Refusal(api.NotLive, "%v", errNotLive)) // It has only text and numbers.
	a := newAnswer("application/json", briefly, append(body, '\n'))
	a.status = http.StatusConflict
	return a
}
