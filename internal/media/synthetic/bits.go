package synthetic

import (
	"encoding/binary"
	"math/bits"
)

// A bitWriter appends to buf, most significant bit first, as H.264 and FLAC both do.
type bitWriter struct {
	buf     []byte
	pending uint64
	n       uint // bits in pending; under 8 between calls
}

// put writes v in width bits, widestCode at most.
func (w *bitWriter) put(v uint64, width uint) {
	w.pending = w.pending<<(width&63) | v
	w.n += width
	// Storing every time, and keeping the whole bytes, leaves no branch to mispredict.
	w.buf = binary.BigEndian.AppendUint64(w.buf, w.pending<<(-w.n&63))[:len(w.buf)+int(w.n/8)]
	w.n %= 8
}

// widestCode leaves space in a word for the bits that are pending.
const widestCode = 56

// A code is up to widestCode bits.
type code struct {
	bits  uint64
	width uint
}

func (c code) then(d code) code {
	return code{c.bits<<(d.width&63) | d.bits, c.width + d.width}
}

// golomb returns the Exp-Golomb code for v, which is under 65,535.
func golomb(v int) code { return code{uint64(v + 1), uint(2*bits.Len64(uint64(v+1)|1) - 1)} }

func signedGolomb(v int) code { return golomb(max(2*v-1, -2*v)) }

func (w *bitWriter) putCode(c code) { w.put(c.bits, c.width) }
func (w *bitWriter) unsigned(v int) { w.putCode(golomb(v)) }
func (w *bitWriter) signed(v int)   { w.putCode(signedGolomb(v)) }

// align fills the last byte with zeros, after which buf is complete.
func (w *bitWriter) align() { w.put(0, -w.n%8) }
