package commitlog

import (
	"cmp"
	"context"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A Followed is what a node remembers of a room that it asks for again and again, as an edge does. While the room's tenure lasts,
// its head key need not be read, so one read of the logs' keys serves any number of rooms. A Followed may be copied.
type Followed struct {
	Room room.ID
	// Head is nil until the first poll. It is shared, and must not be changed. Its Rev may be that of an earlier checkpoint.
	Head *ledger.Head
	// Err says that the stores do not give the head just now. The Head is then an earlier one, at worst the checkpoint in the key.
	Err error
	// Stale says that the last poll learned nothing, because the room's tenure may have ended. The next poll reads its head key.
	Stale bool

	proposal feed.Ref // from which Head was read, if any
	// The rest is as of the last poll.
	openLog      ledger.LogID
	releases     uint64
	lastDeletion int64
}

// OpenLog returns the open log that continued the room at the last poll. If that is zero, the next poll reads the room's head key.
func (f *Followed) OpenLog() ledger.LogID { return f.openLog }

// InOpenLog reports whether the room adds nothing to the cost of the next poll.
func (f *Followed) InOpenLog() bool { return f.openLog != ledger.LogID{} }

// Merge takes the head of another copy of the room, if that has got further in the same tenure.
func (f *Followed) Merge(other *Followed) {
	if f.Head == nil || other.Head == nil || f.Head.Tenure == (ledger.Tenure{}) || other.Head.Tenure != f.Head.Tenure {
		return
	}
	if cmp.Or(cmp.Compare(other.Head.Next, f.Head.Next), comparePacks(other.proposal, f.proposal)) > 0 {
		f.Head, f.proposal = other.Head, other.proposal
	}
}

// Batches divides some rooms among as few polls as can take them.
func Batches(rooms []Followed) (batches [][]Followed) {
	from, keys := 0, 0
	for i := range rooms {
		if rooms[i].InOpenLog() {
			continue
		}
		if keys++; keys > ledger.HeadsPerTxn {
			batches, from, keys = append(batches, rooms[from:i]), i, 1
		}
	}
	if from < len(rooms) {
		batches = append(batches, rooms[from:])
	}
	return batches
}

// Poll finds the tenures of one of the [Batches], in one request to the ledger and none to the stores. [Reader.Advance] then finds
// their heads, which show every commit that was acknowledged before this call. A head with no tenure is complete without that.
func Poll(ctx context.Context, kv ledger.KV, rooms []Followed) (ledger.Logs, error) {
	var keys []room.ID
	for i := range rooms {
		if !rooms[i].InOpenLog() {
			keys = append(keys, rooms[i].Room)
		}
	}
	view, err := ledger.ReadLogs(ctx, kv, keys...)
	if err != nil {
		return nil, err
	}
	heads := view.Heads
	for i := range rooms {
		f := &rooms[i]
		if !f.InOpenLog() {
			before := *f
			*f, heads = Followed{Room: f.Room, Head: new(heads[0])}, heads[1:]
			f.Merge(&before)
		} else if f.Stale = !f.lasts(&view); f.Stale {
			f.openLog = ledger.LogID{}
			continue
		}
		if l := view.Logs.Of(f.Head.Tenure.Log); l.IsOpen() {
			f.openLog, f.releases, f.lastDeletion = l.ID, l.Releases, view.LastDeletion
		}
	}
	return view.Logs, nil
}

// lasts reports whether a later view shows that the room's head key still names the same tenure.
func (f *Followed) lasts(view *ledger.LogView) bool {
	l := view.Logs.Of(f.openLog)
	return l.IsOpen() && !l.MayHaveReleased(f.Head.Tenure.Slot, f.releases) && view.LastDeletion == f.lastDeletion
}

// catchUp polls some rooms, one request after another, until each has its committed head or an error. It fails only if the ledger does.
func (r *Reader) catchUp(ctx context.Context, kv ledger.KV, rooms []Followed) error {
	for _, batch := range Batches(rooms) {
		logs, err := Poll(ctx, kv, batch)
		if err != nil {
			return err
		}
		r.Advance(ctx, logs, batch, func(*Followed) {})
	}
	var stale []Followed
	var places []int
	for i, f := range rooms {
		if f.Stale {
			stale, places = append(stale, f), append(places, i)
		}
	}
	if len(stale) == 0 {
		return nil
	}
	err := r.catchUp(ctx, kv, stale) // This reads their keys, so none is stale again.
	for k, i := range places {
		rooms[i] = stale[k]
	}
	return err
}

// A Follower is a [Reader] that remembers its rooms, for a caller that can wait for the slowest. It is not safe for concurrent use.
type Follower struct {
	Reader
	known map[room.ID]Followed
}

// Poll is [Reader.Heads], but the Rev of a head may be that of an earlier checkpoint. It forgets the rooms that are not among ids.
func (f *Follower) Poll(ctx context.Context, kv ledger.KV, ids []room.ID) ([]Found, error) {
	rooms, found, err := f.find(ctx, kv, ids, f.known)
	if err == nil {
		f.known = make(map[room.ID]Followed, len(ids))
		for _, r := range rooms {
			f.known[r.Room] = r
		}
	}
	return found, err
}
