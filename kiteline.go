// Package kiteline is for an application's backend: a client of Kiteline's API, its tokens, and the check of its webhooks.
//
// Package [kiteline.dev/kiteline/speaker] takes a seat in a room, and [kiteline.dev/kiteline/player] reads its feed.
// docs/guides/packages.md says how to install them.
package kiteline

import (
	"context"
	"io"
	"net/http"

	"kiteline.dev/kiteline/internal/wire/api"
)

// A Client calls a service's API with one token. It is safe for concurrent use.
//
// If a control node is dead or slow, a call goes on to the next under the same idempotency key, so a change happens once.
// A refusal is an [*Error]. A list that lacks a cell is returned with a [*PartialError].
type Client struct{ api *api.Client }

// NewClient returns a client of the control nodes at some URLs. A nil hc is a copy of [http.DefaultClient] that closes dead connections.
// Any other must have no timeout, since [Client.Follow] is one long response, and for HTTP/2 should set [http.HTTP2Config.SendPingTimeout].
func NewClient(control []string, token string, hc *http.Client) (*Client, error) {
	urls, err := api.ControlURLs(control)
	if err != nil {
		return nil, err
	}
	return &Client{api.NewClient(urls, token, hc)}, nil
}

// As returns a client with another token, such as a host's.
func (c *Client) As(token string) *Client { return &Client{c.api.As(token)} }

// In returns a client whose lists, openings and changes of nodes are those of one cell.
func (c *Client) In(cell string) *Client { return &Client{c.api.In(cell)} }

// CreateRoom opens a room in a cell that has space. It takes the operator's token.
func (c *Client) CreateRoom(ctx context.Context, r NewRoom) (CreatedRoom, error) {
	return c.api.CreateRoom(ctx, r)
}

// NewRoomID returns an id for [Client.OpenRoom]. A backend that saves it first opens one room, even if it crashes in between.
func (c *Client) NewRoomID(ctx context.Context, r NewRoom) (IssuedID, error) {
	return c.api.NewRoomID(ctx, r)
}

// OpenRoom opens the room with an id from [Client.NewRoomID]. It may be repeated.
func (c *Client) OpenRoom(ctx context.Context, id RoomID, r NewRoom) (CreatedRoom, error) {
	return c.api.OpenRoom(ctx, id, r)
}

// Rooms lists the live rooms.
func (c *Client) Rooms(ctx context.Context) ([]Room, error) { return c.api.Rooms(ctx) }

// Room shows a live room, with its seats, its count of viewers and its feed's URLs.
func (c *Client) Room(ctx context.Context, id RoomID) (RoomDetail, error) { return c.api.Room(ctx, id) }

// Follow calls hear with a room's signals: first its seats, then each event once and in order, whichever nodes fail.
// It returns nil when the room ends, or the token's holder is kicked.
func (c *Client) Follow(ctx context.Context, id RoomID, hear func(Signal)) error {
	return c.api.FollowWithViewers(ctx, id, hear)
}

// SetMetadata replaces a room's metadata.
func (c *Client) SetMetadata(ctx context.Context, id RoomID, metadata string) (Event, error) {
	return c.api.SetMetadata(ctx, id, metadata)
}

// EndRoom empties a room and ends its feed. The recording stays.
func (c *Client) EndRoom(ctx context.Context, id RoomID) (Event, error) {
	return c.api.EndRoom(ctx, id)
}

// Invite names a new guest or moderator, and returns their token. To name another user takes the operator's token.
func (c *Client) Invite(ctx context.Context, id RoomID, r InvitationRequest) (Invitation, error) {
	return c.api.InviteAs(ctx, id, r)
}

// Invitations lists the invitations that stand. The change [Kick] withdraws one.
func (c *Client) Invitations(ctx context.Context, id RoomID) ([]InvitedGuest, error) {
	return c.api.Invitations(ctx, id)
}

// Ask asks the host for a seat. It takes a token of the audience.
func (c *Client) Ask(ctx context.Context, id RoomID, name string) (Invitation, error) {
	return c.api.Ask(ctx, id, name)
}

// Change kicks, mutes or bans someone, or does any other [Op], and returns its place in the room's order.
func (c *Client) Change(ctx context.Context, id RoomID, change SeatChange) (Event, error) {
	return c.api.ChangeSeat(ctx, id, change)
}

// Bans lists a room's banned users.
func (c *Client) Bans(ctx context.Context, id RoomID) ([]BannedUser, error) {
	return c.api.Bans(ctx, id)
}

