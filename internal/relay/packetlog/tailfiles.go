package packetlog

import (
	"bytes"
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
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// TailFolder is the tail's, beside the store's.
	TailFolder = "tail"
	// tailName has a generation's number and a lane.
	tailName = "%016x.%d"

	// The tail starts a new generation of files after each generationTime, and keeps keptGenerations closed ones. That reaches back to an
	// unsaved packet's keyframe. Files that are not synced are removed before the kernel would write them back.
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

	mu       sync.Mutex
	waiting  []round
	backlog  int
	spare    [][lanes][]byte
	lost     clock.Time // the watermark of the last round that was left out
	latest   clock.Time // the time of the latest round, on the loops' clock
	doubted  clock.Time // on that clock, up to when rounds may be missing from the disk
	restedTo clock.Time // on that clock, up to when some video has gone without a sync
	// soundFrom is the first generation after the last failed write or sync. A failure may leave a hole, and a
	// restart reads no further than that.
	soundFrom  uint64
	generation uint64 // the one that is being written
	// openings has the start times of the latest generations, indexed by their numbers modulo its length. No round from after such a
	// time is in an earlier generation.
	openings  [2 * keptGenerations]clock.Time
	inherited uint64 // the generations before this one are an earlier process's

	// These belong to the goroutine that writes segments: the first generation that may have files, and the first that has not expired.
	oldest, firstKept uint64

	// These belong to the goroutine that writes the tail.
	files          [lanes]*os.File
	opened, synced clock.Time
	failed         bool  // nothing more goes into this generation
	unsynced       bool  // something has been written since the last sync
	video, before  int64 // the bytes of video in this generation, and in the one before
	// videoFrom is the first generation whose video is synced, after the disk has fallen behind.
	videoFrom     uint64
	rested        []string // the last files of video that have gone without a sync
	offeredBefore int64    // see deferredBlocks.offered; in the generation before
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
	if t.latest = max(t.latest, r.at); t.generation < t.soundFrom {
		t.doubted = t.latest
		wake(s.wakeWriter)
	}
	if t.backlog > maxTailBacklog {
		t.lost, t.doubted = max(t.lost, r.watermark), t.latest
		wake(s.wakeWriter)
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
				s.doubtTail()
				t.warn.Do(func() {
					slog.Warn("if this relay dies, the recordings may lack its last 2 s; free or mend its disk", "dir", t.dir, "err", err)
				})
			}
		}
		if size > 0 && t.failed {
			lost = max(lost, r.watermark)
		}
		if t.unsynced && r.at.Sub(t.synced) >= syncEvery {
			// If the last sync has not even begun, the disk is behind, and we stop syncing video so that audio keeps up. Video is synced
			// again from its next file on, so no backlog builds up.
			if t.synced = r.at; s.awaitsSync(t.files[audioLane].Name()) {
				t.videoFrom = t.generation + 2
			}
			s.syncTail()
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
	t.video, t.unsynced = t.video+int64(len(r.batches[videoLane])), true
	return nil
}

func (s *Store) syncTail() {
	t := &s.tail
	s.wantSync(t.files[audioLane].Name())
	capped := s.SyncRate > 0 && max(t.video, t.before) > s.SyncRate*int64(generationTime/time.Second)
	t.unsynced = false
	video := t.files[videoLane].Name()
	// Overdue video must be synced in any case. When most video is overdue, syncing it here costs the disk
	// less than writing it to segments.
	mostOverdue := 2*(s.deferred.offered.Load()+t.offeredBefore) > t.video+t.before
	switch {
	case mostOverdue:
		s.wantSync(append(t.rested, video)...)
		t.rested = nil
		s.noteRest(false)
	case !capped && t.generation >= t.videoFrom:
		s.wantSync(video)
	case t.video > 0:
		if !slices.Contains(t.rested, video) {
			t.rested = append(t.rested[max(0, len(t.rested)-len(t.openings)):], video)
		}
		s.noteRest(true)
	}
}

// noteRest records whether the video has just gone without a sync. If rests is false, all such video is about to be synced.
func (s *Store) noteRest(rests bool) {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	if s.tail.restedTo = 0; rests {
		s.tail.restedTo = s.tail.latest
	}
	wake(s.wakeWriter)
}

// doubtTail notes that the tail's present generation may be incomplete, so that deferred blocks are written.
func (s *Store) doubtTail() {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	s.tail.doubted, s.tail.soundFrom = s.tail.latest, s.tail.generation+1
	wake(s.wakeWriter)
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
	t.offeredBefore = s.deferred.offered.Swap(0)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.generation++
	t.openings[t.generation%uint64(len(t.openings))] = now
	wake(s.wakeWriter)
}

