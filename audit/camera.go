package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	pictureLength = 3 * packetLength
	pictureSize   = 1100
	keyEvery      = 2 * time.Second
	tagSize       = 16 // hexadecimal digits, as zero bytes would look like a start code
)

// A camera makes H.264 frames of one packet each: a single macroblock in its speaker's color.
type camera struct {
	wanted  atomic.Bool // the next frame is to be a keyframe
	lastKey moment
	number  int // frame_num, from the last keyframe
}

// film returns the frame that is captured at a moment. It ends in filler data that names the speaker's tone and that moment.
func (c *camera) film(tone int, at moment) []byte {
	const slice, idr, sps, pps, filler, stapA = 0x41, 0x65, 0x67, 0x68, 0x0c, 0x78
	c.number++
	// A P slice that skips the macroblock.
	units := [][]byte{nal(slice, fmt.Sprintf("1 00110 1 %04b 0 0 0 1 010 1", c.number%16))}
	if c.wanted.Swap(false) || at-c.lastKey >= keyEvery || c.lastKey == 0 {
		c.lastKey, c.number = at, 0
		u, v := color(tone)
		units = [][]byte{
			nal(sps, "01000010 11100000 00011111 1 1 011 010 0 1 1 1 1 0 0 1"), // Constrained Baseline, 16 by 16
			nal(pps, "1 1 0 0 1 1 1 0 00 1 1 1 0 0 0 1"),
			slices.Concat(nal(idr, "1 0001000 1 0000 1 0 0 1 000011010"), // an I slice with an I_PCM macroblock
				bytes.Repeat([]byte{128}, 256), bytes.Repeat([]byte{u}, 64), bytes.Repeat([]byte{v}, 64), []byte{0x80}),
		}
	}
	payload := []byte{stapA}
	for _, unit := range units {
		payload = append(binary.BigEndian.AppendUint16(payload, uint16(len(unit))), unit...)
	}
	payload = append(binary.BigEndian.AppendUint16(payload, uint16(pictureSize-len(payload)-2)), filler)
	payload = append(payload, bytes.Repeat([]byte{0xff}, pictureSize-len(payload)-tagSize)...)
	return fmt.Appendf(payload, "%014x%02x", int64(at), tone)
}

// nal packs a NAL unit from its header and its fields in binary digits, and pads it with zeros to a whole byte.
func nal(header byte, fields string) []byte {
	unit, count := []byte{header}, 0
	for _, digit := range bytes.ReplaceAll([]byte(fields), []byte(" "), nil) {
		if count%8 == 0 {
			unit = append(unit, 0)
		}
		unit[len(unit)-1] |= (digit - '0') << (7 - count%8)
		count++
	}
	return unit
}

func pictureOf(payload []byte) picture {
	const sps = 7
	frameTag, _ := strconv.ParseUint(string(payload[pictureSize-tagSize:]), 16, 64) // Zero is a frame that nobody sent.
	return picture{packet{int(frameTag & 0xff), moment(frameTag >> 8), now()}, payload[3]&0x1f == sps}
}

// color returns the chroma of a tone's speaker. The 17 colors lie on a circle, far from gray and from each other.
func color(tone int) (u, v byte) {
	sin, cos := math.Sincos(2 * math.Pi * float64(tone) / (hostTone + 1))
	return byte(128 + 90*cos), byte(128 + 90*sin)
}

// colorInFeed converts a speaker's chroma from BT.601, which a small picture with no description has, to the feed's BT.709.
func colorInFeed(tone int) (u, v byte) {
	u, v = color(tone)
	return to709(float64(u)-128, float64(v)-128)
}

func to709(cb, cr float64) (u, v byte) {
	return byte(math.Round(128 + 1.0186*cb + 0.1146*cr)), byte(math.Round(128 + 0.0750*cb + 1.0253*cr))
}

// colorsIn returns a bit for each speaker whose color fills a hundredth of the chroma planes. The edge of another tile is less.
// Of several, one may be large.
func colorsIn(us, vs []byte) (colors, large uint32) {
	var counts []int
	near := func(a, b byte) bool { return max(a, b)-min(a, b) <= 8 }
	for tone := range hostTone + 1 {
		u, v := colorInFeed(tone)
		count := 0
		for i := range us {
			if near(us[i], u) && near(vs[i], v) {
				count++
			}
		}
		if 100*count >= len(us) {
			colors |= 1 << tone
		}
		counts = append(counts, count)
	}
	most := slices.Sorted(slices.Values(counts))[len(counts)-2:]
	if bits.OnesCount32(colors) > 1 && most[1] >= 3*most[0] {
		large = 1 << slices.Index(counts, most[1])
	}
	return colors, large
}
