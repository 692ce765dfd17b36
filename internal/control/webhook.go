package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// deliveryInterval is how often the rooms with undelivered events are looked at.
	deliveryInterval = 100 * time.Millisecond
	// recordWithin is for how long a delivery goes on starting POSTs. The other nodes see progress only once it is recorded.
	recordWithin = 2 * time.Second
	// maxDeliveryBackoff is the ceiling of the backoff after a room's delivery has failed.
	maxDeliveryBackoff = 30 * time.Second
	// recordedInterval is how often an ended room's head is read, until its feed has ended too.
	recordedInterval = 500 * time.Millisecond
	// deliveriesPerTick paces the starts of deliveries. Those in flight are bounded by the rooms: each has at most one, which
	// keeps its events in order. Under any lower bound, rooms whose posts hang would take the places of the others.
	deliveriesPerTick = 3 * ledger.RoomsPerTxn
)

// A webhook tells the operator's server of each room's events, in order and at
// least once.
//
// The ledger holds each event until the receiver has accepted it, so whichever control
// node is first carries on where the last one stopped. The others deliver what it leaves
// undelivered. Every node posts an event only once the one before has been accepted, so a
// post that comes late has an id that the receiver knows.
type webhook struct {
	*server
	client *http.Client
	// pausedUntil is the end of the wait that the receiver has asked for.
	pausedUntil atomic.Pointer[time.Time]
	behind      map[room.ID]backoff // The rooms that may have something to tell.

	inFlight map[room.ID]bool
	done     chan delivery
	finished []delivery // Those that have come from done since the last tick.
}

// A delivery is the outcome of one room's POSTs to the receiver.
type delivery struct {
	room    room.ID
	record  *ledger.Txn // Records those that the receiver accepted, if it accepted any.
	version uint64      // How far the receiver has then been told.
	err     error
}

// A backoff is when a room's next delivery may start, and how many in a row have failed.
type backoff struct {
	at       time.Time
	failures int
	// stalled is how far the room had been told when a node that is not first found it behind, at stalledAt.
	stalled   ledger.Told
	stalledAt time.Time
}

func (s *server) newWebhook() *webhook {
	transport := api.WithPings(http.DefaultTransport.(*http.Transport))
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = deliveriesPerTick, deliveriesPerTick
	// A redirect would turn the POST into a GET, whose success would mean nothing.
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &webhook{
		server: s, client: &http.Client{Transport: transport, Timeout: s.config.WebhookTimeout, CheckRedirect: stay},
		behind: map[room.ID]backoff{}, inFlight: map[room.ID]bool{}, done: make(chan delivery),
	}
}

// standInAfter is how long the other nodes leave a room to the first, which may be unable to reach the receiver.
func (w *webhook) standInAfter() time.Duration { return w.config.WebhookTimeout + 2*recordWithin }

func (s *server) isFirst() bool {
	s.cell.Open()
	defer s.cell.Close()
	return s.cell.IsFirst(s.name)
}

func (s *server) callWebhook(ctx context.Context) {
	w := s.newWebhook()
	go w.tellOfProblems(ctx)
	go s.saveUnsent(ctx)
	changes := s.mirror.Subscribe()
	defer changes.Close()
	for tick := time.Tick(deliveryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case d := <-w.done:
			w.finished = append(w.finished, d)
			continue
		case <-tick:
		}
		for _, id := range changes.Take().Rooms {
			if _, live := s.mirror.Room(id); !live {
				delete(w.behind, id)
			} else if _, known := w.behind[id]; !known {
				w.behind[id] = backoff{}
			}
		}
		if err := cmp.Or(w.finish(ctx), w.start(ctx, s.isFirst())); err != nil {
			slog.Warn("the webhook is behind, and will be tried again", "err", err)
		}
	}
}

// checkTold refuses while the webhook has yet to accept an event of the rooms in the mirror, or of a recovery.
func (s *server) checkTold(ctx context.Context) *api.Error {
	if s.config.Webhook == "" {
		return nil
	}
	unsentEnds, err := ledger.WebhookOutbox(ctx, s.ledger)
	if err != nil {
		return api.AsRefusal(err)
	}
	behind := len(unsentEnds)
	for _, r := range s.mirror.Rooms() {
		told, err := ledger.ReadTold(ctx, s.ledger, []room.ID{r.ID})
		heads, headsErr := s.endedHeads(ctx, []room.ID{r.ID})
		if err = cmp.Or(err, headsErr); err != nil {
			return api.AsRefusal(err)
		}
		if told[0].Version < r.Seats.Version || heads[r.ID].Ended && told[0].Version == r.Seats.Version {
			behind++
		}
	}
	if behind > 0 {
		return refuse(api.Unavailable, "cell %s has yet to tell the webhook of %d rooms; "+
			"see that its receiver is up, and ask again, or give their events up with --force", s.cells.Name(), behind)
	}
	return nil
}

