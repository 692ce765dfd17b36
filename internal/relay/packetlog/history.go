package packetlog

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// maxPages bounds a history at 8 MiB, which is the longest replay at the most that a
	// speaker may send. Beyond that, the oldest page is dropped early, once it is saved or stored.
	maxPages = 512
	// maxOwedPages is the bound in any case. It is more than a link can deliver at once after the longest stall.
	maxOwedPages = 5 * maxPages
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
	// unmarked bounds the capture times of the records since the last checkpoint.
	unmarked captures

	Origin
	// Unwanted says that the history is of a simulcast layer which no mixer takes. The log does not wait for such a layer to be saved.
	Unwanted bool

	video       bool         // the history has had video
	overdue     bool         // the history's source is overdue
	closed      bool         // the stream has ended, and only the log still has the history
	keyframes   []clock.Time // upper bounds on the keyframes' capture times, at least RepairTime apart
	saved       checkpoint   // the last that the source's offset has passed, or that an earlier source owes
	checkpoints []checkpoint // the later ones
	marked      Position     // the end of the last checkpoint
	stored      Position     // the store has been given the records before this
	spareBefore clock.Time   // the store may have let go of the saved video that was captured before this
	untailed    Position     // the tail may lack the records before this, or have them under another source
	id          uint64       // no other history of the process has it
}

// An Origin says whose packets a history has.
type Origin struct {
	Source  uint64 // see trunk.Run
	Speaker room.Speaker
	Stream  trunk.Stream
	Local   bool // they come to this relay straight from the speaker
	OffAir  bool // the packets are only for listeners, and are never logged
	// Appointed is a time on the loop's clock after the appointment of a local history's source. Other relays take a new source to have
	// nothing from before its appointment, so none of its packets counts as having arrived before this.
	Appointed clock.Time
}

type page struct {
	records []byte
	begun   clock.Time  // when its first record arrived
	written clock.Time  // when its last record arrived
	newest  clock.Time  // no capture time in it is later
	slack   trunk.Slack // how much older than its capture time any of its records may be
	shared  *sharedPage // nil unless the store has had some of them
}

// A checkpoint ties a position in a history to a watermark of its source, so that an offset can tell which records are saved.
type checkpoint struct {
	end      Position
	arrived  clock.Time // a watermark that covers the records before end
	made     clock.Time // no record since the previous checkpoint arrived before this
	captures            // of the records since the previous checkpoint
}

// captures bound the capture times of some records.
type captures struct{ first, last clock.Time }

var noCaptures = captures{first: never}

func (c *captures) add(t clock.Time) { c.first, c.last = min(c.first, t), max(c.last, t) }

func (h *History) position(page, offset int) Position {
	return Position((h.dropped+int64(page)+1)*pageSize + int64(offset))
}

// locate is the inverse of position. The page is negative if it has been dropped.
func (h *History) locate(at Position) (page, offset int) {
	return int(int64(at)/pageSize - 1 - h.dropped), int(at % pageSize)
}

// Append adds a packet, and returns where it is.
func (h *History) Append(now clock.Time, p *trunk.Packet) Position {
	last := h.pageFor(now, trunk.RecordHeader+len(p.Payload))
	at := h.position(len(h.pages)-1, len(last.records))
	last.records = p.Append(last.records)
	if h.note(now, last, p); h.tail != nil && !h.Unwanted {
		h.tail.add(now, h, p.Video, last.records[at%pageSize:])
	} else {
		h.untailed = h.end
	}
	return at
}

// appendCopies adds some records to a history that has no tail. It copies all that fit a page at once, since a processor
// then need not read the page's old contents from memory.
func (h *History) appendCopies(now clock.Time, records []byte) {
	var p trunk.Packet
	for size := p.Read(records); size > 0; {
		last, taken := h.pageFor(now, size), 0
		for ; size > 0 && (taken == 0 || len(last.records)+taken+size < pageSize); size = p.Read(records[taken:]) {
			h.note(now, last, &p)
			taken += size
		}
		last.records, records = append(last.records, records[:taken]...), records[taken:]
		h.end = h.position(len(h.pages)-1, len(last.records))
	}
	h.untailed = h.end
}

// pageFor returns the last page, which it adds if there is no room for a record of some size.
func (h *History) pageFor(now clock.Time, size int) *page {
	if n := len(h.pages); n == 0 || len(h.pages[n-1].records)+size >= pageSize {
		if n >= maxPages {
			h.drop(min(n+1-maxPages, max(n+1-maxOwedPages, h.sparePages())))
		}
		h.pages = append(h.pages, page{records: h.pool.take(), begun: now, slack: 1})
	}
	if h.isQuiet(now) {
		h.stored = 0 // The store has skipped or dropped the saved video in the silence, and what follows may need it to decode.
	}
	return &h.pages[len(h.pages)-1]
}

// note brings the summaries up to date with a packet of the last page.
func (h *History) note(now clock.Time, last *page, p *trunk.Packet) {
	if p.Slack == 0 || last.slack != 0 && (!p.Unbounded || p.Straggler) && p.Slack > last.slack {
		last.slack = p.Slack
	}
	last.written, last.newest, h.video = max(last.written, now), max(last.newest, p.Capture), h.video || p.Video
	h.end, h.written = h.position(len(h.pages)-1, len(last.records)), last.written
	h.unmarked.add(p.Capture)
	if p.Key && (len(h.keyframes) == 0 || p.Latest().Sub(h.keyframes[len(h.keyframes)-1]) > RepairTime) {
		h.keyframes = append(h.keyframes, p.Latest())
	}
}

