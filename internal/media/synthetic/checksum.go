package synthetic

import (
	"hash/crc32"
	"slices"
)

// Most of a camera's frame is padding, which no pixel depends on. So that a frame with a damaged or missing byte still
// fails to decode, as a real one would, its first RTP payload carries a checksum of all its payloads.
const (
	// checksumTag follows the frame tag in a note that has a checksum.
	checksumTag = 0x5EA1ED
	// checksumSize is the bytes that hold its 32 bits, seven to a byte. Each has its top bit set, as a note has no zeros.
	checksumSize = 5
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Checksum adds up the RTP payloads of one frame, in whatever order they arrive.
type Checksum struct{ plain, weighted uint32 }

// Add takes the sum that [ReadPayload] gave for the packet with a sequence number.
func (c *Checksum) Add(seq int64, sum uint32) {
	c.plain += sum
	c.weighted += 2 * uint32(seq) * sum
}

// Intact reports whether the payloads are those that the camera made, in their order, given the first one's number.
func (c Checksum) Intact(first int64) bool { return c.total(first) == 0 }

// total weighs the payloads' sums by 1, 3, 5 and so on. Odd weights lose no bit, and distinct ones show a swap.
func (c Checksum) total(first int64) uint32 { return c.weighted + (1-2*uint32(first))*c.plain }

// checksumOf adds up a frame whose first payload has its checksum at an offset.
func checksumOf(payloads [][]byte, at int) (c Checksum) {
	c.Add(0, sumOf(payloads[0], at))
	for i, payload := range payloads[1:] {
		c.Add(int64(i+1), sumOf(payload, 0))
	}
	return c
}

// ReadPayload returns what any RTP payload of a frame adds to the frame's [Checksum]. If it is the first payload of a
// synthetic frame it also returns the shot, whose Source is otherwise 0.
func ReadPayload(payload []byte) (shot Shot, sum uint32) {
	shot, at := readOpening(payload)
	return shot, sumOf(payload, at)
}

// sumOf returns what a payload adds to its frame's checksum, given the offset of that checksum in it, or 0.
func sumOf(payload []byte, at int) uint32 {
	if at == 0 {
		return crc32.Checksum(payload, castagnoli)
	}
	var stored uint32
	for i, b := range payload[at:][:checksumSize] {
		stored |= uint32(b&0x7F) << (7 * i)
	}
	return crc32.Update(crc32.Checksum(payload[:at], castagnoli), castagnoli, payload[at+checksumSize:]) - stored
}

// addChecksum leaves room for the checksum, which seal fills in.
func (n note) addChecksum() note {
	return append(n.add(checksumTag), slices.Repeat([]byte{0x80}, checksumSize)...)
}

// seal stores the checksum that brings a frame's total to zero.
func seal(payloads [][]byte) {
	_, at := readOpening(payloads[0])
	total := checksumOf(payloads, at).total(0)
	for i := range checksumSize {
		payloads[0][at+i] |= byte(total >> (7 * i))
	}
}
