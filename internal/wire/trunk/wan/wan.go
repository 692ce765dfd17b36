// Package wan carries a trunk between two regions. Requests go over the mesh, and the relay's messages come back over UDP.
//
// It guarantees that each subscription's messages arrive whole, once and in order, and that a lost datagram delays only
// the subscriptions that had bytes in it. A parity datagram follows each group of datagrams, so most losses are mended
// without a round trip. The rest are retransmitted.
//
// A sender and a receiver are state machines that are handed the time. conn.go drives them.
package wan

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"time"
)

// A datagram is its session, its kind and its number in the clear, and then its body under AES-GCM.
// The kind and the number are the nonce.
const (
	headerSize = 13
	// maxBody keeps a datagram within 1,280 bytes of IPv6.
	maxBody     = 1200
	maxDatagram = headerSize + 1 + maxBody + 16
)

type kind uint8

const (
	// The body of data is chunks, and maybe zeros. Its numbers count from 1.
	data kind = iota
	// That of parity is a count, and the XOR of so many bodies of data, from its number on.
	parity
	// That of an ack is the number up to which all data has come, the highest that has, and some that are missing.
	ack
)

// A chunk is its channel, the place of that channel's previous chunk, a size, and bytes. The place
// is 1 for the same datagram, 2 for the one before and so on, or 0 if that chunk has been acknowledged.
const chunkHeader = 8

const (
	// window bounds the datagrams that are not acknowledged. Across 140 ms that is 500 Mbit/s.
	window = 8192
	// A group ends at groupSize datagrams, or with the first batch that finds it groupTime old. See journal/regions.md.
	groupSize = 12
	groupTime = 20 * time.Millisecond
	// ackEvery is the time between acks. A datagram is asked for once it has been missing for a whole one of these.
	ackEvery = 10 * time.Millisecond
)

var le = binary.LittleEndian

// A sealer protects the datagrams of one session.
type sealer struct {
	session uint32
	aead    cipher.AEAD
}

func newSealer(session uint32, key []byte) (sealer, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return sealer{}, err
	}
	aead, err := cipher.NewGCM(block)
	return sealer{session, aead}, err
}

func (s sealer) seal(k kind, number uint64, body []byte) []byte {
	b := le.AppendUint32(make([]byte, 0, headerSize+len(body)+s.aead.Overhead()), s.session)
	b = le.AppendUint64(append(b, byte(k)), number)
	return s.aead.Seal(b, b[1:headerSize], body, nil)
}

// open returns a copy of an authentic datagram's body.
func (s sealer) open(datagram []byte) (k kind, number uint64, body []byte, ok bool) {
	if len(datagram) < headerSize {
		return 0, 0, nil, false
	}
	body, err := s.aead.Open(nil, datagram[1:headerSize], datagram[headerSize:], nil)
	return kind(datagram[4]), le.Uint64(datagram[5:]), body, err == nil
}
