package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// A recovery from a backup, or with --force, goes on without some stores. If one turns up later, it
// may hold segments, tracks and deletions that the rebuilt ledger lacks. It must not pass for whole then.
// So it is with the objects that are copied to a bucket after the cell has gone on from a replica.

// recoveryCheckEvery is the least time between two searches of a disk or a bucket for packs that a recovery did not find.
const recoveryCheckEvery = 10 * time.Second

// findings is what the packs that no recovery has read say.
type findings struct {
	rooms   map[room.ID]roomFindings
	deleted []catalog.Key
}

type roomFindings struct {
	segments uint64 // how many were committed, or proposed and perhaps announced
	addenda  []feed.Ref
	airLogs  []feed.Ref // copies of the final one, which has the tracks' users
	access   room.Participants
}

// beyond describes what a head lacks of f, or returns "".
func (s *recoveryCheck) beyond(ctx context.Context, f roomFindings, head *feed.Head) (string, error) {
	unlisted := func(ref feed.Ref) bool { return !slices.Contains(head.Addenda, ref) }
	sameLog := func(ref feed.Ref) bool { return ref.CRC == head.AirLog.CRC }
	switch {
	case head.Next.Segment() < f.segments:
		return "segments", nil
	case slices.ContainsFunc(f.addenda, unlisted):
		return "late media", nil
	case len(f.airLogs) > 0 && !slices.ContainsFunc(f.airLogs, sameLog):
		return "the air log", nil
	case len(f.airLogs) > 0 || len(f.access.Verdicts) == 0 && f.access.HostSince+f.access.AllBansAt == 0:
		return "", nil
	}
	known, err := s.catalog.Participants(ctx, head)
	if err != nil || !known.LacksAccess(f.access) {
		return "", err
	}
	return "a ban, an unban or a hand-over", nil
}

// A recoveryCheck compares a disk or a bucket with a rebuilt ledger.
type recoveryCheck struct {
	storeName string
	medium    string // what the messages call the storage
	ledger    ledger.KV
	catalog   *catalog.Catalog
	logger    *slog.Logger
	packs     recoveredPacks

	unrecovered atomic.Pointer[error] // What the storage holds, and the ledger lacks.
	compared    atomic.Bool           // A check has finished.
	// returned are the packs that the last recovery did not find, and of which the ledger lacks nothing.
	returned map[pack.Range][]uint64
}

// recoveredPacks is a storage as a recoveryCheck sees it. A pack that is gone gives fs.ErrNotExist, and a damaged one pack.ErrDamaged.
type recoveredPacks interface {
	// unread returns the packs that the last recovery did not find.
	unread(ctx context.Context) ([]feed.PackID, error)
	// withdraw takes those of some unread packs that are durable out of the recovery's record, and returns the others.
	withdraw(ctx context.Context, packRange pack.Range, seqs []uint64) (rest []uint64, _ error)
	tail(ctx context.Context, id feed.PackID, size int) ([]byte, error)
	entry(ctx context.Context, ref feed.Ref) ([]byte, error)
}

// needsRecovery returns why the cell needs another recovery, or nil.
func (s *recoveryCheck) needsRecovery() error {
	if why := s.unrecovered.Load(); why != nil {
		return *why
	}
	return nil
}

// mustCompare reports whether the disk may hold packs that its ledger has never known.
func (s *store) mustCompare() bool { return s.generation > 1 || s.adopted }

// noteComparison finds out at a store's start whether it must compare its disk with the ledger, and notes that there.
// A folder is new only once, so after a restart the ledger's note says that the disk was adopted.
func (s *store) noteComparison(ctx context.Context, folderIsNew bool) error {
	noted, err := ledger.IsUnrecovered(ctx, s.kv, s.name)
	if err != nil {
		return err
	}
	holdsPacks := s.diskState.hasHeldPacks()
	if s.adopted = noted || folderIsNew && holdsPacks; !s.mustCompare() || !holdsPacks {
		return nil
	}
	return ledger.NoteUncompared(ctx, s.kv, s.name)
}

// watchForUnrecovered returns the chore. It never ends, since an operator may copy packs in while the store runs.
func (s *recoveryCheck) watchForUnrecovered() chore {
	return s.thenWithdraw(chore(s.checkRecovery).sparingly(recoveryCheckEvery))
}

