package rtc

import (
	"crypto/subtle"
	"slices"
)

// A FlexFEC packet is the exclusive or (XOR) of a few packets of one SSRC, from which any one of them can be
// recovered. There are two layouts. Our own speakers send the standard one (RFC 8627), which names the SSRC in a CSRC:
//
//	flags and type (2) | length (2) | timestamp (4) | first seq (2) | mask (2) | body
//
// Chromium receives only that of the third draft, flexfec-03, in which the top bit of the mask marks it as the last:
//
//	flags and type (2) | length (2) | timestamp (4) | 1, 0, 0, 0 | SSRC (4) | first seq (2) | mask (2) | body
//
// In both, the first eight bytes and the body are the XOR of the packets'. A packet's body is all that follows its
// first 12 bytes, so it includes header extensions and padding. The transport-wide sequence number counts as zero.
const (
	fecHeader   = 12
	foldedBytes = 8
	// draftExtra is the size of what flexfec-03 inserts after the first eight bytes.
	draftExtra  = 8
	lastMaskBit = 0x80

	// MaxFECGroup is how many consecutive packets the shortest mask can name. We neither send nor read a longer one.
	MaxFECGroup = 15
	firstBit    = 1 << (MaxFECGroup - 1)
	// flagsMask selects the flags of an RTP packet's first byte, and leaves out the version.
	flagsMask = 0x3f
)

// An FEC encodes one FlexFEC packet at a time. The zero value is ready.
type FEC struct {
	payload []byte
	first   Seq
	ssrc    uint32
	count   int
}

// Add protects one more packet, which is or will be sealed with so many bytes of padding. The packets of a group
// must come in rising order, and span at most MaxFECGroup sequence numbers.
func (f *FEC) Add(h Header, payload []byte, padding int) {
	if f.count == 0 {
		f.first, f.ssrc, f.payload = h.Seq, h.SSRC, f.payload[:0]
	}
	var space [headerSize + CSRCSize + maxExtensionsSize]byte
	h.TransportSeq = 0
	header := h.append(space[:0], padding > 0)
	length := len(header) - headerSize + len(payload) + padding
	if short := fecHeader + length - len(f.payload); short > 0 {
		f.payload = append(f.payload, make([]byte, short)...)
	}
	foldHeader(f.payload, header, length)
	body := f.payload[fecHeader:]
	subtle.XORBytes(body, body, header[headerSize:])
	rest := body[len(header)-headerSize:]
	subtle.XORBytes(rest, rest, payload)
	if padding > 0 {
		body[length-1] ^= byte(padding)
	}
	be.PutUint16(f.payload[8:], uint16(f.first))
	be.PutUint16(f.payload[10:], be.Uint16(f.payload[10:])|firstBit>>(h.Seq-f.first))
	f.count++
}

// Empty reports whether the group has no packet yet.
func (f *FEC) Empty() bool { return f.count == 0 }

// Take ends the group, and returns the FEC packet's payload in the layout of RFC 8627. It is valid until the next Add.
func (f *FEC) Take() []byte {
	f.count = 0
	f.payload[0] &= flagsMask // The two bits left clear say that this is no retransmission, and has a flexible mask.
	return f.payload
}

// TakeDraft is like Take, in the layout of flexfec-03.
func (f *FEC) TakeDraft() []byte {
	extra := [draftExtra]byte{1}
	be.PutUint32(extra[4:], f.ssrc)
	f.payload = slices.Insert(f.Take(), foldedBytes, extra[:]...)
	f.payload[fecHeader+draftExtra-2] |= lastMaskBit
	return f.payload
}

// foldHeader XORs a packet's header, with the length of its body in place of its sequence number, into an FEC payload.
func foldHeader(fec, header []byte, length int) {
	var head [foldedBytes]byte
	copy(head[:], header)
	be.PutUint16(head[2:], uint16(length))
	be.PutUint64(fec, be.Uint64(fec)^be.Uint64(head[:]))
}