// Token returns a fresh token for one of a room's speakers, or one with which a user can ask for a seat.
func (c *Client) Token(ctx context.Context, id RoomID, r TokenRequest) (string, error) {
	t, err := c.api.RequestToken(ctx, id, r)
	return t.Token, err
}

// Claim returns a token in place of one that a former host has made, for the client that has taken the seat under that name.
// It returns "" while the present token is enough. Package speaker claims by itself, so this is for a WebRTC client of your own.
func (c *Client) Claim(ctx context.Context, id RoomID, client string) (string, error) {
	claim, err := c.api.Claim(ctx, id, client)
	return claim.Token, err
}

// ViewerToken returns a token and the URLs with which one viewer can watch a private room, live or ended.
func (c *Client) ViewerToken(ctx context.Context, id RoomID, r ViewerRequest) (ViewerToken, error) {
	return c.api.AdmitViewer(ctx, id, r)
}

// Offer passes a seated speaker's SDP offer to a relay. It is for a WebRTC client of your own.
func (c *Client) Offer(ctx context.Context, id RoomID, offer Offer) (Answer, error) {
	return c.api.SendOffer(ctx, id, offer)
}

// CheckRelay returns once a relay forwards by the room's seats of a version. It is for a WebRTC client of your own that sees no CSRCs.
func (c *Client) CheckRelay(ctx context.Context, id RoomID, check RelayCheck) (CheckedRelay, error) {
	return c.api.CheckRelay(ctx, id, check)
}

// SetLayout changes how a room's feed looks.
func (c *Client) SetLayout(ctx context.Context, id RoomID, change LayoutChange) (Event, error) {
	return c.api.SetLayout(ctx, id, change)
}

// UploadImage saves a PNG, JPEG, WebP or GIF for a room's layout.
func (c *Client) UploadImage(ctx context.Context, id RoomID, data []byte) (Image, error) {
	return c.api.UploadImage(ctx, id, data)
}

// SendMessage puts a timed message for viewers into a room's feed.
func (c *Client) SendMessage(ctx context.Context, id RoomID, data string) (Event, error) {
	return c.api.SendMessage(ctx, id, data)
}

// AddRestream has a room's feed sent to an RTMP or RTMPS server.
func (c *Client) AddRestream(ctx context.Context, id RoomID, to NewRestream) (Restream, error) {
	return c.api.AddRestream(ctx, id, to)
}

// Restreams lists a room's restreams, and how each is doing.
func (c *Client) Restreams(ctx context.Context, id RoomID) ([]Restream, error) {
	return c.api.Restreams(ctx, id)
}

// RemoveRestream stops a restream.
func (c *Client) RemoveRestream(ctx context.Context, id RoomID, restream uint64) (Event, error) {
	return c.api.RemoveRestream(ctx, id, restream)
}

// StreamKey returns the RTMP URL and the key with which an encoder takes a speaker's seat.
func (c *Client) StreamKey(ctx context.Context, id RoomID, r StreamKeyRequest) (StreamKey, error) {
	return c.api.StreamKey(ctx, id, r)
}

// Recordings lists up to limit recordings, oldest first.
func (c *Client) Recordings(ctx context.Context, limit int) ([]Recording, error) {
	return c.api.Recordings(ctx, limit)
}

// DeleteRecording deletes an ended room's recording for good.
func (c *Client) DeleteRecording(ctx context.Context, id RoomID) (Deletion, error) {
	return c.api.DeleteRecording(ctx, id)
}

// Tracks lists the speakers' own saved tracks.
func (c *Client) Tracks(ctx context.Context, id RoomID) ([]Track, error) {
	return c.api.Tracks(ctx, id)
}

// OpenTrack starts to download a file that [Client.Tracks] has named.
func (c *Client) OpenTrack(ctx context.Context, id RoomID, name string) (io.ReadCloser, error) {
	return c.api.OpenTrack(ctx, id, name)
}

// Quarantine lists the files of media that could be shown neither to be on air nor to be off air. It takes the operator's token.
// Much of that media was captured under a mute or backstage, so give a file only to its own speaker.
func (c *Client) Quarantine(ctx context.Context, id RoomID) ([]Track, error) {
	return c.api.Quarantine(ctx, id)
}

// OpenQuarantined starts to download a file that [Client.Quarantine] has named.
func (c *Client) OpenQuarantined(ctx context.Context, id RoomID, name string) (io.ReadCloser, error) {
	return c.api.OpenQuarantined(ctx, id, name)
}
