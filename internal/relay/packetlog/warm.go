package packetlog

import "kiteline.dev/kiteline/internal/sys/prefetch"

// Nothing in this file changes any result. See package prefetch.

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

// WarmRecord prefetches the start of what After returns. Call it some time after WarmPage.
func (h *History) WarmRecord(at Position) {
	const start = 512 // bytes; the processor sees a copy coming by then
	if i, offset := h.locate(at); at < h.end && i >= 0 && i < len(h.pages) {
		records := h.pages[i].records[min(offset, len(h.pages[i].records)):]
		prefetch.Slice(records[:min(len(records), start)])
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
