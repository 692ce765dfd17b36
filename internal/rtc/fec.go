package rtc

import (
	"crypto/subtle"
	"math/bits"
)

// FEC is FlexFEC (RFC 8627) with a flexible mask of 15 bits: the exclusive or
// of a few packets, from which any one of them can be rebuilt. Its payload is
//
//	flags and type (2) | length (2) | time (4) | first seq (2) | mask (2) | body
//
// where the first eight bytes and the body are the exclusive or of the packets'.
const (
	fecHeader = 12
	maskBits  = 15
	firstBit  = 1 << (maskBits - 1)
	// flagsMask is the part of the first byte that parity protects. The rest is RTP's version.
	flagsMask = 0x3f
)

// An FEC gathers the parity of a run of packets. The zero value is empty.
type FEC struct {
	payload []byte
	first   Seq
	count   int
}

// Add covers one more packet. At most 15 may follow each other before Take.
func (p *FEC) Add(h Header, payload []byte) {
	if p.count == 0 {
		p.first, p.payload = h.Seq, p.payload[:0]
	}
	if short := fecHeader + len(payload) - len(p.payload); short > 0 {
		p.payload = append(p.payload, make([]byte, short)...)
	}
	var header [headerSize + 4]byte
	fold(p.payload, h.append(header[:0], false), payload)
	be.PutUint16(p.payload[8:], uint16(p.first))
	be.PutUint16(p.payload[10:], be.Uint16(p.payload[10:])|firstBit>>(h.Seq-p.first))
	p.count++
}

// Take returns the parity packet's payload, valid until the next Add, and starts anew.
func (p *FEC) Take() []byte {
	p.count = 0
	p.payload[0] &= flagsMask // in place of the version: not a resend, flexible mask
	return p.payload
}

// fold adds a packet to a parity payload that is long enough for it, or takes it out again.
func fold(parity, header, body []byte) {
	var head [8]byte
	copy(head[:], header)
	be.PutUint16(head[2:], uint16(len(body)))
	be.PutUint64(parity, be.Uint64(parity)^be.Uint64(head[:]))
	subtle.XORBytes(parity[fecHeader:], parity[fecHeader:], body)
}

// recovery rebuilds lost packets from parity. Jitter may bring parity before the
// packets that it covers, so it keeps the last few of both.
type recovery struct {
	media      [16]kept // by sequence number
	fecPackets [4]kept  // enough for a keyframe and the frame after it
	turn       int      // the place of the newest parity
	scratch    []byte
}

type kept struct {
	seq   Seq // of a parity: the first that it covers
	bytes []byte
}

func (r *recovery) slot(seq Seq) *kept { return &r.media[uint64(seq)%uint64(len(r.media))] }

func (r *recovery) addMedia(p Packet) {
	if k := r.slot(p.Seq); p.Seq >= k.seq {
		k.seq, k.bytes = p.Seq, append(k.bytes[:0], p.raw...)
	}
}

func (r *recovery) addFEC(payload []byte, near Seq) {
	// The other forms of FlexFEC, and longer masks, are not worth having at these rates.
	if len(payload) < fecHeader || payload[0]>>6 != 0 || payload[10]>>7 != 0 {
		return
	}
	r.turn = (r.turn + 1) % len(r.fecPackets)
	k := &r.fecPackets[r.turn]
	k.seq, k.bytes = near.Widen(be.Uint16(payload[8:])), append(k.bytes[:0], payload...)
}

// rebuild returns a packet that is the only one missing under some parity.
func (r *recovery) rebuild(ssrc uint32) (Packet, bool) {
	for i := range r.fecPackets {
		parity := &r.fecPackets[i]
		if len(parity.bytes) == 0 {
			continue
		}
		lacking := r.lacking(parity)
		if bits.OnesCount16(lacking) > 1 {
			continue
		}
		payload := parity.bytes
		parity.bytes = payload[:0] // It is used up, or was not needed.
		if lacking == 0 {
			continue
		}
		lost := parity.seq + Seq(bits.LeadingZeros16(lacking)-1)
		if p, ok := r.solve(payload, parity.seq, lost, ssrc); ok {
			r.addMedia(p)
			return p, true
		}
	}
	return Packet{}, false
}

// lacking returns the part of a parity's mask whose packets we do not have.
func (r *recovery) lacking(parity *kept) (lacking uint16) {
	for seq, mask, bit := parity.seq, be.Uint16(parity.bytes[10:]), uint16(firstBit); mask != 0; seq, bit = seq+1, bit>>1 {
		if k := r.slot(seq); mask&bit != 0 && (k.seq != seq || len(k.bytes) == 0) {
			lacking |= bit
		}
		mask &^= bit
	}
	return lacking
}

// solve takes all the other packets out of a parity, which leaves the lost one.
func (r *recovery) solve(parity []byte, first, lost Seq, ssrc uint32) (Packet, bool) {
	mask := be.Uint16(parity[10:])
	for i := range Seq(maskBits) {
		if mask&(firstBit>>i) == 0 || first+i == lost {
			continue
		}
		raw := r.slot(first + i).bytes
		if len(raw)-headerSize > len(parity)-fecHeader {
			return Packet{}, false
		}
		fold(parity, raw, raw[headerSize:])
	}
	end := fecHeader + int(be.Uint16(parity[2:]))
	if end > len(parity) {
		return Packet{}, false
	}
	r.scratch = append(r.scratch[:0], parity[:end]...)
	r.scratch[0] = version<<6 | parity[0]&flagsMask
	be.PutUint16(r.scratch[2:], uint16(lost))
	be.PutUint32(r.scratch[8:], ssrc)
	return parse(r.scratch, lost)
}
