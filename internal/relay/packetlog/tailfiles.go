package packetlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// TailFolder is the tail's, beside the store's.
	TailFolder = "tail"
	// tailName has a generation's number and a lane.
	tailName = "%016x.%d"

	// The tail gets a new generation of files after each generationTime, and keeps keptGenerations closed ones. They reach
	// back to an unsaved packet's keyframe. Files that are not synced are gone before the kernel would write them back.
	generationTime  = 2 * time.Second
	keptGenerations = 3
	// syncEvery is how often the tail is synced. The loss of the machine can lose that much.
	syncEvery = checkpointsPerBlock * grain

	// maxTailBacklog bounds the bytes that wait for a disk that hangs. Further rounds are left out.
	maxTailBacklog = 32 << 20
	// Up to spareRounds are kept for reuse, unless a burst made them larger than maxSpareRound.
	spareRounds   = 64
	maxSpareRound = 4 << 20
)

// tailFiles is the store's side of the tail.
type tailFiles struct {
	dir  string
	wake chan struct{}
	warn rate.Sometimes

	mu         sync.Mutex
	waiting    []round
	backlog    int
	spare      [][lanes][]byte
	lost       clock.Time // the watermark of the last round that was left out
	generation uint64     // the one that is being written
	inherited  uint64     // the generations before this one are an earlier process's

	// oldest is the first generation that may have files. It belongs to the goroutine that writes segments.
	oldest uint64

	// These belong to the goroutine that writes the tail.
	files          [lanes]*os.File
	opened, synced clock.Time
	failed         bool  // nothing more goes into this generation
	video, before  int64 // the bytes of video in this generation, and in the one before
	// videoFrom is the first generation whose video is synced, after the disk has fallen behind.
	videoFrom uint64
}

func (t *tailFiles) pathOf(generation uint64, lane int) string {
	return filepath.Join(t.dir, fmt.Sprintf(tailName, generation, lane))
}

// handOver takes a round, and returns empty batches to fill next. It never waits for the disk.
func (s *Store) handOver(r round) (empty [lanes][]byte) {
	if s == nil {
		return emptied(r.batches)
	}
	t := &s.tail
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.backlog > maxTailBacklog {
		t.lost = max(t.lost, r.watermark)
		return emptied(r.batches)
	}
	t.waiting, t.backlog = append(t.waiting, r), t.backlog+r.size()+tailHeader
	if n := len(t.spare); n > 0 {
		empty, t.spare = t.spare[n-1], t.spare[:n-1]
	}
	wake(t.wake)
	return empty
}

func emptied(batches [lanes][]byte) [lanes][]byte {
	return [lanes][]byte{batches[audioLane][:0], batches[videoLane][:0]}
}

// writeTail writes the rounds that wait.
func (s *Store) writeTail() {
	t := &s.tail
	t.mu.Lock()
	rounds, lost := t.waiting, t.lost
	t.waiting = nil
	t.mu.Unlock()
	for _, r := range rounds {
		size := r.size()
		if r.at.Sub(t.opened) >= generationTime {
			s.closeGeneration(r.at)
		}
		if size > 0 && !t.failed {
			err := s.writeRound(&r, lost)
			if t.failed = err != nil; t.failed {
				t.warn.Do(func() {
					slog.Warn("if this relay dies, the recordings may lack its last 2 s; free or mend its disk", "dir", t.dir, "err", err)
				})
			}
		}
		if size > 0 && t.failed {
			lost = max(lost, r.watermark)
		}
		t.mu.Lock()
		t.backlog, t.lost = t.backlog-size-tailHeader, max(t.lost, lost)
		if len(t.spare) < spareRounds && cap(r.batches[videoLane]) <= maxSpareRound {
			t.spare = append(t.spare, emptied(r.batches))
		}
		t.mu.Unlock()
	}
}

// writeRound gives each lane a batch, even an empty one, so that a start can tell whether both are whole.
func (s *Store) writeRound(r *round, lost clock.Time) (err error) {
	t := &s.tail
	if t.files[audioLane] == nil {
		if err := s.openGeneration(); err != nil {
			return err
		}
	}
	for lane, b := range r.batches {
		if len(b) == 0 {
			b = append(b, make([]byte, tailHeader)...)
		}
		le.PutUint64(b[batchHeader:], uint64(lost))
		le.PutUint32(b, uint32(len(b)-batchHeader))
		le.PutUint32(b[4:], feed.Checksum(b[batchHeader:]))
		if _, err := t.files[lane].Write(b); err != nil {
			return err
		}
	}
	if t.video += int64(len(r.batches[videoLane])); r.at.Sub(t.synced) >= syncEvery {
		// If the last sync has not even begun, video gives way to audio. It resumes with a new file, so there is no backlog.
		if t.synced = r.at; s.awaitsSync(t.files[audioLane].Name()) {
			t.videoFrom = t.generation + 2
		}
		s.syncTail()
	}
	return nil
}

func (s *Store) syncTail() {
	t := &s.tail
	s.wantSync(t.files[audioLane].Name())
	capped := s.SyncRate > 0 && max(t.video, t.before) > s.SyncRate*int64(generationTime/time.Second)
	if !capped && t.generation >= t.videoFrom {
		s.wantSync(t.files[videoLane].Name())
	}
}

func (s *Store) awaitsSync(path string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Contains(s.syncs.paths, path)
}

func (s *Store) openGeneration() error {
	t := &s.tail
	if free, leave, err := s.spaceLeft(); err != nil || !free.Covers(leave) {
		return cmp.Or(err, errFull)
	}
	if err := os.MkdirAll(t.dir, 0o700); err != nil {
		return err
	}
	const flags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	video, err := os.OpenFile(t.pathOf(t.generation, videoLane), flags, 0o600)
	if err != nil {
		return err
	}
	audio, err := os.OpenFile(t.pathOf(t.generation, audioLane), flags, 0o600)
	if err != nil {
		return errors.Join(err, video.Close())
	}
	t.files = [lanes]*os.File{audio, video}
	s.wantSync(t.dir, filepath.Dir(t.dir))
	return nil
}

