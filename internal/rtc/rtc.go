// Package rtc is the WebRTC wire, as the relay and the synthetic speakers both
// use it: batched UDP, ICE-lite, DTLS, SRTP, SDP, and the repair of lost packets.
//
// There is no peer connection here. Each part is a small state machine that is
// handed datagrams and the time, belongs to one goroutine, and allocates nothing
// per packet. Only a Handshake and a Bridge run on goroutines of their own.
//
// A connection begins with an [Offer] and its answer. From then on a [Socket]
// reads its datagrams, and [Classify] says where each goes: STUN to [ParseBinding],
// DTLS to the [Handshake], and the rest to the [Cipher] that the handshake made.
// Once opened, RTCP is read by [Messages], and RTP by a [Receiver], which finds
// what was lost, and rebuilds it or says when to ask for it.
package rtc

import (
	"encoding/binary"

	"kiteline.dev/kiteline/internal/media"
)

var be = binary.BigEndian

// Kind tells audio from video. It is the media package's, named here too because
// whoever uses this wire needs it on every other line.
type Kind = media.Kind

// The kinds, usable as indexes.
const (
	Audio = media.Audio
	Video = media.Video
	Kinds = media.Kinds
)

// Protocol is what a datagram on a WebRTC port holds.
type Protocol uint8

// The protocols that share a port.
const (
	Garbage Protocol = iota
	STUN
	DTLS
	RTP
	RTCP
)

// Classify tells the protocols apart by their first bytes (RFC 7983, RFC 5761).
func Classify(b []byte) Protocol {
	switch {
	case len(b) < headerSize:
		return Garbage
	case b[0] <= 3:
		return STUN
	case b[0] >= 20 && b[0] <= 63:
		return DTLS
	case b[0]>>6 != version:
		return Garbage
	case b[1] >= 192 && b[1] <= 223:
		return RTCP
	}
	return RTP
}