// expired returns the first generation that will still be needed once all present blocks are in segments, and the time up to which the tail
// then does not cover packets. If deferred blocks rely on the tail, it keeps one more generation, which outlasts a usual takeover.
func (t *tailFiles) expired(reliedOn bool) (first uint64, uncovered clock.Time) {
	kept := uint64(keptGenerations)
	if reliedOn {
		kept++
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.firstKept = max(t.firstKept, max(t.inherited+kept, t.generation)-kept)
	return t.firstKept, max(t.doubted, t.restedTo, t.openings[t.firstKept%uint64(len(t.openings))])
}

// removeBefore removes the files of the generations before one.
func (t *tailFiles) removeBefore(generation uint64) {
	for ; t.oldest < generation; t.oldest++ {
		for lane := range lanes {
			_ = space.Remove(t.pathOf(t.oldest, lane)) // One that stays is found again by the next process.
		}
	}
}

// A roomTail is what an earlier process's tail has of one room.
type roomTail struct {
	runs []trunk.Run
	// uncovered has the runs of a round whose video batch is missing. They name no source, so they advance no watermark, and are handed in.
	uncovered []trunk.Run
	interim   InterimRecords
	safe      clock.Time
	offsets   feed.Offsets
}

// restoreTail makes blocks of what an earlier process had received, and had neither saved nor written to a segment.
func (s *Store) restoreTail() {
	t := &s.tail
	files, _ := os.ReadDir(t.dir) // It is made with the first generation.
	contents, whole := map[uint64][lanes][]byte{}, true
	for _, file := range files {
		var generation uint64
		var lane uint8
		if _, err := fmt.Sscanf(file.Name(), tailName, &generation, &lane); err != nil || lane >= lanes {
			continue
		}
		data, err := os.ReadFile(t.pathOf(generation, int(lane)))
		if err != nil {
			slog.Error("a file of the packet log cannot be read, and recordings may lack the relay's last seconds", "err", err)
			whole = false
		}
		both := contents[generation]
		both[lane] = data
		contents[generation] = both
	}
	if len(contents) == 0 {
		return
	}
	generations := slices.Sorted(maps.Keys(contents))
	t.oldest, t.inherited = generations[0], generations[len(generations)-1]+1
	t.generation = t.inherited
	rooms := map[room.ID]*roomTail{}
	for _, g := range generations {
		audio, video := soundBatches(contents[g][audioLane]), soundBatches(contents[g][videoLane])
		// A process that dies between a round's two writes has lost no more than one that dies just before them.
		halfRound := g+1 == t.inherited && len(audio) == len(video)+1
		for i, batch := range slices.Concat(audio, video) {
			s.readBatch(batch, rooms, halfRound && i == len(audio)-1)
		}
		// The other relay may have what one lane lacks, so no watermark may cover that.
		whole = whole && (len(audio) == len(video) || halfRound)
	}
	for _, id := range slices.Sorted(maps.Keys(rooms)) {
		s.restoreRoom(id, rooms[id])
		rooms[id].interim.dropWithdrawn()
		log := Log{room: id, store: s}
		for _, run := range rooms[id].uncovered {
			log.Restore(0, run)
		}
		log.Adopt(&rooms[id].interim)
	}
	for _, b := range slices.Concat(s.thinned, s.whole) {
		if b.born = 0; !whole {
			s.lost = max(s.lost, b.Arrived)
		}
	}
}

// soundBatches returns those of a file, up to any damage.
func soundBatches(data []byte) (batches [][]byte) {
	for len(data) >= tailHeader {
		end := batchHeader + int(le.Uint32(data))
		if end < tailHeader || end > len(data) || feed.Checksum(data[batchHeader:end]) != le.Uint32(data[4:]) {
			break
		}
		batches, data = append(batches, data[:end]), data[end:]
	}
	return batches
}

// readBatch sorts a batch's entries by room. halfRound says that the round's other batch is missing.
func (s *Store) readBatch(batch []byte, rooms map[room.ID]*roomTail, halfRound bool) {
	s.lost = max(s.lost, clock.Time(le.Uint64(batch[batchHeader:])))
	for entries := batch[tailHeader:]; len(entries) > 0 && len(entries) > int(entries[0]); {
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
		switch {
		case m.Kind == trunk.Packets && m.Run.Interim != trunk.Final:
			m.Run.Records = bytes.TrimPrefix(m.Run.Records, []byte(notAPacket))
			r.interim.Take(m.Run)
		case m.Kind == trunk.Packets && halfRound:
			m.Run.Source = 0
			r.uncovered = append(r.uncovered, m.Run)
		case m.Kind == trunk.Packets:
			r.runs = append(r.runs, m.Run)
		case m.Kind == trunk.Tick:
			r.safe = m.UpTo
		default:
			r.offsets = raise(r.offsets, feed.Offsets{{Source: m.Source, Before: m.UpTo}})
		}
	}
}

// restoreRoom makes blocks of a room's unsaved packets and their context. It has a Log choose those, as when a relay stops.
func (s *Store) restoreRoom(id room.ID, r *roomTail) {
	if len(r.runs) == 0 {
		return
	}
	slices.SortStableFunc(r.runs, func(a, b trunk.Run) int { return cmp.Compare(a.Arrived, b.Arrived) })
	stored := map[packetID]bool{}
	for _, b := range cmp.Or(s.rooms[id], new(roomLog)).blocks {
		if b.Arrived < r.runs[0].Arrived {
			continue
		}
		data, _ := s.load(b) // If it fails, the tail's copy serves.
		for id := range packetIDs(data) {
			stored[id] = true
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
