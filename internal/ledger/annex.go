package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Only its mixer writes a live room's head. So until the room is retired, what others add to its recording is kept beside
// the head, in the room's annex. The annex is folded into the head when that moves to the catalog.
const annexPrefix = "annex/" // ROOM/air/VERSION holds a [room.AirLog], and ROOM/late/PACK the Ref of an addendum

func annexKey(id room.ID, name string) string { return annexPrefix + string(id) + "/" + name }

func airKey(id room.ID, version uint64) string {
	return annexKey(id, fmt.Sprintf("air/%016x", version))
}

// logAir returns the steps that record the revocations and the video pauses which seats have gained since a version.
// At the room's end they record its bans too, which go on guarding the recording. The end always has an entry, which tells an empty
// log from one that was lost.
// The callers' quotas of changes bound the log, as they bound the room's stored answers.
func logAir(id room.ID, since uint64, seats *room.Seats) (steps []Op) {
	if seats.Ended && len(seats.Identities.Bans) > 0 {
		steps = append(steps, PutJSON(participantsPrefix(id)+"bans", seats.BanNews()))
	}
	added := seats.AirLogAfter(since)
	if ends := seats.Ended && seats.Version > since; added.Empty() && !ends {
		return steps
	}
	for i := range added.Revocations {
		added.Revocations[i].User = "" // The list of participants has each user once.
	}
	return append(steps, PutJSON(airKey(id, seats.Version), added))
}

func forgetAnnex(id room.ID) Op { return deletePrefix(annexKey(id, "")) }

// An Annex is what the ledger holds of a recording beside its head, with the room's state as of the same read.
type Annex struct {
	Room    room.ID
	AirLog  room.AirLog
	Addenda []feed.Ref
	// Seats is nil once the room has been retired. Its annex no longer grows then.
	Seats *room.Seats
	// Head has no Rev if it is in the Catalog, or nowhere.
	Head    Head
	Catalog Catalog

	lastDeletion int64
}

// ReadAnnex returns a room's annex, with every change that was acknowledged before the call.
func ReadAnnex(ctx context.Context, kv KV, id room.ID) (Annex, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{
		Get(SeatsKey(id)), Get(HeadKey(id)), Get(catalogKey), Get(deletionsKey),
		GetPrefix(annexKey(id, "air/")), GetPrefix(annexKey(id, "late/")),
	}})
	if err != nil {
		return Annex{}, fmt.Errorf("read the annex of room %s: %w", id, err)
	}
	a, errs := Annex{Room: id, lastDeletion: res.Ops[3].Entry().Rev}, make([]error, 4)
	a.Seats, errs[0] = Decode[*room.Seats](res.Ops[0].Entry())
	a.Head, errs[1] = decodeHead(res.Ops[1].Entry())
	a.Catalog, errs[2] = decodeCatalog(res.Ops[2].Entry())
	a.AirLog, errs[3] = decodeAirLog(res.Ops[4].Entries)
	a.AirLog.Whole = a.Seats != nil || len(res.Ops[4].Entries) > 0
	a.Addenda, err = decodeAddenda(res.Ops[5].Entries)
	return a, errors.Join(append(errs, err)...)
}

// ReadAirHistory returns the version of a live room's seats, with every change that was acknowledged before the call.
// With history, it also returns the room's air log up to that version.
func ReadAirHistory(ctx context.Context, kv KV, id room.ID, history bool) (version uint64, log room.AirLog, _ error) {
	gets := []Op{Get(SeatsKey(id))}
	if history {
		gets = append(gets, GetPrefix(annexKey(id, "air/")))
	}
	res, err := kv.Do(ctx, Txn{Then: gets})
	if err != nil {
		return 0, log, fmt.Errorf("read the air log of room %s: %w", id, err)
	}
	seats, err := Decode[*room.Seats](res.Ops[0].Entry())
	if seats == nil {
		return 0, log, cmp.Or(err, fmt.Errorf("read the air log of room %s: the room has been retired", id))
	}
	if history {
		log, err = decodeAirLog(res.Ops[1].Entries)
	}
	return seats.Version, log, err
}

