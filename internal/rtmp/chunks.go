package rtmp

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
)

const (
	defaultChunkSize = 128
	// maxChunkStreams bounds how many of the 65,598 one peer may use.
	maxChunkStreams = 1024
	// A timestamp field of extendedTime says that the true value follows the header.
	extendedTime = 1<<24 - 1
)

var errChunks = fmt.Errorf("%w: its chunks do not fit together", ErrProtocol)

// A chunkReader joins chunks into messages (RTMP 1.0, section 5.3). The library's reader lacks parts of that: see journal/rtmp.md.
type chunkReader struct {
	in        *bufio.Reader
	err       error // After one, every read yields zeros.
	chunkSize int
	streams   map[uint32]*chunkStream
	held      int // bytes of messages that are not yet whole
	// aggregate has what is left of an aggregate message, to whose timestamps shift is added.
	aggregate []byte
	shift     uint32
}

// A chunkStream has the fields that a chunk may leave out because they are as in the last.
type chunkStream struct {
	time, delta uint32 // in milliseconds
	extended    bool
	kind        byte
	size        int
	body        []byte
}

func newChunkReader(in io.Reader) *chunkReader {
	return &chunkReader{in: bufio.NewReader(in), chunkSize: defaultChunkSize, streams: map[uint32]*chunkStream{}}
}

// read returns the next message. It holds no more than limit bytes of unfinished ones.
func (r *chunkReader) read(limit int) (*rawmessage.Message, error) {
	for r.err == nil {
		if m := r.nextInAggregate(); m != nil {
			return m, nil
		}
		s := r.header()
		if s == nil || !r.payload(s, limit) {
			continue
		}
		body := r.release(s)
		if s.kind != aggregateMessage {
			return newMessage(s.kind, s.time, body), nil
		} else if len(body) >= tagHeader {
			r.aggregate, r.shift = body, s.time-tagTime(body)
		}
	}
	return nil, r.err
}

func newMessage(kind byte, milliseconds uint32, body []byte) *rawmessage.Message {
	return &rawmessage.Message{Type: kind, Timestamp: time.Duration(milliseconds) * time.Millisecond, Body: body}
}

// header reads a chunk's header into its stream, and returns that, or nil after an error.
func (r *chunkReader) header() *chunkStream {
	const full, sameStream, timeOnly, bare = 0, 1, 2, 3
	first := r.number(1)
	form, id := first>>6, first&63
	switch id {
	case 0:
		id = 64 + r.number(1)
	case 1:
		id = 64 + r.number(1) + r.number(1)<<8
	}
	s := r.streams[id]
	if s == nil && form <= sameStream && len(r.streams) < maxChunkStreams { // librtmp may open one without a full header.
		s = new(chunkStream)
		r.streams[id] = s
	}
	if s == nil || form != bare && len(s.body) > 0 {
		r.fail(errChunks)
		return nil
	}
	if form <= timeOnly {
		s.delta = r.number(3)
		s.extended = s.delta == extendedTime
	}
	if form <= sameStream {
		s.size, s.kind = int(r.number(3)), byte(r.number(1))
	}
	if form == full {
		s.time, _ = 0, r.number(4) // A connection has one publication, so its message stream does not matter.
	}
	if s.extended && (form != bare || r.comesNext(s.delta)) { // Older librtmp leaves it out of bare chunks.
		s.delta = r.number(4)
	}
	if len(s.body) == 0 {
		s.time += s.delta
	}
	return s
}

// payload reads a chunk's payload, and reports whether its message is whole.
func (r *chunkReader) payload(s *chunkStream, limit int) bool {
	had := len(s.body)
	size := min(r.chunkSize, s.size-had)
	if r.held += size; r.held > limit {
		r.fail(ErrTooMuch)
		return false
	}
	s.body = slices.Grow(s.body, size)[:had+size]
	r.fill(s.body[had:])
	return r.err == nil && len(s.body) == s.size
}

// release takes a stream's message from it, whole or not.
func (r *chunkReader) release(s *chunkStream) (body []byte) {
	if s != nil {
		body, s.body, r.held = s.body, nil, r.held-len(s.body)
	}
	return body
}

// An aggregate message is a series of FLV tags.
const aggregateMessage, tagHeader, tagTrailer = 22, 11, 4

func tagTime(tag []byte) uint32 { return uint32(tag[7])<<24 | bigEndian(tag[4:7]) }

func (r *chunkReader) nextInAggregate() *rawmessage.Message {
	tag := r.aggregate
	if r.aggregate = nil; len(tag) < tagHeader || message.Type(tag[0]) <= message.TypeSetPeerBandwidth {
		return nil
	}
	end := min(len(tag), tagHeader+int(bigEndian(tag[1:4])))
	r.aggregate = tag[min(len(tag), end+tagTrailer):]
	return newMessage(tag[0], tagTime(tag)+r.shift, tag[tagHeader:end])
}

func (r *chunkReader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *chunkReader) fill(b []byte) {
	if r.err == nil {
		_, r.err = io.ReadFull(r.in, b)
	}
}

func (r *chunkReader) number(size int) uint32 {
	var b [4]byte
	r.fill(b[:size])
	return bigEndian(b[:size])
}

func (r *chunkReader) comesNext(value uint32) bool {
	b, _ := r.in.Peek(4) // The next read meets the error again.
	return len(b) == 4 && bigEndian(b) == value
}

func bigEndian(b []byte) (n uint32) {
	for _, digit := range b {
		n = n<<8 | uint32(digit)
	}
	return n
}
