package rtmp

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"path"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
	"golang.org/x/time/rate"
)

// These bound the stream of a publisher who has been admitted.
const (
	MaxFrame   = 2 << 20    // bytes
	MaxBitRate = 16_000_000 // bits a second, with a burst of Timeout
	maxPackets = 1000       // a second, with the same burst
)

const (
	publishStart = "NetStream.Publish.Start"
	// ackWindow is how many bytes a publisher is told that it may send unacknowledged.
	ackWindow = 2_500_000
	// ackEvery lets an acknowledgement reach a publisher before it has used that up.
	ackEvery = ackWindow / 2
)

// Accept serves a connection until it asks to publish, which it must do within Timeout, and returns its stream key.
// The caller then calls Admit or Refuse, and closes conn after an error.
func Accept(conn net.Conn) (_ *Conn, key string, _ error) {
	_ = conn.SetDeadline(time.Now().Add(Timeout)) // If it is closed, the handshake says so.
	if rc4Key, _, err := handshake.DoServer(conn, false); err != nil || rc4Key != nil {
		return nil, "", handshakeFailed(err)
	}
	c, application := newConn(conn), ""
	c.stream, c.window = streamID(1), ackEvery
	for {
		m, err := c.next()
		if err != nil {
			return nil, "", err
		}
		switch asked := callIn(m); asked.name() {
		case "connect":
			application, err = asked.field(2, "app"), c.welcome(asked.transaction())
		case "releaseStream", "FCPublish":
			err = c.command(0, "_result", asked.transaction(), nil, nil)
		case "createStream":
			err = c.command(0, "_result", asked.transaction(), nil, 1.0)
		case "publish":
			// Encoders differ in where they split a URL that ends with the key, and some add a query.
			key, _, _ = strings.Cut(cmp.Or(value[string](asked, 3), application), "?")
			return c, strings.TrimSpace(path.Base(key)), nil
		case "play":
			_ = c.status("error", "NetStream.Play.Failed", "this server only takes streams; watch the room's feed over HLS")
			err = fmt.Errorf("%w: it asks to play", ErrProtocol)
		}
		if err != nil {
			return nil, "", err
		}
	}
}

func (c *Conn) welcome(transaction float64) error {
	const dynamicLimit = 2
	return cmp.Or(
		c.control(message.TypeSetWindowAckSize, ackWindow),
		c.control(message.TypeSetPeerBandwidth, ackWindow, dynamicLimit),
		c.control(message.TypeSetChunkSize, chunkSize),
		c.command(0, "_result", transaction, object("fmsVer", "FMS/3,0,1,123", "capabilities", 31.0),
			object("level", "status", "code", "NetConnection.Connect.Success", "description", "Connected.", "objectEncoding", 0.0)),
	)
}

func (c *Conn) status(level, code, description string) error {
	return c.command(c.stream, "onStatus", 0.0, nil, object("level", level, "code", code, "description", description))
}

// Admit tells a publisher to send its stream.
func (c *Conn) Admit() error {
	const seconds = int(Timeout / time.Second)
	c.budget = budget{MaxFrame, rate.NewLimiter(MaxBitRate/8, MaxBitRate/8*seconds), rate.NewLimiter(maxPackets, maxPackets*seconds)}
	return c.status("status", publishStart, "Publishing.")
}

// Warn tells a publisher of a problem that does not end its stream.
func (c *Conn) Warn(problem string) error {
	return c.status("warning", "NetStream.Publish.Warning", problem)
}

// Refuse tells a publisher why its stream is not taken, or no longer is, and closes the connection.
func (c *Conn) Refuse(why string) {
	defer c.Close()
	if c.status("error", "NetStream.Publish.Rejected", why) != nil {
		return
	}
	// Closing a socket that has unread bytes resets it, and the publisher would never read the reason.
	const lingerSeconds = 3
	_ = c.net.SetReadDeadline(time.Now().Add(lingerSeconds * time.Second))
	_, _ = io.CopyN(io.Discard, c.net, lingerSeconds*MaxBitRate/8)
}