// checkRecovery makes one comparison.
func (s *recoveryCheck) checkRecovery(ctx context.Context) error {
	found := findings{rooms: map[room.ID]roomFindings{}}
	s.returned = map[pack.Range][]uint64{}
	ids, err := s.packs.unread(ctx)
	for i := 0; i < len(ids) && err == nil; i++ {
		err = cmp.Or(ctx.Err(), s.readFindings(ctx, ids[i], &found))
	}
	var lacks string
	if err == nil {
		lacks, err = s.firstLacking(ctx, found)
	}
	if err == nil {
		err = ledger.NoteUnrecovered(ctx, s.ledger, s.storeName, lacks != "")
	}
	switch {
	case err != nil && len(found.rooms)+len(found.deleted) > 0:
		why := fmt.Errorf("%s holds packs that the last recovery did not find, "+
			"and cannot compare them with its catalog; start the stores that it ran with: %w", s.medium, err)
		s.unrecovered.Store(&why)
	case err != nil:
	case lacks == "":
		s.unrecovered.Store(nil)
		for _, id := range ids {
			s.returned[pack.RangeOf(id)] = append(s.returned[pack.RangeOf(id)], id.Seq)
		}
	default:
		why := fmt.Errorf("%s holds %s, which the last recovery did not find; keep it, "+
			"and run `kiteline recover` again with every store, which ends all live rooms", s.medium, lacks)
		s.logger.Error("the cell needs another recovery", "why", why)
		s.unrecovered.Store(&why)
	}
	s.compared.CompareAndSwap(false, err == nil)
	return err
}

// thenWithdraw returns a chore that runs one of checkRecovery, and then has the packs that have returned count as kept again.
// Otherwise no audit would miss them if they were lost a second time.
func (s *recoveryCheck) thenWithdraw(check chore) chore {
	return func(ctx context.Context) error {
		if err := check(ctx); err != nil {
			return err
		}
		for packRange, seqs := range s.returned {
			rest, err := s.packs.withdraw(ctx, packRange, seqs)
			if err != nil {
				return err
			}
			if s.returned[packRange] = rest; len(rest) == 0 {
				delete(s.returned, packRange)
			}
		}
		return nil
	}
}

// withdraw waits for the audits' second copy. A pack that was lost with its only one would keep every store unready.
func (d *onDisk) withdraw(ctx context.Context, packRange pack.Range, seqs []uint64) (rest []uint64, _ error) {
	writers, err := ledger.Writers(ctx, d.kv)
	w := recoveredWriter(writers, packRange.Writer)
	if seqs = slices.DeleteFunc(slices.Clone(seqs), func(seq uint64) bool { return !w.SurelyMisses(seq) }); len(seqs) == 0 {
		return nil, err
	}
	holdings, stores := d.listPeers(ctx, packRange), d.mirror.Nodes(ledger.Store)
	if holdings[d.name], err = d.List(packRange); err != nil {
		return nil, err
	}
	var durable []uint64
	for _, seq := range seqs {
		if ledger.QuorumOf(stores).MetBy(holdersOf(seq, stores, holdings)) {
			durable = append(durable, seq)
		} else {
			rest = append(rest, seq)
		}
	}
	return rest, ledger.WithdrawMissing(ctx, d.kv, packRange.Writer, durable)
}

func (b *inBucket) withdraw(ctx context.Context, packRange pack.Range, seqs []uint64) ([]uint64, error) {
	return nil, b.s3.WithdrawGivenUp(ctx, packRange, seqs)
}

// recoveredWriter returns a writer's record. No recovery has seen one that is not listed.
func recoveredWriter(writers []ledger.Writer, id uint64) ledger.Writer {
	if i, listed := slices.BinarySearchFunc(writers, id, func(w ledger.Writer, id uint64) int { return cmp.Compare(w.ID, id) }); listed {
		return writers[i]
	}
	return ledger.Writer{ID: id, Closed: true}
}

func (d *onDisk) unread(ctx context.Context) (ids []feed.PackID, _ error) {
	packRanges, err := d.disk.Ranges()
	if err != nil {
		return nil, err
	}
	writers, err := ledger.Writers(ctx, d.kv)
	if err != nil {
		return nil, err
	}
	for _, packRange := range packRanges {
		w := recoveredWriter(writers, packRange.Writer)
		if !w.Closed || len(w.Missing) == 0 && packRange.First+pack.RangeSize <= w.Settled {
			continue
		}
		seqs, err := d.disk.List(packRange)
		if err != nil {
			return nil, err
		}
		for _, seq := range seqs {
			if seq >= w.Settled || w.Misses(seq) {
				ids = append(ids, packRange.Pack(seq))
			}
		}
	}
	return ids, nil
}

