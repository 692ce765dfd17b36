package api

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// NewRestream is an RTMP destination for a room's feed.
type NewRestream struct {
	URL       string `json:"url" maxLength:"1024" doc:"Such as rtmps://live.example.com/app. It is kept secret, but for its scheme and host."`
	Key       string `json:"key,omitempty" maxLength:"1024" doc:"The stream key, which is kept secret. By default, what follows the URL's last slash."`
	Name      string `json:"name,omitempty" maxLength:"40" doc:"What the host calls it."`
	Rendition int    `json:"rendition,omitempty" minimum:"0" doc:"Which rung of the room's ladder to send. The default is 0, the best."`
}

// The states of a restream.
const (
	RestreamWaiting    = "waiting" // for the feed to begin, or for an edge
	RestreamConnecting = "connecting"
	RestreamLive       = "live"
	RestreamRetrying   = "retrying" // after its error
	RestreamEnded      = "ended"    // with its room
)

// Restream is a destination, and how its stream is going.
type Restream struct {
	ID        uint64         `json:"id" doc:"The version of the change that added it."`
	Name      string         `json:"name,omitempty"`
	Server    string         `json:"server" doc:"The scheme and the host of its URL."`
	Rendition int            `json:"rendition"`
	State     string         `json:"state" enum:"waiting,connecting,live,retrying,ended"`
	Edge      string         `json:"edge,omitempty" doc:"The node that sends it."`
	Error     *RestreamError `json:"error,omitempty" doc:"The last one. It stays when the stream is live again."`
}

// RestreamError says why a restream is not live, or was not.
type RestreamError struct {
	Code   string    `json:"code" doc:"Such as forbidden_address, unreachable, tls, refused, dropped, slow, no_edge or unavailable."`
	Reason string    `json:"reason" doc:"What went wrong, and what to do about it."`
	At     time.Time `json:"at" doc:"When it began."`
}

// RestreamList has a room's restreams, oldest first.
type RestreamList struct {
	Restreams []Restream `json:"restreams" nullable:"false"`
}

// AddRestream has a room's feed sent to an RTMP server until the room ends. It takes the host's token, or the operator's.
func (c *Client) AddRestream(ctx context.Context, id room.ID, to NewRestream) (Restream, error) {
	return call[Restream](ctx, c, http.MethodPost, roomPath(id)+"/restreams", to)
}

// Restreams returns a room's restreams. It takes the host's token, or the operator's.
func (c *Client) Restreams(ctx context.Context, id room.ID) ([]Restream, error) {
	list, err := call[RestreamList](ctx, c, http.MethodGet, roomPath(id)+"/restreams", nil)
	return list.Restreams, err
}

// RemoveRestream ends one of a room's restreams. It takes the host's token, or the operator's.
func (c *Client) RemoveRestream(ctx context.Context, id room.ID, restream uint64) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodDelete, fmt.Sprint(roomPath(id), "/restreams/", restream), nil)
}
