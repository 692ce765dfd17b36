package ledger

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"kiteline.dev/kiteline/internal/room"
)

// RoomsPerTxn is how many rooms one read or write of their state may hold. It
// leaves room within [MaxOps] for what is nested in each.
const RoomsPerTxn = 100

// Lanes is how many keys fence admission. They have no values: their revisions
// tell whether a mirror has seen all that was ever admitted.
const Lanes = 8

func laneKey(lane int) string { return StatePrefix + "admissions/" + strconv.Itoa(lane) }

// A Warrant is the view of the cell by which capacity was judged.
//
// What is admitted in one lane has seen all that went before in that lane, and may
// have missed the others. So the newest view that anything was admitted by misses
// at most one write in each lane, however stale the other views are.
type Warrant struct {
	Seen int64 // the revision of the view
	// Roomy says that the view leaves space for such a write in every lane, so that
	// only Lane must be as it was seen. Otherwise all must, and all are written.
	Roomy bool
	Lane  int
}

func (w Warrant) txn() (t Txn) {
	for lane := range Lanes {
		if !w.Roomy || lane == w.Lane {
			t.If, t.Then = append(t.If, NotSince(laneKey(lane), w.Seen)), append(t.Then, Put(laneKey(lane), nil))
		}
	}
	return t
}

// A File is all that a change to a room is decided from.
type File struct {
	Room
	Answers    []Answer
	AnswersRev int64
	// Retired says that the room has ended and only its feed is left.
	Retired bool
	// Refusal is the answer to its opening, if that was lately refused.
	Refusal *Answer
	// CellClosed says, for a room that is not open, that the cell is draining or has left its service.
	CellClosed bool
	// Catalog is where its head is if it was retired long ago, and nothing is left in the ledger.
	Catalog Catalog
}

// ReadFiles returns the files of up to [RoomsPerTxn] rooms, in the order of ids,
// with every change that was acknowledged before the call.
func ReadFiles(ctx context.Context, kv KV, ids []room.ID) ([]File, error) {
	ops := make([]Op, len(ids))
	for i, id := range ids {
		ops[i] = Nest(Txn{
			If:   []Compare{Present(SeatsKey(id))},
			Then: []Op{Get(answersKey(id)), Get(SeatsKey(id)), Get(PlaceKey(id))},
			Else: []Op{Get(answersKey(id)), Get(HeadKey(id)), Get(catalogKey), Get(refusalKey(id)), Get(closedToRoomsKey)},
		})
	}
	res, err := kv.Do(ctx, Txn{Then: ops})
	if err != nil {
		return nil, fmt.Errorf("read %d rooms: %w", len(ids), err)
	}
	files := make([]File, len(ids))
	for i, got := range res.Ops {
		f := &files[i]
		f.ID = ids[i]
		var errs [3]error
		f.Answers, f.AnswersRev, errs[0] = decodeWithRev[[]Answer](got.Ops[0].Entry())
		if got.OK {
			f.Seats, f.SeatsRev, errs[1] = decodeWithRev[room.Seats](got.Ops[1].Entry())
			f.Placement, f.PlacementRev, errs[2] = decodeWithRev[room.Placement](got.Ops[2].Entry())
		} else {
			f.CellClosed = got.Ops[4].Entry().Rev != 0
			f.Retired = got.Ops[1].Entry().Rev != 0
			f.Catalog, errs[1] = decodeCatalog(got.Ops[2].Entry())
			f.Refusal, errs[2] = Decode[*Answer](got.Ops[3].Entry())
		}
		if err := errors.Join(errs[:]...); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// An Amendment is a file with new contents, and the revisions at which it was
// read. If it has no SeatsRev, it opens the room, which must not be in its Catalog, or
// records its Refusal.
type Amendment struct {
	File
	// Reseated says that the seats have changed, and not only the answers.
	Reseated bool
	// Exits says that someone has gone off the air, or that the room has ended.
	Exits bool
	// Admits says that the change takes capacity.
	Admits bool
}

// Amend writes up to [RoomsPerTxn] files, and reports which of them it wrote.
// Each is written only if it is still as it was read. One that takes capacity is
// written only if the warrant still holds.
//
// After an error, read the files again: their answers show what was written, and
// a try that lands late excludes any other made from the same read.
func Amend(ctx context.Context, kv KV, warrant Warrant, amendments []Amendment) ([]bool, error) {
	fence := warrant.txn()
	var txns []Txn
	var admits bool
	for _, a := range amendments {
		t := a.txn()
		if a.Admits {
			t.If, admits = append(t.If, fence.If...), true
		}
		txns = append(txns, t)
	}
	if admits {
		txns = append(txns, fence)
	}
	written, _, err := DoEach(ctx, kv, txns)
	if err != nil {
		return nil, fmt.Errorf("change %d rooms: %w", len(amendments), err)
	}
	return written[:len(amendments)], nil
}

func (a *Amendment) txn() Txn {
	if a.SeatsRev == 0 {
		// The head outlives the state, here or in the catalog, so a room's id is never used again.
		unopened := []Compare{Absent(HeadKey(a.ID)), Unchanged(catalogKey, a.Catalog.Rev), Absent(refusalKey(a.ID))}
		if a.Refusal != nil {
			return Txn{If: unopened, Then: []Op{PutJSON(refusalKey(a.ID), a.Refusal)}}
		}
		return Txn{
			If:   append(unopened, Absent(closedToRoomsKey)),
			Then: []Op{PutJSON(SeatsKey(a.ID), a.Seats), PutJSON(PlaceKey(a.ID), a.Placement), NewFeed(a.ID, a.Placement.Profile)},
		}
	}
	t := Txn{
		If:   []Compare{Unchanged(SeatsKey(a.ID), a.SeatsRev), Unchanged(answersKey(a.ID), a.AnswersRev)},
		Then: []Op{PutJSON(answersKey(a.ID), a.Answers)},
	}
	if a.Reseated {
		t.Then = append(t.Then, PutJSON(SeatsKey(a.ID), a.Seats))
	}
	if a.Exits {
		t.Then = append(t.Then, Put(ExitKey(a.ID), nil))
	}
	return t
}

// LastAdmission returns a revision at which a mirror shows every room that was
// opened before the call.
func LastAdmission(ctx context.Context, kv KV) (int64, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetRange(laneKey(0), laneKey(Lanes), 0)}})
	if err != nil {
		return 0, fmt.Errorf("read the last admission: %w", err)
	}
	var last int64
	for _, lane := range res.Ops[0].Entries {
		last = max(last, lane.Rev)
	}
	return last, nil
}

