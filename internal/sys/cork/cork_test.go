package cork

import (
	"bytes"
	"net"
	"slices"
	"testing"
)

// A socket notes what it is given, and in what pieces.
type socket struct {
	net.Conn
	data  []byte
	sizes []int
}

func (s *socket) Write(b []byte) (int, error) {
	s.data, s.sizes = append(s.data, b...), append(s.sizes, len(b))
	return len(b), nil
}

func TestABatchKeepsItsBytesInOrderInFewWrites(t *testing.T) {
	s := new(socket)
	c := &Conn{Conn: s}
	var want []byte
	write := func(sizes ...int) error {
		for _, size := range sizes {
			b := bytes.Repeat([]byte{byte(len(want))}, size)
			want = append(want, b...)
			_, _ = c.Write(b)
		}
		return nil
	}
	_ = write(1)
	_ = c.Batch(func() error { return write(2, Size-2, 3, Size+1, 4, 5) })
	_ = write(6, 7)
	if sizes := []int{1, Size, 3, Size + 1, 9, 6, 7}; !slices.Equal(s.sizes, sizes) || !bytes.Equal(s.data, want) {
		t.Errorf("the writes have the sizes %v, want %v, with the same bytes", s.sizes, sizes)
	}
}

func TestClientsThatDoNotReadHoldOnlySoManyBuffers(t *testing.T) {
	var open func(more int) (held int)
	open = func(more int) (held int) {
		c := &Conn{Conn: new(socket)}
		_ = c.Batch(func() error {
			if more > 0 {
				held = open(more - 1)
			}
			if c.held != nil {
				held++
			}
			return nil
		})
		return held
	}
	for range 2 {
		if held := open(2 * maxBatches); held != maxBatches {
			t.Errorf("%d buffers are held, want %d", held, maxBatches)
		}
	}
}
