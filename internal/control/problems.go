package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// A problemDelivery is the latest list of one room's problems, on its way to the webhook. There is no queue:
// a list that has not been accepted is replaced by the next.
type problemDelivery struct {
	problems []problem.Problem
	id       string
	changed  time.Time
	backoff
	sent, inFlight bool
}

// A problemOutcome is the result of one POST of a list.
type problemOutcome struct {
	*problemDelivery
	id  string
	err error
}

// tellOfProblems tells the webhook whenever a room's problems change, until ctx ends. The first control node does that.
// The others keep each change for a while, so that one which becomes first repeats what may not have been told.
func (w *webhook) tellOfProblems(ctx context.Context) {
	rooms, done := map[room.ID]*problemDelivery{}, make(chan problemOutcome)
	for tick := time.Tick(deliveryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case o := <-done:
			o.finish()
			continue
		case <-tick:
		}
		for _, id := range w.signals.troubledRooms() {
			if rooms[id] == nil {
				rooms[id] = &problemDelivery{sent: true}
			}
		}
		first, started := len(rooms) > 0 && w.isFirst(), 0
		for id, d := range rooms {
			r, live := w.mirror.Room(id)
			d.update(id, w.signals.presenceIn(&r).Problems)
			settled := d.sent || !first && time.Since(d.changed) > maxDeliveryBackoff
			switch {
			case d.inFlight:
			case !live || r.Seats.Ended || settled && len(d.problems) == 0:
				delete(rooms, id)
			case first && d.due() && !w.paused() && started < deliveriesPerTick:
				started, d.inFlight = started+1, true
				body, _ := json.Marshal(api.Delivery{Room: w.describe(r), Problems: append([]problem.Problem{}, d.problems...)}) // It always encodes.
				go func(id string) { handBack(ctx, done, problemOutcome{d, id, w.post(ctx, id, body)}) }(d.id)
			}
		}
	}
}

func (d *problemDelivery) update(id room.ID, problems []problem.Problem) {
	if !slices.Equal(problems, d.problems) {
		d.problems, d.id, d.changed, d.sent = problems, fmt.Sprintf("%s-problems-%s", id, rand.Text()), time.Now(), false
	}
}

func (d *problemDelivery) due() bool { return !d.sent && time.Now().After(d.at) }

func (o problemOutcome) finish() {
	d := o.problemDelivery
	if d.inFlight = false; o.err == nil || errors.Is(o.err, errGone) {
		d.sent, d.backoff = o.id == d.id, backoff{}
		return
	}
	d.at, d.failures = time.Now().Add(retry.BackoffUpTo(maxDeliveryBackoff, d.failures)), d.failures+1
}

// troubledRooms returns the rooms in which some node reports a problem.
func (s *signals) troubledRooms() []room.ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.presence.Problems))
}
