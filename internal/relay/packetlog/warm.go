package packetlog

import (
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Nothing in this file changes any result. See package prefetch.

// WarmFields prefetches the fields that Append and Read use.
func (h *History) WarmFields() { prefetch.Fields(&h.pool, &h.video) }

// WarmEnd prefetches where a payload of some size would be appended. Call it some time after Warm.
func (h *History) WarmEnd(payload int) {
	records := h.Tail()
	if end := len(records) + trunk.RecordHeader + payload; end < cap(records) {
		prefetch.Slice(records[len(records):end])
	} else if spare := *h.pool; len(spare) > 0 {
		prefetch.Slice(spare[len(spare)-1][:min(pageSize, trunk.RecordHeader+payload)])
	}
}

// Warm prefetches what Append looks at first.
func (h *History) Warm() {
	if !h.Empty() {
		prefetch.Of(&h.pages[len(h.pages)-1])
		prefetch.String(string(h.room))
	}
}

// WarmPage prefetches what After looks at first.
func (h *History) WarmPage(at Position) {
	if i, _ := h.locate(at); at < h.end && i >= 0 {
		prefetch.Slice(h.pages[min(i, len(h.pages)):])
	}
}

// WarmRecord prefetches so many bytes of the records from a position on. Call it some time after WarmPage.
func (h *History) WarmRecord(at Position, bytes int) {
	if i, offset := h.locate(at); at < h.end && i >= 0 && i < len(h.pages) {
		records := h.pages[i].records[min(offset, len(h.pages[i].records)):]
		prefetch.Slice(records[:min(len(records), bytes)])
	}
}

// WarmToRead prefetches the fields that Read and End use.
func (h *History) WarmToRead() { prefetch.Fields(&h.pages, &h.end) }

// WarmPages prefetches what Read looks at first, for a position and for the page after it. Call it some time after WarmToRead.
func (h *History) WarmPages(at Position) {
	i, _ := h.locate(at)
	for end := min(i+2, len(h.pages)); i >= 0 && i < end; i++ {
		prefetch.Of(&h.pages[i].records)
	}
}

// WarmRecords prefetches up to so many bytes of the records from a position on, in those two pages. Call it some time after WarmPages.
func (h *History) WarmRecords(at Position, bytes int) {
	i, offset := h.locate(at)
	for end := min(i+2, len(h.pages)); i >= 0 && i < end && bytes > 0; i, offset = i+1, 0 {
		records := h.pages[i].records[min(offset, len(h.pages[i].records)):]
		prefetch.Slice(records[:min(len(records), bytes)])
		bytes -= len(records)
	}
}

// warm prepares for a tick.
func (l *Log) warm() {
	for _, h := range l.histories {
		prefetch.Of(h)
	}
	for _, h := range l.histories {
		if n := len(h.checkpoints); n > 0 {
			prefetch.Of(&h.checkpoints[0])
			prefetch.Of(&h.checkpoints[n-1])
		}
	}
}
