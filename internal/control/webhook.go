package control

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mesh"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// hookInterval is how often the rooms that are behind are looked at.
	hookInterval = 100 * time.Millisecond
	hookPatience = 5 * time.Second
	// A room whose delivery failed waits minHookWait, and twice as long each time
	// up to maxHookWait.
	minHookWait = 250 * time.Millisecond
	maxHookWait = 30 * time.Second
)

const webhookPurpose = "webhooks"

// WebhookSecret returns the secret with which a receiver checks deliveries, in
// the form that libraries for Standard Webhooks take.
func WebhookSecret(secret mesh.Secret) string {
	return "whsec_" + base64.StdEncoding.EncodeToString(secret.Key(webhookPurpose))
}

// A webhook tells the operator's server of each room's events, in order and at
// least once.
//
// It has no queue. The events are in the room's history, and the ledger holds how
// far the receiver has accepted them, so whichever control node is first carries
// on where the last one stopped.
type webhook struct {
	*server
	client *http.Client
	behind map[room.ID]retry // The rooms that may have something to tell.
}

type retry struct {
	at   time.Time
	wait time.Duration
}

func (s *server) callWebhook(ctx context.Context) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost = ledger.RoomsPerTxn
	// A redirect would turn the POST into a GET, whose success would mean nothing.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	w := &webhook{s, &http.Client{Transport: transport, Timeout: hookPatience, CheckRedirect: stay}, map[room.ID]retry{}}
	changes := s.mirror.Subscribe()
	defer changes.Close()
	for tick := time.Tick(hookInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		for _, id := range changes.Take().Rooms {
			if _, live := s.mirror.Room(id); !live {
				delete(w.behind, id)
			} else if _, known := w.behind[id]; !known {
				w.behind[id] = retry{}
			}
		}
		s.cell.open()
		first := s.cell.first(s.name)
		s.cell.close()
		if first {
			w.catchUp(ctx)
		}
	}
}

// catchUp tries once for each room that is due, a batch at a time.
func (w *webhook) catchUp(ctx context.Context) {
	var due []room.ID
	for id, r := range w.behind {
		if time.Now().After(r.at) {
			due = append(due, id)
		}
	}
	for batch := range slices.Chunk(due, ledger.RoomsPerTxn) {
		for _, id := range batch {
			wait := min(max(2*w.behind[id].wait, minHookWait), maxHookWait)
			w.behind[id] = retry{time.Now().Add(wait), wait}
		}
		if err := w.tell(ctx, batch); err != nil {
			slog.Warn("the webhook is behind, and will be tried again", "err", err)
			return
		}
	}
}

// tell delivers what is new in each room, and forgets those that are up to date.
func (w *webhook) tell(ctx context.Context, ids []room.ID) (err error) {
	told, err := ledger.ReadTold(ctx, w.ledger, ids)
	if err != nil {
		return err
	}
	rooms, errs := make([]ledger.Room, len(ids)), make([]error, len(ids))
	var wg sync.WaitGroup
	for i, id := range ids {
		var live bool
		if rooms[i], live = w.mirror.Room(id); !live || told[i].Rev != 0 && told[i].Version >= rooms[i].Seats.Version {
			delete(w.behind, id)
			continue
		}
		wg.Go(func() { errs[i] = w.deliver(ctx, rooms[i], told[i]) })
	}
	wg.Wait()

	var accepted []ledger.Txn
	for i, id := range ids {
		if _, tried := w.behind[id]; tried && errs[i] == nil {
			// The room stays behind until the next read shows that this was recorded.
			accepted, w.behind[id] = append(accepted, ledger.Tell(id, told[i], rooms[i].Seats.Version)), retry{}
		}
	}
	if len(accepted) > 0 {
		_, _, err = ledger.DoEach(ctx, w.ledger, accepted)
	}
	return cmp.Or(append(errs, err)...)
}

func (w *webhook) deliver(ctx context.Context, r ledger.Room, told ledger.Told) error {
	d := api.Delivery{Room: describe(r), Opened: told.Rev == 0}
	var remembered bool
	if d.Events, remembered = r.Seats.EventsAfter(told.Version); !remembered {
		d.State = new(r.Seats.Public())
	}
	body, _ := json.Marshal(d) // A Delivery always encodes.
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, w.config.Webhook, bytes.NewReader(body))
	if err != nil {
		return err
	}
	w.sign(req.Header, fmt.Sprintf("%s-%d", r.ID, r.Seats.Version), body)
	res, err := w.client.Do(req)
	if err == nil {
		_, _ = io.CopyN(io.Discard, res.Body, 4<<10) // A body that is read lets the connection be used again.
		res.Body.Close()
		if res.StatusCode/100 != 2 {
			err = fmt.Errorf("the receiver answered %s", res.Status)
		}
	}
	w.metrics.hooks.WithLabelValues(strconv.FormatBool(err == nil)).Inc()
	if err != nil {
		return fmt.Errorf("tell the webhook of room %s: %w", r.ID, err)
	}
	return nil
}

// sign adds the headers of Standard Webhooks, with a signature for each line of
// the cell's secret.
func (w *webhook) sign(h http.Header, id string, body []byte) {
	sent := strconv.FormatInt(w.clock.Now().UTC().Unix(), 10)
	var signatures []string
	for _, secret := range w.secret.All() {
		mac := hmac.New(sha256.New, secret.Key(webhookPurpose))
		fmt.Fprintf(mac, "%s.%s.%s", id, sent, body)
		signatures = append(signatures, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	}
	h.Set("Content-Type", "application/json")
	h.Set("Webhook-Id", id)
	h.Set("Webhook-Timestamp", sent)
	h.Set("Webhook-Signature", strings.Join(signatures, " "))
}