func (s *Store) closeGeneration(now clock.Time) {
	t := &s.tail
	if t.files[audioLane] != nil {
		s.syncTail()
		for _, file := range t.files {
			_ = file.Close() // The sync reports any error.
		}
	}
	t.files, t.opened, t.failed, t.video, t.before = [lanes]*os.File{}, now, false, 0, t.video
	t.mu.Lock()
	defer t.mu.Unlock()
	t.generation++
}

// expired returns the first generation that is still needed once all blocks that exist now are in segments.
func (t *tailFiles) expired() uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return max(t.inherited+keptGenerations, t.generation) - keptGenerations
}

// removeBefore removes the files of the generations before one.
func (t *tailFiles) removeBefore(generation uint64) {
	for ; t.oldest < generation; t.oldest++ {
		for lane := range lanes {
			_ = os.Remove(t.pathOf(t.oldest, lane)) // One that stays is found again by the next process.
		}
	}
}

// A roomTail is what an earlier process's tail has of one room.
type roomTail struct {
	runs    []trunk.Run
	safe    clock.Time
	offsets feed.Offsets
}

// restoreTail makes blocks of what an earlier process had received, and had neither saved nor written to a segment.
func (s *Store) restoreTail() {
	t := &s.tail
	files, _ := os.ReadDir(t.dir) // It is made with the first generation.
	rooms, batches := map[room.ID]*roomTail{}, map[uint64][lanes]int{}
	for _, file := range files {
		var generation uint64
		var lane uint8
		if _, err := fmt.Sscanf(file.Name(), tailName, &generation, &lane); err != nil || lane >= lanes {
			continue
		}
		data, err := os.ReadFile(t.pathOf(generation, int(lane)))
		if err != nil {
			slog.Error("a file of the packet log cannot be read, and recordings may lack the relay's last seconds", "err", err)
		}
		counts := batches[generation]
		counts[lane] = s.readTail(data, rooms)
		batches[generation] = counts
	}
	if len(batches) == 0 {
		return
	}
	generations := slices.Sorted(maps.Keys(batches))
	t.oldest, t.inherited = generations[0], generations[len(generations)-1]+1
	t.generation = t.inherited
	for _, id := range slices.Sorted(maps.Keys(rooms)) {
		s.restoreRoom(id, rooms[id])
	}
	// The other relay may have what one lane lacks, so no watermark may cover that.
	whole := !slices.ContainsFunc(generations, func(g uint64) bool { return batches[g][audioLane] != batches[g][videoLane] })
	for _, b := range slices.Concat(s.thinned, s.whole) {
		if b.born = 0; !whole {
			s.lost = max(s.lost, b.Arrived)
		}
	}
}

// readTail sorts a file's entries by room, up to any damage, and returns how many batches it has read.
func (s *Store) readTail(data []byte, rooms map[room.ID]*roomTail) (batches int) {
	for ; len(data) >= tailHeader; batches++ {
		end := batchHeader + int(le.Uint32(data))
		if end < tailHeader || end > len(data) || feed.Checksum(data[batchHeader:end]) != le.Uint32(data[4:]) {
			break
		}
		s.lost = max(s.lost, clock.Time(le.Uint64(data[batchHeader:])))
		for entries := data[tailHeader:end]; len(entries) > 0 && len(entries) > int(entries[0]); {
			var m trunk.Message
			name := entries[1:][:entries[0]]
			size, _ := m.Read(entries[1+len(name):]) // It is 0 with any error.
			if size == 0 {
				break
			}
			entries = entries[1+len(name)+size:]
			r := rooms[room.ID(name)]
			if r == nil {
				r = new(roomTail)
				rooms[room.ID(name)] = r
			}
			switch m.Kind {
			case trunk.Packets:
				r.runs = append(r.runs, m.Run)
			case trunk.Tick:
				r.safe = m.UpTo
			default:
				r.offsets = raise(r.offsets, feed.Offsets{{Source: m.Source, Before: m.UpTo}})
			}
		}
		data = data[end:]
	}
	return batches
}

// restoreRoom lets a log choose, as it does when a relay stops, what is unsaved or its context.
func (s *Store) restoreRoom(id room.ID, r *roomTail) {
	if len(r.runs) == 0 {
		return
	}
	slices.SortStableFunc(r.runs, func(a, b trunk.Run) int { return cmp.Compare(a.Arrived, b.Arrived) })
	type packetID struct {
		trunk.Source
		video bool
		seq   int64
	}
	idOf := func(run trunk.Run, p trunk.Packet) packetID {
		return packetID{trunk.Source{Stream: run.Stream, Layer: p.Layer}, p.Video, p.Seq}
	}
	stored := map[packetID]bool{}
	for _, b := range cmp.Or(s.rooms[id], new(roomLog)).blocks {
		if b.Arrived < r.runs[0].Arrived {
			continue
		}
		data, _ := s.load(b) // If it fails, the tail's copy serves.
		for run := range runsOf(data) {
			for p := range run.Packets() {
				stored[idOf(run, p)] = true
			}
		}
	}
	log := New(0, id, new(Pool), nil, s)
	log.safe, log.offsets = r.safe, r.offsets
	for _, run := range r.runs {
		var p trunk.Packet
		if p.Read(run.Records) > 0 && !stored[idOf(run, p)] {
			log.Copy(0, run)
		}
	}
	log.Flush(Moment{})
}