// isQuiet reports whether all of the history is saved, and nothing has come for a while.
func (h *History) isQuiet(now clock.Time) bool {
	return now.Sub(h.written) > Overdue && h.saved.end >= h.end
}

// sparePages returns how many of the first pages may be dropped, because their records are saved, stored or not needed.
func (h *History) sparePages() int {
	if h.OffAir || h.Unwanted {
		return len(h.pages)
	}
	pages, _ := h.locate(max(h.saved.end, h.stored))
	return pages
}

// Checkpoint notes that the watermark arrived covers all of the history's records. For the relay's own source, [Log.Tick] calls it.
func (h *History) Checkpoint(now, arrived clock.Time) {
	if !h.Empty() && h.end > h.marked {
		h.checkpoints = append(h.checkpoints, checkpoint{h.end, arrived, now, h.unmarked})
		h.marked, h.unmarked = h.end, noCaptures
	}
}

// unstored returns the checkpoints of the unsaved records that the store has not had.
func (h *History) unstored() []checkpoint {
	i := len(h.checkpoints)
	for i > 0 && h.checkpoints[i-1].end > h.stored {
		i--
	}
	return h.checkpoints[i:]
}

// Arrived returns the least watermark that covers all the records of a history of the relay's own source. ticked is the last watermark that
// the loop has given. The result is no earlier than the records' arrival, and later than any watermark that was sent without them.
func (h *History) Arrived(ticked clock.Time, lead time.Duration) clock.Time {
	if h.Empty() {
		return 0
	}
	return max(ticked+1, max(h.written, h.Appointed).Add(lead))
}

// pass marks as saved the records that the source's committed offset has passed.
func (h *History) pass(offset clock.Time) {
	n := 0
	for ; n < len(h.checkpoints) && h.checkpoints[n].arrived <= offset; n++ {
		h.saved = h.checkpoints[n]
	}
	h.checkpoints = slices.Delete(h.checkpoints, 0, n)
}

// Read sets p from the record at a position, if that is still held.
func (h *History) Read(at Position, p *trunk.Packet) bool {
	i, offset := h.locate(at)
	return i >= 0 && p.Read(h.pages[i].records[offset:]) > 0
}

// After returns the next records from a position on, the position after those records, and whether they are saved. If the position has been
// dropped, it begins with the oldest record that is held. It returns no records at the end of the history.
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

// SlackBefore returns the slack of the records that After has returned along with next.
func (h *History) SlackBefore(next Position) trunk.Slack {
	i, _ := h.locate(next)
	return h.pages[i].slack
}

// IsLater reports whether the records that After has returned along with next all arrived after t, and begin with one that
// was captured after t. The capture time alone is not enough, because lip sync gives an encoder's quicker track capture
// times that are later than its arrivals.
func (h *History) IsLater(records []byte, next Position, t clock.Time) bool {
	i, _ := h.locate(next)
	return h.pages[i].begun > t && FirstCapture(records) > t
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

// contextOf returns the capture time from which packets are needed to decode all that was captured since t, or 0 if all packets are needed.
// It allows RepairTime before the keyframe, whose packets may overtake each other and differ in capture time.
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

// decodableFrom is contextOf, but knows that nothing precedes a stream's first record.
func (h *History) decodableFrom(t clock.Time) clock.Time {
	if from := h.contextOf(t); from != 0 || h.dropped > 0 || !h.Local {
		return from
	}
	return FirstCapture(h.pages[0].records).Add(-RepairTime)
}

// needed returns the position from which a log must keep the records, if no mixer needs what was captured before safe.
func (h *History) needed(safe clock.Time) Position {
	if h.saved.end >= h.end && h.seekPage(safe) == h.end {
		return h.end
	}
	return h.ReplayFrom(safe)
}

// OldestUnsaved returns the earliest capture time of any unsaved video, or t if that is earlier. The first packet to arrive need not be the
// earliest, since a retransmission comes late.
func (h *History) OldestUnsaved(t clock.Time) clock.Time {
	from := h.saved.end
	search := func(to Position, first clock.Time) {
		// Mostly the checkpoint shows that none of its records is earlier, and then none is read.
		for at := from; first < t; {
			var records []byte
			if records, at = h.between(at, to); records == nil {
				break
			}
			for p := range (trunk.Run{Records: records}).Packets() {
				if p.Video && len(p.Payload) > 0 {
					t = min(t, p.Capture)
				}
			}
		}
		from = to
	}
	for _, m := range h.checkpoints {
		search(m.end, m.first)
	}
	search(h.end, h.unmarked.first)
	return t
}

// firstUnsaved returns the earliest capture time of any record that is not saved.
func (h *History) firstUnsaved() clock.Time {
	first := h.unmarked.first
	for _, m := range h.checkpoints {
		first = min(first, m.first)
	}
	return first
}

// trim drops the pages that no replay can need. It keeps the last keyframe and what follows, on which a copy's next packets may depend.
func (h *History) trim(safe clock.Time) {
	pages, _ := h.locate(min(h.saved.end, h.seekPage(h.contextOf(min(safe, h.firstUnsaved())))))
	h.drop(pages)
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

// End returns the position after the last record.
func (h *History) End() Position { return h.end }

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
	for _, page := range h.pages[:n] {
		h.pool.put(page)
	}
	gone := h.pages[n-1].newest
	h.pages = slices.Delete(h.pages, 0, n)
	h.dropped += int64(n)
	h.checkpoints = slices.DeleteFunc(h.checkpoints, func(m checkpoint) bool { return m.end <= h.position(0, 0) })
	h.keyframes = slices.DeleteFunc(h.keyframes, func(key clock.Time) bool { return key.Add(RepairTime) < gone })
}
