// Package track is a speaker's own saved media: what the mix left out of it, or all of it if the room asked for that.
//
// It is stored as RTP payloads, in chunks. A mixer puts a chunk in a part's bundle, and a relay that comes
// late hands one in as an addendum. Neither knows what the other has saved, so chunks may repeat each other, come
// in any order, and each hold some packets of one frame. A [Recording] merges them into Matroska files on the feed's timeline.
package track

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A Flow is the packets of one codec that share a numbering: a stream's audio, or one layer of its video.
type Flow struct {
	Stream trunk.Stream
	Layer  trunk.Layer
	Codec  media.Codec
}

// A Packet is one saved RTP packet. Its fields are those of [trunk.Packet].
type Packet struct {
	Flow
	Marker, Key bool
	Seq, Time   int64
	Capture     clock.Time // to the microsecond
	Payload     []byte

	borrowed bool // see stop
}

// A Chunk is some of one speaker's packets, in the form in which a pack keeps them.
type Chunk struct {
	Speaker     room.Speaker
	Quarantined bool  // see Span
	Spans       Spans // describe Data, and are kept beside the Ref to it
	Data        []byte
}

// AddTo appends the chunk's row to a table, and its bytes to those of the table's other tracks.
func (c Chunk) AddTo(table *feed.Bundle, data []byte) []byte {
	table.Add(kindOf(c.Quarantined), uint32(c.Speaker), string(c.Spans.Encode()), c.Data)
	return append(data, c.Data...)
}

// kindOf returns the kind of track that holds the chunks of the quarantine, or else those of the speakers' tracks.
func kindOf(quarantined bool) feed.TrackKind {
	if quarantined {
		return feed.Quarantine
	}
	return feed.SpeakerMedia
}

// A chunk is a series of protobuf fields of bytes. A reader passes over other fields, and over
// whatever follows the numbers that it knows in these, so a later build can add both.
const (
	flowField    = 1 // stream, layer and codec of the packets that follow
	headerField  = 2 // flags, and the steps in Seq, Time and Capture from the packet before
	payloadField = 3 // completes a packet
)

const (
	markerFlag = 1 << iota
	keyFlag
)

// A Builder gathers packets into a chunk for each speaker's track, and another for their quarantine. The zero value is empty.
type Builder struct {
	chunks []Chunk
	last   []Packet // of each chunk
}

// Add copies a packet. Padding is worth adding only inside a video frame, where it shows that nothing is missing.
func (b *Builder) Add(speaker room.Speaker, stream trunk.Stream, p *trunk.Packet) {
	b.add(speaker, stream, p, false)
}

// Quarantine is Add for a packet that belongs in the room's quarantine.
func (b *Builder) Quarantine(speaker room.Speaker, stream trunk.Stream, p *trunk.Packet) {
	b.add(speaker, stream, p, true)
}

func (b *Builder) add(speaker room.Speaker, stream trunk.Stream, p *trunk.Packet, quarantined bool) {
	i := slices.IndexFunc(b.chunks, func(c Chunk) bool { return c.Speaker == speaker && c.Quarantined == quarantined })
	if i < 0 {
		i, b.chunks, b.last = len(b.chunks), append(b.chunks, Chunk{Speaker: speaker, Quarantined: quarantined}), append(b.last, Packet{})
	}
	c, last, flow := &b.chunks[i], &b.last[i], Flow{stream, p.Layer, p.Codec()}
	if flow != last.Flow || len(c.Data) == 0 {
		c.Data = appendNumbers(c.Data, flowField, int64(stream), int64(flow.Layer), int64(flow.Codec))
	}
	var flags int64
	if p.Marker {
		flags |= markerFlag
	}
	if p.Key {
		flags |= keyFlag
	}
	step := p.Capture.Sub(last.Capture).Truncate(time.Microsecond)
	c.Data = appendNumbers(c.Data, headerField, flags, p.Seq-last.Seq, p.Time-last.Time, step.Microseconds())
	c.Data = appendField(c.Data, payloadField, p.Payload)
	*last = Packet{Flow: flow, Seq: p.Seq, Time: p.Time, Capture: last.Capture.Add(step)}
	if len(p.Payload) > 0 {
		c.Spans.Add(Span{
			Speaker: speaker, Codec: flow.Codec, From: last.Capture, To: last.Capture, Bytes: int64(len(p.Payload)), Quarantined: quarantined,
		})
	}
}

// Size returns the bytes of all the chunks so far.
func (b *Builder) Size() (size int) {
	for _, c := range b.chunks {
		size += len(c.Data)
	}
	return size
}

// Finish returns the chunks that hold more than padding, and empties the builder.
func (b *Builder) Finish() []Chunk {
	chunks := slices.DeleteFunc(b.chunks, func(c Chunk) bool { return len(c.Spans) == 0 })
	*b = Builder{}
	return chunks
}

var errMalformed = errors.New("a speaker's saved track is malformed")

// Decode returns the packets in a chunk's Data, but for those of a codec that this build lacks. They share memory with data.
func Decode(data []byte) ([]Packet, error) {
	var packets []Packet
	var p Packet
	err := readFields(data, func(field protowire.Number, value numbers) {
		switch field {
		case flowField:
			p.Flow = Flow{trunk.Stream(value.next()), trunk.Layer(value.next()), media.Codec(value.next())}
		case headerField:
			flags := value.next()
			p.Marker, p.Key = flags&markerFlag != 0, flags&keyFlag != 0
			p.Seq += value.next()
			p.Time += value.next()
			p.Capture = p.Capture.Add(time.Duration(value.next()) * time.Microsecond)
		case payloadField:
			if p.Payload = value; p.Codec < media.Codecs {
				packets = append(packets, p)
			}
		}
	})
	return packets, err
}

func appendField(b []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), value)
}

func appendNumbers(b []byte, field protowire.Number, values ...int64) []byte {
	packed := make([]byte, 0, 8*binary.MaxVarintLen64)
	for _, v := range values {
		packed = binary.AppendVarint(packed, v)
	}
	return appendField(b, field, packed)
}

func readFields(data []byte, take func(protowire.Number, numbers)) error {
	for len(data) > 0 {
		field, kind, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 || kind != protowire.BytesType {
			return errMalformed
		}
		value, size := protowire.ConsumeBytes(data[tagSize:])
		if size < 0 {
			return errMalformed
		}
		take(field, slices.Clip(value))
		data = data[tagSize+size:]
	}
	return nil
}

// numbers are the varints of one field. Those that an earlier build did not write read as 0.
type numbers []byte

func (n *numbers) next() int64 {
	v, size := binary.Varint(*n)
	*n = (*n)[max(0, size):]
	return v
}
