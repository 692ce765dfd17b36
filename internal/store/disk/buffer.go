package disk

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// A Buffer is memory that goes round, for all that a store handles passes
// through one. It is free again when its last holder has released it.
type Buffer struct {
	Data    []byte
	holders atomic.Int32
}

// buffers has a pool for each power of two.
var buffers [bits.UintSize]sync.Pool

func sizeClass(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// NewBuffer returns size bytes of anything, held once.
func NewBuffer(size int) *Buffer {
	b, ok := buffers[sizeClass(size)].Get().(*Buffer)
	if !ok {
		b = &Buffer{Data: make([]byte, 1<<sizeClass(size))}
	}
	b.Data = b.Data[:size]
	b.Hold()
	return b
}

// Hold adds a holder.
func (b *Buffer) Hold() { b.holders.Add(1) }

// Release removes one, who must not touch Data again.
func (b *Buffer) Release() {
	if b.holders.Add(-1) == 0 {
		buffers[sizeClass(cap(b.Data))].Put(b)
	}
}
