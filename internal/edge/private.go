package edge

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A private feed is guarded in two steps (journal/private-rooms.md). The edge that a viewer asks checks their token and
// the room's bans, and turns the request into a pass. The room's cell, which has the head, gives no view of a private one
// to a pass without a token. Whatever answers a viewer gets its first view from [hls.known] or [hls.fresh].

var errPrivate = errors.New("this room is private; watch it at the URL that comes with a viewer's token")

// A pass is what a request has shown in order to read a room.
type pass struct {
	room     room.ID
	hasToken bool      // a valid one
	expires  time.Time // of the token, unless another cell's edge has checked it
}

// admit checks the token of a request for a room, if it has one.
func (s *hls) admit(ctx context.Context, id room.ID, text string) (pass, error) {
	if text == "" {
		return pass{room: id}, nil
	}
	expires, err := s.keys.Check(text, id, s.heads.now().UTC())
	if err != nil {
		return pass{}, err
	}
	banned, err := s.bannedFrom(ctx, id)
	if s.keys.NamesAny(text, id, banned) {
		err = room.ErrBanned
	}
	return pass{id, err == nil, expires}, err
}

func (p pass) barredFrom(v *view) bool { return v != nil && v.Private && !p.hasToken }

// known is [heads.known] for a viewer. One who is barred, or early, gets nil, and then the reason from fresh.
func (s *hls) known(p pass) *view {
	if v := s.heads.known(p.room); !p.barredFrom(v) && !v.rehearses() {
		return v
	}
	return nil
}

// fresh is [heads.fresh] for a viewer.
func (s *hls) fresh(ctx context.Context, p pass) (*view, error) {
	if p.barredFrom(s.heads.known(p.room)) { // A room stays private, so that takes no read.
		return nil, errPrivate
	}
	v, err := s.heads.fresh(ctx, p.room)
	if p.barredFrom(v) {
		return nil, errPrivate
	} else if v.rehearses() {
		return nil, errNotLive
	}
	return v, err
}

// The folders under which an edge asks another cell for a feed. An edge of a build that knows no tokens asks only under the first.
const (
	publicFolder   = "/live/"
	admittedFolder = "/admitted/"
)

// meshPath returns the path of a file at the edges of the room's cell.
func (p pass) meshPath(file string) string {
	if p.hasToken {
		return admittedFolder + string(p.room) + "/" + file
	}
	return publicFolder + string(p.room) + "/" + file
}

// privateLife is the longest that a cache keeps a file under a token, and so how much later a ban binds behind it.
// It outlasts three segments and a failover, after which a cache still reports a segment's hits (see hitsHeader).
const privateLife = 10 * time.Second

// limitCaching returns the Cache-Control for an answer to a pass. It lets no cache keep the answer past the token in its URL.
func (s *hls) limitCaching(p pass, caching string) string {
	if p.expires.IsZero() || caching == never || caching == refusedForNow || caching == personal {
		return caching
	}
	switch left := p.expires.Sub(s.heads.now().UTC()); {
	case left < time.Second:
		return never
	case caching == forever:
		return "public, must-revalidate, max-age=" + strconv.Itoa(int(min(left, privateLife)/time.Second))
	}
	return caching
}

func isUnauthorized(err error) bool {
	reasons := []error{errPrivate, token.ErrNotForRoom, token.ErrExpired, room.ErrBanned}
	return slices.ContainsFunc(reasons, func(reason error) bool { return errors.Is(err, reason) })
}

// unauthorized refuses as the API does.
func unauthorized(err error) answer {
	body, _ := json.Marshal(api.Refusal(api.Unauthorized, "%v", err)) // It has only text and numbers.
	a := newAnswer("application/json", refusedForNow, append(body, '\n'))
	a.status = http.StatusUnauthorized
	return a
}
