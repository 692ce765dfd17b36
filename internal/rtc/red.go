package rtc

// RED (RFC 2198) carries copies of the preceding audio packets in each packet. Unlike FEC it needs no datagram
// of its own, and the number of datagrams is what costs CPU.
const (
	// followsBit is set in the four-byte header of every block but the last, which is the packet's own payload.
	followsBit = 0x80
	// A redundant block's header has 14 bits for its age in RTP ticks, and 10 for its length in bytes.
	maxREDAge    = 1<<14 - 1
	maxREDLength = 1<<10 - 1
	redHeader    = 4
)

// A REDBlock is the payload of an earlier packet, whose timestamp is Age RTP ticks before that of its carrier.
type REDBlock struct {
	Payload []byte
	Age     uint32
}

// AppendRED appends a RED payload for current. The earlier blocks are the packets directly before it, newest
// first. It includes as many of them as the format and MaxPayload allow.
func AppendRED(dst []byte, payloadType uint8, current []byte, earlier ...REDBlock) []byte {
	room := MaxPayload - 1 - len(current)
	for i, block := range earlier {
		if room -= redHeader + len(block.Payload); room < 0 || block.Age > maxREDAge || len(block.Payload) > maxREDLength {
			earlier = earlier[:i]
			break
		}
	}
	for i := len(earlier) - 1; i >= 0; i-- {
		dst = be.AppendUint32(dst, uint32(followsBit|payloadType)<<24|earlier[i].Age<<10|uint32(len(earlier[i].Payload)))
	}
	dst = append(dst, payloadType)
	for i := len(earlier) - 1; i >= 0; i-- {
		dst = append(dst, earlier[i].Payload...)
	}
	return append(dst, current...)
}

// maxREDBlocks is how many of a packet's redundant blocks are read. It bounds the work that one datagram can cause.
const maxREDBlocks = 4

// REDPrimarySize returns the size of a RED packet's own payload, without its redundant blocks.
func REDPrimarySize(p Packet) int {
	p, _ = splitRED(p, make([]Packet, 0, maxREDBlocks))
	return len(p.Payload)
}

// splitRED returns the packet that p carries, and appends to earlier its redundant blocks as packets, oldest first.
// RED has no sequence numbers, so the blocks are taken to be consecutive, as every WebRTC sender makes them.
// A malformed p yields one packet with no payload.
func splitRED(p Packet, earlier []Packet) (Packet, []Packet) {
	payload, blocks, redundant := p.Payload, 0, 0
	for b := payload; len(b) > redHeader && b[0]&followsBit != 0; b = b[redHeader:] {
		blocks, redundant = blocks+1, redundant+int(be.Uint32(b)&maxREDLength)
	}
	headers, data := payload[:blocks*redHeader], payload[blocks*redHeader:]
	if len(data) < 1+redundant || data[0]&followsBit != 0 {
		return Packet{Header: p.Header}, earlier
	}
	p.Type, data = data[0], data[1:]
	for back := blocks; back > 0; back, headers = back-1, headers[redHeader:] {
		header := be.Uint32(headers)
		size := header & maxREDLength
		if size > 0 && back <= maxREDBlocks {
			earlier = append(earlier, Packet{Payload: data[:size], Header: Header{
				Seq: p.Seq - Seq(back), Time: p.Time - header>>10&maxREDAge, SSRC: p.SSRC, Type: uint8(header>>24) &^ followsBit,
			}})
		}
		data = data[size:]
	}
	p.Payload = data
	return p, earlier
}
