package packetlog

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// pageSize holds half a second of the standard profile.
	pageSize = 16 << 10
	// maxPages bounds a history at 8 MiB, which is the longest replay at the most that a
	// speaker may send. Beyond that, the oldest page is dropped early, once it is saved or stored.
	maxPages = 512
	// maxOwedPages is the bound in any case. It is more than a link can deliver at once after the longest stall.
	maxOwedPages = 5 * maxPages
	// maxSparePages is how many free pages a loop keeps for reuse.
	maxSparePages = 512
)

// A Position is a place in a history. Positions only grow, and 0 is before all.
type Position int64

// A History is the recent packets of a stream or of a simulcast layer, as trunk records in order of arrival.
// Forwarding, retransmissions and subscriptions all read this one copy.
// It is made of pages, so its memory follows the stream's rate.
type History struct {
	pool    *Pool
	tail    *Tail // nil unless it is local
	room    room.ID
	pages   []page
	dropped int64 // how many pages came before those
	// These repeat what the last page says, so that a history in which nothing is new costs no more trips to memory.
	end     Position
	written clock.Time

	Origin
	// Unwanted says that it is a simulcast layer which no mixer takes. The log does not wait for those to be saved.
	Unwanted bool

	video       bool         // it has had some
	overdue     bool         // its source is
	closed      bool         // only the log still has it
	keyframes   []clock.Time // the upper bounds on their capture times, but for those that closely follow another
	saved       checkpoint   // the last that the source's offset has passed
	checkpoints []checkpoint // the later ones
	marked      Position     // the end of the last checkpoint
	stored      Position     // how far the records have been copied to the store
}

// An Origin says whose packets a history has.
type Origin struct {
	Source  uint64 // see trunk.Run
	Speaker room.Speaker
	Stream  trunk.Stream
	Local   bool // they come to this relay straight from the speaker
	OffAir  bool // they are only for listeners, so the log has no part in them
}

type page struct {
	records []byte
	written clock.Time  // when its last record arrived
	newest  clock.Time  // no capture time in it is later
	slack   trunk.Slack // holds for each of its records
}

// A checkpoint places the records before end in their source's log.
type checkpoint struct {
	end     Position
	arrived clock.Time // a watermark of the source that covers them
	made    clock.Time
}

// A Pool has free pages, for the histories of one loop.
type Pool [][]byte

func (p *Pool) take() (b []byte) {
	if len(*p) == 0 {
		return make([]byte, 0, pageSize)
	}
	b, *p = (*p)[len(*p)-1], (*p)[:len(*p)-1]
	return b[:0]
}

func (h *History) position(page, offset int) Position {
	return Position((h.dropped+int64(page)+1)*pageSize + int64(offset))
}

// locate is the inverse of position. The page is negative if it has been dropped.
func (h *History) locate(at Position) (page, offset int) {
	return int(int64(at)/pageSize - 1 - h.dropped), int(at % pageSize)
}

// Append adds a packet, and returns where it is.
func (h *History) Append(now clock.Time, p *trunk.Packet) Position {
	if n := len(h.pages); n == 0 || len(h.pages[n-1].records)+trunk.RecordHeader+len(p.Payload) >= pageSize {
		if n >= maxPages {
			h.drop(min(n+1-maxPages, max(n+1-maxOwedPages, h.sparePages())))
		}
		h.pages = append(h.pages, page{records: h.pool.take(), slack: 1})
	}
	if now.Sub(h.written) > Overdue && h.saved.end >= h.end {
		h.stored = 0 // The store has skipped or dropped the saved video in the silence, and what follows may need it to decode.
	}
	last := &h.pages[len(h.pages)-1]
	at := h.position(len(h.pages)-1, len(last.records))
	last.records = p.Append(last.records)
	if p.Slack == 0 || last.slack != 0 && (!p.Unbounded || p.Straggler) && p.Slack > last.slack {
		last.slack = p.Slack
	}
	if h.tail != nil && !h.Unwanted {
		h.tail.add(now, h, p.Video, last.records[at%pageSize:])
	}
	last.written, last.newest, h.video = max(last.written, now), max(last.newest, p.Capture), h.video || p.Video
	h.end, h.written = h.position(len(h.pages)-1, len(last.records)), last.written
	if p.Key && (len(h.keyframes) == 0 || p.Latest().Sub(h.keyframes[len(h.keyframes)-1]) > RepairTime) {
		h.keyframes = append(h.keyframes, p.Latest())
	}
	return at
}

