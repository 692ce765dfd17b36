package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// RoomsPerTxn is how many rooms one read or write of their state may hold. It
// leaves room within [MaxOps] for what is nested in each.
const RoomsPerTxn = 100

// Lanes is how many keys fence admission. They have no values: their revisions
// tell whether a mirror has seen all that was ever admitted.
const Lanes = 8

func laneKey(lane int) string { return StatePrefix + "admissions/" + strconv.Itoa(lane) }

// A Warrant names the view of the cell from which a control node judged that there was capacity. The write that admits
// a room or a speaker succeeds only if the warrant still holds.
//
// Each admission writes a lane's key, and fails if that key has changed since its view. So it has seen every earlier admission in its
// own lane, but may have missed those in other lanes. The newest view that admitted anything
// therefore misses at most one write in each lane, however stale the other views are.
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

// A File is everything that the ledger holds about one room, as far as a change to the room is decided from it.
type File struct {
	Room
	Tally    Tally
	TallyRev int64
	// Answers has those that the file's questions have had, and Accounts those of their callers.
	Answers    map[Question]Answer
	Accounts   map[Caller]Account
	shards     map[string][]byte // of the filters, by key
	salts      Salts
	head       Entry
	version    uint64          // of the seats as they were read
	identities room.Identities // likewise
	rehearsed  bool            // likewise
	told       uint64          // the version that the webhook has accepted
	// Deleted says that the room's recording has been.
	Deleted bool
	// Retired says that the room has ended and only its feed is left.
	Retired bool
	// Refusal is the answer to its opening, if that was lately refused.
	Refusal *Refusal
	// CellClosed says, for a room that is not open, that the cell is draining or has left its service.
	CellClosed bool
	// KeyEpoch is, for such a room, that of the cell.
	KeyEpoch KeyEpoch
	// Catalog is where its head is if it was retired long ago, and nothing is left in the ledger.
	Catalog Catalog
}

// ReadRoom returns a room's state, with every change that was acknowledged before the call.
// Of the rest of its file, only Retired is set.
func ReadRoom(ctx context.Context, kv KV, id room.ID) (f File, _ error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(SeatsKey(id)), Get(PlaceKey(id)), Get(HeadKey(id))}})
	if err != nil {
		return File{}, fmt.Errorf("read room %s: %w", id, err)
	}
	f.Room, err = decodeRoom(id, res.Ops)
	if retired := f.SeatsRev == 0 && res.Ops[2].Entry().Rev != 0; !retired || len(res.Ops[2].Entry().Value) > 0 {
		f.Retired = retired
		return f, err
	}
	files, err := ReadFiles(ctx, kv, []room.ID{id}) // Only the whole file tells whether a deleted id was a room.
	if err != nil {
		return File{}, err
	}
	return files[0], nil
}

// SeatsRevs returns the revision of some rooms' seats. It leaves out any room that has none, or that it cannot read.
func SeatsRevs(ctx context.Context, kv KV, ids []room.ID) map[room.ID]int64 {
	revs := map[room.ID]int64{}
	for ids := range slices.Chunk(ids, RoomsPerTxn) {
		res, err := kv.Do(ctx, Txn{Then: each(ids, func(id room.ID) Op { return Get(SeatsKey(id)) })})
		if err != nil {
			break
		}
		for i, id := range ids {
			if rev := res.Ops[i].Entry().Rev; rev != 0 {
				revs[id] = rev
			}
		}
	}
	return revs
}

func decodeRoom(id room.ID, found []Result) (Room, error) {
	r := Room{ID: id}
	var errs [2]error
	r.Seats, r.SeatsRev, errs[0] = decodeWithRev[room.Seats](found[0].Entry())
	r.Placement, r.PlacementRev, errs[1] = decodeWithRev[room.Placement](found[1].Entry())
	return r, errors.Join(errs[:]...)
}

// ReadFiles returns the files of up to [RoomsPerTxn] rooms, in the order of ids, with every change that
// was acknowledged before the call.
func ReadFiles(ctx context.Context, kv KV, ids []room.ID) ([]File, error) {
	return ReadAnswers(ctx, kv, "", ids)
}

