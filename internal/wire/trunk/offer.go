package trunk

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// OfferPath is where a relay takes offers on the mesh.
const OfferPath = "/relay/offers"

// An offer's SDP is the request's body, and the rest of it is JSON in this header. To escape
// and unescape the SDP as JSON would cost more than to parse it.
const offerHeader = "Kiteline-Offer"

// maxOffer bounds a request and its answer.
const maxOffer = 1 << 20

// An Offer is a seated speaker's request for a connection to one relay. Control
// has checked who they are; the relay checks the seat.
type Offer struct {
	Room    room.ID      `json:"room"`
	Speaker room.Speaker `json:"speaker"`
	// Key is the same if the offer comes again, through another control node.
	Key string `json:"key"`
	// Client is a random id, the same in all the offers of one tab or device. Age is how long that client has had the seat.
	// If two clients use one seat, the one that came later keeps it.
	Client string        `json:"client,omitempty"`
	Age    time.Duration `json:"age,omitempty"`
	// Encoding is the longest that the speaker may take to encode a frame of video.
	Encoding time.Duration `json:"encoding,omitempty"`
	// Muxed says that their audio waits for that video.
	Muxed bool `json:"muxed,omitempty"`
	// Takeovers is the Count of the seat's [room.Takeover]. A relay closes a seat's connections when it learns of a takeover,
	// so it must have seen this many before it answers. Otherwise an earlier takeover would close the new connection.
	Takeovers uint64 `json:"takeovers,omitempty"`
	// Run is that of the relay for which control has judged the offer. Its next process has the same address. An older build sends none.
	Run uint64 `json:"run,omitempty"`
	// Revision is the ledger's revision at which control read the seat and the placement, and Since is the seat's [room.Seat.Since].
	// A relay whose mirror lacks the room, or has an older state of the seat, first waits for the mirror to reach Revision.
	Revision int64  `json:"revision"`
	Since    uint64 `json:"since"`
	SDP      string `json:"-"`
}

// Why a relay refuses an offer. Any other error is worth another try.
var (
	ErrBadOffer  = errors.New("the offer cannot be used")
	ErrNotSeated = room.ErrNotSeated
	ErrNotHere   = errors.New("this relay does not carry the room; read its placement again")
	ErrBusy      = errors.New("the relay has too many connections to set up; try again shortly")
	ErrReplaced  = errors.New("the seat is now used from another device or window")
	ErrKeyReused = errors.New("that idempotency key was used for another offer; use a new one")
	// ErrTooManyOffers is the speaker's own doing, where ErrBusy is not.
	ErrTooManyOffers = errors.New("this speaker has made too many offers; wait a second before the next")
)

var refusals = map[int]error{
	http.StatusBadRequest:          ErrBadOffer,
	http.StatusForbidden:           ErrNotSeated,
	http.StatusMisdirectedRequest:  ErrNotHere,
	http.StatusTooManyRequests:     ErrBusy,
	http.StatusUnprocessableEntity: ErrKeyReused,
	http.StatusGone:                ErrReplaced,
	http.StatusConflict:            ErrTooManyOffers,
}

// Send passes the offer to the relay at the mesh address addr, and returns its
// SDP answer. A dead relay is silent, so ctx needs a deadline.
func (o Offer) Send(ctx context.Context, client *http.Client, addr string) (string, error) {
	header, err := json.Marshal(o)
	if err != nil {
		return "", err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+OfferPath, strings.NewReader(o.SDP))
	if err != nil {
		return "", err
	}
	req.Header.Set(offerHeader, string(header))
	// After a relay's restart, every idle connection to it is dead, and each would fail one offer. net/http retries a POST
	// on the next connection if it has this header. A nil value counts, and is not sent.
	req.Header["Idempotency-Key"] = nil
	resp, err := client.Do(req)
	if err != nil {
		return "", fmt.Errorf("pass an offer for room %s to its relay: %w", o.Room, err)
	}
	defer resp.Body.Close()
	answer, err := readText(resp.Body, resp.ContentLength)
	if err != nil {
		return "", fmt.Errorf("read the relay's answer for room %s: %w", o.Room, err)
	}
	if resp.StatusCode == http.StatusOK {
		return answer, nil
	}
	reason := strings.TrimSpace(answer)
	if refusal, ok := refusals[resp.StatusCode]; ok {
		return "", fmt.Errorf("%w%s", refusal, strings.TrimPrefix(reason, refusal.Error()))
	}
	return "", fmt.Errorf("the relay at %s failed an offer for room %s: %s", addr, o.Room, reason)
}

// OfferHandler serves OfferPath with answer, whose refusals wrap the errors above.
func OfferHandler(answer func(context.Context, Offer) (string, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var o Offer
		var err error
		o.SDP, err = readText(r.Body, r.ContentLength)
		if err = cmp.Or(err, json.Unmarshal([]byte(r.Header.Get(offerHeader)), &o)); err != nil {
			http.Error(w, fmt.Sprintf("%v: %v", ErrBadOffer, err), http.StatusBadRequest)
			return
		}
		sdp, err := answer(r.Context(), o)
		if err == nil {
			w.Header().Set("Content-Type", "application/sdp")
			w.Header().Set("Content-Length", strconv.Itoa(len(sdp)))
			_, _ = io.WriteString(w, sdp) // if control has gone, the connection expires unused
			return
		}
		status := http.StatusServiceUnavailable
		for code, refusal := range refusals {
			if errors.Is(err, refusal) {
				status = code
			}
		}
		http.Error(w, err.Error(), status)
	})
}

// readText reads a body of a known length. Both ends of this protocol always give one.
func readText(body io.Reader, length int64) (string, error) {
	if length < 0 || length > maxOffer {
		return "", fmt.Errorf("the body must have a length of at most %d bytes, not %d", maxOffer, length)
	}
	text := make([]byte, length)
	_, err := io.ReadFull(body, text)
	return string(text), err
}
