package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

const (
	// A movie's header is padded to leastHeader bytes times a power of headerGrowth. So the samples
	// of a feed that is still growing seldom move, and an index that a player has read stays true.
	leastHeader, headerGrowth = 64 << 10, 8
	// headerSlack covers what the header has beyond the initialization section and the rows of the tables.
	headerSlack = 256
	// movieClockRate is the ticks in a second of the movie's and its tracks' durations.
	movieClockRate = 1000
)

var padding [leastHeader]byte

// A Movie makes a plain MP4 of a feed: a header that indexes every sample, and then the
// feed's fragments, unchanged, inside one mdat box. Players skip the fragments' own headers.
//
// A Movie only appends to its memory, so a copy stays valid while the original grows.
type Movie struct {
	init       []byte
	tracks     [2]movieTrack // in the order of their numbers
	headerSize int64
	mediaSize  int64
}

// A movieTrack holds the encoded rows of one track's tables.
type movieTrack struct {
	clockRate uint32
	duration  uint64 // in ticks

	stts, stss, stsc, stsz, co64 []byte
	// The last row of stts is kept apart, since its count still rises.
	lastCount, lastTicks uint32
	chunkSamples         int // of the last row of stsc

	// gap is how many ticks have passed without a sample since the last one. The track resumes at a keyframe.
	gap uint32
}

// NewMovie returns a movie with no fragments, for a section that InitSection made.
func NewMovie(initSection []byte) (Movie, error) {
	m := Movie{init: initSection, headerSize: leastHeader}
	var init fmp4.Init
	if err := init.Unmarshal(bytes.NewReader(initSection)); err != nil {
		return m, fmt.Errorf("read the initialization section: %w", err)
	}
	if len(init.Tracks) != len(m.tracks) {
		return m, errors.New("the initialization section has other tracks than a feed's")
	}
	for i, t := range init.Tracks {
		m.tracks[i].clockRate = t.TimeScale
	}
	return m, nil
}

// Add appends the feed's next fragment, of size bytes. After an error the movie is of no use.
func (m *Movie) Add(table SampleTable, size uint32) error {
	runs, err := table.runs()
	if err != nil {
		return err
	}
	for _, r := range runs {
		if r.Track != VideoTrack && r.Track != AudioTrack {
			return errSampleTable
		}
		m.tracks[r.Track-1].addChunk(m.headerSize+m.mediaSize+int64(r.offset), r.Samples)
	}
	m.mediaSize += int64(size)

	need := len(m.init) + headerSlack
	for _, t := range m.tracks {
		need += len(t.stts) + len(t.stss) + len(t.stsc) + len(t.stsz) + len(t.co64)
	}
	for int64(need) > m.headerSize {
		for i := range m.tracks {
			m.tracks[i].moveChunks(m.headerSize * (headerGrowth - 1))
		}
		m.headerSize *= headerGrowth
	}
	return nil
}

// SkipTo stands for the lost fragments before a time in the movie. The last sample before the gap lasts longer,
// so every later sample keeps its time, to within a frame.
func (m *Movie) SkipTo(at time.Duration) {
	for i := range m.tracks {
		t := &m.tracks[i]
		ticks := uint64(at.Milliseconds()) * uint64(t.clockRate) / movieClockRate
		t.gap = uint32(max(ticks, t.duration) - t.duration)
	}
}

// closeGap adds the gap to the last sample's duration, if the track has a sample.
func (t *movieTrack) closeGap() {
	if t.gap == 0 || t.lastCount == 0 {
		return
	}
	if t.lastCount > 1 {
		t.stts = appendWords(t.stts, t.lastCount-1, t.lastTicks)
	}
	t.lastCount, t.lastTicks, t.duration, t.gap = 1, t.lastTicks+t.gap, t.duration+uint64(t.gap), 0
}

func (t *movieTrack) addChunk(offset int64, samples []Sample) {
	if t.gap > 0 && len(samples) > 0 && !samples[0].Key { // These frames depend on lost ones.
		for _, s := range samples {
			t.gap += s.Ticks
		}
		return
	}
	t.co64 = binary.BigEndian.AppendUint64(t.co64, uint64(offset))
	if len(samples) != t.chunkSamples {
		t.stsc, t.chunkSamples = appendWords(t.stsc, rows(t.co64, 8), uint32(len(samples)), 1), len(samples)
	}
	for _, s := range samples {
		t.closeGap()
		if t.stsz = appendWords(t.stsz, s.Size); s.Key {
			t.stss = appendWords(t.stss, rows(t.stsz, 4))
		}
		if s.Ticks != t.lastTicks && t.lastCount > 0 {
			t.stts, t.lastCount = appendWords(t.stts, t.lastCount, t.lastTicks), 0
		}
		t.lastCount, t.lastTicks, t.duration = t.lastCount+1, s.Ticks, t.duration+uint64(s.Ticks)
	}
}

