// Package avctest has x264 make H.264 in each of the ways in which senders refresh a picture. Only tests use it.
package avctest

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media/avc"
)

// FrameTicks is the interval between two frames, at 30 a second.
const FrameTicks = 3000

// A Style is one way of sending H.264, with a keyframe every 30 frames.
type Style struct {
	x264 string
	sets placement
}

// A placement is where a sender puts its parameter sets.
type placement uint8

const (
	withKeyframes placement = iota
	once
	inOffer
	apart   // in a frame of their own before each keyframe
	onTimer // before every 13th frame
)

// Styles has every style, by name.
var Styles = map[string]Style{
	"sets with keyframes":     {},
	"sets once":               {sets: once},
	"sets in the offer":       {sets: inOffer},
	"sets apart":              {sets: apart},
	"sets on a timer":         {sets: onTimer},
	"intra refresh":           {x264: "intra-refresh=1"},
	"intra refresh sets once": {x264: "intra-refresh=1", sets: once},
	"open GOP":                {x264: "open-gop=1:bframes=2:b-adapt=0"},
	"B-frames":                {x264: "bframes=3:b-adapt=0"},
	"many slices":             {x264: "slice-max-mbs=4"},
}

// A Stream is what a sender sends.
type Stream struct {
	Offered [][]byte // the parameter sets of its SDP
	Frames  [][]avc.Packet
	Due     []time.Duration // when each frame is sent
}

// Encode returns so many frames of one of ffmpeg's sources.
func (s Style) Encode(t testing.TB, source string, frames int) (stream Stream) {
	t.Helper()
	index := filepath.Join(t.TempDir(), "index")
	data, err := exec.Command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, "-frames", strconv.Itoa(frames), "-pix_fmt", "yuv420p",
		"-c:v", "libx264", "-preset", "veryfast", "-b:v", "600k", "-map", "0", "-f", "tee",
		"-x264-params", "aud=1:keyint=30:scenecut=0:bframes=0:"+cmp.Or(s.x264, "ref=1"), "[f=h264]pipe:1|[f=framecrc]"+index).Output()
	if err != nil {
		t.Fatal("ffmpeg:", err)
	}
	var sets [][]byte
	seq, shown := int64(0), presentationOrder(t, index)
	send := func(n, ticks int, units ...[]byte) {
		var packets []avc.Packet
		for _, unit := range aggregated(units) {
			payloads := [][]byte{unit}
			if len(unit) > 1200 {
				payloads = new(codecs.H264Payloader).Payload(1200, unit)
			}
			for _, payload := range payloads {
				packets, seq = append(packets, avc.Packet{Seq: seq, Time: uint32(ticks), Payload: payload}), seq+1
			}
		}
		packets[len(packets)-1].Marker = true
		stream.Frames, stream.Due = append(stream.Frames, packets), append(stream.Due, time.Duration(n)*time.Second/30)
	}
	for n, frame := range bytes.Split(data, []byte{0, 0, 0, 1, byte(h264.NALUTypeAccessUnitDelimiter)})[1:] {
		units := bytes.Split(frame, []byte{0, 0, 1})[1:]
		for i := range units {
			units[i] = bytes.TrimRight(units[i], "\x00")
		}
		key := avc.Type(units[0]) == h264.NALUTypeSPS
		if key {
			sets, units = units[:2], units[2:]
		}
		switch {
		case s.sets == inOffer:
			stream.Offered = sets
		case s.sets == apart && key:
			send(n, shown[n]*FrameTicks-1, sets...)
		case s.sets == withKeyframes && key, s.sets == once && n == 0, s.sets == onTimer && n%13 == 0:
			units = slices.Concat(sets, units)
		}
		send(n, shown[n]*FrameTicks, units...)
	}
	return stream
}

// presentationOrder returns the place at which each frame is shown, from a file in ffmpeg's format framecrc.
func presentationOrder(t testing.TB, path string) (shown []int) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		var decoded, presented int
		if _, err := fmt.Sscanf(line, "0, %d, %d,", &decoded, &presented); err == nil {
			shown = append(shown, presented)
		}
	}
	return shown
}

// aggregated packs a frame's small slices into STAP-A payloads, as an encoder with many of them would.
func aggregated(units [][]byte) (packed [][]byte) {
	for _, unit := range units {
		last := len(packed) - 1
		if len(units) < 20 || !avc.IsSlice(avc.Type(unit)) || len(unit) > 1000 {
			packed = append(packed, unit)
			continue
		}
		if last < 0 || avc.Type(packed[last]) != h264.NALUTypeSTAPA || len(packed[last])+len(unit) > 1100 {
			packed, last = append(packed, []byte{0x78}), last+1
		}
		packed[last] = append(append(packed[last], byte(len(unit)>>8), byte(len(unit))), unit...)
	}
	return packed
}

// Decode has ffmpeg decode RTP payloads, and returns the luma of each frame in 64 by 36.
func Decode(t testing.TB, payloads [][]byte) [][]byte {
	t.Helper()
	units, err := avc.Join(payloads)
	if err != nil {
		t.Fatal(err)
	}
	data, _ := h264.AnnexB(units).Marshal()
	cmd := exec.Command("ffmpeg", "-v", "error", "-f", "h264", "-i", "-", "-s", "64x36", "-pix_fmt", "gray", "-f", "rawvideo", "-")
	cmd.Stdin = bytes.NewReader(data)
	pixels, err := cmd.Output()
	if err != nil {
		t.Fatal("ffmpeg:", err)
	}
	return slices.Collect(slices.Chunk(pixels, 64*36))
}
