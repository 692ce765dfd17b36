package packetlog

// The store and the histories both have the packets of the last seconds. A replay notes which records
// it has sent from either, and so sends each once.

// A pagePlace says where a page lies in its history.
type pagePlace struct {
	history uint64 // its id
	start   Position
	follows Position // the end of the page before it, or start if that was gone
}

func (h *History) placeOf(page int) pagePlace {
	place := pagePlace{h.id, h.position(page, 0), h.position(page, 0)}
	if page > 0 {
		place.follows = h.position(page-1, len(h.pages[page-1].records))
	}
	return place
}

// A stretch is the records of a history between two positions.
type stretch struct {
	history  uint64
	from, to Position
}

// sentRecords are the stretches that a replay has sent. There is mostly one for each history.
type sentRecords []stretch

// unsent narrows two offsets in a page to the first records between them that have not been sent. If there are none, both are the end.
func (s sentRecords) unsent(page pagePlace, start, end int) (int, int) {
	from, to := page.start+Position(start), page.start+Position(end)
	for i := 0; i < len(s); i++ {
		if sent := s[i]; sent.history == page.history && sent.from <= from && from < sent.to {
			from, i = sent.to, -1
		}
	}
	for _, sent := range s {
		if sent.history == page.history && from < sent.from {
			to = min(to, sent.from)
		}
	}
	return int(min(from, to) - page.start), int(to - page.start)
}

// add notes that the records between two offsets in a page have been sent.
func (s *sentRecords) add(page pagePlace, start, end int) {
	from, to := page.start+Position(start), page.start+Position(end)
	if start == 0 {
		from = page.follows
	}
	for i := range *s {
		if sent := &(*s)[i]; sent.history == page.history && sent.from <= to && from <= sent.to {
			sent.from, sent.to = min(sent.from, from), max(sent.to, to)
			return
		}
	}
	*s = append(*s, stretch{page.history, from, to})
}

// After is [History.After] for the records that the replay has not sent. The replay may be nil.
// The position that comes with no records is past all that it has passed over.
func (r *Replay) After(h *History, at Position) (records []byte, next Position, saved bool) {
	for records, next, saved = h.After(at); r != nil && records != nil; records, next, saved = h.After(next) {
		page, end := h.locate(next)
		if start, end := r.records.unsent(h.placeOf(page), end-len(records), end); start < end {
			return h.pages[page].records[start:end], h.position(page, end), saved
		}
	}
	return records, next, saved
}

// Sent notes that the caller has sent the records which After has returned with a position. The replay may be nil.
func (r *Replay) Sent(h *History, records []byte, next Position) {
	if r != nil {
		page, end := h.locate(next)
		r.records.add(h.placeOf(page), end-len(records), end)
	}
}

// appendUnsent appends those runs of an excerpt that the replay has not sent, and notes them as sent.
func (r *Replay) appendUnsent(data []byte, e *excerpt) []byte {
	for _, p := range e.pieces {
		for run, at := p.run(e.source), int(p.start); at < int(p.end); {
			start, end := r.records.unsent(p.page.place, at, int(p.end))
			if run.Records, at = p.page.memory[start:end], end; start < end {
				data = e.appendRun(data, run)
				r.records.add(p.page.place, start, end)
			}
		}
	}
	return data
}
