package rtmp

import (
	"encoding/binary"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
)

const pingInterval = 500 * time.Millisecond

// A ping is the last that we sent.
type ping struct {
	number  uint32
	sent    time.Time
	pending bool
	took    time.Duration // until a packet has reported it
}

// Ping asks the publisher for a [Packet.RoundTrip], unless it was lately asked or has yet to answer. Only the reader may call it.
func (c *Conn) Ping() {
	if !c.ping.pending && time.Since(c.ping.sent) >= pingInterval {
		c.ping = ping{number: c.ping.number + 1, sent: time.Now(), pending: true}
		_ = c.userControl(message.UserControlTypePingRequest, c.ping.number) // If the connection has gone, the next read says so.
	}
}

func (c *Conn) userControl(event message.UserControlType, value uint32) error {
	return c.write(controlChunks, message.TypeUserControl, 0, 0, binary.BigEndian.AppendUint32([]byte{0, byte(event)}, value))
}

// obeyUser acts on a user control message that has one value.
func (c *Conn) obeyUser(event message.UserControlType, value uint32) {
	switch {
	case event == message.UserControlTypePingRequest:
		_ = c.userControl(message.UserControlTypePingResponse, value) // It fails after CloseWrite, when there is still more to read.
	case event == message.UserControlTypePingResponse && c.ping.pending && value == c.ping.number:
		c.ping.pending, c.ping.took = false, time.Since(c.ping.sent)
	}
}
