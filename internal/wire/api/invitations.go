package api

import (
	"context"
	"net/http"

	"kiteline.dev/kiteline/internal/room"
)

// EncoderClient begins the name of a client that only sends media, and so cannot moderate or host. See [SeatChange.Client].
const EncoderClient = "encoder-"

// An InvitedGuest has a seat, or may take one. A kick withdraws the invitation.
type InvitedGuest struct {
	Speaker   room.Speaker `json:"speaker"`
	Name      string       `json:"name,omitempty" doc:"The last name that they had in the room, or their user's. Absent if they have had none."`
	User      room.User    `json:"user,omitzero" required:"false" doc:"Without metadata."`
	Seated    bool         `json:"seated,omitempty"`
	Moderator bool         `json:"moderator,omitempty"`
	Encoder   bool         `json:"encoder,omitempty" doc:"The last client to join in their seat is an RTMP or WHIP encoder."`
}

// InvitationList has the invitations that stand in a room, oldest first. The host needs none, and is not listed.
type InvitationList struct {
	Invitations []InvitedGuest `json:"invitations"`
}

// Invitations lists the invitations that stand. It takes the token of the room's host or of a moderator, or the operator's.
func (c *Client) Invitations(ctx context.Context, id room.ID) ([]InvitedGuest, error) {
	list, err := call[InvitationList](ctx, c, http.MethodGet, roomPath(id)+"/invitations", nil)
	return list.Invitations, err
}
