// Package archivedir keeps a relay's archives in its folder, where they outlast its process and its memory.
//
// A room's archive is some files of trunk runs, with capture times on the room clock. The relay's loops only queue
// work and look at the list of files, so none of them waits for the disk: one goroutine does all that touches it.
// Nothing is synced. A process's death loses no file, and a machine's leaves those of the room's other relay.
package archivedir

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/space"
)

// Folder is the archives', within their relay's.
const Folder = "archive"

const (
	// A file is closed at fileSize bytes, which bounds one read, or at fileSpan of media, so that it is erased soon after its commit.
	fileSize = 1 << 20
	fileSpan = 10 * time.Second
	// maxQueued bounds the bytes that wait to be written. Whatever else there is waits in the relay's memory.
	maxQueued = 16 << 20
	// retry spaces the attempts at a disk that fails, and the looks at its free space.
	retry = time.Second
)

// A store, the ledger or a mixer's spool may share the disk, and the archives are of use only if those can go on.
// So they leave leaveFree, or leaveShare of the disk if that is more, and of the rest at most half is taken by
// audio and video together. Video stops at a quarter, so that audio can go on for over ten times as long.
var (
	leaveFree  = space.Amount{Bytes: 1 << 30, Inodes: 10_000}
	leaveShare = 0.025
)

// A Dir is one relay's. It is safe for concurrent use.
type Dir struct {
	// Space measures the disk. It may be replaced before the Dir is used.
	Space func(path string) (free, size space.Amount, err error)

	path string
	wake chan struct{}
	warn rate.Sometimes

	// These belong to the caller of Work.
	serial uint64 // of the latest file
	taken  space.Amount

	mu           sync.Mutex
	rooms        map[room.ID][]*file // oldest first; only the caller of Work changes them
	writes       []write
	queued       int // bytes
	reads        []*read
	erasures     map[room.ID]clock.Time
	audio, video bool // the disk has space for it
	wanted       bool // a room has asked for space since the last Work
	failing      bool // the first of the writes has failed
}

type write struct {
	room room.ID
	runs []byte
}

// Open returns the archives in a folder, with whatever an earlier process left there. What claims to be from
// after now was timed by a room clock that has since been set back, and is erased: it has no place in any feed.
func Open(path string, now clock.Time) *Dir {
	d := &Dir{Space: space.Of, path: path, wake: make(chan struct{}, 1), rooms: map[room.ID][]*file{}, erasures: map[room.ID]clock.Time{}}
	d.warn.Interval = time.Minute
	entries, _ := os.ReadDir(path) // It is made with the first file.
	for _, entry := range entries {
		f, ok := parseName(entry.Name())
		info, err := entry.Info()
		if !ok || err != nil {
			continue
		}
		if f.first > now {
			_ = os.Remove(d.pathOf(f)) // One that stays is found again by the next process.
			continue
		}
		f.size, f.closed = info.Size(), true // Its end may be torn.
		d.rooms[f.room], d.serial, d.taken = append(d.rooms[f.room], f), max(d.serial, f.serial), d.taken.Plus(f.space())
	}
	return d
}

func (d *Dir) pathOf(f *file) string { return filepath.Join(d.path, f.name()) }

// Rooms returns those that have files.
func (d *Dir) Rooms() []room.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.rooms))
}

// Empty reports whether nothing is on the disk, or on its way there.
func (d *Dir) Empty() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.rooms) == 0 && (len(d.writes) == 0 || d.failing)
}

// Span returns the capture times of a room's first packet from a time on, or of somewhat before that, and of its last.
func (d *Dir) Span(id room.ID, since clock.Time) (first, last clock.Time, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, f := range d.rooms[id] {
		if f.last < since {
			continue
		}
		if !ok || f.first < first {
			first = f.first
		}
		last, ok = max(last, f.last), true
	}
	return max(first, since), last, ok
}

// Takes reports whether the disk has the time and the space for more audio, and for more video.
func (d *Dir) Takes() (audio, video bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.wanted = true
	return d.audio && d.queued < maxQueued, d.video && d.queued < maxQueued
}