// Place is the transaction that replaces the placement written at revision from.
func Place(id room.ID, from int64, p room.Placement) Txn {
	return Txn{If: []Compare{Unchanged(PlaceKey(id), from)}, Then: []Op{PutJSON(PlaceKey(id), p)}}
}

// Vacate is the transaction that replaces a room's seats after a timeout has freed
// some or ended the room. It fails if the seats or the placement have changed since r.
func Vacate(r Room, seats room.Seats) Txn {
	return Txn{
		If:   []Compare{Unchanged(SeatsKey(r.ID), r.SeatsRev), Unchanged(PlaceKey(r.ID), r.PlacementRev)},
		Then: []Op{PutJSON(SeatsKey(r.ID), seats), Put(ExitKey(r.ID), nil)},
	}
}

// Retire is the transaction that removes all of a room but its last answers and its
// feed, which must have ended.
func Retire(id room.ID, only ...Compare) Txn {
	return Txn{If: only, Then: []Op{Delete(SeatsKey(id)), Delete(PlaceKey(id)), Delete(ExitKey(id)), Delete(toldKey(id))}}
}

// toldKey holds the version of a room's seats that the webhook has accepted.
func toldKey(id room.ID) string { return "told/" + string(id) }

// Told is how far the webhook has been told of a room. Rev is 0 if not at all.
type Told struct {
	Version uint64
	Rev     int64
}

// ReadTold returns how far the webhook has been told of up to [RoomsPerTxn] rooms.
func ReadTold(ctx context.Context, kv KV, ids []room.ID) ([]Told, error) {
	gets := make([]Op, len(ids))
	for i, id := range ids {
		gets[i] = Get(toldKey(id))
	}
	res, err := kv.Do(ctx, Txn{Then: gets})
	told := make([]Told, len(ids))
	for i := 0; err == nil && i < len(ids); i++ {
		told[i].Version, told[i].Rev, err = decodeWithRev[uint64](res.Ops[i].Entry())
	}
	if err != nil {
		return nil, fmt.Errorf("read what the webhook knows of %d rooms: %w", len(ids), err)
	}
	return told, nil
}

// Tell is the transaction that records that the webhook has accepted a version.
func Tell(id room.ID, before Told, version uint64) Txn {
	return Txn{If: []Compare{Present(SeatsKey(id)), Unchanged(toldKey(id), before.Rev)}, Then: []Op{PutJSON(toldKey(id), version)}}
}

// IsTold holds if the webhook has accepted exactly that version.
func IsTold(id room.ID, version uint64) Compare {
	return ValueIs(toldKey(id), Equal, strconv.AppendUint(nil, version, 10))
}

// DoEach runs txns at one revision, which it returns. Each succeeds or fails alone.
func DoEach(ctx context.Context, kv KV, txns []Txn) (ok []bool, rev int64, err error) {
	ops := make([]Op, len(txns))
	for i, t := range txns {
		ops[i] = Nest(t)
	}
	res, err := kv.Do(ctx, Txn{Then: ops})
	if err != nil {
		return nil, 0, err
	}
	for _, op := range res.Ops {
		ok = append(ok, op.OK)
	}
	return ok, res.Rev, nil
}