func decodeAirLog(entries []Entry) (log room.AirLog, _ error) {
	var errs []error
	for _, e := range entries {
		added, err := Decode[room.AirLog](e)
		log.Add(added)
		errs = append(errs, err)
	}
	return log, errors.Join(errs...)
}

// ReadAirLogs returns what the seats of some rooms prove up to a time, which must precede the call. See [room.Seats.AirLogUntil].
// It leaves out the rooms that have no seats. With an error it returns those that it has read.
func ReadAirLogs(ctx context.Context, kv KV, ids []room.ID, asked clock.Time) (map[room.ID]room.AirLog, error) {
	logs := map[room.ID]room.AirLog{}
	for batch := range slices.Chunk(ids, (MaxOps-fenceOps)/2) {
		var gets []Op
		for _, id := range batch {
			gets = append(gets, Get(SeatsKey(id)), Get(HeadKey(id)))
		}
		res, err := kv.Do(ctx, Txn{Then: gets})
		if err != nil {
			return logs, fmt.Errorf("read the seats of %d rooms: %w", len(batch), err)
		}
		for i, id := range batch {
			seats, seatsErr := Decode[*room.Seats](res.Ops[2*i].Entry())
			head, headErr := decodeHead(res.Ops[2*i+1].Entry())
			if seats != nil && seatsErr == nil && headErr == nil {
				air := seats.AirLogUntil(asked, savedTo(&head))
				air.RetentionKnown, air.Retention, air.NoQuarantine = head.Rev != 0, head.Retention, head.NoQuarantine
				logs[id] = air
			}
		}
	}
	return logs, nil
}

// Addenda returns those of a room's addenda that its head does not list yet. Read the head afterwards, and none is missed.
func Addenda(ctx context.Context, kv KV, id room.ID) ([]feed.Ref, error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{GetPrefix(annexKey(id, "late/"))}})
	if err != nil {
		return nil, fmt.Errorf("read the addenda of room %s: %w", id, err)
	}
	return decodeAddenda(res.Ops[0].Entries)
}

func decodeAddenda(entries []Entry) (refs []feed.Ref, _ error) {
	for _, e := range entries {
		ref, err := Decode[feed.Ref](e)
		if err != nil {
			return nil, err
		}
		refs = append(refs, ref)
	}
	return refs, nil
}

// An Addendum is a bundle of late media, to be added to a recording.
type Addendum struct {
	// Annex is as it was read, but for a Head that was in the catalog, which the caller has filled in.
	Annex
	Ref feed.Ref
}

// CommitAddenda adds the addenda in a durable pack, of a writer that is enrolled, to the recordings of up to [MovesPerTxn] rooms.
// It adds none if a recording has been deleted, retired or moved since its annex was read. The pack is then collected.
//
// Revocations need no fence here. The media had arrived before the annex was read, and so before any revocation that this missed.
func CommitAddenda(ctx context.Context, kv KV, pack feed.PackID, addenda []Addendum) error {
	t := Txn{Then: []Op{Put(packKey(keptPrefix, pack), nil)}}
	for _, a := range addenda {
		if a.Seats != nil {
			t.If = append(t.If, Present(SeatsKey(a.Room)), Unchanged(deletionsKey, a.lastDeletion))
			t.Then = append(t.Then, PutJSON(annexKey(a.Room, "late/"+pack.String()), a.Ref))
			continue
		}
		// A head that was in the catalog comes back, and moves there again.
		if t.If = append(t.If, Unchanged(HeadKey(a.Room), a.Head.Rev)); a.Head.Rev == 0 {
			t.If = append(t.If, Unchanged(catalogKey, a.Catalog.Rev))
		}
		a.Head.AddAddenda(a.Ref)
		t.Then = append(t.Then, Put(HeadKey(a.Room), a.Head.Encode()))
	}
	res, err := commitPack(ctx, kv, pack, t)
	if err == nil && !res.OK {
		err = errors.New("a recording has changed meanwhile")
	}
	if err != nil {
		return fmt.Errorf("commit the addenda in pack %s: %w", pack, err)
	}
	return nil
}
