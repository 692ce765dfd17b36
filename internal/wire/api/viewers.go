package api

import (
	"context"
	"net/http"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// Policy returns what the request says of its feed.
func (r *NewRoom) Policy() feed.Policy {
	return feed.Policy{
		Private: r.Private, Retention: time.Duration(r.RetentionS) * time.Second, NoQuarantine: r.Quarantine != nil && !*r.Quarantine,
	}
}

// ViewerRequest asks for a viewer's token. The zero value is a fine request.
type ViewerRequest struct {
	User room.User `json:"user,omitzero" required:"false" doc:"Who is to watch. One who is banned from a live room is refused. The token does not name them."`
	TTLS int64     `json:"ttl_s,omitempty" minimum:"1" maximum:"604800" doc:"For how many seconds the token is good, up to a week. The default is six hours."`

	_ struct{} `nullable:"true"` // Many clients send null for no body.
}

// A ViewerToken lets one viewer watch a room and its recording.
type ViewerToken struct {
	Token   string    `json:"token" doc:"All of the feed's files are under EDGE/t/TOKEN/live/ROOM/, at any edge."`
	Expires time.Time `json:"expires"`
	Feed    string    `json:"feed" doc:"The URL to give a player: the multivariant playlist at one of the edges. It is empty while no edge is up."`
	Feeds   []string  `json:"feeds" doc:"The same at every edge."`
	Watch   string    `json:"watch" doc:"The watch page's URL, with the token."`
}

// AdmitViewer returns a token with which to watch a live or ended room. It takes the host's token, or the operator's.
func (c *Client) AdmitViewer(ctx context.Context, id room.ID, r ViewerRequest) (ViewerToken, error) {
	return call[ViewerToken](ctx, c, http.MethodPost, roomPath(id)+"/viewer-tokens", r)
}

// FeedURL returns the folder of a room's files at an edge, with its last slash. The viewer's token may be empty.
func FeedURL(edge, token string, id room.ID) string {
	if token != "" {
		edge += "/t/" + token
	}
	return edge + "/live/" + string(id) + "/"
}