// sparePages returns how many of the first pages have nothing that is only here.
func (h *History) sparePages() int {
	if h.OffAir || h.Unwanted {
		return len(h.pages)
	}
	pages, _ := h.locate(max(h.saved.end, h.stored))
	return pages
}

// Checkpoint notes that a watermark of the history's source covers all of its records. The log marks those of the relay's own source.
func (h *History) Checkpoint(now, arrived clock.Time) {
	if !h.Empty() && h.end > h.marked {
		h.checkpoints, h.marked = append(h.checkpoints, checkpoint{h.end, arrived, now}), h.end
	}
}

// Arrived returns the least watermark that covers all the records of a history of the relay's own source, if the last watermark
// was ticked. It is no earlier than their arrival, and later than any watermark that was given without them.
func (h *History) Arrived(ticked clock.Time, lead time.Duration) clock.Time {
	if h.Empty() {
		return 0
	}
	return max(ticked+1, h.written.Add(lead))
}

// pass takes the source's committed offset.
func (h *History) pass(offset clock.Time) {
	n := 0
	for ; n < len(h.checkpoints) && h.checkpoints[n].arrived <= offset; n++ {
		h.saved = h.checkpoints[n]
	}
	h.checkpoints = slices.Delete(h.checkpoints, 0, n)
}

// SetSource is for a stream that outlasts its source, as an encoder's may. What is not saved passes to the new one.
func (h *History) SetSource(source uint64) {
	if source != h.Source {
		h.Source, h.stored = source, 0
	}
}

// Read sets p from the record at a position, if that is still held.
func (h *History) Read(at Position, p *trunk.Packet) bool {
	i, offset := h.locate(at)
	return i >= 0 && p.Read(h.pages[i].records[offset:]) > 0
}

// After returns the next records from a position on, or from the oldest held if that is later, the position
// after them, and whether they are saved. It returns none at the end.
func (h *History) After(at Position) (records []byte, next Position, saved bool) {
	if at >= h.end {
		return nil, at, false
	}
	if at < h.saved.end {
		if records, next = h.between(at, h.saved.end); records != nil {
			return records, next, true
		}
	}
	records, next = h.between(at, h.position(len(h.pages), 0))
	return records, next, false
}

// SlackBefore returns the slack of the records that After has returned with a position.
func (h *History) SlackBefore(next Position) trunk.Slack {
	i, _ := h.locate(next)
	return h.pages[i].slack
}

// between returns the first records that are held between two positions, and the position after them.
func (h *History) between(from, to Position) ([]byte, Position) {
	i, offset := h.locate(from)
	if i < 0 {
		i, offset = 0, 0
	}
	for ; i < len(h.pages); i, offset = i+1, 0 {
		records := h.pages[i].records
		if end := min(len(records), int(to-h.position(i, 0))); offset < end {
			return records[offset:end], h.position(i, end)
		}
	}
	return nil, from
}

// Seek returns the position of the first record captured at t or later, or the end.
func (h *History) Seek(t clock.Time) (at Position) {
	var p trunk.Packet
	for i, page := range h.pages {
		for offset := 0; page.newest >= t && offset < len(page.records); {
			size := p.Read(page.records[offset:])
			if p.Capture >= t {
				return h.position(i, offset)
			}
			offset += size
		}
		at = h.position(i, len(page.records))
	}
	return at
}

// seekPage is Seek to the start of a page, for which it reads no record.
func (h *History) seekPage(t clock.Time) Position {
	if i := slices.IndexFunc(h.pages, func(p page) bool { return p.newest >= t }); i >= 0 {
		return h.position(i, 0)
	}
	return h.end
}

// Unsaved returns the position of the first record that is not saved, and that a watermark does not cover, and whether there is any.
func (h *History) Unsaved(watermark clock.Time) (Position, bool) {
	if h.OffAir {
		return 0, false
	}
	at := h.saved.end
	for i := 0; i < len(h.checkpoints) && h.checkpoints[i].arrived <= watermark; i++ {
		at = h.checkpoints[i].end
	}
	records, _, _ := h.After(at)
	return at, records != nil
}

