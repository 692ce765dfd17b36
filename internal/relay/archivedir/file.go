package archivedir

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"strings"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/space"
	"kiteline.dev/kiteline/internal/trunk"
)

// A file's name has its serial number, its span and its room, so a start reads no file.
const nameFormat = "%016x.%016x.%016x.%s"

// A file is frames, end to end. A frame is a trunk message and its checksum.
type file struct {
	room   room.ID
	serial uint64
	span
	size   int64
	closed bool
}

// A span is the least and the greatest capture time of some packets.
type span struct{ first, last clock.Time }

func (s span) with(t span) span { return span{min(s.first, t.first), max(s.last, t.last)} }

var noSpan = span{math.MaxInt64, 0}

func spanOfRun(run trunk.Run) span {
	s := noSpan
	for p := range run.Packets() {
		s = s.with(span{max(0, p.Capture), p.Capture})
	}
	return s
}

func spanOf(runs []byte) span {
	s := noSpan
	for run := range messages(runs, 0) {
		s = s.with(spanOfRun(run))
	}
	return s
}

func (f *file) name() string {
	return fmt.Sprintf(nameFormat, f.serial, int64(f.first), int64(f.last), f.room)
}

func parseName(name string) (*file, bool) {
	f := new(file)
	_, err := fmt.Sscanf(strings.Replace(name, ".", " ", 3), "%x %x %x %s", &f.serial, &f.first, &f.last, &f.room)
	return f, err == nil && f.name() == name
}

func (f *file) space() space.Amount { return space.Amount{Bytes: f.size, Inodes: 1} }

func (f *file) takes(more span) bool {
	all := f.with(more)
	return !f.closed && f.size < fileSize && all.last.Sub(all.first) <= fileSpan
}

const checksumSize = 4

// messages yields the run and the bytes of each whole message in b, with the trailer of some size that follows it.
func messages(b []byte, trailer int) iter.Seq2[trunk.Run, []byte] {
	return func(yield func(trunk.Run, []byte) bool) {
		for m := new(trunk.Message); ; {
			size, _ := m.Read(b) // It is 0 with any error.
			if size == 0 || size+trailer > len(b) || !yield(m.Run, b[:size+trailer]) {
				return
			}
			b = b[size+trailer:]
		}
	}
}

func appendFrames(dst, runs []byte) []byte {
	for _, message := range messages(runs, 0) {
		dst = binary.LittleEndian.AppendUint32(append(dst, message...), feed.Checksum(message))
	}
	return dst
}

// soundRuns yields each run in a file that is not damaged, and where its frame ends.
func soundRuns(frames []byte) iter.Seq2[trunk.Run, int64] {
	return func(yield func(trunk.Run, int64) bool) {
		var end int64
		for run, frame := range messages(frames, checksumSize) {
			message := frame[:len(frame)-checksumSize]
			end += int64(len(frame))
			if feed.Checksum(message) == binary.LittleEndian.Uint32(frame[len(message):]) && !yield(run, end) {
				return
			}
		}
	}
}
