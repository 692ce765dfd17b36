package leftover

import (
	"sync"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A Block holds runs of packets, end to end. It is a room's only copy of them: the mix decodes them where they lie.
// All rooms share the free blocks, so a steady mixer allocates none.
type Block struct {
	users int // the keeper's runs and packets in it, and one more while it is being filled
	pins  int
	data  []byte
}

var freeBlocks = sync.Pool{New: func() any { return &Block{data: make([]byte, 0, trunk.MaxRun)} }}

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
	if b.users == 0 && b.pins == 0 {
		freeBlocks.Put(b)
	}
}

// blocks are those that one keeper uses.
type blocks struct {
	filling *Block
	space   []byte // what is left of that one
	inUse   int
}

func (bs *blocks) bytes() int { return bs.inUse * trunk.MaxRun }

// put returns a copy of a run's records, and the block that the caller must release.
func (bs *blocks) put(records []byte) ([]byte, *Block) {
	if bs.filling == nil || len(records) > len(bs.space) {
		if bs.filling != nil {
			bs.release(bs.filling)
		}
		bs.filling = freeBlocks.Get().(*Block)
		bs.filling.users, bs.space = 1, bs.filling.data[:trunk.MaxRun]
		bs.inUse++
	}
	bs.filling.users++
	n := copy(bs.space, records)
	records, bs.space = bs.space[:n:n], bs.space[n:]
	return records, bs.filling
}

func (bs *blocks) release(b *Block) {
	if b.users--; b.users == 0 {
		bs.inUse--
		b.freeIfUnused()
	}
}
