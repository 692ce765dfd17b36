package track

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"io"
	"slices"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/rtc"
)

// ContentType is that of a file (RFC 9559).
const ContentType = "video/matroska"

// These types are the elements of RFC 9559 that a file has, under the library's names for them.
type (
	ebmlHeader struct {
		EBMLDocType                                string
		EBMLDocTypeVersion, EBMLDocTypeReadVersion uint64
	}
	document struct {
		EBML    ebmlHeader
		Segment segment `ebml:"Segment,size=unknown"`
	}
	segment struct {
		Info    info
		Tracks  struct{ TrackEntry []trackEntry }
		Cluster []cluster
	}
	info struct {
		TimecodeScale                uint64
		Duration                     float64 `ebml:"Duration,omitempty"`
		Title, MuxingApp, WritingApp string
	}
	trackEntry struct {
		TrackNumber, TrackUID, TrackType uint64
		CodecID, Language                string
		CodecPrivate                     []byte         `ebml:"CodecPrivate,omitempty"`
		Audio                            *audioSettings `ebml:"Audio,omitempty"`
		Video                            *videoSettings `ebml:"Video,omitempty"`
	}
	audioSettings struct {
		SamplingFrequency float64
		Channels          uint64
	}
	videoSettings struct{ PixelWidth, PixelHeight uint64 }
	cluster       struct {
		Timecode    uint64
		SimpleBlock []ebml.Block
	}
)

var codecIDs = []string{media.PCMU: "A_MS/ACM", media.Opus: "A_OPUS", media.H264: "V_MPEG4/ISO/AVC", media.VP8: "V_VP8"}

// trackTypes also serve as the numbers of a file's two streams.
var trackTypes = [media.Kinds]uint64{media.Video: 1, media.Audio: 2}

func newEntry(codec media.Codec) trackEntry {
	n := trackTypes[codec.Kind()]
	return trackEntry{TrackNumber: n, TrackUID: n, TrackType: n, CodecID: codecIDs[codec], Language: "und"}
}

func audioEntry(codec media.Codec) trackEntry {
	e := newEntry(codec)
	if codec == media.Opus {
		// RFC 7845, section 5.1: version 1, two channels as in RTP, no pre-skip, 48 kHz, no gain, no mapping.
		e.CodecPrivate, e.Audio = []byte("OpusHead\x01\x02\x00\x00\x80\xbb\x00\x00\x00\x00\x00"), &audioSettings{48000, 2}
	} else {
		// A WAVEFORMATEX: µ-law, one channel, 8,000 samples and bytes a second, blocks of one byte, 8 bits.
		e.CodecPrivate, e.Audio = []byte{7, 0, 1, 0, 0x40, 0x1F, 0, 0, 0x40, 0x1F, 0, 0, 1, 0, 8, 0, 0, 0}, &audioSettings{8000, 1}
	}
	return e
}

// videoEntry describes video by its first keyframe, if there is one. Each keyframe also describes itself, so the size may change.
func videoEntry(codec media.Codec, key []Packet) trackEntry {
	var size image.Point
	var data []byte
	if key != nil {
		size, data = rtc.FrameSize(codec, key[0].Payload), join(key)
	}
	e := newEntry(codec)
	if codec == media.H264 {
		sps, pps := findUnit(data, h264.NALUTypeSPS, h264.NALUTypeSPS), findUnit(data, h264.NALUTypePPS, h264.NALUTypePPS)
		e.CodecPrivate = avcConfiguration(sps, pps)
	}
	size = cmp.Or(size, image.Pt(16, 16)) // Matroska demands one.
	e.Video = &videoSettings{uint64(size.X), uint64(size.Y)}
	return e
}

// avcConfiguration returns an AVCDecoderConfigurationRecord (ISO 14496-15) for lengths of four bytes.
func avcConfiguration(sps, pps []byte) []byte {
	if len(sps) < 4 || len(pps) == 0 {
		return []byte{1, 66, 0, 31, 0xFF, 0xE0, 0}
	}
	b := append(binary.BigEndian.AppendUint16([]byte{1, sps[1], sps[2], sps[3], 0xFF, 0xE1}, uint16(len(sps))), sps...)
	return append(binary.BigEndian.AppendUint16(append(b, 1), uint16(len(pps))), pps...)
}

