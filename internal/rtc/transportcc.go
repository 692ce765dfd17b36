package rtc

import "time"

// A TransportFeedback reads one transport-cc feedback message, which says of a range of transport-wide sequence
// numbers which packets arrived, and when (draft-holmer-rmcat-transport-wide-cc-extensions-01, section 3.1).
type TransportFeedback struct {
	// First is the sequence number of the first packet, and Count how many packets are left to read.
	First uint16
	Count int
	// Number counts the receiver's messages, from 0.
	Number uint8

	chunks, deltas []byte
	read           int // how many symbols of the first chunk have been read
	arrival        time.Duration
}

// A status symbol is the size in bytes of the packet's arrival delta. The fourth value is reserved.
const (
	notReceived = iota
	smallDelta
	largeDelta
)

// A chunk is either a run of one symbol, or a vector of 14 one-bit or 7 two-bit symbols.
const vectorBit, twoBitVectorBit, runLengthMask = 0x8000, 0x4000, 0x1fff

// ParseTransportFeedback takes the Body of a TransportCC message. The result borrows its memory.
func ParseTransportFeedback(body []byte) (f TransportFeedback, ok bool) {
	const fixed = 8
	if len(body) < fixed {
		return f, false
	}
	f.First, f.Count, f.Number = be.Uint16(body), int(be.Uint16(body[2:])), body[7]
	f.arrival = time.Duration(be.Uint32(body[4:])>>8) * time.Duration(referenceUnit)
	f.chunks, f.deltas = body[fixed:], body[fixed:]
	for symbols := 0; symbols < f.Count; f.deltas = f.deltas[2:] {
		if len(f.deltas) < 2 {
			return TransportFeedback{}, false
		}
		symbols += chunkLength(be.Uint16(f.deltas))
	}
	return f, true
}

func chunkLength(chunk uint16) int {
	switch {
	case chunk&vectorBit == 0:
		return int(chunk & runLengthMask)
	case chunk&twoBitVectorBit == 0:
		return 14
	}
	return 7
}

// Next reads the status of the next packet, and must be called only while Count is positive. The arrival time is on the
// receiver's clock, which wraps after 12 days. Anything malformed ends the message, and reads as a missing packet.
func (f *TransportFeedback) Next() (arrival time.Duration, received bool) {
	f.Count--
	switch symbol := f.nextSymbol(); {
	case symbol == notReceived:
		return 0, false
	case symbol == smallDelta && len(f.deltas) >= 1:
		f.arrival, f.deltas = f.arrival+time.Duration(f.deltas[0])*time.Duration(deltaUnit), f.deltas[1:]
	case symbol == largeDelta && len(f.deltas) >= 2:
		f.arrival, f.deltas = f.arrival+time.Duration(int16(be.Uint16(f.deltas)))*time.Duration(deltaUnit), f.deltas[2:]
	default:
		f.Count = 0
		return 0, false
	}
	return f.arrival, true
}

func (f *TransportFeedback) nextSymbol() uint16 {
	for f.read == chunkLength(be.Uint16(f.chunks)) {
		f.chunks, f.read = f.chunks[2:], 0
	}
	chunk := be.Uint16(f.chunks)
	f.read++
	switch {
	case chunk&vectorBit == 0:
		return chunk >> 13
	case chunk&twoBitVectorBit == 0:
		return chunk >> (14 - f.read) & 1
	}
	return chunk >> (14 - 2*f.read) & 3
}