// ReadAnswers is [ReadFiles] with the answers to as many questions about those rooms. The salts must be the ledger's [RoomIDSalts].
func ReadAnswers(ctx context.Context, kv KV, salts Salts, ids []room.ID, questions ...Question) ([]File, error) {
	var gets []Op
	for _, id := range ids {
		gets = append(gets, Get(tallyKey(id)), Get(listKey(id)), Get(HeadKey(id)), Get(SeatsKey(id)), Get(PlaceKey(id)),
			Get(refusalKey(id)), Get(toldKey(id)))
	}
	gets = append(gets, Get(catalogKey), Get(closedToRoomsKey), Get(keyEpochKey))
	starts := []int{len(gets)} // of each question's reads, and then their end
	for _, q := range questions {
		gets = append(gets, q.reads(salts)...)
		starts = append(starts, len(gets))
	}
	got, err := readAtOnce(ctx, kv, gets)
	if err != nil {
		return nil, fmt.Errorf("read %d rooms: %w", len(ids), err)
	}
	files := make([]File, len(ids))
	for i, id := range ids {
		files[i], err = decodeFile(id, got[readsPerFile*i:], got[readsPerFile*len(ids):])
		files[i].salts = salts
		for k, q := range questions {
			if q.Room == ids[i] && err == nil {
				err = files[i].learn(q, got[starts[k]:starts[k+1]])
			}
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return files, nil
}

// readAtOnce makes up to 4,096 reads at one revision. etcd sends a nested transaction through its log, and has
// every member sync and apply it, even if it only reads.
// So the reads are nested only if one list cannot hold them, in the way that our own members undo.
func readAtOnce(ctx context.Context, kv KV, gets []Op) (got []Result, _ error) {
	if len(gets) <= MaxOps-fenceOps {
		res, err := kv.Do(ctx, Txn{Then: gets})
		return res.Ops, err
	}
	var lists []Op
	for list := range slices.Chunk(gets, MaxOps/2) {
		lists = append(lists, Nest(Txn{Then: list}))
	}
	res, err := kv.Do(ctx, Txn{Then: lists})
	for _, list := range res.Ops {
		got = append(got, list.Ops...)
	}
	return got, err
}

// ReadsFiles reports whether a read that begins with key is one of [ReadAnswers], for which a seat change waits.
func ReadsFiles(key []byte) bool { return bytes.HasPrefix(key, []byte(answersPrefix)) }

const readsPerFile = 7

// decodeFile takes the results of [ReadAnswers], from the room's own on and from the whole cell's on.
func decodeFile(id room.ID, own, cell []Result) (File, error) {
	f := File{Room: Room{ID: id}, Answers: map[Question]Answer{}, Accounts: map[Caller]Account{}, shards: map[string][]byte{}}
	var errs [4]error
	f.Tally, f.TallyRev, errs[0] = decodeWithRev[Tally](own[0].Entry())
	errs[1] = f.learnList(own[1].Entry())
	head := own[2].Entry()
	f.head, f.Deleted = head, head.Rev != 0 && len(head.Value) == 0
	if own[3].Entry().Rev != 0 {
		f.Room, errs[2] = decodeRoom(id, own[3:5])
		f.version, f.identities, f.rehearsed = f.Seats.Version, f.Seats.Identities, f.Seats.Rehearsal
		told, err := Decode[uint64](own[6].Entry())
		f.told, f.Tally.Backlog, errs[3] = told, f.Tally.Backlog.after(told), err
	} else {
		f.Retired, f.CellClosed, f.KeyEpoch = head.Rev != 0, cell[1].Entry().Rev != 0, keyEpochIn(cell[2].Entry())
		f.Catalog, errs[2] = decodeCatalog(cell[0].Entry())
		f.Refusal, errs[3] = Decode[*Refusal](own[5].Entry())
	}
	return f, errors.Join(errs[:]...)
}

// SavedTo returns the capture time up to which the room's feed is saved, or 0 if that is not known.
func (f *File) SavedTo() clock.Time {
	if head, err := decodeHead(f.head); err == nil {
		return savedTo(&head)
	}
	return 0
}

func savedTo(head *Head) clock.Time {
	if len(head.Anchors) > 0 {
		return head.CapturedAt(head.Next)
	}
	return 0
}

// UnsavedMessages returns those of the room's messages that are in no saved part.
func (f *File) UnsavedMessages() []room.Message {
	if len(f.Seats.Messages) == 0 {
		return nil
	}
	head, _ := decodeHead(f.head) // One that cannot be read has none of them.
	return f.Seats.MessagesAfter(head.Messaged)
}

// An Amendment is a file with new contents, and the revisions at which it was
// read. If it has no SeatsRev, it opens the room, which must not be in its Catalog, or
// records its Refusal.
type Amendment struct {
	File
	// Decisions are the new answers.
	Decisions []Decision
	// Departed are the guests and askers whom the room has ceased to know, unless by its end.
	Departed []room.Speaker
	// Restreams are written with the seats that list them.
	Restreams RestreamChanges
	// Participants is what the room's list of participants gains.
	Participants room.Participants
	// Events are those that the webhook is owed, if there is one.
	Events []room.Event
	// Reseated says that the seats have changed, and not only the answers.
	Reseated bool
	// Revocations says that someone has gone off the air, or that the room has ended.
	Revocations bool
	// Admits says that the change takes capacity.
	Admits bool
}

// Amend writes up to [RoomsPerTxn] files, and reports which of them it wrote, and at what revision.
// Each is written only if it is still as it was read. One that takes capacity is
// written only if the warrant still holds.
//
// After an error, read the files again: their answers show what was written, and
// a try that lands late excludes any other made from the same read.
func Amend(ctx context.Context, kv KV, warrant Warrant, amendments []Amendment) (written []bool, rev int64, _ error) {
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
	written, rev, err := DoEach(ctx, kv, txns)
	if err != nil {
		return nil, 0, fmt.Errorf("change %d rooms: %w", len(amendments), err)
	}
	return written[:len(amendments)], rev, nil
}

// Size returns about how many bytes the amendment adds to a transaction.
func (a *Amendment) Size() int { return a.txn().Size() }

func (a *Amendment) txn() Txn {
	if a.SeatsRev == 0 {
		// The head outlives the state, here or in the catalog, so a room's id is never used again.
		unopened := []Compare{Absent(HeadKey(a.ID)), Unchanged(catalogKey, a.Catalog.Rev), Absent(refusalKey(a.ID))}
		if a.KeyEpoch != "" {
			unopened = append(unopened, a.KeyEpoch.holds())
		}
		if a.Refusal != nil {
			return Txn{If: unopened, Then: []Op{PutJSON(refusalKey(a.ID), a.Refusal)}}
		}
		t := Txn{
			If:   append(unopened, Absent(closedToRoomsKey)),
			Then: []Op{PutJSON(SeatsKey(a.ID), a.Seats), PutJSON(PlaceKey(a.ID), a.Placement), NewFeed(a.ID, a.Placement.FirstHead())},
		}
		t.Then = append(t.Then, keepDetails(a.ID, nil, &a.Seats.Identities, a.Details)...)
		return t
	}
	t := Txn{If: []Compare{Unchanged(SeatsKey(a.ID), a.SeatsRev), Unchanged(tallyKey(a.ID), a.TallyRev)}}
	var seats []Op
	if a.Reseated {
		seats = []Op{PutJSON(SeatsKey(a.ID), a.Seats)}
		t.Then = append(t.Then, logAir(a.ID, a.version, &a.Seats)...)
		t.Then = append(t.Then, fileLooks(a.ID, &a.Seats.FiledLooks)...)
		t.Then = append(t.Then, deleteUnaired(a.ID, &a.Seats)...)
		a.goLive(&t)
		t.Then = append(t.Then, a.Restreams.steps(a.ID)...)
		t.Then = append(t.Then, keepDetails(a.ID, &a.identities, &a.Seats.Identities, a.Details)...)
		t.Then = append(t.Then, logParticipants(a.ID, a.Participants)...)
	}
	t.Then = slices.Concat(a.remember(Txn{Then: t.Then}.Size()), seats, t.Then)
	if a.Revocations {
		t.Then = append(t.Then, Put(RevocationKey(a.ID), nil))
	}
	return t
}

// Place is the transaction that replaces the placement written at revision from.
func Place(id room.ID, from int64, p room.Placement) Txn {
	return Txn{If: []Compare{Unchanged(PlaceKey(id), from)}, Then: []Op{PutJSON(PlaceKey(id), p)}}
}

// Reassign is [Place] for a placement that may name new nodes. It fails if the ledger has had a cold start that p does not allow for.
func Reassign(id room.ID, from int64, p room.Placement) Txn {
	t := Place(id, from, p)
	t.If = append(t.If, Unchanged(coldStartKey, p.ColdStart))
	return t
}

// Vacate is the transaction that replaces a room's seats after a timeout has freed
// some or ended the room. It fails if the seats or the placement have changed since r.
func Vacate(r Room, seats room.Seats) Txn {
	steps := append(logAir(r.ID, r.Seats.Version, &seats), keepDetails(r.ID, &r.Seats.Identities, &seats.Identities, nil)...)
	steps = slices.Concat(steps, fileLooks(r.ID, &seats.FiledLooks), deleteUnaired(r.ID, &seats))
	return Txn{
		If:   []Compare{Unchanged(SeatsKey(r.ID), r.SeatsRev), Unchanged(PlaceKey(r.ID), r.PlacementRev)},
		Then: append(steps, PutJSON(SeatsKey(r.ID), seats), Put(RevocationKey(r.ID), nil)),
	}
}

// Retire is the transaction that removes all of a room but its last answers and its
// feed, which must have ended.
func Retire(id room.ID, only ...Compare) Txn {
	return Txn{If: only, Then: []Op{
		Delete(SeatsKey(id)), Delete(PlaceKey(id)), Delete(RevocationKey(id)), Delete(toldKey(id)),
		deletePrefix(restreamsOf(id)), deletePrefix(detailsOf(id)), deletePrefix(outboxOf(id)),
	}}
}

// TellFor is the least time for which an ended room keeps its state while the webhook has not accepted its end.
const TellFor = time.Hour

// toldKey holds the version of a room's seats that the webhook has accepted.
func toldKey(id room.ID) string { return "told/" + string(id) }

// Told is how far the webhook has been told of a room. Rev is 0 if not at all.
type Told struct {
	Version uint64
	Rev     int64
}

// Tell is the transaction that records that the webhook has accepted a version.
func Tell(id room.ID, before Told, version uint64) Txn {
	return Txn{
		If:   []Compare{Present(SeatsKey(id)), Unchanged(toldKey(id), before.Rev)},
		Then: []Op{PutJSON(toldKey(id), version), DeleteRange(outboxKey(id, 0), outboxKey(id, version+1))},
	}
}

// RecordedVersion is how far the webhook has been told of an ended room once it has also accepted that the recording is complete.
func RecordedVersion(end uint64) uint64 { return end + 1 }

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