func (d *onDisk) entry(_ context.Context, ref feed.Ref) ([]byte, error) {
	data := make([]byte, ref.Size)
	if d.disk.ReadAt(ref.Pack, data, ref.Offset) != nil || !ref.Proves(data) {
		return nil, pack.ErrDamaged
	}
	return data, nil
}

func (b *inBucket) unread(ctx context.Context) (ids []feed.PackID, _ error) {
	held, err := b.s3.Writers(ctx)
	if err != nil {
		return nil, err
	}
	writers, err := ledger.Writers(ctx, b.kv)
	for i := 0; i < len(held) && err == nil; i++ {
		if w := recoveredWriter(writers, held[i]); w.Closed {
			var more []feed.PackID
			more, err = b.s3.Unexpected(ctx, w)
			ids = append(ids, more...)
		}
	}
	return ids, err
}

func (b *inBucket) entry(ctx context.Context, ref feed.Ref) ([]byte, error) {
	return b.s3.Read(ctx, ref)
}

// readFindings adds what one pack says. One that is gone or damaged says nothing.
func (s *recoveryCheck) readFindings(ctx context.Context, id feed.PackID, found *findings) error {
	entries, err := pack.ReadTable(ctx, id, s.packs.tail)
	for _, e := range entries {
		of := found.rooms[e.Room]
		switch {
		case e.Kind == pack.Checkpoint || e.Kind == pack.Proposal:
			of.segments = max(of.segments, e.Part.Segment())
		case e.Kind == pack.Bundle && e.Part == pack.Late:
			e.Ref.Bundled = true
			of.addenda = append(of.addenda, e.Ref)
		case e.Kind == pack.AirLog && e.Part == 0:
			of.airLogs = append(of.airLogs, e.Ref)
		case e.Kind == pack.AirNews:
			var news room.Participants
			text, failure := s.packs.entry(ctx, e.Ref)
			if err = cmp.Or(err, failure); json.Unmarshal(text, &news) == nil {
				news.Users = nil
				of.access.Merge(news)
			}
		case e.Kind == pack.Tombstone:
			data, failure := s.packs.entry(ctx, e.Ref)
			keys, _ := catalog.DeletedKeys(e.Kind, data)
			found.deleted, err = append(found.deleted, keys...), cmp.Or(err, failure)
			continue
		default:
			continue
		}
		found.rooms[e.Room] = of
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pack.ErrDamaged) {
		return nil
	}
	return err
}

// firstLacking describes one of the findings that the ledger does not know, or returns "".
func (s *recoveryCheck) firstLacking(ctx context.Context, found findings) (string, error) {
	// A deletion moves from the first of these to the last, so it is missed in none.
	begun, err1 := ledger.BegunDeletions(ctx, s.ledger)
	feeds, err2 := ledger.Feeds(ctx, s.ledger)
	current, err3 := ledger.ReadCatalog(ctx, s.ledger)
	if err := errors.Join(err1, err2, err3); err != nil {
		return "", err
	}
	deleted := map[catalog.Key]bool{}
	for _, id := range begun {
		deleted[catalog.KeyOf(id)] = true
	}
	for _, f := range feeds {
		if f.Deleted {
			deleted[catalog.KeyOf(f.Room)] = true
		}
		lacks, err := s.beyond(ctx, found.rooms[f.Room], &f.Head.Head)
		if err != nil {
			return "", err
		}
		if f.Deleted || lacks == "" {
			delete(found.rooms, f.Room)
		}
	}
	tree := s.catalog
	for _, key := range found.deleted {
		if gone, err := tree.Deleted(ctx, current.Root, key); err != nil || !gone && !deleted[key] {
			return "the deletion of a recording", err
		}
	}
	for id, of := range found.rooms {
		gone, err := tree.Deleted(ctx, current.Root, catalog.KeyOf(id))
		var head feed.Head
		if err == nil {
			head, _, err = tree.AnyHead(ctx, current.Root, id)
		}
		var lacks string
		if err == nil {
			lacks, err = s.beyond(ctx, of, &head)
		}
		if err != nil || !gone && lacks != "" {
			return lacks + " of room " + string(id), err
		}
	}
	return "", nil
}
