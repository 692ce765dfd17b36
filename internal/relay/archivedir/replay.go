package archivedir

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// readTries is how often a file is tried before a replay goes on without it.
const readTries = 3

// A Replay reads one room's archive for one mixer, in steps. It is not safe for concurrent use.
type Replay struct {
	dir     *Dir
	room    room.ID
	had     map[*file]extent
	pending *read
}

// An extent is the runs in a file's first bytes that begin by a time.
type extent struct {
	size  int64
	until clock.Time
}

func (e extent) has(end int64, first clock.Time) bool { return end <= e.size && first <= e.until }

type read struct {
	file      *file
	had, want extent
	since     clock.Time
	failures  int

	runs []trunk.Run
	done atomic.Bool
}

// Replay returns one that has read nothing yet.
func (d *Dir) Replay(id room.ID) *Replay { return &Replay{dir: d, room: id} }

// Reading reports whether a read has been started, and not yet taken.
func (r *Replay) Reading() bool { return r.pending != nil }

// Take returns the runs of a read that has ended, or reports that it has not.
func (r *Replay) Take() (runs []trunk.Run, ok bool) {
	if !r.pending.done.Load() {
		return nil, false
	}
	runs, r.pending = r.pending.runs, nil
	return runs, true
}

// Lacks reports whether any file that begins before a time may have runs between since and until that have not been read.
// If so, and if start is set, it starts to read one. No read may be pending, and neither since nor until may go back.
func (r *Replay) Lacks(before, since, until clock.Time, start bool) bool {
	next := r.next(before, since, until)
	if next != nil && start {
		if r.had == nil {
			r.had = map[*file]extent{}
		}
		r.pending, r.had[next.file] = next, next.want
		r.dir.request(func() { r.dir.reads = append(r.dir.reads, next) })
	}
	return next != nil
}

func (r *Replay) next(before, since, until clock.Time) *read {
	r.dir.mu.Lock()
	defer r.dir.mu.Unlock()
	for _, f := range r.dir.rooms[r.room] {
		if f.first >= before || f.first > until || f.last < since {
			continue
		}
		if had := r.had[f]; !had.has(f.size, min(f.last, until)) {
			return &read{file: f, had: had, want: extent{f.size, until}, since: since}
		}
	}
	return nil
}

// read leaves a read that has failed for the next round of work. A file that is gone has been committed.
func (d *Dir) read(r *read) {
	frames, err := os.ReadFile(d.pathOf(r.file))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		if r.failures++; r.failures < readTries {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.reads = append(d.reads, r)
			return
		}
		slog.Error("some of a room's archive cannot be read, and its recording may lack that", "room", r.file.room, "err", err)
	}
	for run, end := range soundRuns(frames) {
		if s := spanOfRun(run); s.last >= r.since && r.want.has(end, s.first) && !r.had.has(end, s.first) {
			r.runs = append(r.runs, run)
		}
	}
	r.done.Store(true)
}
