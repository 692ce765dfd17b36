package commitlog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/stack"
)

// A Reader finds rooms' committed heads. It remembers the directories that the logs list, and is safe for concurrent use.
type Reader struct {
	// Read returns the bytes that ref proves, as a bucket does. It must end in bounded time, even if ctx does not.
	Read func(ctx context.Context, ref feed.Ref) ([]byte, error)
	// Begin, unless nil, starts a Read of a proposal and returns the wait for its outcome. A pack's proposals then need only one goroutine.
	Begin func(ref feed.Ref) (await func() ([]byte, error))
	// Parallel is how many goroutines may read one log's proposals for a call. Up to 1, the caller's goroutine makes all reads.
	Parallel int

	mu          sync.Mutex
	directories map[ledger.LogID]map[feed.Ref]*directoryRead
}

// A Found is a room's committed head. Its Rev and Tenure are those of the room's head key.
type Found struct {
	ledger.Head
	// Err says that the stores do not give the head just now. The Head is then an earlier one, at worst the checkpoint in the key.
	Err error
}

// Heads returns the committed heads of any number of rooms, in the order of ids. Each shows every commit that was
// acknowledged before the call. It fails only if the ledger does.
func (r *Reader) Heads(ctx context.Context, kv ledger.KV, ids []room.ID) ([]Found, error) {
	_, found, err := r.find(ctx, kv, ids, nil)
	return found, err
}

func (r *Reader) find(ctx context.Context, kv ledger.KV, ids []room.ID, known map[room.ID]Followed) ([]Followed, []Found, error) {
	rooms := make([]Followed, len(ids))
	for i, id := range ids {
		rooms[i] = known[id]
		rooms[i].Room = id
	}
	if err := r.catchUp(ctx, kv, rooms); err != nil {
		return nil, nil, err
	}
	found := make([]Found, len(ids))
	for i, f := range rooms {
		found[i] = Found{*f.Head, f.Err}
	}
	return rooms, found, nil
}

// Complete replaces the checkpoints among some heads, which were read from their keys, by the committed heads.
// It leaves a checkpoint whose committed head it cannot read, and then returns an error.
func (r *Reader) Complete(ctx context.Context, kv ledger.KV, feeds ...*ledger.Feed) error {
	feeds = slices.DeleteFunc(slices.Clone(feeds), func(f *ledger.Feed) bool { return f.Tenure == ledger.Tenure{} })
	ids := make([]room.ID, len(feeds))
	for i, f := range feeds {
		ids[i] = f.Room
	}
	found, err := r.Heads(ctx, kv, ids)
	for i, h := range found {
		if h.Err == nil && h.Rev != 0 && !h.Deleted && !h.Damaged { // Otherwise the feed has gone since its key was read.
			feeds[i].Head = h.Head
		}
		err = cmp.Or(err, h.Err)
	}
	return err
}

// advance is [Reader.Advance] for heads that have just been read from their keys.
func (r *Reader) advance(ctx context.Context, logs ledger.Logs, heads []Found) {
	rooms := make([]Followed, len(heads))
	for i := range heads {
		rooms[i].Head = &heads[i].Head
	}
	r.Advance(ctx, logs, rooms, func(*Followed) {})
	for i, f := range rooms {
		heads[i] = Found{*f.Head, f.Err}
	}
}

// Advance brings the rooms of a [Poll] up to what their logs had committed, and skips those that are stale.
// It calls done for each room as soon as that room's head or error is known, perhaps from several goroutines at once.
// So a pack that is slow to read delays only the rooms whose heads it may have.
func (r *Reader) Advance(ctx context.Context, logs ledger.Logs, rooms []Followed, done func(*Followed)) {
	r.forgetAllBut(logs)
	var ids []ledger.LogID
	byLog := map[ledger.LogID][]*Followed{}
	for i := range rooms {
		switch f := &rooms[i]; {
		case f.Stale:
		case f.Head.Tenure == ledger.Tenure{}:
			done(f)
		default:
			id := f.Head.Tenure.Log
			if byLog[id] = append(byLog[id], f); len(byLog[id]) == 1 {
				ids = append(ids, id)
			}
		}
	}
	var group errgroup.Group
	for _, id := range ids {
		r.start(&group, func() { r.advanceInLog(ctx, logs.Of(id), byLog[id], done) })
	}
	_ = group.Wait() // Each room has its own error.
}

// advanceInLog goes through a log's directories from the latest back. A directory points into no later pack than its own,
// so a room needs no further directories once it has a proposal that is as late as the next of them.
func (r *Reader) advanceInLog(ctx context.Context, l *ledger.Log, open []*Followed, done func(*Followed)) {
	var proposals errgroup.Group
	proposals.SetLimit(max(1, r.Parallel))
	latest := make(map[uint64]feed.Ref, len(open)) // by slot
	for _, f := range open {
		latest[f.Head.Tenure.Slot] = f.proposal
	}
	var behind []*Followed // They are settled, and their proposals have yet to be read.
	finish := func(f *Followed, err error) {
		if f.Err = err; err != nil || latest[f.Head.Tenure.Slot] == f.proposal {
			done(f)
		} else {
			behind = append(behind, f)
		}
	}
	var err error
	if l.StateRev == 0 {
		err = fmt.Errorf("the state of log %s is missing or damaged", l.ID)
	}
	oldest := slices.MinFunc(open, func(a, b *Followed) int { return comparePacks(a.proposal, b.proposal) }).proposal
	for _, d := range r.directoriesAfter(ctx, l, oldest) {
		open = slices.DeleteFunc(open, func(f *Followed) bool {
			settled := comparePacks(latest[f.Head.Tenure.Slot], d.ref) >= 0
			if settled {
				finish(f, nil)
			}
			return settled
		})
		if len(open) == 0 {
			break
		}
		r.readProposals(ctx, &proposals, behind, latest, done)
		behind = behind[:0]
		var rows Directory
		if rows, err = r.await(ctx, l.ID, d); err != nil {
			err = fmt.Errorf("read a directory of log %s: %w", l.ID, err)
			break
		}
		for _, row := range rows {
			if known, wanted := latest[row.Slot]; wanted && comparePacks(known, row.Proposal) < 0 {
				latest[row.Slot] = row.Proposal
			}
		}
	}
	for _, f := range open {
		finish(f, err)
	}
	r.readProposals(ctx, &proposals, behind, latest, done)
	_ = proposals.Wait() // Each room has its own error.
}

