package node

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/room"
)

// seatsRoute is where a relay or a mixer takes a room's seats from another node, in case it has lost the ledger.
const seatsRoute = "/seats"

// sentSeats are a room's seats as the ledger had them at Rev, for the holder of an assignment.
type sentSeats struct {
	Via   string          `json:"via"`
	To    room.Assignment `json:"to"`
	Room  room.ID         `json:"room"`
	Seats room.Seats      `json:"seats"`
	Rev   int64           `json:"rev"`
}

// SendSeats sends a room's seats to the holder of an assignment, by way of the node called via, which may be that one.
// It returns nil once the holder has them or later ones, or has restarted.
func (n *Node) SendSeats(ctx context.Context, via string, to room.Assignment, r *ledger.Room) error {
	return n.put(ctx, via, seatsRoute, sentSeats{via, to, r.ID, r.Seats, r.SeatsRev})
}

// put sends a message to a route of the node called via. It outlives ctx, since a request that is abandoned costs its connection.
func (n *Node) put(ctx context.Context, via, route string, message any) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commitlog.Patience) // A dead node is silent.
	defer cancel()
	peer, known := n.Mirror.Node(via)
	if !known {
		return fmt.Errorf("there is no node %q", via)
	}
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, "https://"+peer.Addr+route, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header["Idempotency-Key"] = nil // This lets the transport go on past idle connections that are dead.
	res, err := n.Mesh.Spilling.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%s answers %s", via, res.Status)
	}
	return nil
}

func (n *Node) takeSeats(w http.ResponseWriter, r *http.Request) {
	var sent sentSeats
	err := json.NewDecoder(r.Body).Decode(&sent)
	switch self := n.registered.Load(); {
	case err != nil:
	case sent.Via != n.Name:
		err = fmt.Errorf("this is %s, not %s", n.Name, sent.Via)
	case sent.To.Node != n.Name:
		err = n.SendSeats(r.Context(), sent.To.Node, sent.To, &ledger.Room{ID: sent.Room, Seats: sent.Seats, SeatsRev: sent.Rev})
	case self != nil && self.Run == sent.To.Run:
		err = n.reseat(r.Context(), &sent)
	}
	answerPut(w, err)
}

func answerPut(w http.ResponseWriter, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (n *Node) reseat(ctx context.Context, sent *sentSeats) (err error) {
	if !n.Mirror.Reseat(sent.Room, sent.Seats, sent.Rev) {
		err = n.Mirror.WaitFor(ctx, sent.Rev) // Only the ledger can give us a room.
	}
	if err != nil || n.EnforceSeats == nil {
		return err
	}
	return n.EnforceSeats(ctx, sent.Room)
}
