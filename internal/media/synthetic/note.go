package synthetic

import (
	"encoding/binary"
	"math/rand/v2"
)

// A note is what a frame says about itself: a list of numbers in an SEI message
// of our own, which decoders pass over. Each is a varint of the number plus one.
// That has no zero byte, so a note needs no escaping and its size is known.
type note []byte

// noteID stands where an unregistered SEI message has its UUID.
const noteID = "kiteline:synth:1"

const seiUnregistered = 5

func (n note) add(numbers ...uint64) note {
	for _, v := range numbers {
		n = binary.AppendUvarint(n, v+1)
	}
	return n
}

func (n note) addTag(s FrameTag) note {
	return n.add(uint64(s.Source), uint64(s.Index), uint64(s.Captured))
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

// noise pads frames up to their profile's rate. It has no zero byte either, and
// does not repeat within a part.
var noise = func() []byte {
	b := make([]byte, standard.feedBits/8)
	random := rand.New(rand.NewPCG(1, 1))
	for i := range b {
		b[i] = byte(1 + random.IntN(255))
	}
	return b
}()

// appendSEI appends the note as a NAL unit, padded to size bytes if it is less.
// One size in 256 cannot be had, and comes out a byte more.
func (n note) appendSEI(dst []byte, size int) []byte {
	const framing = 4 // the NAL header, the message's type, its length's last byte, the stop bit
	length := max(len(noteID)+len(n), size-framing-(size-framing)/256)
	dst = append(dst, nalSEI, seiUnregistered)
	for range length / 255 {
		dst = append(dst, 255)
	}
	dst = append(dst, byte(length%255))
	dst = append(append(dst, noteID...), n...)
	dst = append(dst, noise[:length-len(noteID)-len(n)]...)
	return append(dst, 0x80)
}

// A noteReader takes a note apart. Past the first thing wrong it yields zeros.
type noteReader struct {
	rest []byte
	bad  bool
}

// openNote finds the note in a NAL unit.
func openNote(nal []byte) noteReader {
	if len(nal) < 2 || nal[0] != nalSEI || nal[1] != seiUnregistered {
		return noteReader{bad: true}
	}
	rest := nal[2:]
	for len(rest) > 0 && rest[0] == 255 {
		rest = rest[1:]
	}
	if len(rest) <= len(noteID) || string(rest[1:1+len(noteID)]) != noteID {
		return noteReader{bad: true}
	}
	return noteReader{rest: rest[1+len(noteID):]}
}

func (r *noteReader) number() uint64 {
	v, size := binary.Uvarint(r.rest)
	if r.bad = r.bad || size <= 0; r.bad {
		return 0
	}
	r.rest = r.rest[size:]
	return v - 1
}

// upTo reads a number that may not pass limit.
func (r *noteReader) upTo(limit int) int {
	v := r.number()
	if r.bad = r.bad || v > uint64(limit); r.bad {
		return 0
	}
	return int(v)
}

func (r *noteReader) frameTag() FrameTag {
	return FrameTag{Source: uint32(r.number()), Index: uint32(r.number()), Captured: int64(r.number())}
}
