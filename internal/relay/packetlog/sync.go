package packetlog

import (
	"errors"
	"io/fs"
	"slices"
)

// After a failed fsync, the kernel may have dropped the pages that it could not write, and a later fsync of that file succeeds all the
// same. So the store writes the affected blocks again, to a new segment. The tail also has their packets, and is kept until then.

// syncState is guarded by the store's lock.
type syncState struct {
	paths   []string
	written []*block // since the last sync began
	doubted []*block // their sync has failed
	pending int      // how many blocks are in those two lists, or are being synced
	failing bool
	// All packets in the tail's generations before writtenTail have been written to segments. Those before syncedTail have been synced too.
	writtenTail, syncedTail uint64
}

// sync makes durable all that has been written.
func (s *Store) sync() (failed error) {
	s.mu.Lock()
	y := &s.syncs
	paths, blocks, tail := y.paths, y.written, y.writtenTail
	whole := len(blocks) == y.pending
	y.paths, y.written = nil, nil
	s.mu.Unlock()
	for _, path := range paths {
		if err := s.syncFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			failed = err
		}
	}
	if failed != nil {
		s.doubtTail()
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if y.failing = failed != nil; y.failing {
		y.doubted = append(y.doubted, blocks...)
		y.add(paths...)
		return failed
	}
	if y.pending -= len(blocks); whole {
		y.syncedTail = tail
	}
	return nil
}

func (y *syncState) add(paths ...string) {
	for _, path := range paths {
		if !slices.Contains(y.paths, path) {
			y.paths = append(y.paths, path)
		}
	}
}

// wantSync has some paths synced soon.
func (s *Store) wantSync(paths ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.syncs.add(paths...)
	wake(s.wakeSyncer)
}

// syncedTail takes the generation of the tail before which all is in segments, and returns the one before which that is synced too.
func (s *Store) syncedTail(written uint64) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.syncs.writtenTail = written; s.syncs.pending == 0 {
		s.syncs.syncedTail = written
	}
	return s.syncs.syncedTail
}

// rewrite writes anew the blocks whose sync has failed, once syncs succeed again.
func (s *Store) rewrite() error {
	s.mu.Lock()
	y := &s.syncs
	if y.failing {
		wake(s.wakeSyncer)
		s.mu.Unlock()
		return nil
	}
	blocks := withFollowers(y.doubted)
	y.doubted, y.pending = nil, y.pending+len(blocks)-len(y.doubted)
	s.mu.Unlock()

	if n := len(s.segments); n > 0 && len(blocks) > 0 {
		s.segments[n-1].close()
	}
	var failed error
	for some := range slices.Chunk(blocks, batchSize/blockSize) {
		err := s.rewriteBatch(some)
		s.mu.Lock()
		if err != nil {
			y.doubted, failed = append(y.doubted, some...), err
		} else {
			y.pending -= len(some)
		}
		s.mu.Unlock()
	}
	return failed
}

// withFollowers returns the given blocks and all that follow them in their segments, except those that are released. The
// followers need writing again too, because a restart reads a segment only up to its first lost table. The caller is the
// writer, and holds the store's lock.
func withFollowers(blocks []*block) (all []*block) {
	var segments []*segment
	from := map[*segment]int64{}
	for _, b := range blocks {
		if at, seen := from[b.segment]; !seen {
			segments, from[b.segment] = append(segments, b.segment), b.Offset
		} else {
			from[b.segment] = min(at, b.Offset)
		}
	}
	for _, g := range segments {
		for _, b := range g.blocks {
			if b.segment == g && b.at.Offset >= from[g] && !b.released {
				all = append(all, b.block)
			}
		}
	}
	return all
}

func (s *Store) rewriteBatch(blocks []*block) error {
	var writes []write
	for _, b := range blocks {
		data, err := s.load(b)
		if err != nil {
			return err
		}
		if data != nil {
			writes = append(writes, write{block: b, id: b.room.id, runs: blockData{data: data}, lost: s.LostUpTo()})
		}
	}
	if audio, _ := s.hasSpace(); !audio && len(writes) > 0 {
		return errFull
	}
	return s.write(writes)
}

// SyncWith has the store sync its files and folders by a function, so that a test can tell what a loss of power would leave.
// It must be called before the store works.
func (s *Store) SyncWith(sync func(paths ...string) error) { s.syncFile = sync }
