// Package hostile builds legal H.264 that is cheap to send and expensive to decode. Only tests use it.
package hostile

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"
)

// A Video is a grey Constrained Baseline stream.
type Video struct {
	Width, Height int // in macroblocks
	References    int

	frameNum, keyframes int
}

// FullHD returns a 1080p stream.
func FullHD() *Video { return &Video{Width: 120, Height: 68, References: 1} }

// Keyframe returns an SPS, a PPS and an IDR picture of one byte for each macroblock, as Annex B.
func (v *Video) Keyframe() []byte {
	return slices.Concat(
		unit(0x67, fixed(0x42e01f, 24), ue(0), ue(12), ue(2), ue(v.References), "0", ue(v.Width-1), ue(v.Height-1), "1 1 0 0"),
		unit(0x68, "1 1 0 0 1 1 1 0 00 1 1 1 0 0 0"),
		v.idr(0))
}

// Overlaps returns a keyframe and then n more IDR pictures, each of which starts one macroblock later than
// the last. They look like the slices of one picture to anyone who reads only where slices start.
func (v *Video) Overlaps(n int) []byte {
	data := v.Keyframe()
	for first := 1; first <= n; first++ {
		data = append(data, v.idr(first)...)
	}
	return data
}

func (v *Video) idr(first int) []byte {
	const flatMacroblock = "00100111" // Intra 16x16 with DC prediction, and no residual
	v.frameNum, v.keyframes = 0, v.keyframes+1
	return unit(0x65, ue(first), ue(7), ue(0), fixed(0, 16), ue(v.keyframes%2),
		"0 0 1", strings.Repeat(flatMacroblock, v.Width*v.Height-first))
}

// Skips returns n P pictures in which every macroblock is skipped. Each takes about ten bytes.
func (v *Video) Skips(n int) (data []byte) {
	for range n {
		v.frameNum++
		data = append(data, unit(0x41, ue(0), ue(5), ue(0), fixed(v.frameNum&0xffff, 16), "0 0 0 1", ue(v.Width*v.Height))...)
	}
	return data
}

// OverlappingSkips returns one P picture of n slices. Each skips all but the first few and the last of
// the picture's macroblocks, so no slice ends the picture, and a decoder that does not notice covers it n times.
func (v *Video) OverlappingSkips(n int) (data []byte) {
	v.frameNum++
	for first := range n {
		skipped := v.Width*v.Height - first - min(1, n-1-first)
		data = append(data, unit(0x41, ue(first), ue(5), ue(0), fixed(v.frameNum&0xffff, 16), "0 0 0 1", ue(skipped))...)
	}
	return data
}

// Payloads packs Annex B data into the RTP payloads of one frame: a single STAP-A if that holds it.
func Payloads(data []byte) [][]byte {
	const maxPayload, stapA = 1200, 0x78
	var units h264.AnnexB
	if len(data) > maxPayload || units.Unmarshal(data) != nil {
		return new(codecs.H264Payloader).Payload(maxPayload, data)
	}
	payload := []byte{stapA}
	for _, unit := range units {
		payload = append(binary.BigEndian.AppendUint16(payload, uint16(len(unit))), unit...)
	}
	return [][]byte{payload}
}

// Opus returns a packet of a few bytes that decodes to 120 ms: six fullband CELT frames.
func Opus() []byte {
	return append([]byte{0xfb, 6}, strings.Repeat("\x5a\xa5\x3c\xc3\x69\x96\x0f\xf0", 6)...)
}

func fixed(v, width int) string { return fmt.Sprintf("%0*b", width, v) }

// ue returns the unsigned Exp-Golomb code for v.
func ue(v int) string {
	bits := fixed(v+1, 1)
	return strings.Repeat("0", len(bits)-1) + bits
}

// unit returns a NAL unit with its start code. The fields are binary digits, and spaces.
func unit(header byte, fields ...string) []byte {
	bits := strings.ReplaceAll(strings.Join(fields, ""), " ", "") + "10000000"
	data := []byte{0, 0, 0, 1, header}
	for ; len(bits) >= 8; bits = bits[8:] {
		b, _ := strconv.ParseUint(bits[:8], 2, 8)
		if n := len(data); b <= 3 && data[n-1] == 0 && data[n-2] == 0 {
			data = append(data, 3) // emulation prevention
		}
		data = append(data, byte(b))
	}
	return data
}
