package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// pageSize holds half a second of the standard profile.
	pageSize = 16 << 10
	// maxPages bounds a history at 8 MiB, which is the longest replay at the most that a
	// speaker may send. Beyond that, the oldest page is dropped early.
	maxPages = 512
	// maxSparePages is how many free pages a loop keeps for reuse.
	maxSparePages = 512
)

// A position is a place in a history. Positions only grow, and 0 is before all.
type position int64

// A history is the recent packets of a stream or of a simulcast layer, as trunk records in order of arrival.
// Forwarding, retransmissions and subscriptions all read this one copy.
// It is made of pages, so its memory follows the stream's rate.
type history struct {
	spare   *sparePages
	pages   []page
	dropped int64 // how many pages came before those
	// unbounded is for a history whose owner bounds it, in place of maxPages.
	unbounded bool
	// passed is how far the records have been copied on: a stream's to the archive, and the archive's to the disk.
	passed position
}

type page struct {
	records []byte
	written clock.Time // when its last record arrived
	newest  clock.Time // no capture time in it is later
}

type sparePages [][]byte

func (s *sparePages) take() (b []byte) {
	if len(*s) == 0 {
		return make([]byte, 0, pageSize)
	}
	b, *s = (*s)[len(*s)-1], (*s)[:len(*s)-1]
	return b[:0]
}

func (h *history) position(page, offset int) position {
	return position((h.dropped+int64(page)+1)*pageSize + int64(offset))
}

// locate is the inverse of position. The page is negative if it has been dropped.
func (h *history) locate(at position) (page, offset int) {
	return int(int64(at)/pageSize - 1 - h.dropped), int(at % pageSize)
}

func (h *history) append(now clock.Time, p *trunk.Packet) position {
	if n := len(h.pages); n == 0 || len(h.pages[n-1].records)+trunk.RecordHeader+len(p.Payload) >= pageSize {
		if n == maxPages && !h.unbounded {
			h.drop(1)
		}
		h.pages = append(h.pages, page{records: h.spare.take()})
	}
	last := &h.pages[len(h.pages)-1]
	at := h.position(len(h.pages)-1, len(last.records))
	last.records = p.Append(last.records)
	last.written, last.newest = now, max(last.newest, p.Capture)
	return at
}

// read sets p from the record at a position, if that is still held.
func (h *history) read(at position, p *trunk.Packet) bool {
	i, offset := h.locate(at)
	return i >= 0 && p.Read(h.pages[i].records[offset:]) > 0
}

// after returns the next records from a position on, or from the oldest held if
// that is later, and the position after them. It returns none at the end.
func (h *history) after(at position) ([]byte, position) {
	i, offset := h.locate(at)
	if i < 0 {
		i, offset = 0, 0
	}
	for ; i < len(h.pages); i, offset = i+1, 0 {
		if records := h.pages[i].records; offset < len(records) {
			return records[offset:], h.position(i, len(records))
		}
	}
	return nil, at
}

// seek returns the position of the first record captured at t or later, or the end.
func (h *history) seek(t clock.Time) (at position) {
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

// written returns when the page that holds a position was last written to, or never if it has been dropped.
func (h *history) written(at position) clock.Time {
	if i, _ := h.locate(at); i >= 0 {
		return h.pages[i].written
	}
	return never
}

// firstCapture returns the capture time of the first of some records.
func firstCapture(records []byte) clock.Time {
	var p trunk.Packet
	p.Read(records)
	return p.Capture
}

// before counts the pages in which nothing has arrived since t.
func (h *history) before(t clock.Time) int {
	n := 0
	for n < len(h.pages) && h.pages[n].written < t {
		n++
	}
	return n
}

// forget drops those pages.
func (h *history) forget(t clock.Time) { h.drop(h.before(t)) }

func (h *history) drop(n int) {
	for _, page := range h.pages[:min(n, maxSparePages-len(*h.spare))] {
		*h.spare = append(*h.spare, page.records)
	}
	h.pages = slices.Delete(h.pages, 0, n)
	h.dropped += int64(n)
}
