package speaker

// spares is memory for reuse. The last given is the first taken, as it is the
// likeliest to be in the cache.
type spares[T any] [][]T

func (s *spares[T]) give(spare []T) {
	if spare != nil {
		*s = append(*s, spare[:0])
	}
}

func (s *spares[T]) take() (spare []T) {
	if last := len(*s) - 1; last >= 0 {
		spare, *s = (*s)[last], (*s)[:last]
	}
	return spare
}

// bufferStep is the grain of the buffers' sizes.
const bufferStep = 256

// buffers are spares for datagrams, by size. A buffer that last held a short datagram is not in the cache for a long one.
type buffers [8]spares[byte]

func (b *buffers) class(size int) int { return min(max(0, size-1)/bufferStep, len(b)-1) }

func (b *buffers) give(spare []byte) { b[b.class(cap(spare))].give(spare) }

func (b *buffers) take(size int) []byte {
	class := b.class(size)
	if spare := b[class].take(); spare != nil {
		return spare
	}
	return make([]byte, 0, (class+1)*bufferStep)
}
