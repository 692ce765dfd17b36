package rtc

// Lots is how many groups the senders to a socket are divided into by [Socket.DropVideo].
const Lots = 8

// PayloadTypes records which kinds of media each RTP payload type has been negotiated for, on any connection.
type PayloadTypes [128][Kinds]bool

// Add records the payload types of one connection.
func (t *PayloadTypes) Add(f Formats) {
	for payloadType := range t {
		if kind, ok := f.KindOf(uint8(payloadType)); ok {
			t[payloadType][kind] = true
		}
	}
}

// video lists the payload types of video, its FEC or its RTX: those that some connection has for audio, or the others.
// It leaves out 64 to 95, which can't be told from RTCP (RFC 5761).
func (t *PayloadTypes) video(alsoAudio bool) (types []uint32) {
	for payloadType, kinds := range t {
		if kinds[Video] && kinds[Audio] == alsoAudio && (payloadType < 64 || payloadType > 95) {
			types = append(types, uint32(payloadType))
		}
	}
	return types
}
