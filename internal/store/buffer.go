package store

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// A buffer is memory that goes round, for all that a store handles passes
// through one. It is free again when its last holder has released it.
type buffer struct {
	data    []byte
	holders atomic.Int32
}

// buffers has a pool for each power of two.
var buffers [bits.UintSize]sync.Pool

func sizeClass(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// newBuffer returns size bytes of anything, held once.
func newBuffer(size int) *buffer {
	b, ok := buffers[sizeClass(size)].Get().(*buffer)
	if !ok {
		b = &buffer{data: make([]byte, 1<<sizeClass(size))}
	}
	b.data = b.data[:size]
	b.hold()
	return b
}

func (b *buffer) hold() { b.holders.Add(1) }

func (b *buffer) release() {
	if b.holders.Add(-1) == 0 {
		buffers[sizeClass(cap(b.data))].Put(b)
	}
}
