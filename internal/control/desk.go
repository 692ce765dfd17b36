package control

import (
	"context"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// roundAnswers keeps a round of busy rooms within the size of a request to etcd.
const roundAnswers = 4000

// A Request is a change to a room, or its opening, on its way through a desk.
type Request struct {
	Room room.ID
	// Open asks for the room to be opened. Its id serves as the idempotency key.
	Open *api.NewRoom
	// Catalog is one that does not list the room to be opened. If it is not the latest,
	// it is replaced by that, and the refusal is errNewCatalog.
	Catalog ledger.Catalog
	// Change is asked for otherwise, at most once for each Key of each caller.
	Change room.Change
	Key    string
	Caller Caller

	// Answered says that the fields below are final.
	Answered  bool
	Refusal   *api.Error
	Event     room.Event     // The change that was made.
	Placement room.Placement // Of the room that was opened.
}

// A Desk decides requests, many rooms to a transaction.
//
// Any number of desks may work on the same rooms. Each round reads the rooms,
// decides, and writes what it decided if nothing has changed meanwhile; refusals
// are written like changes. So every answer has one place in its room's order,
// and is the only answer that its key ever gets.
type Desk struct{ cell *Cell }

// NewDesk returns a desk that admits by cell's account.
func NewDesk(cell *Cell) *Desk { return &Desk{cell} }

// Round tries to answer up to [ledger.RoomsPerTxn] requests. Those that it leaves
// unanswered, with or without an error, may yet take effect; another round finds out.
func (d *Desk) Round(ctx context.Context, kv ledger.KV, now clock.Time, requests []*Request) error {
	var ids []room.ID
	byRoom := map[room.ID][]*Request{}
	for _, r := range requests {
		if byRoom[r.Room] == nil {
			ids = append(ids, r.Room)
		}
		byRoom[r.Room] = append(byRoom[r.Room], r)
	}
	files, err := ledger.ReadFiles(ctx, kv, ids)
	if err != nil {
		return err
	}
	amendments, warrant := d.decide(now, files, byRoom)
	if len(amendments) == 0 {
		return nil
	}
	written, err := ledger.Amend(ctx, kv, warrant, amendments)
	for i, ok := range written {
		if ok {
			answer(byRoom[amendments[i].ID])
		}
	}
	return err
}

func answer(requests []*Request) {
	for _, r := range requests {
		r.Answered = true
	}
}

// decide gives every request an outcome, and returns what must be written for
// those to be final, with the view by which capacity was judged.
func (d *Desk) decide(now clock.Time, files []ledger.File, byRoom map[room.ID][]*Request) (amendments []ledger.Amendment, _ ledger.Warrant) {
	d.cell.open()
	defer d.cell.close()
	before, wishes, remembered := d.cell.booked, false, 0
	for i, file := range files {
		if remembered += len(file.Answers); remembered > roundAnswers && i > 0 {
			break // The rest wait for the next round.
		}
		draft := draft{Amendment: ledger.Amendment{File: file}, cell: d.cell, now: now}
		for _, r := range byRoom[file.ID] {
			if r.Open != nil {
				r.Placement, r.Refusal = draft.open(*r.Open, &r.Catalog)
			} else {
				r.Event, r.Refusal = draft.change(r)
			}
		}
		if draft.altered {
			amendments = append(amendments, draft.Amendment)
			wishes = wishes || draft.Admits && draft.Placement.Booking.Relay+draft.Placement.Booking.Mixer != ""
		} else {
			answer(byRoom[file.ID])
		}
	}
	// Rounds that meet are unlikely to draw the same lane. Wishes may all be for one node.
	lane := (xxhash.Sum64String(string(files[0].ID)) + uint64(now)/1000) % ledger.Lanes
	return amendments, ledger.Warrant{Seen: d.cell.rev, Roomy: !wishes && d.cell.roomy(before), Lane: int(lane)}
}

// A draft is one room's file as a round's requests alter it.
type draft struct {
	ledger.Amendment
	cell    *Cell
	now     clock.Time
	altered bool
}

// errNewCatalog reaches no client.
var errNewCatalog = &api.Error{Code: "new_catalog"}

func usedUp(id room.ID) *api.Error {
	return refuse(api.KeyReused, "that idempotency key opened room %s, which has ended; use a new one", id)
}

func (d *draft) open(ask api.NewRoom, searched *ledger.Catalog) (room.Placement, *api.Error) {
	if d.Retired {
		return room.Placement{}, usedUp(d.ID)
	}
	if p := d.Placement; p.Version > 0 {
		asked := terms(ask)
		asked.Booking.At, asked.Booking.Fill = p.Booking.At, p.Booking.Fill
		if asked.Profile != p.Profile || asked.Engine != p.Engine || asked.Booking != p.Booking {
			return p, refuse(api.KeyReused, "that idempotency key opened room %s, on other terms; use a new one", d.ID)
		}
		return p, nil
	}
	if d.Refusal != nil {
		return room.Placement{}, refusalIn(*d.Refusal)
	}
	if *searched != d.Catalog {
		*searched = d.Catalog
		return room.Placement{}, errNewCatalog
	}
	p, refusal := d.cell.admitRoom(d.now, d.ID, ask)
	if refusal == nil {
		d.Placement, d.Admits, d.altered = p, true, true
	} else {
		d.Refusal, d.altered = &ledger.Answer{At: d.now, Code: string(refusal.Code), Reason: refusal.Reason}, true
	}
	return p, refusal
}

func (d *draft) change(r *Request) (room.Event, *api.Error) {
	c := r.Change
	a := ledger.Answer{
		Key: xxhash.Sum64String(r.Key), Caller: r.Caller.ID, Class: d.classOf(r), At: d.now,
		Event: room.Event{Op: c.Op, Speaker: c.Speaker, By: c.By, Name: nameIn(c)},
	}
	for _, earlier := range d.Answers {
		if earlier.Key == a.Key && earlier.SameCaller(a) {
			return replay(earlier, c)
		}
	}
	if refusal := missing(d.File); refusal != nil {
		return room.Event{}, refusal
	}
	next, event, err := d.apply(c)
	refusal := refusalOf(d.ID, err)
	if d.Seats.Ended || c.By != room.Nobody && !d.Seats.Knows(c.By) {
		// This refusal stands for good, so it needs no record. A kicked guest writes nothing.
		return event, refusal
	}
	if !d.withinBudget(a) && (err != nil || !d.withdraws(c.Op, &next)) {
		return room.Event{}, refuse(api.RateLimited, "room %s has been asked for too many changes in the last minute; ask again shortly, with the same key", d.ID)
	}
	if refusal == nil {
		var takes bool
		takes, refusal = d.cell.admitGuest(d.Room, next)
		d.Admits = d.Admits || takes
	}
	if refusal == nil {
		d.Exits = d.Exits || next.Ended || next.Silences(&d.Seats)
		d.Seats, d.Reseated, a.Event = next, true, event
	} else {
		a.Code, a.Reason = string(refusal.Code), refusal.Reason
	}
	d.Answers, d.altered = append(d.Answers, a), true
	return outcome(a)
}

// apply returns the seats after c. An ask may first displace another, whose asker leaves in an event of its own.
func (d *draft) apply(c room.Change) (room.Seats, room.Event, error) {
	seats := d.Seats
	if c.Op == room.Ask {
		if who := seats.Displaced(c.Origin); who != room.Nobody {
			seats, _, _ = seats.Apply(room.Change{Op: room.Leave, Speaker: who, By: who}) // An asker may always leave.
		}
	}
	return seats.Apply(c)
}

// missing refuses a request for a room that has no state.
func missing(f ledger.File) *api.Error {
	switch {
	case f.Retired:
		return refusalOf(f.ID, room.ErrEnded)
	case f.SeatsRev == 0:
		return refuse(api.NotFound, "there is no room %q", f.ID)
	}
	return nil
}