// start begins a delivery for each room that is due, and forgets those that are up to date.
// It waits for none of them, so a receiver that hangs on one room delays no other.
func (w *webhook) start(ctx context.Context, first bool) error {
	if w.paused() {
		return nil
	}
	var due []room.ID
	for id, r := range w.behind {
		if !w.inFlight[id] && time.Now().After(r.at) && (first || time.Since(r.stalledAt) > w.standInAfter()) {
			due = append(due, id)
		}
	}
	slices.SortFunc(due, func(a, b room.ID) int { return w.behind[a].failures - w.behind[b].failures })
	most := len(w.inFlight) + deliveriesPerTick
	for ids := range slices.Chunk(due, ledger.RoomsPerTxn) {
		if len(w.inFlight)+len(ids) > most {
			break
		}
		told, err := ledger.ReadWebhookProgress(ctx, w.ledger, ids)
		heads, headsErr := w.endedHeads(ctx, ids)
		if err = cmp.Or(err, headsErr); err != nil {
			return err
		}
		var deliveries []func() delivery
		for i, id := range ids {
			r, live := w.mirror.Room(id)
			eventsTold := told[i].Rev != 0 && told[i].Version >= r.Seats.Version
			if !live || told[i].Retired || eventsTold && (!r.Seats.Ended || told[i].Version > r.Seats.Version) {
				delete(w.behind, id)
				continue
			}
			if wait := told[i].NotBefore.Sub(w.clock.Now()); wait > 0 && wait < 2*longestPause { // A longer one is from a clock that was wrong.
				w.behind[id] = backoff{at: time.Now().Add(wait)}
				continue
			}
			if eventsTold && !heads[id].Ended {
				w.behind[id] = backoff{at: time.Now().Add(recordedInterval)}
				continue
			}
			if b := w.behind[id]; !first && (b.stalledAt.IsZero() || b.stalled != told[i].Told) {
				w.behind[id] = backoff{stalled: told[i].Told, stalledAt: time.Now()}
				continue
			}
			w.inFlight[id] = true
			if eventsTold {
				deliveries = append(deliveries, func() delivery { return w.deliverRecorded(ctx, r, told[i].Told, heads[id]) })
			} else {
				deliveries = append(deliveries, func() delivery { return w.deliverEvents(ctx, r, told[i]) })
			}
		}
		go w.onceWitnessed(ctx, deliveries)
	}
	return nil
}

// onceWitnessed starts some deliveries when no rollback of the ledger can undo what they tell.
// Another event could otherwise get the same id, and the receiver would skip it.
func (w *webhook) onceWitnessed(ctx context.Context, deliveries []func() delivery) {
	if len(deliveries) == 0 || w.queue.awaitWitnesses(ctx) != nil {
		return
	}
	for _, deliver := range deliveries {
		go func() { handBack(ctx, w.done, deliver()) }()
	}
}

// handBack gives an outcome to the loop that reads done, unless ctx has ended that.
func handBack[T any](ctx context.Context, done chan<- T, outcome T) {
	select {
	case done <- outcome:
	case <-ctx.Done():
	}
}

// endedHeads returns the heads of those among some rooms that have ended.
func (s *server) endedHeads(ctx context.Context, ids []room.ID) (map[room.ID]ledger.Head, error) {
	ended := slices.DeleteFunc(slices.Clone(ids), func(id room.ID) bool {
		r, _ := s.mirror.Room(id)
		return !r.Seats.Ended
	})
	heads, err := ledger.Heads(ctx, s.ledger, ended)
	byRoom := map[room.ID]ledger.Head{}
	for i, head := range heads {
		byRoom[ended[i]] = head
	}
	return byRoom, err
}

// deliverRecorded posts that a room's recording is complete. Of one that has been deleted there is nothing to say.
func (w *webhook) deliverRecorded(ctx context.Context, r ledger.Room, told ledger.Told, head ledger.Head) delivery {
	version, recorded := ledger.RecordedVersion(r.Seats.Version), &api.Recorded{Segments: head.Next.Segment()}
	if head.Deleted {
		return delivery{room: r.ID, record: new(ledger.Tell(r.ID, told, version)), version: version}
	}
	if head.Next > 0 {
		recorded.Until = head.End().UTC()
	}
	return w.deliver(ctx, r.ID, told, []message{{string(r.ID) + "-recorded", version, api.Delivery{Room: w.describe(r), Recorded: recorded}}})
}

