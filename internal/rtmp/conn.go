// Package rtmp is both ends of an RTMP connection that publishes a stream.
//
// gortmplib does the handshake, and writes chunks and AMF. This package reads them, adds a publication's commands, and bounds what the
// peer may send, since that is always a stranger. None of its errors quotes the peer, who may be repeating a stream key.
package rtmp

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"net"
	"sync"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"
	"golang.org/x/time/rate"
)

// Timeout is how long a peer may take to set up a publication, to take one message, or to send the next of its stream.
const Timeout = 10 * time.Second

const (
	// maxCommand bounds a message in AMF, whose parser recurses for each level of nesting.
	maxCommand = 16 << 10
	// chunkSize is the one that we send, which is OBS's.
	chunkSize = 4096
)

// The chunk streams on which we send.
const controlChunks, commandChunks, audioChunks, dataChunks, videoChunks = 2, 3, 4, 5, 6

// These errors end a connection that is still open.
var (
	ErrProtocol = errors.New("the peer does not speak RTMP")
	ErrTooMuch  = errors.New("the peer sends more than is allowed")
)

// A budget bounds what a peer may send.
type budget struct {
	unfinished int           // bytes of messages that are not yet whole
	bytes      *rate.Limiter // of all that it sends
	messages   *rate.Limiter
}

// commandBudget is for a peer that sends no media.
func commandBudget() budget {
	return budget{2 * maxCommand, rate.NewLimiter(maxCommand, 4*maxCommand), rate.NewLimiter(500, 2000)}
}

// A Conn is one connection. One goroutine may read while others write.
type Conn struct {
	net    net.Conn
	stream uint32 // the publication's message stream, in the library's byte order

	in     *chunkReader
	budget budget
	ping   ping
	// The peer gets an acknowledgement for each window of bytes, if that is not 0.
	received, acknowledged, window uint32

	writing sync.Mutex
	out     *rawmessage.Writer
	unsent  []byte
}

// A wire is the library's view of a connection. It reads within the budget, and gathers a message's chunks into one write.
type wire struct{ *Conn }

func (w wire) Read(p []byte) (int, error) {
	n, err := w.net.Read(p)
	if !w.budget.bytes.AllowN(time.Now(), n) {
		w.in.fail(ErrTooMuch)
		return 0, ErrTooMuch
	}
	if w.received += uint32(n); w.window > 0 && w.received-w.acknowledged >= w.window {
		w.acknowledged = w.received
		_ = w.control(message.TypeAcknowledge, w.received) // A peer that has gone may have left more to read.
	}
	return n, err
}

func (w wire) Write(p []byte) (int, error) {
	w.unsent = append(w.unsent, p...)
	return len(p), nil
}

// newConn takes over a connection whose handshake is done.
func newConn(conn net.Conn) *Conn {
	c := &Conn{net: conn, budget: commandBudget()}
	counted := bytecounter.NewWriter(wire{c})
	c.in, c.out = newChunkReader(wire{c}), rawmessage.NewWriter(counted, counted, false)
	return c
}

// Close closes the connection at once.
func (c *Conn) Close() {
	_ = c.net.SetDeadline(time.Now()) // TLS would wait to say goodbye.
	c.net.Close()
}

// CloseWrite sends the end of the connection behind all that was written. The peer hangs up once it has read that.
func (c *Conn) CloseWrite() {
	if half, ok := c.net.(interface{ CloseWrite() error }); ok {
		_ = half.CloseWrite() // If it fails, so does the reader, or the caller's patience ends.
	} else {
		c.Close()
	}
}

func (c *Conn) write(chunks byte, kind message.Type, stream uint32, at time.Duration, body []byte) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.unsent = c.unsent[:0]
	m := rawmessage.Message{ChunkStreamID: chunks, Type: byte(kind), MessageStreamID: stream, Timestamp: at, Body: body}
	if err := c.out.Write(&m); err != nil {
		return err
	}
	if kind == message.TypeSetChunkSize {
		c.out.SetChunkSize(binary.BigEndian.Uint32(body))
	}
	_ = c.net.SetWriteDeadline(time.Now().Add(Timeout)) // If it is closed, the write says so.
	_, err := c.net.Write(c.unsent)
	return err
}

func (c *Conn) control(kind message.Type, value uint32, more ...byte) error {
	return c.write(controlChunks, kind, 0, 0, append(binary.BigEndian.AppendUint32(nil, value), more...))
}

func (c *Conn) command(stream uint32, values ...any) error {
	body, err := amf0.Data(values).Marshal()
	if err != nil {
		return err
	}
	return c.write(commandChunks, message.TypeCommandAMF0, stream, 0, body)
}

// next returns the next message that is not about the connection itself.
func (c *Conn) next() (*rawmessage.Message, error) {
	for {
		m, err := c.in.read(c.budget.unfinished)
		switch {
		case err != nil:
			return nil, err
		case !c.budget.messages.Allow():
			return nil, ErrTooMuch
		}
		if message.Type(m.Type) > message.TypeSetPeerBandwidth {
			return m, nil
		}
		if err := c.obey(message.Type(m.Type), m.Body); err != nil {
			return nil, err
		}
	}
}

// obey acts on a message about the connection itself.
func (c *Conn) obey(kind message.Type, body []byte) error {
	if len(body) < 4 {
		return nil
	}
	switch value := binary.BigEndian.Uint32(body); kind {
	case message.TypeSetChunkSize:
		if value == 0 {
			return errChunks
		}
		c.in.chunkSize = int(min(value, 1<<24)) // No message is longer.
	case message.TypeAbortMessage:
		c.in.release(c.in.streams[value])
	case message.TypeSetWindowAckSize:
		c.window = min(max(value, maxCommand), ackEvery)
	case message.TypeUserControl:
		if len(body) == 6 {
			c.obeyUser(message.UserControlType(value>>16), binary.BigEndian.Uint32(body[2:]))
		}
	}
	return nil
}

// A call is a command, or the answer to one: its name, its transaction, and its arguments.
type call amf0.Data

// callIn returns the call that a message holds, or nil. Peers send odd ones that need no answer, so none is an error.
func callIn(m *rawmessage.Message) call {
	body := m.Body
	switch kind := message.Type(m.Type); {
	case len(body) == 0 || len(body) > maxCommand:
		return nil
	case kind == message.TypeCommandAMF3:
		body = body[1:] // It goes on in AMF0.
	case kind != message.TypeCommandAMF0:
		return nil
	}
	return (&amfReader{body}).values(maxCommand)
}

// value returns element i of a call, or the zero value if that is missing or of another type.
func value[T any](c call, i int) (v T) {
	if i < len(c) {
		v, _ = c[i].(T)
	}
	return v
}

func (c call) name() string         { return value[string](c, 0) }
func (c call) transaction() float64 { return value[float64](c, 1) }

// field returns a text of the object that is element i.
func (c call) field(i int, name string) string {
	text, _ := value[amf0.Object](c, i).GetString(name)
	return text
}

// object returns an AMF object with these names and values, in turns.
func object(fields ...any) (o amf0.Object) {
	for i := 0; i < len(fields); i += 2 {
		o = append(o, amf0.ObjectEntry{Key: fields[i].(string), Value: fields[i+1]})
	}
	return o
}

// streamID returns a message stream's number as the library takes it. It is the protocol's only little-endian field.
func streamID(number uint32) uint32 { return bits.ReverseBytes32(number) }
