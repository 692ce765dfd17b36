package api

import (
	"context"
	"net/http"

	"kiteline.dev/kiteline/internal/room"
)

// InvitationRequest says who a new guest is. The zero value invites someone anonymous.
type InvitationRequest struct {
	User      room.User `json:"user,omitzero" required:"false" doc:"Who the guest is to the application. A host can name only their own user."`
	Moderator bool      `json:"moderator,omitempty" doc:"Make the guest a moderator. They need not take a seat."`
	Backstage bool      `json:"backstage,omitempty" doc:"The guest begins backstage."`

	_ struct{} `nullable:"true"` // Many clients send null for no body.
}

// RoomChange replaces a room's metadata.
type RoomChange struct {
	Metadata string `json:"metadata" doc:"The application's own text, of at most 4,096 bytes. Empty text removes it."`
}

// A BannedUser is kept out of a room.
type BannedUser struct {
	User     room.User `json:"user" doc:"It has only the id."`
	Name     string    `json:"name,omitempty" doc:"What the room called them when they were banned, if it knew them then."`
	Version  uint64    `json:"version" doc:"That of the latest change that banned them."`
	Operator bool      `json:"operator,omitempty" doc:"Only the operator can lift this."`
}

// BanList has a room's bans, oldest first.
type BanList struct {
	Bans []BannedUser `json:"bans"`
}

// InviteAs names a new guest, as the request describes them. It takes the host's token, or the operator's.
func (c *Client) InviteAs(ctx context.Context, id room.ID, r InvitationRequest) (Invitation, error) {
	return call[Invitation](ctx, c, http.MethodPost, roomPath(id)+"/invitations", r)
}

// UserToken returns an audience token for one user, with which they can ask for a seat. It takes the operator's token.
func (c *Client) UserToken(ctx context.Context, id room.ID, user room.User) (Token, error) {
	return c.RequestToken(ctx, id, TokenRequest{User: user})
}

// ChangeUser bans, unbans or demotes the user with that id.
func (c *Client) ChangeUser(ctx context.Context, id room.ID, op room.Op, user string) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodPost, roomPath(id)+"/changes", SeatChange{Op: op, User: user})
}

// Bans lists a room's bans. It takes the token of its host or of a moderator, or the operator's.
func (c *Client) Bans(ctx context.Context, id room.ID) ([]BannedUser, error) {
	list, err := call[BanList](ctx, c, http.MethodGet, roomPath(id)+"/bans", nil)
	return list.Bans, err
}

// SetMetadata replaces a room's metadata. It takes the host's token, or the operator's.
func (c *Client) SetMetadata(ctx context.Context, id room.ID, metadata string) (room.Event, error) {
	return call[room.Event](ctx, c, http.MethodPatch, roomPath(id), RoomChange{metadata})
}