// finish records the deliveries that were accepted, and backs off the rooms of those that failed.
func (w *webhook) finish(ctx context.Context) (err error) {
	var accepted []delivery
	for _, d := range w.finished {
		delete(w.inFlight, d.room)
		if d.record != nil {
			// The room stays behind until the next read shows that this was recorded.
			accepted, w.behind[d.room] = append(accepted, d), backoff{stalledAt: w.behind[d.room].stalledAt}
		}
		if d.err != nil {
			b := w.behind[d.room]
			wait := retry.BackoffUpTo(maxDeliveryBackoff, b.failures)
			if errors.Is(d.err, errGone) {
				wait = longestPause
			}
			b.at, b.failures = time.Now().Add(wait), b.failures+1
			w.behind[d.room], err = b, d.err
		}
	}
	w.finished = nil
	for batch := range slices.Chunk(accepted, ledger.RoomsPerTxn) {
		if err := w.record(ctx, batch); err != nil {
			clock.Sleep(ctx, time.Second) // A ledger that refuses writes must not cause a repeat on every tick.
			return err
		}
	}
	return err
}

// record writes how far some deliveries got. A node that stands in keeps a room for as long as no other has recorded anything of it.
func (w *webhook) record(ctx context.Context, accepted []delivery) error {
	txns := make([]ledger.Txn, len(accepted))
	for i, d := range accepted {
		txns[i] = *d.record
	}
	written, rev, err := ledger.DoEach(ctx, w.ledger, txns)
	for i, ok := range written {
		if d := accepted[i]; ok {
			b := w.behind[d.room]
			b.stalled = ledger.Told{Version: d.version, Rev: rev}
			w.behind[d.room] = b
		}
	}
	return err
}

// A message is one POST's content. Its id follows from that alone, so every try of every node gives it the same.
type message struct {
	id      string
	version uint64 // how far the receiver has been told once it has accepted this
	api.Delivery
}

func (w *webhook) message(r ledger.Room, kind string, version uint64, d api.Delivery) message {
	d.Room = w.describe(r)
	return message{fmt.Sprintf("%s-%s%d", r.ID, kind, version), version, d}
}

// stateMessage stands for events that the ledger does not have.
func (w *webhook) stateMessage(r ledger.Room) message {
	return w.message(r, "state-", r.Seats.Version, api.Delivery{State: new(r.Details.Public(&r.Seats))})
}

// deliverEvents posts the next of what the receiver has yet to accept of a room. Each event is a message of its own: how
// events were grouped would depend on when they were sent, and a retry could not repeat that.
//
// If events are lost, the state follows all those that are not, since nothing older may come after it.
func (w *webhook) deliverEvents(ctx context.Context, r ledger.Room, told ledger.WebhookProgress) delivery {
	var messages []message
	if told.Rev == 0 {
		messages = append(messages, w.message(r, "", 0, api.Delivery{Opened: true}))
	}
	events, remembered := r.Details.EventsAfter(&r.Seats, told.Version)
	if !remembered {
		var err error
		if events, err = ledger.QueuedEvents(ctx, w.ledger, r.ID, told.Told); err != nil {
			return delivery{room: r.ID, err: err}
		}
	}
	reached, gap := told.Version, told.Gap
	for _, e := range events {
		if e.Version <= r.Seats.Version { // The outbox was read after the stores had witnessed r.
			reached, gap = e.Version, gap || e.Version > reached+1
			messages = append(messages, w.message(r, "", e.Version, api.Delivery{Events: []room.Event{e}}))
		}
	}
	onlyLost := !remembered && reached == told.Version
	if gap = gap || onlyLost; gap && (onlyLost || reached == r.Seats.Version) {
		if last := len(messages) - 1; last >= 0 { // The room is not up to date until the state is accepted too.
			messages[last].version = min(messages[last].version, r.Seats.Version-1)
		}
		messages = append(messages, w.stateMessage(r))
	}
	d := w.deliver(ctx, r.ID, told.Told, messages)
	if gap && d.record != nil {
		d.record.Then = append(d.record.Then, ledger.NoteGap(r.ID, d.version < r.Seats.Version))
	}
	return d
}

// deliver posts a room's messages in order, until one fails or it is time to record those that were accepted.
func (w *webhook) deliver(ctx context.Context, id room.ID, told ledger.Told, messages []message) delivery {
	d, began := delivery{room: id}, time.Now()
	for _, m := range messages {
		body, _ := json.Marshal(m.Delivery) // A Delivery always encodes.
		if err := w.post(ctx, m.id, body); err != nil {
			if errors.Is(err, errGone) {
				_, unshared := w.ledger.Do(ctx, ledger.Postpone(id, w.clock.Now().Add(longestPause)))
				err = errors.Join(err, unshared)
			}
			d.err = fmt.Errorf("tell the webhook of room %s: %w", id, err)
			break
		}
		if d.record, d.version = new(ledger.Tell(id, told, m.version)), m.version; time.Since(began) > recordWithin {
			break
		}
	}
	return d
}
