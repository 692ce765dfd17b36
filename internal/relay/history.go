package relay

import (
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// pageSize makes a page, with its bookkeeping, fill one of the allocator's sizes.
	pageSize = 16<<10 - 24
	// maxPages bounds a history at 1 MiB, which is six seconds at the most that a
	// speaker may send. Past it the oldest page goes early.
	maxPages = 64
	// maxSparePages is what a loop keeps for reuse. The rest go back to the runtime.
	maxSparePages = 512
)

// A position is a place in a history. Positions only grow, and 0 is before all.
type position int64

// A history is one stream's recent packets, as trunk records in order of arrival.
// Listeners are served, resends answered and subscribers fed from this one copy.
// It is made of pages, so its memory follows the stream's rate.
type history struct {
	spare   *sparePages
	pages   []*page
	dropped int64 // how many pages came before those
}

type page struct {
	used    int
	written clock.Time // when its last record arrived
	newest  clock.Time // the latest capture time in it
	bytes   [pageSize]byte
}

type sparePages []*page

func (s *sparePages) take() *page {
	if len(*s) == 0 {
		return new(page)
	}
	p := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	p.used, p.newest = 0, 0
	return p
}

func (h *history) position(page, offset int) position {
	return position((h.dropped+int64(page)+1)*pageSize + int64(offset))
}

// locate is the inverse of position. The page is negative if it has been dropped.
func (h *history) locate(at position) (page, offset int) {
	return int(int64(at)/pageSize - 1 - h.dropped), int(at % pageSize)
}

func (h *history) append(now clock.Time, p *trunk.Packet) position {
	if n := len(h.pages); n == 0 || h.pages[n-1].used+trunk.RecordHeader+len(p.Payload) >= pageSize {
		if n == maxPages {
			h.drop(1)
		}
		h.pages = append(h.pages, h.spare.take())
	}
	last := h.pages[len(h.pages)-1]
	at := h.position(len(h.pages)-1, last.used)
	last.used = len(p.Append(last.bytes[:last.used]))
	last.written, last.newest = now, max(last.newest, p.Capture)
	return at
}

// read sets p from the record at a position, if that is still held.
func (h *history) read(at position, p *trunk.Packet) bool {
	i, offset := h.locate(at)
	return i >= 0 && p.Read(h.pages[i].bytes[offset:]) > 0
}

// after returns the next records from a position on, or from the oldest held if
// that is later, and the position after them. It returns none at the end.
func (h *history) after(at position) ([]byte, position) {
	i, offset := h.locate(at)
	if i < 0 {
		i, offset = 0, 0
	}
	for ; i < len(h.pages); i, offset = i+1, 0 {
		if p := h.pages[i]; offset < p.used {
			return p.bytes[offset:p.used], h.position(i, p.used)
		}
	}
	return nil, at
}

// seek returns the position of the first record captured at t or later, or the end.
func (h *history) seek(t clock.Time) (at position) {
	var p trunk.Packet
	for i, page := range h.pages {
		for offset := 0; page.newest >= t && offset < page.used; {
			size := p.Read(page.bytes[offset:])
			if p.Capture >= t {
				return h.position(i, offset)
			}
			offset += size
		}
		at = h.position(i, page.used)
	}
	return at
}

// shift moves every capture time by the same amount.
func (h *history) shift(by clock.Time) {
	var p trunk.Packet
	for _, page := range h.pages {
		page.newest += by
		for offset := 0; offset < page.used; {
			p.Read(page.bytes[offset:])
			p.Capture += by
			offset = len(p.Append(page.bytes[:offset]))
		}
	}
}

// forget drops the pages in which nothing has arrived since t.
func (h *history) forget(t clock.Time) {
	n := 0
	for n < len(h.pages) && h.pages[n].written < t {
		n++
	}
	h.drop(n)
}

func (h *history) drop(n int) {
	*h.spare = append(*h.spare, h.pages[:min(n, maxSparePages-len(*h.spare))]...)
	h.pages = slices.Delete(h.pages, 0, n)
	h.dropped += int64(n)
}
