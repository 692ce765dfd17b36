package packetlog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
)

const (
	// A segment is closed at segmentSize bytes, so that it can be removed once its own blocks are released.
	segmentSize = 64 << 20
	// batchSize closes a batch. The store keeps the memory of one.
	batchSize = 4 << 20
)

// A store node, the ledger or a mixer's spool may share the disk, and the log is useful only if those can go on. So the log leaves
// leaveFree, or leaveShare of the disk if that is more, and takes at most half of the rest. It stops writing video at a quarter, so that
// audio can go on for over ten times as long.
var (
	leaveFree  = space.Amount{Bytes: 1 << 30, Inodes: 10_000}
	leaveShare = 0.025
)

var errFull = errors.New("the disk is nearly full")

// Run works until ctx ends, and then makes durable what is left. Writes, syncs and reads do not wait for each other.
func (s *Store) Run(ctx context.Context) {
	whenWoken := func(woken chan struct{}, work func()) {
		for ; ctx.Err() == nil; work() {
			select {
			case <-ctx.Done():
			case <-woken:
			}
		}
	}
	var syncer, tail sync.WaitGroup
	syncer.Go(func() { whenWoken(s.wakeAirSaver, s.saveAirLogs) })
	syncer.Go(func() { whenWoken(s.wakeSyncer, func() { s.report(s.sync()) }) })
	tail.Go(func() { whenWoken(s.tail.wake, s.writeTail) })
	go whenWoken(s.wakeReader, s.read)
	for again := time.Tick(Overdue); ctx.Err() == nil; clock.Sleep(ctx, grain) {
		select {
		case <-ctx.Done():
		case <-again:
			s.report(s.rewrite())
		case <-s.wakeWriter:
		}
		s.report(s.flush())
	}
	s.uncover(never) // The tail is about to be removed.
	err := s.flush()
	syncer.Wait()
	err = errors.Join(err, s.sync(), s.rewrite(), s.sync())
	s.report(err)
	s.saveAirLogs()
	if tail.Wait(); err == nil { // The logs have been flushed, so segments have all.
		s.closeGeneration(0)
		s.tail.removeBefore(s.tail.generation)
	}
}

// Work does once what Run does. It is for a caller that keeps its own time.
func (s *Store) Work() {
	s.writeTail()
	s.report(errors.Join(s.rewrite(), s.flush()))
	s.report(s.sync())
	s.saveAirLogs()
	s.read()
}

// flush erases what has been released, writes the other blocks that the tail does not cover, and then removes what has expired of the tail.
func (s *Store) flush() (failed error) {
	expired, uncovered := s.tail.expired(s.deferred.memory.Load() > 0)
	s.uncover(uncovered)
	s.erase()
	s.markOwed()
	for more := true; more; {
		var err error
		more, err = s.writeBatch()
		failed = cmp.Or(err, failed)
	}
	// While a write or a sync fails, the tail is kept twice as long.
	// Any more would take the space that is left for audio and other nodes.
	if s.tail.removeBefore(max(expired, keptGenerations) - keptGenerations); failed == nil {
		s.tail.removeBefore(s.syncedTail(expired))
	}
	return failed
}

func (s *Store) report(err error) {
	if err != nil {
		s.warn.Do(func() {
			slog.Warn("what is not in the recordings yet stays in memory, where the oldest may be dropped; "+
				"bring back the mixers and the stores, or free the disk", "dir", s.dir, "err", err)
		})
	}
}

// writeBatch writes the oldest blocks that are not on disk, and reports whether to go on at once.
func (s *Store) writeBatch() (more bool, _ error) {
	s.mu.Lock()
	// Each block on disk takes some memory too.
	idle, indexFull := len(s.thinned)+len(s.whole) == 0, s.blocks*blockOverhead > s.memory/2
	s.mu.Unlock()
	if idle {
		return false, nil
	}
	audio, video := s.hasSpace()
	if !audio || indexFull {
		return false, errFull
	}
	writes, more := s.nextWrites()
	for i := range writes {
		s.dropRefetched(&writes[i])
	}
	writes = slices.DeleteFunc(writes, func(w write) bool { return w.runs.size() == 0 })
	var short error
	if !video {
		for i := range writes {
			w := &writes[i]
			audio := withoutVideo(w.runs.bytes())
			w.runs.unref()
			w.runs, w.lost, short = blockData{data: audio}, max(w.lost, w.Arrived), errFull
		}
	}
	err := s.write(writes)

	s.mu.Lock()
	defer s.mu.Unlock()
	var thinned, whole []*block
	for _, w := range writes {
		switch {
		case err == nil:
			s.cached = append(s.cached, w.block)
			s.counts.Written += int64(w.runs.size())
		case w.audioOnly:
			thinned = append(thinned, w.block)
		default:
			whole = append(whole, w.block)
		}
		w.runs.unref()
	}
	if err != nil {
		s.thinned, s.whole = append(thinned, s.thinned...), append(whole, s.whole...)
		return false, err
	}
	return more, short
}