// Append adds to a room's archive. It takes over runs, which are trunk messages of the kind Packets.
func (d *Dir) Append(id room.ID, runs []byte) {
	d.request(func() { d.writes, d.queued = append(d.writes, write{id, runs}), d.queued+len(runs) })
}

// Erase removes the files of a room that have nothing from a time on.
func (d *Dir) Erase(id room.ID, before clock.Time) {
	d.request(func() { d.erasures[id] = max(d.erasures[id], before) })
}

func (d *Dir) request(note func()) {
	d.mu.Lock()
	note()
	d.mu.Unlock()
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// Run works until ctx ends.
func (d *Dir) Run(ctx context.Context) {
	for again := time.Tick(retry); ctx.Err() == nil; {
		d.Work()
		select {
		case <-ctx.Done():
		case <-again:
		case <-d.wake:
		}
	}
}

// Work does what has been asked for so far. Only one goroutine may call it.
func (d *Dir) Work() {
	d.mu.Lock()
	writes, reads, erasures, wanted := d.writes, d.reads, d.erasures, d.wanted
	d.reads, d.erasures, d.wanted = nil, map[room.ID]clock.Time{}, false
	d.mu.Unlock()

	var err error
	written, bytes := 0, 0
	for _, w := range writes {
		if err = d.write(w); err != nil {
			break
		}
		written, bytes = written+1, bytes+len(w.runs)
	}
	for _, r := range reads {
		d.read(r)
	}
	for id, before := range erasures {
		d.erase(id, before)
	}
	audio, video := d.hasSpace()
	if err == nil && !video && (wanted || d.taken.Bytes > 0) {
		err = errors.New("the disk is nearly full")
	}
	if err != nil {
		d.warn.Do(func() {
			slog.Warn("what no mixer has recorded yet stays in memory, where the oldest may be dropped; bring back the mixers and the stores, or free the disk", "dir", d.path, "err", err)
		})
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.writes, d.queued, d.audio, d.video = slices.Delete(d.writes, 0, written), d.queued-bytes, audio, video
	d.failing = written < len(writes)
}

func (d *Dir) hasSpace() (audio, video bool) {
	free, size, err := d.Space(filepath.Dir(d.path))
	leave := space.Amount{Bytes: max(leaveFree.Bytes, size.Times(leaveShare).Bytes), Inodes: leaveFree.Inodes}
	return err == nil && free.Covers(leave.Plus(d.taken)), err == nil && free.Covers(leave.Plus(d.taken.Times(3)))
}

// write appends to the room's latest file, or to a new one, and then renames that for all that it holds.
func (d *Dir) write(w write) error {
	span, files := spanOf(w.runs), d.rooms[w.room]
	f := &file{room: w.room, serial: d.serial + 1, span: span}
	if n := len(files); n > 0 && files[n-1].takes(span) {
		f = files[n-1]
	} else if err := os.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	d.serial++
	frames, grown := appendFrames(nil, w.runs), *f
	grown.span, grown.size = f.with(span), f.size+int64(len(frames))
	err := writeAt(d.pathOf(f), frames, f.size)
	if err == nil && grown.span != f.span {
		err = os.Rename(d.pathOf(f), d.pathOf(&grown))
	}
	if err != nil {
		if f.closed = true; f.size == 0 {
			_ = os.Remove(d.pathOf(f)) // There may be none.
		}
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if f.size == 0 {
		d.rooms[w.room] = append(files, f)
	} else {
		d.taken = d.taken.Minus(f.space())
	}
	*f, d.taken = grown, d.taken.Plus(grown.space())
	return nil
}

func writeAt(path string, data []byte, offset int64) error {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = out.WriteAt(data, offset)
	return errors.Join(err, out.Close())
}

func (d *Dir) erase(id room.ID, before clock.Time) {
	left := slices.DeleteFunc(slices.Clone(d.rooms[id]), func(f *file) bool {
		if f.last >= before {
			return false
		}
		_ = os.Remove(d.pathOf(f)) // One that stays is found again by the next process.
		d.taken = d.taken.Minus(f.space())
		return true
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rooms[id] = left; len(left) == 0 {
		delete(d.rooms, id)
	}
}
