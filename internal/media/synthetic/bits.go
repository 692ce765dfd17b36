package synthetic

import (
	"encoding/binary"
	"math/bits"
)

// A bitWriter appends to buf, most significant bit first, as H.264 and FLAC both do.
type bitWriter struct {
	buf     []byte
	pending uint64
	n       uint // bits in pending; under 32 between calls
}

// put writes v in width bits, 32 at most.
func (w *bitWriter) put(v uint32, width uint) {
	w.pending = w.pending<<(width&63) | uint64(v)
	w.n += width
	if w.n >= 32 {
		w.n -= 32
		w.buf = binary.BigEndian.AppendUint32(w.buf, uint32(w.pending>>(w.n&63)))
	}
}

// unsigned writes an Exp-Golomb code for v, which is under 65,535.
func (w *bitWriter) unsigned(v int) {
	w.put(uint32(v+1), uint(2*bits.Len32(uint32(v+1))-1))
}

// signed writes a signed Exp-Golomb code.
func (w *bitWriter) signed(v int) { w.unsigned(max(2*v-1, -2*v)) }

// align fills the last byte with zeros, after which buf is complete.
func (w *bitWriter) align() {
	w.put(0, -w.n%8)
	for w.n > 0 {
		w.n -= 8
		w.buf = append(w.buf, byte(w.pending>>w.n))
	}
}