// nextWrites takes a batch out of the queues, and reports whether any blocks are left in them.
func (s *Store) nextWrites() (writes []write, more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size := 0
	for _, queue := range [...]*[]*block{&s.thinned, &s.whole} {
		for len(*queue) > 0 && size < batchSize {
			if b := shift(queue); !b.released {
				writes, size = append(writes, write{block: b, id: b.room.id, runs: b.ref(), lost: s.lost}), size+b.size()
			}
		}
	}
	return writes, len(s.thinned)+len(s.whole) > 0
}

// spaceLeft returns what is free of the disk, and what must stay free.
func (s *Store) spaceLeft() (free, leave space.Amount, _ error) {
	free, size, err := s.Space(filepath.Dir(s.dir))
	return free, space.Amount{Bytes: max(leaveFree.Bytes, size.Times(leaveShare).Bytes), Inodes: leaveFree.Inodes}, err
}

func (s *Store) hasSpace() (audio, video bool) {
	free, leave, err := s.spaceLeft()
	return err == nil && free.Covers(leave.Plus(s.taken)), err == nil && free.Covers(leave.Plus(s.taken.Times(3)))
}

// take books some of the disk, or gives it back.
func (s *Store) take(amount space.Amount) {
	s.taken = s.taken.Plus(amount)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts.OnDisk = s.taken.Bytes
}

// write appends a batch to the latest segment or a new one. After an error nothing more goes into that segment.
func (s *Store) write(writes []write) error {
	if len(writes) == 0 {
		return nil
	}
	g, err := s.openSegment()
	if err != nil {
		return err
	}
	s.batch = encodeBatch(s.batch, g.size, writes)
	n, err := g.file.Write(s.batch)
	s.mu.Lock()
	if s.syncs.add(s.pathOf(g)); g.size == 0 {
		s.syncs.add(s.dir, filepath.Dir(s.dir))
	}
	for i := 0; i < len(writes) && err == nil; i++ {
		g.place(writes[i].block, writes[i].placed)
		s.syncs.written, s.syncs.pending = append(s.syncs.written, writes[i].block), s.syncs.pending+1
	}
	s.mu.Unlock()
	wake(s.wakeSyncer)
	s.take(space.Amount{Bytes: int64(n)})
	if g.size += int64(n); err != nil || g.size >= segmentSize {
		g.close()
	}
	return err
}

func (g *segment) close() {
	if g.file != nil {
		_ = g.file.Close() // The sync reports any error.
		g.file = nil
	}
}

func (s *Store) openSegment() (g *segment, err error) {
	g = &segment{number: 1}
	if n := len(s.segments); n > 0 && s.segments[n-1].file != nil {
		return s.segments[n-1], nil
	} else if n > 0 {
		g.number = s.segments[n-1].number + 1
	}
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return nil, err
	}
	if g.file, err = os.OpenFile(s.pathOf(g), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600); err != nil {
		return nil, err
	}
	s.segments = append(s.segments, g)
	s.take(space.Amount{Inodes: 1})
	return g, nil
}

// erase removes the segments whose blocks are all released, and overwrites in the others what is left of feeds that have ended.
func (s *Store) erase() {
	var dead []*segment
	s.mu.Lock()
	s.segments = slices.DeleteFunc(s.segments, func(g *segment) bool {
		if g.live == 0 {
			dead = append(dead, g)
			for _, b := range g.blocks {
				b.room.remains--
				s.forgetIfDone(b.room)
			}
		}
		return g.live == 0
	})
	for _, queue := range [...]*[]*block{&s.cached, &s.thinned, &s.whole} {
		if int64(len(*queue)) > 2*s.blocks {
			*queue = slices.DeleteFunc(*queue, func(b *block) bool { return b.released })
		}
	}
	ended := map[*roomLog]bool{}
	for _, r := range s.wipes {
		ended[r] = true
	}
	s.wipes = nil
	s.mu.Unlock()

	for _, g := range dead {
		g.close()
		if space.Remove(s.pathOf(g)) == nil && g.marked { // One that stays is found again by the next process.
			_ = os.Remove(s.pathOf(g) + owedSuffix)
		}
		s.take(space.Amount{Bytes: -g.size, Inodes: -1})
	}
	if len(ended) == 0 {
		return
	}
	for _, g := range s.segments {
		if err := s.wipe(g, ended); err != nil {
			slog.Warn("some media of ended rooms stays in the packet log until its file is removed", "file", s.pathOf(g), "err", err)
		}
	}
}

// wipe overwrites what a segment has of some rooms.
func (s *Store) wipe(g *segment, rooms map[*roomLog]bool) error {
	if !slices.ContainsFunc(g.blocks, func(b placement) bool { return rooms[b.room] }) {
		return nil
	}
	file, err := os.OpenFile(s.pathOf(g), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, b := range g.blocks {
		if rooms[b.room] && err == nil {
			blank := make([]byte, b.at.Size)
			copy(blank, erasedPrefix)
			_, err = file.WriteAt(blank, b.at.Offset)
		}
	}
	return errors.Join(err, file.Close())
}
