package rtc

import (
	"time"

	"kiteline.dev/kiteline/internal/media"
)

const (
	// These open a block of header extensions (RFC 8285). The shorter form has ids up to maxOneByteID.
	oneByteProfile, twoByteProfile, maxOneByteID = 0xbede, 0x1000, 14
	// maxExtensionsSize is the size of the largest block that we send.
	maxExtensionsSize = 16
)

// A PlayoutDelay bounds how long a browser holds video in its jitter buffer, in units of 10 ms. Within the bounds, the
// browser follows its own estimate of the jitter.
type PlayoutDelay struct{ Min, Max uint8 }

// NewPlayoutDelay rounds two bounds of up to 2.5 s. Neither becomes zero, which would ask Chromium to show each
// frame as it arrives, however unevenly.
func NewPlayoutDelay(least, most time.Duration) PlayoutDelay {
	units := func(d time.Duration) uint8 { return uint8(max(1, (d.Milliseconds()+5)/10)) }
	return PlayoutDelay{units(least), units(most)}
}

func (h *Header) extended() bool { return h.TransportID|h.PlayoutID != 0 }

func (h *Header) needsTwoByteForm() bool { return max(h.TransportID, h.PlayoutID) > maxOneByteID }

// extensionsSize returns the size of the header's block of extensions, which is padded to whole words of four bytes.
func (h *Header) extensionsSize() int {
	switch {
	case !h.extended():
		return 0
	case h.needsTwoByteForm():
		return 4 + 4*int(min(1, h.TransportID)) + 8*int(min(1, h.PlayoutID))
	}
	return 4 + 4*int(min(1, h.TransportID)+min(1, h.PlayoutID))
}

// putExtensions fills b, which has the extensionsSize. Each bound of the playout delay has 12 bits.
func (h *Header) putExtensions(b []byte) {
	seq, playout, words := uint32(h.TransportSeq), uint32(h.Playout.Min)<<12|uint32(h.Playout.Max), uint32(len(b)/4-1)
	if h.needsTwoByteForm() {
		be.PutUint32(b, twoByteProfile<<16|words)
		if b = b[4:]; h.TransportID != 0 {
			be.PutUint32(b, uint32(h.TransportID)<<24|2<<16|seq)
			b = b[4:]
		}
		if h.PlayoutID != 0 {
			be.PutUint64(b, uint64(h.PlayoutID)<<56|3<<48|uint64(playout)<<24)
		}
		return
	}
	be.PutUint32(b, oneByteProfile<<16|words)
	transport, delay := uint32(h.TransportID<<4|1)<<16|seq, uint32(h.PlayoutID<<4|2)<<24|playout
	switch {
	case h.PlayoutID == 0:
		be.PutUint32(b[4:], transport<<8)
	case h.TransportID == 0:
		be.PutUint32(b[4:], delay)
	default:
		be.PutUint64(b[4:], uint64(transport)<<40|uint64(delay)<<8)
	}
}

// Extension returns the header extension with the given id, or nil (RFC 8285).
func (p Packet) Extension(id uint8) []byte {
	end, ok := headerLength(p.raw)
	if !ok || id == 0 || p.raw[0]&extensionBit == 0 {
		return nil
	}
	b := p.raw[headerSize+4*int(p.raw[0]&0x0f) : end]
	oneByte := be.Uint16(b) == oneByteProfile
	for b = b[4:]; len(b) > 1; {
		found, start, size := b[0], 2, int(b[1])
		if oneByte {
			found, start, size = b[0]>>4, 1, int(b[0]&0x0f)+1
		}
		switch {
		case b[0] == 0:
			b = b[1:]
		case start+size > len(b):
			return nil
		case found == id:
			return b[start : start+size]
		default:
			b = b[start+size:]
		}
	}
	return nil
}

// CaptureTime returns the time on its sender's clock that a packet has in the extension abs-capture-time, or 0.
func (p Packet) CaptureTime(id uint8) NTP {
	if b := p.Extension(id); len(b) >= 8 {
		return NTP(be.Uint64(b))
	}
	return 0
}

// Colour returns what a packet has in the extension color-space, if it has that. Chromium ends each keyframe with one.
func (p Packet) Colour(id uint8) (_ media.Colour, ok bool) {
	const rangeShift, fullRange = 4, 2
	b := p.Extension(id)
	if len(b) < 4 {
		return media.Colour{}, false
	}
	return media.Colour{Primaries: b[0], Transfer: b[1], Matrix: b[2], FullRange: b[3]>>rangeShift&3 == fullRange}, true
}
