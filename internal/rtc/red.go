package rtc

// Redundant audio (RFC 2198) carries the packet before along with each packet.
// Unlike parity it takes no datagram of its own, and datagrams are what cost.
const (
	followsBit = 0x80
	// A redundant block's header has 14 bits for its age and 10 for its length.
	maxREDAge    = 1<<14 - 1
	maxREDLength = 1<<10 - 1
)

// AppendRED appends a payload that holds current, and also earlier, which
// is the payload of the packet just before, and age RTP ticks older.
func AppendRED(dst []byte, payloadType uint8, current, earlier []byte, age uint32) []byte {
	if age > maxREDAge || len(earlier) > maxREDLength {
		return append(append(dst, payloadType), current...)
	}
	dst = be.AppendUint32(dst, uint32(followsBit|payloadType)<<24|age<<10|uint32(len(earlier)))
	return append(append(append(dst, payloadType), earlier...), current...)
}

// splitRED returns the packet that p stands for, and the one before it if
// p holds that too. A malformed p yields packets with no payload.
func splitRED(p Packet) (earlier, current Packet) {
	b, current := p.Payload, Packet{Header: p.Header}
	var newest uint32 // the header of the last redundant block
	skip := 0
	for ; len(b) > 4 && b[0]&followsBit != 0; b = b[4:] {
		newest = be.Uint32(b)
		skip += int(newest & maxREDLength)
	}
	if len(b) < 1+skip || b[0]&followsBit != 0 {
		return Packet{}, current
	}
	current.Type, current.Payload = b[0], b[1+skip:]
	if size := int(newest & maxREDLength); size > 0 {
		earlier.Payload = b[1+skip-size : 1+skip]
		earlier.Header = Header{
			Seq: p.Seq - 1, Time: p.Time - newest>>10&maxREDAge,
			SSRC: p.SSRC, Type: uint8(newest>>24) &^ followsBit,
		}
	}
	return earlier, current
}
