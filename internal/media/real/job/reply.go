package job

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// A Reply is one step of a job. The mixer must not trust it, since a speaker's frame may have taken
// the codec over. So replies have a fixed layout, and are not gobs, which are not safe to read from an enemy.
type Reply struct {
	// Decoding names a camera that has begun on a frame. If the codec ends before that camera is Done, it may be to blame.
	Decoding uint64
	// Done names a camera that has finished a tile, and Refused says that one of its frames did not
	// decode, or was over the budget. Its last good picture is then shown.
	Done    uint64
	Refused bool
	// Frame is the next of a Track, unless it has no data.
	Track Track
	Frame Frame
	// CPU is, with Done, what the tile took, and with a Frame, all that the codec has used so far.
	CPU time.Duration
}

// A Track is the place of a rung among a job's, or else one of the constants.
type Track uint8

const (
	// AudioTrack has a job's AAC.
	AudioTrack Track = feed.MaxRungs + iota
	// ThumbnailTrack has its JPEG.
	ThumbnailTrack
)

// A Frame is an encoded frame. H.264 is in the form of Annex B.
type Frame struct {
	Key  bool
	Data []byte
}

// A header is a Reply on the wire, where Size bytes of its frame follow it.
type header struct {
	Decoding, Done uint64
	CPU            time.Duration
	Size           uint32
	Refused, Key   bool
	Track          Track
}

// Write sends the reply.
func (r Reply) Write(w io.Writer) error {
	b, err := binary.Append(nil, binary.LittleEndian, header{
		r.Decoding, r.Done, r.CPU, uint32(len(r.Frame.Data)), r.Refused, r.Frame.Key, r.Track,
	})
	if err == nil {
		_, err = w.Write(append(b, r.Frame.Data...))
	}
	return err
}

// ReadReply returns the next reply, whose frame may have at most maxFrame bytes.
func ReadReply(r io.Reader, maxFrame int) (Reply, error) {
	var h header
	if err := binary.Read(r, binary.LittleEndian, &h); err != nil {
		return Reply{}, err
	}
	if int64(h.Size) > int64(maxFrame) {
		return Reply{}, fmt.Errorf("a frame has %d bytes, where only %d are left for the part", h.Size, maxFrame)
	}
	data := make([]byte, h.Size)
	_, err := io.ReadFull(r, data)
	return Reply{h.Decoding, h.Done, h.Refused, h.Track, Frame{h.Key, data}, h.CPU}, err
}
