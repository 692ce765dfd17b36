package leftover

import (
	"sync"

	"kiteline.dev/kiteline/internal/trunk"
)

// A block holds runs of packets, end to end. All rooms share the free ones, so a steady mixer allocates none.
type block struct {
	users int // the runs and packets in it, and one more while it is being filled
	data  []byte
}

var freeBlocks = sync.Pool{New: func() any { return &block{data: make([]byte, 0, trunk.MaxRun)} }}

// blocks are those of one room.
type blocks struct {
	filling *block
	inUse   int
}

func (bs *blocks) bytes() int { return bs.inUse * trunk.MaxRun }

// put returns a copy of a run's records, and the block that the caller must release.
func (bs *blocks) put(records []byte) ([]byte, *block) {
	b := bs.filling
	if b == nil || len(b.data)+len(records) > cap(b.data) {
		if b != nil {
			bs.release(b)
		}
		b = freeBlocks.Get().(*block)
		b.users, b.data, bs.filling = 1, b.data[:0], b
		bs.inUse++
	}
	b.users++
	b.data = append(b.data, records...)
	return b.data[len(b.data)-len(records):], b
}

func (bs *blocks) release(b *block) {
	if b.users--; b.users == 0 {
		bs.inUse--
		freeBlocks.Put(b)
	}
}
