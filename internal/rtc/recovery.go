package rtc

import (
	"crypto/subtle"
	"math/bits"
)

// A recovery decodes FlexFEC and ULPFEC, which differ only in their headers. Jitter may bring an FEC packet before
// the packets that it protects, so it keeps the last few of both.
type recovery struct {
	media      []keptMedia // by sequence number; the length is a power of two
	fecPackets []keptFEC
	turn       int // the index of the newest in fecPackets
	scratch    []byte
}

type keptMedia struct {
	seq   Seq
	bytes []byte
}

type keptFEC struct {
	first Seq
	mask  uint64 // bit i is set if it protects packet first+i; zero once it is used up
	bytes []byte // in the layout of RFC 8627, of which only the folded bytes and the body are read
}

// newFlexFECRecovery keeps enough for a keyframe of the standard profile and the frame after it.
func newFlexFECRecovery() *recovery {
	return &recovery{media: make([]keptMedia, MaxFECGroup+1), fecPackets: make([]keptFEC, 4)}
}

func (r *recovery) slot(seq Seq) *keptMedia { return &r.media[int(seq)&(len(r.media)-1)] }

// addMedia keeps a copy of p, in which the header extension transportID is zeroed.
func (r *recovery) addMedia(p Packet, transportID uint8) {
	if k := r.slot(p.Seq); p.Seq >= k.seq {
		k.seq, k.bytes = p.Seq, append(k.bytes[:0], p.raw...)
		clear(Packet{raw: k.bytes}.Extension(transportID))
	}
}

// addFEC keeps an FEC packet in place of the oldest. The top bit of the mask stands for the first packet, as on the wire.
func (r *recovery) addFEC(folded [foldedBytes]byte, first Seq, mask uint64, body []byte) {
	r.turn = (r.turn + 1) % len(r.fecPackets)
	k := &r.fecPackets[r.turn]
	var header [fecHeader]byte
	copy(header[:], folded[:])
	k.first, k.mask, k.bytes = first, bits.Reverse64(mask), append(append(k.bytes[:0], header[:]...), body...)
}

// addFlexFEC keeps a FlexFEC payload whose packets have sequence numbers near the given one. It ignores the forms that
// neither our speakers nor our relays send: retransmissions, fixed masks, long masks and several SSRCs.
func (r *recovery) addFlexFEC(payload []byte, draft bool, near Seq) {
	rest := foldedBytes
	if draft {
		rest += draftExtra
	}
	if len(payload) < rest+4 || payload[0]>>6 != 0 || (payload[rest+2]&lastMaskBit != 0) != draft || draft && payload[foldedBytes] != 1 {
		return
	}
	mask := uint64(be.Uint16(payload[rest+2:])) << (64 - MaxFECGroup)
	r.addFEC([foldedBytes]byte(payload), near.Widen(be.Uint16(payload[rest:])), mask, payload[rest+4:])
}

// rebuild returns a packet that is the only one missing of some FEC packet's group.
func (r *recovery) rebuild(ssrc uint32) (Packet, bool) {
	for i := range r.fecPackets {
		fec := &r.fecPackets[i]
		lacking := r.lacking(fec)
		if bits.OnesCount64(lacking) > 1 {
			continue
		}
		present := fec.mask &^ lacking
		if fec.mask = 0; lacking == 0 {
			continue
		}
		if p, ok := r.solve(fec, present, fec.first+Seq(bits.TrailingZeros64(lacking)), ssrc); ok {
			r.addMedia(p, 0)
			return p, true
		}
	}
	return Packet{}, false
}

// lacking returns the bits of an FEC packet's mask whose packets we do not have. It stops at the second.
func (r *recovery) lacking(fec *keptFEC) (lacking uint64) {
	for mask := fec.mask; mask != 0 && bits.OnesCount64(lacking) < 2; mask &= mask - 1 {
		i := bits.TrailingZeros64(mask)
		if k := r.slot(fec.first + Seq(i)); k.seq != fec.first+Seq(i) || len(k.bytes) == 0 {
			lacking |= 1 << i
		}
	}
	return lacking
}

// solve XORs the packets that are present out of an FEC packet, which leaves the lost one.
func (r *recovery) solve(fec *keptFEC, present uint64, lost Seq, ssrc uint32) (Packet, bool) {
	body := fec.bytes[fecHeader:]
	for ; present != 0; present &= present - 1 {
		raw := r.slot(fec.first + Seq(bits.TrailingZeros64(present))).bytes
		if len(raw)-headerSize > len(body) {
			return Packet{}, false
		}
		foldHeader(fec.bytes, raw, len(raw)-headerSize)
		subtle.XORBytes(body, body, raw[headerSize:])
	}
	end := fecHeader + int(be.Uint16(fec.bytes[2:]))
	if end > len(fec.bytes) {
		return Packet{}, false
	}
	r.scratch = append(r.scratch[:0], fec.bytes[:end]...)
	r.scratch[0] = version<<6 | r.scratch[0]&flagsMask
	be.PutUint16(r.scratch[2:], uint16(lost))
	be.PutUint32(r.scratch[8:], ssrc)
	return parse(r.scratch, lost)
}
