package api

import (
	"context"
	"net/http"

	"kiteline.dev/kiteline/internal/room"
)

// A RelayCheck asks for proof that a relay knows who has each seat.
type RelayCheck struct {
	Relay   string `json:"relay" minLength:"1" maxLength:"64" doc:"One of the relays that signaling names."`
	Version uint64 `json:"version" doc:"The oldest version of the room that will do."`
}

// A CheckedRelay answers a [RelayCheck].
type CheckedRelay struct {
	Relay   room.Assignment `json:"relay"`
	Version uint64          `json:"version" doc:"That run of the relay now forwards by the seats of this version, or of a later one."`
}

// CheckRelay returns once a relay forwards by the room's seats of a version, or by later ones.
// A seated speaker needs it only if their WebRTC stack does not tell each packet's CSRC.
func (c *Client) CheckRelay(ctx context.Context, id room.ID, check RelayCheck) (CheckedRelay, error) {
	return call[CheckedRelay](ctx, c, http.MethodPost, roomPath(id)+"/relay-checks", check)
}
