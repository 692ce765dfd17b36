package synthetic

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// wastedBits are zero in every sample that came from G.711, and in every sum of them.
const wastedBits = 2

// appendFLAC appends samples as one FLAC frame (RFC 9639), the first of which has
// this number in the feed.
func appendFLAC(dst []byte, number uint64, samples []int16) []byte {
	start := len(dst)
	dst = append(dst, 0xFF, 0xF9, 0x74, 0x08) // blocks of any size, 8 kHz, mono, 16 bits
	// The format has 36 bits for the number, and ffmpeg reads 31. Players go by the container anyway.
	dst = appendCodedNumber(dst, number%(1<<31))
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(samples)-1))
	dst = append(dst, crc8(dst[start:]))
	if slices.ContainsFunc(samples, func(s int16) bool { return s != 0 }) {
		dst = appendPredicted(dst, samples)
	} else {
		dst = append(dst, 0, 0, 0) // a constant, which is zero
	}
	return binary.BigEndian.AppendUint16(dst, crc16(dst[start:]))
}

// appendCodedNumber writes v the way UTF-8 would, if it went on to 31 bits.
func appendCodedNumber(dst []byte, v uint64) []byte {
	if v < 0x80 {
		return append(dst, byte(v))
	}
	more := (bits.Len64(v) - 2) / 5
	dst = append(dst, ^byte(0x7F>>more)|byte(v>>(6*more)))
	for i := more - 1; i >= 0; i-- {
		dst = append(dst, 0x80|byte(v>>(6*i))&0x3F)
	}
	return dst
}

// appendPredicted writes a subframe that predicts each sample from the two
// before, and Rice-codes the error. It halves the bytes, which keeps a thin feed
// near its rate while people talk.
func appendPredicted(dst []byte, samples []int16) []byte {
	const sampleBits, largestParameter = 16 - wastedBits, 14
	var scratch [longestFrame]uint32
	errs, sum := scratch[:len(samples)-2], uint32(0)
	a, b := int32(samples[0]), int32(samples[1])
	for i, s := range samples[2:] {
		e := (int32(s) - 2*b + a) >> wastedBits
		errs[i] = uint32(e<<1 ^ e>>31)
		sum += errs[i]
		a, b = b, int32(s)
	}
	k := uint(min(largestParameter, bits.Len32(sum/uint32(2*len(errs)))))

	w := bitWriter{buf: dst}
	w.put(0b0_001010_1_01, 10) // a fixed predictor of order 2, with two wasted bits
	w.put(uint32(uint16(samples[0])>>wastedBits), sampleBits)
	w.put(uint32(uint16(samples[1])>>wastedBits), sampleBits)
	w.put(uint32(k), 10) // one partition, and its parameter
	w.rice(errs, k)
	w.align()
	return w.buf
}

// rice writes each value's low k bits, after the rest of it in unary. It gathers
// codes in registers, and so stores once for several.
func (w *bitWriter) rice(values []uint32, k uint) {
	stop := uint32(1) << (k & 31)
	var gathered code
	for _, v := range values {
		next := code{stop | v&(stop-1), uint(v>>(k&31)) + 1 + k}
		if gathered.width+next.width > 32 {
			w.putCode(gathered)
			for gathered = (code{}); next.width > 32; next.width -= 16 {
				w.put(0, 16)
			}
		}
		gathered = gathered.then(next)
	}
	w.putCode(gathered)
}

func crc8(b []byte) (crc byte) {
	for _, v := range b {
		crc ^= v
		for range 8 {
			crc = crc<<1 ^ crc>>7*0x07
		}
	}
	return crc
}

// crc16Tables[k][v] is the CRC of the byte v followed by k zeros.
var crc16Tables = func() (t [4][256]uint16) {
	for v := range 256 {
		crc := uint16(v) << 8
		for k := range t {
			for range 8 {
				crc = crc<<1 ^ crc>>15*0x8005
			}
			t[k][v] = crc
		}
	}
	return t
}()

func crc16(b []byte) (crc uint16) {
	t := &crc16Tables
	for ; len(b) >= 4; b = b[4:] {
		crc = t[3][b[0]^byte(crc>>8)] ^ t[2][b[1]^byte(crc)] ^ t[1][b[2]] ^ t[0][b[3]]
	}
	for _, v := range b {
		crc = crc<<8 ^ t[0][v^byte(crc>>8)]
	}
	return crc
}
