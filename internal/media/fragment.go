package media

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/flac"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// The feed's tracks, as its initialization section numbers them.
const (
	VideoTrack = 1
	AudioTrack = 2
)

// VideoClockRate is the ticks in a second of every picture's time, in RTP and in the feed.
const VideoClockRate = 90000

// InitSection returns the initialization section of a feed of H.264 with these
// parameter sets, and of FLAC in one channel of 16 bits.
func InitSection(sps, pps []byte, sampleRate uint32, minBlock, maxBlock uint16) ([]byte, error) {
	sound := &flac.StreamInfo{MinBlockSize: minBlock, MaxBlockSize: maxBlock, SampleRate: sampleRate, ChannelCount: 1, BitDepth: 16}
	return InitSectionOf(&codecs.H264{SPS: sps, PPS: pps}, &codecs.FLAC{StreamInfo: sound}, sampleRate)
}

// InitSectionOf returns the initialization section of a rendition. With no video, it has only the audio track.
func InitSectionOf(video *codecs.H264, audio codecs.Codec, sampleRate uint32) ([]byte, error) {
	var init fmp4.Init
	if video != nil {
		init.Tracks = append(init.Tracks, &fmp4.InitTrack{ID: VideoTrack, TimeScale: VideoClockRate, Codec: video})
	}
	init.Tracks = append(init.Tracks, &fmp4.InitTrack{ID: AudioTrack, TimeScale: sampleRate, Codec: audio})
	var buf seekablebuffer.Buffer
	err := init.Marshal(&buf)
	return buf.Bytes(), err
}

// A Run describes one track's samples in a fragment.
type Run struct {
	Track   uint32
	Start   uint64 // in the track's ticks
	Samples []Sample
}

// A Sample describes one encoded frame of a track.
type Sample struct {
	Ticks uint32
	Size  uint32
	Key   bool
}

// A placedRun is a run, and the offset of its first sample.
type placedRun struct {
	Run
	offset uint32
}

// The flags in a fragment's header, and its bytes for each run and for each sample.
const (
	baseIsMoof    = 0x020000
	version1      = 0x01000000
	runFields     = 0x000701 // an offset, and each sample's duration, size and flags
	independent   = 0x02000000
	needsPrevious = 0x01010000

	runSize, sampleSize = 64, 12
)

// FragmentHeaderSize returns how many bytes AppendFragmentHeader appends for a
// number of runs with a number of samples in all.
func FragmentHeaderSize(runs, samples int) int { return 32 + runs*runSize + samples*sampleSize }

// AppendFragmentHeader appends all of an fMP4 fragment that comes before its
// samples, which follow run by run. An encoder can thus write the samples in
// place, and the header into the space it left before them. A library that takes
// the samples and copies them costs more than all the rest of our encoding.
//
// The header lists the runs in the order of their tracks, wherever their samples lie. Shaka Player
// divides a fragment's first decode time by the video's clock rate, so video must come first.
func AppendFragmentHeader(dst []byte, sequence uint32, runs ...Run) []byte {
	placed, samples, size := make([]placedRun, 0, 2), 0, uint32(0)
	for _, r := range runs {
		placed, samples = append(placed, placedRun{r, size}), samples+len(r.Samples)
		for _, s := range r.Samples {
			size += s.Size
		}
	}
	slices.SortFunc(placed, func(a, b placedRun) int { return cmp.Compare(a.Track, b.Track) })

	header := uint32(FragmentHeaderSize(len(runs), samples))
	dst = appendBox(dst, header-8, "moof")
	dst = appendBox(dst, 16, "mfhd", 0, sequence)
	for _, r := range placed {
		n := uint32(len(r.Samples))
		dst = appendBox(dst, runSize+sampleSize*n, "traf")
		dst = appendBox(dst, 16, "tfhd", baseIsMoof, r.Track)
		dst = appendBox(dst, 20, "tfdt", version1, uint32(r.Start>>32), uint32(r.Start))
		dst = appendBox(dst, 20+sampleSize*n, "trun", runFields, n, header+r.offset)
		for _, s := range r.Samples {
			flags := uint32(needsPrevious)
			if s.Key {
				flags = independent
			}
			dst = appendWords(dst, s.Ticks, s.Size, flags)
		}
	}
	return appendBox(dst, 8+size, "mdat")
}

func appendBox(dst []byte, size uint32, name string, words ...uint32) []byte {
	return appendWords(append(appendWords(dst, size), name...), words...)
}

func appendWords(dst []byte, words ...uint32) []byte {
	for _, w := range words {
		dst = binary.BigEndian.AppendUint32(dst, w)
	}
	return dst
}
