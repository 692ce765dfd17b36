package packetlog

import (
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A record never changes once it is in a page. So the store does not copy overdue packets: it shares the pages
// that hold them with their history, and whichever is the last to let go of a page frees it for reuse.

const (
	// pageSize holds half a second of the standard profile.
	pageSize = 16 << 10
	// maxSparePages is how many free pages a loop keeps for reuse.
	maxSparePages = 512
)

// A Pool has free pages, for the histories of one loop.
type Pool [][]byte

// freePages has the memory of the shared pages that nothing holds any more, for all loops.
var freePages = sync.Pool{New: func() any { return new([pageSize]byte) }}

func (p *Pool) take() (b []byte) {
	if len(*p) == 0 {
		return freePages.Get().(*[pageSize]byte)[:0]
	}
	b, *p = (*p)[len(*p)-1], (*p)[:len(*p)-1]
	return b[:0]
}

// put takes a page that its history has dropped.
func (p *Pool) put(dropped page) {
	if dropped.shared != nil {
		dropped.shared.unref()
	} else if len(*p) < maxSparePages {
		*p = append(*p, dropped.records)
	}
}

// A sharedPage is a page of which the store holds some records.
type sharedPage struct {
	holders atomic.Int32 // its history, and each piece of it
	memory  *[pageSize]byte
	speaker room.Speaker
	stream  trunk.Stream
	place   pagePlace
}

func (p *sharedPage) unref() {
	if p.holders.Add(-1) == 0 {
		freePages.Put(p.memory)
	}
}

// A piece is one run of a block, in its page.
type piece struct {
	page       *sharedPage
	arrived    clock.Time
	start, end uint16 // offsets in the page
	slack      trunk.Slack
}

// pieceSize is how many bytes of memory a piece takes.
const pieceSize = 24

// run returns the piece's run. The caller must not change its records, whose capture times are on their loop's clock.
func (p *piece) run(source uint64) trunk.Run {
	return trunk.Run{
		Speaker: p.page.speaker, Stream: p.page.stream, Source: source, Arrived: p.arrived, Slack: p.slack,
		Records: p.page.memory[p.start:p.end],
	}
}

// An excerpt is the runs of a block that lie in shared pages. It does not change once it is in a block.
type excerpt struct {
	holders atomic.Int32 // its block, and whoever reads it without the store's lock
	source  uint64
	lead    time.Duration // what the capture times lack to be on the room clock
	pieces  []piece
	size    int // of its runs as trunk messages
	memory  int // of its pieces, and of the pages that it was the first to share
}

var excerpts = sync.Pool{New: func() any { return new(excerpt) }}

func newExcerpt(source uint64, lead time.Duration) *excerpt {
	e := excerpts.Get().(*excerpt)
	e.source, e.lead, e.pieces, e.size, e.memory = source, lead, e.pieces[:0], 0, 0
	e.holders.Store(1)
	return e
}

// add shares so many bytes of a history's records, which end at a position.
func (e *excerpt) add(h *History, end Position, bytes int, arrived clock.Time) {
	i, offset := h.locate(end)
	page := &h.pages[i]
	if page.shared == nil {
		page.shared = &sharedPage{
			memory: (*[pageSize]byte)(page.records[:pageSize]), speaker: h.Speaker, stream: h.Stream, place: h.placeOf(i),
		}
		page.shared.holders.Store(1)
	}
	if page.shared.holders.Add(1) == 2 {
		e.memory += pageSize
	}
	e.pieces = append(e.pieces, piece{page.shared, arrived, uint16(offset - bytes), uint16(offset), page.slack})
	var header [64]byte
	e.size += len(appendRun(header[:0], trunk.Run{Arrived: arrived, Slack: page.slack})) + bytes
	e.memory += pieceSize
}

// appendRun appends one of the excerpt's runs as a trunk message, with its capture times on the room clock.
func (e *excerpt) appendRun(data []byte, run trunk.Run) []byte {
	data = appendRun(data, run)
	trunk.Shift(data[len(data)-len(run.Records):], e.lead)
	return data
}

// A blockData is the runs of a block: trunk messages end to end, or an excerpt. Neither is ever written to.
// The zero value says that the block is not in memory.
type blockData struct {
	data    []byte
	excerpt *excerpt
}

// size returns how many bytes the runs are as trunk messages.
func (c blockData) size() int {
	if c.excerpt != nil {
		return c.excerpt.size
	}
	return len(c.data)
}

// memory returns how many bytes of memory the store is charged for them.
func (c blockData) memory() int64 {
	if c.excerpt != nil {
		return int64(c.excerpt.memory)
	}
	return int64(cap(c.data))
}

// ref keeps the runs valid until unref is called. A holder that forgets that only leaves the pages to the garbage collector.
func (c blockData) ref() blockData {
	if c.excerpt != nil {
		c.excerpt.holders.Add(1)
	}
	return c
}

func (c blockData) unref() {
	if e := c.excerpt; e != nil && e.holders.Add(-1) == 0 {
		for _, p := range e.pieces {
			p.page.unref()
		}
		clear(e.pieces)
		excerpts.Put(e)
	}
}

// appendTo appends the runs as trunk messages.
func (c blockData) appendTo(data []byte) []byte {
	if c.excerpt == nil {
		return append(data, c.data...)
	}
	for _, p := range c.excerpt.pieces {
		data = c.excerpt.appendRun(data, p.run(c.excerpt.source))
	}
	return data
}

// bytes returns the runs as trunk messages, which stay valid after unref.
func (c blockData) bytes() []byte {
	if c.excerpt == nil {
		return c.data
	}
	return c.appendTo(make([]byte, 0, c.size()))
}