// A cluster is written once it spans clusterMillis or has clusterBlocks, and before a keyframe, where a player may seek to.
const clusterMillis, clusterBlocks = 2000, 256

// A matroska writes a file, a cluster at a time. After an error it writes nothing more.
type matroska struct {
	w    *bufio.Writer
	open cluster
	err  error
}

func newMatroska(w io.Writer, f File, streams []trackEntry) *matroska {
	const lastFrame = 100 * time.Millisecond
	doc := document{EBML: ebmlHeader{"matroska", 4, 2}}
	length := float64((f.To + lastFrame).Milliseconds())
	if f.Skipped() {
		length = float64((f.Length + lastFrame).Milliseconds())
		if f.Length > longestPause {
			length = 0 // It is unknown, since a pause may be shortened.
		}
	}
	doc.Segment.Info = info{uint64(time.Millisecond), length, fmt.Sprint("Speaker ", uint32(f.Speaker)), "ebml-go", "Kiteline"}
	doc.Segment.Tracks.TrackEntry = streams
	m := &matroska{w: bufio.NewWriterSize(w, 64<<10)}
	m.err = ebml.Marshal(&doc, m.w)
	return m
}

// A role is why a frame is in a file.
type role int

const (
	spoken  role = iota
	filler       // silence in a gap, or the grey picture at the start, marked as discardable
	preroll      // a picture that is only to be decoded, marked as invisible
)

func (m *matroska) add(f Frame, role role) {
	at, kind := f.At.Milliseconds(), f.Codec.Kind()
	offset := at - int64(m.open.Timecode)
	if full := max(offset, -offset) >= clusterMillis || len(m.open.SimpleBlock) == clusterBlocks; full || kind == media.Video && f.Key {
		m.closeCluster()
		m.open.Timecode, offset = uint64(at), 0
	}
	block := ebml.Block{TrackNumber: trackTypes[kind], Timecode: int16(offset), Keyframe: f.Key, Data: [][]byte{f.Data}}
	block.Discardable, block.Invisible = role == filler, role == preroll
	m.open.SimpleBlock = append(m.open.SimpleBlock, block)
}

func (m *matroska) closeCluster() {
	if m.err == nil && len(m.open.SimpleBlock) > 0 {
		m.err = ebml.Marshal(&struct{ Cluster cluster }{m.open}, m.w)
	}
	m.open.SimpleBlock = m.open.SimpleBlock[:0]
}

func (m *matroska) flush() error {
	m.closeCluster()
	return cmp.Or(m.err, m.w.Flush())
}

// Parse returns the frames that a speaker sent, from a file that [Recording.Write] wrote. It leaves out fillers and preroll.
func Parse(file io.Reader) ([]Frame, error) {
	var doc document
	if err := ebml.Unmarshal(bufio.NewReader(file), &doc); err != nil {
		return nil, fmt.Errorf("read a track's file: %w", err)
	}
	codecs := map[uint64]media.Codec{}
	for _, e := range doc.Segment.Tracks.TrackEntry {
		if i := slices.Index(codecIDs, e.CodecID); i >= 0 {
			codecs[e.TrackNumber] = media.Codec(i)
		}
	}
	if len(codecs) == 0 {
		return nil, errors.New("the file is not a speaker's track")
	}
	var frames []Frame
	for _, c := range doc.Segment.Cluster {
		for _, b := range c.SimpleBlock {
			if codec, ok := codecs[b.TrackNumber]; ok && !b.Discardable && !b.Invisible {
				at := time.Duration(int64(c.Timecode)+int64(b.Timecode)) * time.Duration(doc.Segment.Info.TimecodeScale)
				frames = append(frames, Frame{codec, at, b.Keyframe, slices.Concat(b.Data...)})
			}
		}
	}
	return frames, nil
}
