package leftover

import (
	"sync"
	"unsafe"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// blockSize is that of all blocks but those for a longer run, which has one to itself. So the offset of a run fits in 16 bits.
const blockSize = 32 << 10

// A Block holds runs of packets, end to end, each behind its header. It is a room's only copy of them: the mix decodes them
// where they lie. All rooms share the free blocks, so a steady mixer allocates none.
type Block struct {
	users int // the keeper's packets in it, and one more until it is full and all its runs are sorted
	pins  int
	data  []byte
}

var freeBlocks = sync.Pool{New: func() any { return &Block{data: make([]byte, blockSize)} }}

// A runHeader is what a block keeps of a [trunk.Run]. It lies just before the run's records, so taking a run in is one sequential
// write, and the header comes into the cache with the first packet. It has no pointers.
type runHeader struct {
	source  uint64
	after   clock.Time // the source's watermark when the run came, so it reached the relay no earlier
	arrived clock.Time // see trunk.Run
	stream  trunk.Stream
	speaker room.Speaker
	size    uint32 // of the records
	slack   trunk.Slack

	encoder, saved bool // see trunk.Run
	farReplay      bool
}

const headerSize = int(unsafe.Sizeof(runHeader{}))

// runSize returns the space that a header and its records take, which keeps the next header aligned.
func runSize(records int) int { return (headerSize + records + 7) &^ 7 }

func (b *Block) header(at int) *runHeader {
	return (*runHeader)(unsafe.Pointer(&b.data[at : at+headerSize][0]))
}

// records returns those of the run whose header is at an offset.
func (b *Block) records(at int) []byte { return b.data[at+headerSize:][:b.header(at).size] }

// A Copy is a run whose records lie in a block. They last until the keeper's next Cut or Receive, or while the block is pinned.
type Copy struct {
	trunk.Run
	Block *Block // nil if the records have memory of their own
}

// Pin keeps the block from being used again. One that is never unpinned is left to the garbage collector.
func (b *Block) Pin() { b.pins++ }

// Unpin undoes a Pin.
func (b *Block) Unpin() {
	b.pins--
	b.freeIfUnused()
}

func (b *Block) freeIfUnused() {
	if b.users == 0 && b.pins == 0 && len(b.data) == blockSize {
		freeBlocks.Put(b)
	}
}

// blocks are those that one keeper uses.
type blocks struct {
	space   []byte // what is left of the block that is being filled
	filling stretch
	bytes   int
	full    []stretch // with runs that are not sorted yet
}

// A stretch is the runs between two offsets of a block.
type stretch struct {
	block    *Block
	from, to int
}

// put returns the place for a run's header, a copy of its records, and the block that has both.
func (bs *blocks) put(records []byte) (*runHeader, []byte, *Block) {
	size := runSize(len(records))
	if size > len(bs.space) {
		bs.open(size)
	}
	run := bs.space
	bs.space, bs.filling.to = run[size:], bs.filling.to+size
	end := headerSize + copy(run[headerSize:], records)
	prefetch.Slice(bs.space[:min(len(bs.space), size)]) // The room's next run usually follows at once, and is about as long.
	return (*runHeader)(unsafe.Pointer(&run[0])), run[headerSize:end:end], bs.filling.block
}

// open begins a block with space for at least size bytes.
func (bs *blocks) open(size int) {
	if bs.filling.block != nil {
		bs.full = append(bs.full, bs.filling)
	}
	var b *Block
	if size > blockSize {
		b = &Block{data: make([]byte, size)}
	} else {
		b = freeBlocks.Get().(*Block)
	}
	b.users, bs.filling, bs.space, bs.bytes = 1, stretch{block: b}, b.data, bs.bytes+len(b.data)
}

// sort calls f with the block and the offset of each run that was put since the last call.
func (bs *blocks) sort(f func(b *Block, at int)) {
	for _, s := range bs.full {
		s.each(f)
		bs.release(s.block)
	}
	clear(bs.full)
	bs.filling.each(f)
	bs.full, bs.filling.from = bs.full[:0], bs.filling.to
}

func (s stretch) each(f func(b *Block, at int)) {
	for at := s.from; at < s.to; at += runSize(int(s.block.header(at).size)) {
		f(s.block, at)
	}
}

func (bs *blocks) release(b *Block) {
	if b.users--; b.users == 0 {
		bs.bytes -= len(b.data)
		b.freeIfUnused()
	}
}