func (t *movieTrack) moveChunks(by int64) {
	t.co64 = slices.Clone(t.co64)
	for row := range slices.Chunk(t.co64, 8) {
		binary.BigEndian.PutUint64(row, binary.BigEndian.Uint64(row)+uint64(by))
	}
}

func rows(table []byte, rowSize int) uint32 { return uint32(len(table) / rowSize) }

// HeaderSize returns how many bytes come before the first fragment.
func (m *Movie) HeaderSize() int64 { return m.headerSize }

// Header returns those bytes, in pieces that share the movie's memory and must not be changed.
func (m *Movie) Header() [][]byte {
	const longSize, mdatHeader = 1, 16
	next := 0
	header := m.rewrite(m.init, nil, &next)
	gap := int(m.headerSize) - sizeOf(header) - mdatHeader
	header = append(header, appendBox(nil, uint32(gap), "free"))
	for gap -= 8; gap > 0; gap -= len(padding) {
		header = append(header, padding[:min(gap, len(padding))])
	}
	return append(header, binary.BigEndian.AppendUint64(appendBox(nil, longSize, "mdat"), uint64(mdatHeader+m.mediaSize)))
}

// rewrite turns boxes of the initialization section into the movie's. They belong to the track t, if any. next counts the tracks.
func (m *Movie) rewrite(boxes []byte, t *movieTrack, next *int) (pieces [][]byte) {
	for len(boxes) > 0 {
		whole := boxes[:binary.BigEndian.Uint32(boxes)]
		name, body := string(whole[4:8]), whole[8:]
		boxes = boxes[len(whole):]
		content := [][]byte{body}
		switch name {
		case "mvex", "stts", "stsc", "stsz", "stco":
			continue
		case "moov", "mdia", "minf":
			content = m.rewrite(body, t, next)
		case "trak":
			*next++
			content = m.rewrite(body, &m.tracks[*next-1], next)
		case "stbl":
			content = append(m.rewrite(body, t, next), t.tables()...)
		case "mvhd":
			content = withDuration(appendWords(nil, movieClockRate), max(m.tracks[0].movieTicks(), m.tracks[1].movieTicks()), body[20:])
		case "tkhd":
			content = withDuration(body[12:20], t.movieTicks(), body[24:])
			copy(content[0][1:4], body[1:4]) // the flags that enable the track
		case "mdhd":
			content = withDuration(body[12:16], t.duration, body[20:])
		}
		pieces = append(pieces, box(name, content...)...)
	}
	return pieces
}

func (t *movieTrack) movieTicks() uint64 { return t.duration * movieClockRate / uint64(t.clockRate) }

// withDuration returns the content of an mvhd, tkhd or mdhd box, given its fields on either side of
// the duration. It has version 1, since 32 bits of video ticks last only 13 hours, and no dates.
func withDuration(before []byte, duration uint64, after []byte) [][]byte {
	return [][]byte{appendWords(nil, version1, 0, 0, 0, 0), before, binary.BigEndian.AppendUint64(nil, duration), after}
}

func (t *movieTrack) tables() [][]byte {
	tables := slices.Concat(
		box("stts", appendWords(nil, 0, rows(t.stts, 8)+1), t.stts, appendWords(nil, t.lastCount, t.lastTicks)),
		box("stsc", appendWords(nil, 0, rows(t.stsc, 12)), t.stsc),
		box("stsz", appendWords(nil, 0, 0, rows(t.stsz, 4)), t.stsz),
		box("co64", appendWords(nil, 0, rows(t.co64, 8)), t.co64))
	if allSync := len(t.stss) == len(t.stsz); allSync {
		return tables
	}
	return append(tables, box("stss", appendWords(nil, 0, rows(t.stss, 4)), t.stss)...)
}

func box(name string, content ...[]byte) [][]byte {
	return append([][]byte{appendBox(nil, uint32(8+sizeOf(content)), name)}, content...)
}

func sizeOf(pieces [][]byte) (size int) {
	for _, piece := range pieces {
		size += len(piece)
	}
	return size
}
