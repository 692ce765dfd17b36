package media

import (
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Codec is what a stream's RTP payloads hold.
type Codec uint8

// The codecs that a speaker may send.
const (
	PCMU Codec = iota
	Opus
	H264
	VP8
	// Codecs counts them, for arrays with one element to a codec.
	Codecs = 4
)

// String returns the codec's name, as SDP spells it.
func (c Codec) String() string {
	return [Codecs]string{PCMU: "PCMU", Opus: "opus", H264: "H264", VP8: "VP8"}[c]
}

// Kind returns whether the codec is for audio or for video.
func (c Codec) Kind() Kind {
	if c == PCMU || c == Opus {
		return Audio
	}
	return Video
}

// rate returns the RTP clock's ticks in a second.
func (c Codec) rate() int64 {
	return rates[c]
}

var rates = [Codecs]int64{PCMU: 8000, Opus: 48000, H264: VideoClockRate, VP8: VideoClockRate}

// Time returns the moment that is so many ticks of the codec's RTP clock after time's zero.
func (c Codec) Time(ticks int64) clock.Time {
	rate := c.rate()
	return clock.Time(ticks/rate*1e9 + ticks%rate*1e9/rate)
}

// Ticks is the inverse of Time.
func (c Codec) Ticks(t clock.Time) int64 { return int64(t)/1e9*c.rate() + int64(t)%1e9*c.rate()/1e9 }

// A Colour says what the samples of a picture mean, in the code points of ITU-T H.273. Whatever is zero or
// unspecified is taken to be as browsers and FFmpeg send it: BT.601's matrix and limited range, on BT.709's primaries.
type Colour struct {
	Primaries, Transfer, Matrix uint8
	FullRange                   bool
}

// A ColourTag is one of the colours that cameras and screens have, in six bits. Its zero value is the zero Colour.
type ColourTag uint8

// taggedColours has the Colour of each tag.
var taggedColours = func() (all []Colour) {
	for _, primaries := range taggedPrimaries {
		for _, transfer := range taggedTransfers {
			for _, matrix := range taggedMatrices {
				all = append(all, Colour{primaries, transfer, matrix, false}, Colour{primaries, transfer, matrix, true})
			}
		}
	}
	return all
}()

// After the default, these are BT.2020 and Display P3; PQ and HLG; BT.709 and BT.2020.
var taggedPrimaries, taggedTransfers, taggedMatrices = []uint8{0, 9, 12}, []uint8{0, 16, 18}, []uint8{0, 1, 9}

// Tag returns the colour's tag. A code point that no tag has is taken for the default.
func (c Colour) Tag() ColourTag {
	among := func(known []uint8, point uint8) uint8 { return known[max(0, slices.Index(known, point))] }
	c = Colour{among(taggedPrimaries, c.Primaries), among(taggedTransfers, c.Transfer), among(taggedMatrices, c.Matrix), c.FullRange}
	return ColourTag(slices.Index(taggedColours, c))
}

// Colour is the inverse of [Colour.Tag].
func (t ColourTag) Colour() Colour { return taggedColours[int(t)%len(taggedColours)] }
