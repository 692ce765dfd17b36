package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// A rangeVisit is an eraser's work in one pack range. It leaves the range's summary true, whichever step fails.
type rangeVisit struct {
	rangeTask
	*summary
	// loaded is the checksum of the summary, if it was read from the storage.
	loaded    uint32
	uncovered []*packVisit
	err       error
}

// A packVisit is its work on a pack that the summary does not cover.
type packVisit struct {
	id    feed.PackID
	rooms []catalog.Key
	// others says that the pack has entries which are no room's, besides its spares and the directory that any pack of a log has.
	others, directory bool
	// held says that only its directory is left, which a reader may still need.
	held bool
	// erased says that the pack had a deleted room, and spent that it had nothing else.
	erased, spent bool
	err           error
}

// visit brings some pack ranges' summaries up to date, and takes every deleted room out of their packs.
func (e *eraser) visit(ctx context.Context, visits []*rangeVisit) {
	eachAtOnce(e.atOnce, visits, func(v *rangeVisit) {
		if v.err = e.load(ctx, v); v.err == nil {
			v.err = e.list(ctx, v)
		}
	})
	for _, v := range visits {
		if delete(e.deleted, v.packRange); v.loaded != 0 && v.loaded != e.indexed[v.packRange] {
			rooms := v.rooms()
			e.unchecked, e.indexed[v.packRange] = append(e.unchecked, e.index.unknown(rooms)...), v.loaded
			e.index.add(v.packRange, rooms)
		}
	}

	var packs []*packVisit
	for _, v := range visits {
		packs = append(packs, v.uncovered...)
	}
	e.erasePacks(ctx, packs)

	for _, v := range visits {
		if v.err == nil {
			v.err = e.finish(ctx, v)
		}
	}
}

// load gives a visit its summary: the one in memory, the saved one, or one that covers nothing.
func (e *eraser) load(ctx context.Context, v *rangeVisit) (err error) {
	if v.summary == nil {
		var data []byte
		if data, err = e.storage.loadSummary(ctx, v.packRange); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		v.summary, v.loaded = decodeSummary(v.packRange, e.generation, data)
	}
	v.uncover(v.reread.has)
	v.forget(e.deleted[v.packRange])
	return err
}

func (e *eraser) list(ctx context.Context, v *rangeVisit) error {
	if v.covered == everyPack {
		return nil
	}
	seqs, err := e.storage.list(ctx, v.packRange)
	if err != nil {
		return err
	}
	v.uncover(func(seq uint64) bool { return !has(seqs, v.packRange.First+seq) }) // It may return with other bytes.
	for _, seq := range seqs {
		if !v.covered.has(seq) {
			v.uncovered = append(v.uncovered, &packVisit{id: v.packRange.Pack(seq)})
		}
	}
	return nil
}

// erasePacks reads some packs' tables, and rewrites those that hold both a deleted room and something else.
func (e *eraser) erasePacks(ctx context.Context, packs []*packVisit) {
	eachAtOnce(e.atOnce, packs, func(p *packVisit) {
		var entries []pack.Entry
		entries, p.err = pack.ReadTable(ctx, p.id, e.storage.tail)
		p.rooms = roomsIn(entries)
		p.others = slices.ContainsFunc(entries, func(e pack.Entry) bool {
			return e.Room == "" && e.Kind != pack.Erased && e.Kind != pack.Directory && !e.IsSpare()
		})
		p.directory = slices.ContainsFunc(entries, func(e pack.Entry) bool { return e.Kind == pack.Directory })
	})
	var rooms []catalog.Key
	for _, p := range packs {
		rooms = append(rooms, p.rooms...)
	}
	gone, err := e.deletions.Among(ctx, e.index.unknown(rooms))
	var bare []feed.PackID
	for _, p := range packs {
		held := len(p.rooms)
		p.rooms, p.err = slices.DeleteFunc(p.rooms, func(k catalog.Key) bool { return gone[k] }), cmp.Or(p.err, err)
		p.erased = len(p.rooms) < held
		if p.spent = (p.erased || p.directory) && len(p.rooms) == 0 && !p.others; p.spent && p.directory && p.err == nil {
			bare = append(bare, p.id)
		}
	}
	e.holdNeeded(ctx, bare)
	var shared []*packVisit
	for _, p := range packs {
		if p.spent && p.directory && e.held[p.id] {
			p.spent, p.held = false, true
		}
		if p.erased && !p.spent {
			shared = append(shared, p)
		}
	}
	eachAtOnce(e.rewrites, shared, func(p *packVisit) {
		size, err := e.storage.rewrite(ctx, p.id, func(id room.ID) bool { return gone[catalog.KeyOf(id)] })
		p.err = cmp.Or(err, e.pace.WaitN(ctx, size))
	})
}

func roomsIn(entries []pack.Entry) (rooms []catalog.Key) {
	seen := map[room.ID]bool{"": true}
	for _, e := range entries {
		if !seen[e.Room] {
			seen[e.Room], rooms = true, append(rooms, catalog.KeyOf(e.Room))
		}
	}
	return rooms
}

// finish discards a pack range's spent packs, and covers the others that are now free of deleted rooms.
func (e *eraser) finish(ctx context.Context, v *rangeVisit) (err error) {
	var spent, vanished []uint64
	var clean []*packVisit
	erased := false
	for _, p := range v.uncovered {
		switch erased = erased || p.erased; {
		case errors.Is(p.err, fs.ErrNotExist):
			vanished = append(vanished, p.id.Seq)
		case p.err != nil:
			err = cmp.Or(err, fmt.Errorf("look for deleted recordings in pack %s: %w", p.id, p.err))
		case p.held: // No summary covers it, so that it is found again after a restart.
		case p.spent:
			spent = append(spent, p.id.Seq)
		default:
			clean = append(clean, p)
			e.index.add(v.packRange, p.rooms)
		}
	}
	v.cover(clean)
	if len(spent) > 0 {
		err = cmp.Or(e.storage.discard(ctx, v.packRange, spent), err)
	}
	if len(vanished) > 0 {
		err = cmp.Or(err, e.confirmGone(ctx, v.packRange, vanished))
	}
	if erased && err == nil {
		e.log.Info("erased deleted recordings", "from", v.packRange.Pack(v.packRange.First))
	}
	return err
}

// confirmGone returns nil if some packs that were listed, and could then not be found, are no longer listed.
func (e *eraser) confirmGone(ctx context.Context, packRange pack.Range, seqs []uint64) error {
	listed, err := e.storage.list(ctx, packRange)
	if i := slices.IndexFunc(seqs, func(seq uint64) bool { return has(listed, seq) }); i >= 0 {
		return fmt.Errorf("look for deleted recordings in pack %s: it is listed, but cannot be read", packRange.Pack(seqs[i]))
	}
	return err
}
