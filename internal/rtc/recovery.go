package rtc

import (
	"bytes"
	"crypto/subtle"
	"math/bits"
)

// An Archive has the payloads of a stream's recent packets. A [Receiver] that has one needs no copies of its own for FEC.
type Archive interface {
	// StoredPayload returns that of a packet, or nil. The payload of a sequence number must never change.
	StoredPayload(Seq) []byte
}

// recoveryWindow is how many of the newest sequence numbers FEC can use. It is more than MaxFECGroup.
const recoveryWindow = 16

// A recovery decodes FlexFEC. Jitter may bring an FEC packet before the packets that it protects, so it keeps the last few of both.
// Most packets touch only the fields up to heads.
type recovery struct {
	newest Seq
	// Bit n of each stands for the packet newest-n: whether it has come, and whether it is in copies. Otherwise the archive has it.
	have, copied uint16
	// waiting has a bit for each of groups that is in use.
	waiting uint8
	// heads has, by sequence number, the first bytes of each packet in the form that FEC protects.
	heads [recoveryWindow][foldedBytes]byte

	groups [4]fecGroup            // enough for a keyframe and the frame after it
	copies [recoveryWindow][]byte // all that follows the fixed header, by sequence number
}

// An fecGroup is an FEC packet.
type fecGroup struct {
	first   Seq    // the earliest packet that it protects
	mask    uint16 // firstBit stands for that packet
	payload []byte // in the layout of RFC 8627
}

func windowSlot(seq Seq) int { return int(uint64(seq) % recoveryWindow) }

// addMedia notes a packet that has been handed up. If it takes a copy, the header extension transportID is zeroed in that.
func (r *recovery) addMedia(p *Packet, transportID uint8, archive Archive) {
	if ahead := p.Seq - r.newest; ahead > 0 || r.have == 0 {
		r.newest, r.have, r.copied = p.Seq, r.have<<max(0, ahead), r.copied<<max(0, ahead)
	}
	if r.newest-p.Seq >= recoveryWindow || len(p.raw) < headerSize {
		return
	}
	bit, slot, body := uint16(1)<<(r.newest-p.Seq), windowSlot(p.Seq), p.raw[headerSize:]
	r.have, r.copied, r.heads[slot] = r.have|bit, r.copied&^bit, [foldedBytes]byte(p.raw)
	be.PutUint16(r.heads[slot][2:], uint16(len(body)))
	if archive != nil && bytes.Equal(archive.StoredPayload(p.Seq), body) {
		return
	}
	r.copied, r.copies[slot] = r.copied|bit, append(r.copies[slot][:0], body...)
	if number := p.Extension(transportID); number != nil {
		clear(r.copies[slot][cap(body)-cap(number):][:len(number)])
	}
}

// readFEC returns the group of an FEC payload whose packets have sequence numbers near the given one, and may overwrite the payload.
// It refuses the forms that neither our speakers nor our relays send: retransmissions, fixed masks, long masks and several SSRCs.
func readFEC(payload []byte, draft bool, near Seq) (fecGroup, bool) {
	rest := foldedBytes
	if draft {
		rest += draftExtra
	}
	unusable := len(payload) < rest+4 || payload[0]>>6 != 0
	if unusable || (payload[rest+2]&lastMaskBit != 0) != draft || draft && payload[foldedBytes] != 1 {
		return fecGroup{}, false
	}
	if draft {
		copy(payload[draftExtra:], payload[:foldedBytes])
		payload = payload[draftExtra:]
	}
	return fecGroup{near.Widen(be.Uint16(payload[8:])), be.Uint16(payload[10:]) &^ (lastMaskBit << 8), payload}, true
}

// lacking returns the bits of a group's mask whose packets we do not have.
func (r *recovery) lacking(g *fecGroup) uint16 {
	ahead := r.newest - (g.first + MaxFECGroup - 1) // of the packet for which a mask's lowest bit stands
	return g.mask &^ (r.have >> max(0, ahead) << max(0, -ahead))
}

// keep takes a copy of a group that cannot be used yet. It replaces the oldest if there is no room.
func (r *recovery) keep(g fecGroup) {
	i := bits.TrailingZeros8(^r.waiting)
	if i == len(r.groups) {
		i = 0
		for j := range r.groups {
			if r.groups[j].first < r.groups[i].first {
				i = j
			}
		}
	}
	g.payload = append(r.groups[i].payload[:0], g.payload...)
	r.groups[i], r.waiting = g, r.waiting|1<<i
}

// nextSolvable takes out a waiting group of which only one packet is missing, or returns nil. It drops those that lack none.
func (r *recovery) nextSolvable() *fecGroup {
	for waiting := r.waiting; waiting != 0; waiting &= waiting - 1 {
		i := bits.TrailingZeros8(waiting)
		lacking := bits.OnesCount16(r.lacking(&r.groups[i]))
		if lacking <= 1 || r.newest-r.groups[i].first >= recoveryWindow+MaxFECGroup {
			r.waiting &^= 1 << i
		}
		if lacking == 1 {
			return &r.groups[i]
		}
	}
	return nil
}

// solve XORs all the other packets out of a group that lacks one, which leaves that packet in the group's memory.
func (r *recovery) solve(g *fecGroup, ssrc uint32, archive Archive) (Packet, bool) {
	lacking, fec := r.lacking(g), g.payload
	seqOf := func(mask uint16) Seq { return g.first + MaxFECGroup - 1 - Seq(bits.TrailingZeros16(mask)) }
	for others := g.mask &^ lacking; others != 0; others &= others - 1 {
		seq := seqOf(others)
		head := r.heads[windowSlot(seq)][:]
		var body []byte
		if r.copied>>(r.newest-seq)&1 != 0 {
			body = r.copies[windowSlot(seq)]
		} else {
			body = archive.StoredPayload(seq)
		}
		if len(body) != int(be.Uint16(head[2:])) || fecHeader+len(body) > len(fec) {
			return Packet{}, false
		}
		be.PutUint64(fec, be.Uint64(fec)^be.Uint64(head))
		subtle.XORBytes(fec[fecHeader:], fec[fecHeader:], body)
	}
	end := fecHeader + int(be.Uint16(fec[2:]))
	if end > len(fec) {
		return Packet{}, false
	}
	fec[0] = version<<6 | fec[0]&flagsMask
	be.PutUint16(fec[2:], uint16(seqOf(lacking)))
	be.PutUint32(fec[8:], ssrc)
	return parse(fec[:end], seqOf(lacking))
}
