package trunk

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"kiteline.dev/kiteline/internal/fetch"
	"kiteline.dev/kiteline/internal/room"
)

// OccupantPath is where a relay says, on the mesh, which connection a speaker has to it.
const OccupantPath = "/relay/occupant"

// Occupant returns the [Offer.Key] of the speaker's connection to the relay at the mesh address addr,
// or "" if that hears none. A dead relay is silent, so ctx needs a deadline.
func Occupant(ctx context.Context, client *http.Client, addr string, id room.ID, who room.Speaker) (string, error) {
	key, err := fetch.Get(ctx, client, fmt.Sprintf("https://%s%s?room=%s&speaker=%d", addr, OccupantPath, id, who))
	if err != nil {
		return "", fmt.Errorf("ask the relay of room %s who is connected in a seat: %w", id, err)
	}
	return string(key), nil
}

// OccupantHandler serves [OccupantPath] with what occupant returns.
func OccupantHandler(occupant func(context.Context, room.ID, room.Speaker) (string, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, _ := strconv.ParseUint(r.FormValue("speaker"), 10, 32) // A bad number is [room.Nobody], who has no seat.
		key, err := occupant(r.Context(), room.ID(r.FormValue("room")), room.Speaker(who))
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(w, key) // If control has gone, the encoder asks again.
	})
}