// comparePacks orders two Refs of one writer by their packs. The zero Ref comes before all others.
func comparePacks(a, b feed.Ref) int {
	return cmp.Or(cmp.Compare(a.Pack.Seq, b.Pack.Seq), cmp.Compare(min(a.Size, 1), min(b.Size, 1)))
}

// readProposals starts the jobs that read some rooms' proposals, which are given by slot, and that call done for each room.
func (r *Reader) readProposals(
	ctx context.Context, jobs *errgroup.Group, rooms []*Followed, refs map[uint64]feed.Ref, done func(*Followed),
) {
	type read struct {
		room  *Followed
		ref   feed.Ref
		await func() ([]byte, error)
	}
	var groups [][]read // Only reads that have begun, and are of one pack, wait for each other.
	for _, f := range rooms {
		ref, group := refs[f.Head.Tenure.Slot], -1
		await := func() ([]byte, error) { return r.Read(ctx, ref) }
		if r.Begin != nil {
			await, group = r.Begin(ref), slices.IndexFunc(groups, func(g []read) bool { return g[0].ref.Pack == ref.Pack })
		}
		if group < 0 {
			group, groups = len(groups), append(groups, nil)
		}
		groups[group] = append(groups[group], read{f, ref, await})
	}
	for _, group := range groups {
		r.start(jobs, func() {
			for _, each := range group {
				each.room.takeProposal(each.ref, each.await)
				done(each.room)
			}
		})
	}
}

func (f *Followed) takeProposal(ref feed.Ref, read func() ([]byte, error)) {
	head := *f.Head
	data, err := read()
	if err == nil {
		head.Head, err = feed.DecodeHead(data)
	}
	if err != nil {
		f.Err = fmt.Errorf("read a head of log %s: %w", head.Tenure.Log, err)
		return
	}
	// A room whose key has its latest head needs no row, but a directory that is listed for other rooms may have an older one.
	if f.proposal = ref; head.Next >= f.Head.Next {
		f.Head = &head
	}
}

// start runs a job in a group, or at once if the reader may use no goroutines.
func (r *Reader) start(group *errgroup.Group, job func()) {
	if r.Parallel <= 1 {
		job()
		return
	}
	group.Go(func() error { stack.Grow(); job(); return nil })
}

// A directoryRead is one read of a directory, which all who need the directory share. It has its outcome once done is closed.
type directoryRead struct {
	ref   feed.Ref
	begun bool // guarded by the reader's lock
	done  chan struct{}
	rows  Directory
	err   error
}

// directoriesAfter returns the reads of the directories that a log lists in later packs than a Ref's, the latest first.
// A parallel reader begins them all. The reader forgets the log's directories that are no longer listed.
func (r *Reader) directoriesAfter(ctx context.Context, l *ledger.Log, after feed.Ref) (reads []*directoryRead) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.directories == nil {
		r.directories = map[ledger.LogID]map[feed.Ref]*directoryRead{}
	}
	if r.directories[l.ID] == nil {
		r.directories[l.ID] = map[feed.Ref]*directoryRead{}
	}
	known := r.directories[l.ID]
	maps.DeleteFunc(known, func(ref feed.Ref, _ *directoryRead) bool { return !slices.Contains(l.Directories, ref) })
	for _, ref := range l.Directories {
		if comparePacks(ref, after) <= 0 {
			continue
		}
		if known[ref] == nil {
			known[ref] = &directoryRead{ref: ref, done: make(chan struct{})}
		}
		d := known[ref]
		if reads = append(reads, d); r.Parallel > 1 && !d.begun {
			d.begun = true
			go r.readDirectory(context.WithoutCancel(ctx), l.ID, d)
		}
	}
	slices.SortFunc(reads, func(a, b *directoryRead) int { return comparePacks(b.ref, a.ref) })
	return reads
}

// await returns a directory's rows. It reads them itself if nobody has begun to.
func (r *Reader) await(ctx context.Context, log ledger.LogID, d *directoryRead) (Directory, error) {
	r.mu.Lock()
	begun := d.begun
	d.begun = true
	r.mu.Unlock()
	if !begun {
		r.readDirectory(ctx, log, d)
	}
	select {
	case <-d.done:
		return d.rows, d.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// readDirectory forgets a read that fails, so that the next call tries again.
func (r *Reader) readDirectory(ctx context.Context, log ledger.LogID, d *directoryRead) {
	defer close(d.done)
	var data []byte
	if data, d.err = r.Read(ctx, d.ref); d.err == nil {
		d.rows, d.err = decodeDirectory(log.Writer, data)
	}
	if d.err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.directories[log], d.ref)
	}
}

// forgetAllBut forgets the directories of the logs that have no state any more.
func (r *Reader) forgetAllBut(logs ledger.Logs) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.directories, func(id ledger.LogID, _ map[feed.Ref]*directoryRead) bool { return logs.Of(id).StateRev == 0 })
}
