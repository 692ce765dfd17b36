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
	Operator  bool           `json:"operator,omitempty" doc:"The operator added it. Any other restream stops at a hand-over."`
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

// StreamKeyRequest asks for the key with which an RTMP encoder takes a seat.
type StreamKeyRequest struct {
	Speaker    room.Speaker `json:"speaker,omitempty" doc:"The host, which is the default, or a guest who is invited."`
	Name       string       `json:"name,omitempty" maxLength:"40" doc:"What to call the speaker, if their user has no name."`
	TTLS       int64        `json:"ttl_s,omitempty" minimum:"1" maximum:"604800" doc:"For how many seconds the key can begin a stream. The default is a day."`
	EncodingMS *int64       `json:"encoding_ms,omitempty" minimum:"0" maximum:"10000" doc:"The longest that the encoder's media takes from its capture to the edge; 3000 by default. It goes on air that long after an unmute."`
}

// StreamKey is what an encoder's settings need.
type StreamKey struct {
	URL     string       `json:"url" doc:"The server."`
	URLs    []string     `json:"urls" doc:"Every edge's, with url first. Any of them takes the key."`
	Key     string       `json:"key" doc:"It can take that one speaker's seat, and do nothing else."`
	Speaker room.Speaker `json:"speaker"`
	Expires time.Time    `json:"expires"`
}

// StreamKey returns the settings with which an RTMP encoder takes a seat. It takes the host's token, or the operator's.
func (c *Client) StreamKey(ctx context.Context, id room.ID, ask StreamKeyRequest) (StreamKey, error) {
	return call[StreamKey](ctx, c, http.MethodPost, roomPath(id)+"/stream-keys", ask)
}

// ChangeSeat is like Change, with all of a change's fields.
func (c *Client) ChangeSeat(ctx context.Context, id room.ID, change SeatChange) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodPost, roomPath(id)+"/changes", change)
}
