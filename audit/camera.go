package main

import (
	"encoding/binary"
	"sync/atomic"
	"time"
)

const (
	pictureLength = 3 * packetLength
	pictureSize   = 1100
	keyEvery      = 2 * time.Second
	stampSize     = 9
)

// A camera makes pictures of one packet each. They are H.264 as far as a relay looks, and no mixer can decode them.
type camera struct {
	wanted  atomic.Bool // the next picture is to be a keyframe
	lastKey moment
}

// film returns the picture that is captured at a moment. It ends in the speaker's tone and that moment.
func (c *camera) film(tone int, at moment) []byte {
	const slice, idr, sps, pps, aggregate = 0x41, 0x65, 0x67, 0x68, 0x78
	payload := make([]byte, pictureSize)
	payload[0] = slice
	if c.wanted.Swap(false) || at-c.lastKey >= keyEvery {
		const rest = pictureSize - 13
		copy(payload, []byte{aggregate, 0, 4, sps, 0x42, 0xe0, 0x1f, 0, 2, pps, 0x80, rest >> 8, rest & 0xff, idr})
		c.lastKey, payload[pictureSize-stampSize] = at, 1
	}
	binary.BigEndian.PutUint64(payload[pictureSize-8:], uint64(at)<<8|uint64(tone))
	return payload
}

func pictureOf(payload []byte) picture {
	stamp := binary.BigEndian.Uint64(payload[pictureSize-8:])
	return picture{packet{int(stamp & 0xff), moment(stamp >> 8), now()}, payload[pictureSize-stampSize] == 1}
}
