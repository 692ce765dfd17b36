package synthetic

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// wastedBits are zero in every sample that came from G.711, and in every sum of them.
const wastedBits = 2

// largestParameter is that of a Rice code.
const largestParameter = 14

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
	const sampleBits = 16 - wastedBits
	var scratch [longestFrame]uint32
	errs := scratch[:len(samples)-2]
	sum := predict(errs, samples)
	k := uint(min(largestParameter, bits.Len32(sum/uint32(2*len(errs)))))

	w := bitWriter{buf: dst}
	w.put(0b0_001010_1_01, 10) // a fixed predictor of order 2, with two wasted bits
	w.put(uint64(uint16(samples[0])>>wastedBits), sampleBits)
	w.put(uint64(uint16(samples[1])>>wastedBits), sampleBits)
	w.put(uint64(k), 10) // one partition, and its parameter
	w.rice(errs, k)
	w.align()
	return w.buf
}

// predict sets the error of each sample after the second, folded so that it has no sign, and returns their sum.
//
//go:noinline
func predict(errs []uint32, samples []int16) (sum uint32) {
	last, step := int32(samples[1]), int32(samples[1])-int32(samples[0])
	samples = samples[2:][:len(errs)]
	for i, s := range samples {
		e := (int32(s) - last - step) >> wastedBits
		folded := uint32(e<<1 ^ e>>31)
		errs[i], sum = folded, sum+folded
		last, step = int32(s), int32(s)-last
	}
	return sum
}

// riceCode returns a value's low k bits, after the rest of it in unary.
func riceCode(v uint32, k uint) code { return code{1<<k | uint64(v)&(1<<k-1), uint(v>>k) + 1 + k} }

// shortCodes has the code of each small value for each parameter: its bits, and below those a byte for its width.
var shortCodes = func() (table [largestParameter + 1][256]uint32) {
	for k := range table {
		for v := range table[k] {
			c := riceCode(uint32(v), uint(k))
			table[k][v] = uint32(c.bits)<<8 | uint32(min(c.width, widestCode+1))
		}
	}
	return table
}()

// rice writes the code of each value.
func (w *bitWriter) rice(values []uint32, k uint) {
	for len(values) > 0 {
		w.buf = slices.Grow(w.buf, 2*len(values)+8)
		if values = w.shortRice(values, &shortCodes[k]); len(values) == 0 {
			return
		}
		c := riceCode(values[0], k)
		for values = values[1:]; c.width > widestCode; c.width -= 32 {
			w.put(0, 32)
		}
		w.putCode(c)
	}
}

// shortRice writes values in fours, for as long as those are small and their codes fit in a word and in the buffer, which is nearly
// always. It returns the rest. It is put, with the writer's state in registers and no branch that depends on a single value.
func (w *bitWriter) shortRice(values []uint32, codes *[256]uint32) []uint32 {
	out, pending, n := w.buf[:cap(w.buf)], w.pending, w.n
	i, at := 0, len(w.buf)
	for ; i+4 <= len(values) && at+8 <= len(out); i += 4 {
		v := (*[4]uint32)(values[i:])
		a, b, c, d := codes[byte(v[0])], codes[byte(v[1])], codes[byte(v[2])], codes[byte(v[3])]
		width := uint(byte(a + b + c + d))
		if v[0]|v[1]|v[2]|v[3] > 255 || width > widestCode {
			break
		}
		pending = pending<<(a&63) | uint64(a>>8)
		pending = pending<<(b&63) | uint64(b>>8)
		pending = pending<<(c&63) | uint64(c>>8)
		pending = pending<<(d&63) | uint64(d>>8)
		n += width
		binary.BigEndian.PutUint64(out[at:at+8], pending<<(-n&63))
		at, n = at+int(n/8), n%8
	}
	w.buf, w.pending, w.n = out[:at], pending, n
	return values[i:]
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
var crc16Tables = func() (t [8][256]uint16) {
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
	for ; len(b) >= 8; b = b[8:] {
		crc = t[0][b[7]] ^ t[1][b[6]] ^ t[2][b[5]] ^ t[3][b[4]] ^ t[4][b[3]] ^ t[5][b[2]] ^ t[6][b[1]^byte(crc)] ^ t[7][b[0]^byte(crc>>8)]
	}
	for _, v := range b {
		crc = crc<<8 ^ t[0][v^byte(crc>>8)]
	}
	return crc
}
