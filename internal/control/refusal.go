package control

import (
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/layout/art"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func refuse(code api.Code, format string, args ...any) *api.Error {
	return api.Refusal(code, format, args...)
}

// codes says how the refusals of a room's seats and of its relays reach a client.
var codes = []struct {
	err  error
	code api.Code
}{
	{room.ErrEnded, api.Ended},
	{room.ErrFull, api.Full},
	{room.ErrNotInvited, api.NotInvited},
	{room.ErrSeated, api.Seated},
	{room.ErrNotSeated, api.NotSeated},
	{room.ErrNoSecret, api.NotSeated},
	{room.ErrForbidden, api.Forbidden},
	{room.ErrKickHost, api.Forbidden},
	{room.ErrNotOwn, api.Forbidden},
	{room.ErrUsersOwn, api.Forbidden},
	{room.ErrAnotherUser, api.Forbidden},
	{room.ErrOwnMute, api.Forbidden},
	{room.ErrHostsMute, api.Forbidden},
	{room.ErrOperatorsMute, api.Forbidden},
	{room.ErrWaiting, api.Forbidden},
	{room.ErrNotAsking, api.NotSeated},
	{room.ErrQueueFull, api.Full},
	{room.ErrInvitations, api.Full},
	{room.ErrBanned, api.Banned},
	{room.ErrProtected, api.Forbidden},
	{room.ErrIsHost, api.Forbidden},
	{room.ErrBanHost, api.Forbidden},
	{room.ErrOperatorsBan, api.Forbidden},
	{room.ErrFixedName, api.Forbidden},
	{room.ErrNameTaken, api.Forbidden},
	{room.ErrModerators, api.Full},
	{room.ErrBans, api.Full},
	{ledger.ErrTooManyImages, api.Full},
	{room.ErrPerUser, api.Full},
	{room.ErrAnonymous, api.BadRequest},
	{room.ErrBadUser, api.BadRequest},
	{room.ErrBadMetadata, api.BadRequest},
	{errReplaced, api.NotSeated},
	{room.ErrBadName, api.BadRequest},
	{room.ErrBadLayout, api.BadRequest},
	{room.ErrRestreams, api.Full},
	{room.ErrNoRestream, noRestream},
	{room.ErrBadMessage, api.BadRequest},
	{art.ErrBadImage, api.BadRequest},
	{ledger.ErrRecording, api.Live},
	{trunk.ErrBadOffer, api.BadRequest},
	{trunk.ErrReplaced, api.Seated},
	{trunk.ErrKeyReused, api.KeyReused},
	{trunk.ErrNotHere, api.Moved},
	{trunk.ErrTooManyOffers, api.RateLimited},
}

// refusalOf returns the refusal that err stands for in a room, or nil for nil.
func refusalOf(id room.ID, err error) *api.Error {
	if err == nil {
		return nil
	}
	for _, known := range codes {
		if errors.Is(err, known.err) {
			return refuse(known.code, "room %s: %v", id, err)
		}
	}
	return refuse(api.Unavailable, "room %s: %v", id, err)
}

// reply turns a refusal into a handler's error.
func reply(refusal *api.Error) error { return huma.ErrorWithHeaders(refusal, headersOf(refusal)) }

func headersOf(refusal *api.Error) http.Header {
	switch {
	case refusal.Code == api.Unauthorized:
		return http.Header{"WWW-Authenticate": {"Bearer"}}
	case refusal.RetryAfter > 0:
		return http.Header{"Retry-After": {strconv.Itoa(int(refusal.RetryAfter.Seconds()))}}
	}
	return http.Header{}
}

// What huma refuses by itself, such as broken JSON, has the form of our refusals.
// It offers only a global for that.
func init() {
	huma.NewError = func(status int, message string, details ...error) huma.StatusError {
		reasons := []string{message}
		for _, err := range details {
			if detail, ok := errors.AsType[*huma.ErrorDetail](err); ok {
				// The detail's own text would echo the whole value back.
				reasons = append(reasons, detail.Location+": "+detail.Message)
			} else if err != nil {
				reasons = append(reasons, err.Error())
			}
		}
		// A body of many unknown fields would otherwise get an answer many times its size.
		refusal := refuse(api.BadRequest, "%.1000s", strings.Join(reasons, "; "))
		if status >= http.StatusInternalServerError {
			refusal.Code = api.Unavailable
		}
		if status != http.StatusUnprocessableEntity {
			refusal.Status = status
		}
		return refusal
	}
}