// ReplayFrom returns where a replay must begin for all that is not saved, and all that was captured since t, to decode.
func (h *History) ReplayFrom(t clock.Time) Position {
	return min(h.saved.end, h.Seek(h.contextOf(h.OldestUnsaved(t))))
}

// contextOf returns the time from which packets are needed for all that was captured since t to decode,
// or 0 for all that there are. A keyframe's packets may overtake each other, and differ in capture time.
func (h *History) contextOf(t clock.Time) clock.Time {
	if !h.video {
		return t
	}
	for _, key := range slices.Backward(h.keyframes) {
		if key <= t {
			return key.Add(-RepairTime)
		}
	}
	return 0
}

// needed returns the position from which a log must keep the records, if no mixer needs what was captured before safe.
func (h *History) needed(safe clock.Time) Position {
	if h.saved.end >= h.end && h.seekPage(safe) == h.end {
		return h.end
	}
	return h.ReplayFrom(safe)
}

// OldestUnsaved returns the earliest capture time of any video that is not saved, or t if that is earlier.
// It need not be that of the first to arrive, as a repair comes late.
func (h *History) OldestUnsaved(t clock.Time) clock.Time {
	for records, at, _ := h.After(h.saved.end); records != nil; records, at, _ = h.After(at) {
		for p := range (trunk.Run{Records: records}).Packets() {
			if p.Video && len(p.Payload) > 0 {
				t = min(t, p.Capture)
			}
		}
	}
	return t
}

// trim drops the pages that no replay can need. A copy's next packets may need all since its last keyframe.
func (h *History) trim(safe clock.Time) {
	unneeded := func(t clock.Time) (pages int) {
		pages, _ = h.locate(min(h.saved.end, h.seekPage(h.contextOf(t))))
		return pages
	}
	if unneeded(safe) > 0 { // Mostly there is none, and then no record is read.
		h.drop(unneeded(h.OldestUnsaved(safe)))
	}
}

// Written returns when the page that holds a position was last written to, or the end of time if it has been dropped.
func (h *History) Written(at Position) clock.Time {
	if i, _ := h.locate(at); i >= 0 {
		return h.pages[i].written
	}
	return never
}

// FirstCapture returns the capture time of the first of some records.
func FirstCapture(records []byte) clock.Time {
	var p trunk.Packet
	p.Read(records)
	return p.Capture
}

// Empty reports whether the history holds no record.
func (h *History) Empty() bool { return len(h.pages) == 0 }

// Size returns the bytes of memory that its pages take.
func (h *History) Size() int { return len(h.pages) * pageSize }

// Tail returns the records of the last page.
func (h *History) Tail() []byte {
	if h.Empty() {
		return nil
	}
	return h.pages[len(h.pages)-1].records
}

// Forget drops the first pages, in which nothing has arrived since t. That must be at least [Window] ago.
// An overdue history keeps a little more, in case the store has to drop video.
func (h *History) Forget(t clock.Time) {
	if h.overdue {
		t = t.Add(-Overdue)
	}
	n := 0
	for n < len(h.pages) && h.pages[n].written < t {
		n++
	}
	h.drop(n)
}

// Close leaves the history to its log, which keeps what a mixer may need.
func (h *History) Close() {
	if h.closed = true; h.OffAir {
		h.drop(len(h.pages))
	}
}

func (h *History) drop(n int) {
	if n <= 0 {
		return
	}
	for _, page := range h.pages[:min(n, maxSparePages-len(*h.pool))] {
		*h.pool = append(*h.pool, page.records)
	}
	gone := h.pages[n-1].newest
	h.pages = slices.Delete(h.pages, 0, n)
	h.dropped += int64(n)
	h.checkpoints = slices.DeleteFunc(h.checkpoints, func(m checkpoint) bool { return m.end <= h.position(0, 0) })
	h.keyframes = slices.DeleteFunc(h.keyframes, func(key clock.Time) bool { return key.Add(RepairTime) < gone })
}
