package media

import "kiteline.dev/kiteline/internal/clock"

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
	return [Codecs]int64{PCMU: 8000, Opus: 48000, H264: VideoClockRate, VP8: VideoClockRate}[c]
}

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
