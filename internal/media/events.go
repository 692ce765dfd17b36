package media

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"

	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/room"
)

// A feed tells of itself in JSON. Each event is the TXXX frame of an ID3 tag, in an emsg box before its part's moof, as
// AOM's "Carriage of ID3 Timed Metadata in CMAF" has it. hls.js, Shaka and Safari all surface that.
const (
	id3Scheme = "https://aomedia.org/emsg/ID3"
	// EventDescription is that of the TXXX frames.
	EventDescription = "kiteline"
)

// A Scene is all that a part shows and says besides the speakers' own media. Only an engine that is a [Layout] is given one.
type Scene struct {
	Layout room.Layout
	// Cast are those who are on air, in the order of their seats, with or without video.
	Cast []layout.Member
	// Closing says that the room has ended, and that nobody has gone off the air in this part for another reason.
	Closing bool
	// Renderer may be nil, for a picture with no text and no images.
	Renderer layout.Renderer
}

// A Message is one of the application's, at a frame of a part.
type Message struct {
	room.Message
	Frame int
}

// An Event is what a feed says at one frame.
type Event struct {
	Type string  `json:"type"` // tiles or message
	Time float64 `json:"time"` // the frame's, in seconds of the feed

	Tiles   []TileEvent `json:"tiles,omitzero"`
	Version uint64      `json:"version,omitempty"`
	Data    string      `json:"data,omitempty"`
}

// A TileEvent says who is in a tile.
type TileEvent struct {
	Speaker room.Speaker `json:"speaker"`
	Name    string       `json:"name,omitempty"`
	room.Rect
	Video   bool `json:"video,omitempty"`
	Talking bool `json:"talking,omitempty"`
}

// AppendTiles appends the event that gives the tiles from a frame on. Frames are counted from the feed's start.
func AppendTiles(dst []byte, frame uint64, frameRate int, tiles []TileEvent) []byte {
	return appendEvent(dst, frame, frameRate, uint32(frame), Event{Type: "tiles", Tiles: append([]TileEvent{}, tiles...)})
}

// AppendMessages appends the events of a part's messages, given the number of its first frame.
func AppendMessages(dst []byte, first uint64, frameRate int, messages []Message) []byte {
	for _, m := range messages {
		e := Event{Type: "message", Version: m.Version, Data: string(m.Data)}
		dst = appendEvent(dst, first+uint64(m.Frame), frameRate, uint32(m.Version), e)
	}
	return dst
}

// appendEvent appends an emsg box of version 1, which lasts for a second. Players drop one whose type and id they have had.
func appendEvent(dst []byte, frame uint64, frameRate int, id uint32, e Event) []byte {
	const utf8, frameHeader = 3, 10
	ticks := frame * VideoClockRate / uint64(frameRate)
	e.Time = math.Round(float64(ticks)*1000/VideoClockRate) / 1000
	var b bytes.Buffer
	encoder := json.NewEncoder(&b)
	encoder.SetEscapeHTML(false) // That could make a message six times as large, for every viewer.
	_ = encoder.Encode(e)        // It has no type that can fail.
	text := bytes.TrimSpace(b.Bytes())
	size := 1 + len(EventDescription) + 1 + len(text)

	start := len(dst)
	dst = appendBox(dst, 0, "emsg", version1, VideoClockRate, uint32(ticks>>32), uint32(ticks), VideoClockRate, id)
	dst = append(dst, id3Scheme+"\x00"+e.Type+"\x00"...)
	dst = appendWords(append(dst, "ID3\x04\x00\x00"...), syncSafe(frameHeader+size))
	dst = append(appendWords(append(dst, "TXXX"...), syncSafe(size)), 0, 0, utf8)
	dst = append(append(dst, EventDescription+"\x00"...), text...)
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start))
	return dst
}

// syncSafe spreads a size over seven bits of each byte, as ID3 writes it.
func syncSafe(n int) uint32 { return uint32(n&0x7f | n>>7&0x7f<<8 | n>>14&0x7f<<16 | n>>21<<24) }

// eventsSize returns how many of a part's first bytes are events.
func eventsSize(part []byte) (size int) {
	for len(part)-size >= 8 && string(part[size+4:size+8]) == "emsg" {
		size += min(max(8, int(binary.BigEndian.Uint32(part[size:]))), len(part)-size)
	}
	return size
}
