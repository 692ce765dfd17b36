package trunk

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// OccupantPath is where a relay says, on the mesh, which connection a speaker has to it.
const OccupantPath = "/relay/occupant"

// Occupant returns the [Offer.Key] of the speaker's connection to the relay at the mesh address addr,
// or "" if that hears none. A dead relay is silent, so ctx needs a deadline.
func Occupant(ctx context.Context, client *http.Client, addr string, id room.ID, who room.Speaker) (string, error) {
	return askOfSeat(ctx, client, addr+OccupantPath, id, who)
}

// LastClientPath is where a relay says, on the mesh, which client has last connected in a speaker's seat.
const LastClientPath = "/relay/last-client"

// NamelessClient stands for a client whose offer gave no name. It is longer than any name.
const NamelessClient = "a client that has given no name in its offer, and is no WHIP session either"

// LastClient returns the [Offer.Client] of the last connection that the speaker has had to a relay, or for a WHIP session its
// [Offer.Key]. It returns "" if they have had none.
func LastClient(ctx context.Context, client *http.Client, addr string, id room.ID, who room.Speaker) (string, error) {
	return askOfSeat(ctx, client, addr+LastClientPath, id, who)
}

func askOfSeat(ctx context.Context, client *http.Client, endpoint string, id room.ID, who room.Speaker) (string, error) {
	key, err := fetch.Get(ctx, client, fmt.Sprintf("https://%s?room=%s&speaker=%d", endpoint, id, who))
	if err != nil {
		return "", fmt.Errorf("ask the relay of room %s who is connected in a seat: %w", id, err)
	}
	return string(key), nil
}

// OccupantHandler serves [OccupantPath] or [LastClientPath] with what occupant returns.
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

// ClaimPath is where a relay takes the claims of a room's other relay on the mesh.
const ClaimPath = "/relay/claims"

// A Claim says which client sends to a relay from a seat, and since when that has had the seat. See [Offer.Client].
type Claim struct {
	Room    room.ID      `json:"room"`
	Speaker room.Speaker `json:"speaker"`
	Client  string       `json:"client"`
	Began   clock.Time   `json:"began"`
}

// Send tells the relay at the mesh address addr. It returns that relay's claim if its client is the younger, and otherwise an empty one.
func (c Claim) Send(ctx context.Context, client *http.Client, addr string) (theirs Claim, _ error) {
	body, err := json.Marshal(c)
	if err != nil {
		return theirs, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+ClaimPath, bytes.NewReader(body))
	if err != nil {
		return theirs, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return theirs, err
	}
	defer resp.Body.Close()
	err = json.NewDecoder(resp.Body).Decode(&theirs) // A refusal is no JSON.
	return theirs, err
}

// ClaimHandler serves [ClaimPath] with what weigh returns.
func ClaimHandler(weigh func(context.Context, Claim) (Claim, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var c Claim
		err := json.NewDecoder(r.Body).Decode(&c)
		if err == nil {
			c, err = weigh(r.Context(), c)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_ = json.NewEncoder(w).Encode(c) // If the other relay has gone, so has its client's connection.
	})
}
