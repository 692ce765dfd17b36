package rtmp

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// ErrRefused says that a server speaks RTMP, and does not take the stream.
var ErrRefused = errors.New("the server refused the stream")

// refusalCodes are the only words of a server that an error repeats.
var refusalCodes = []string{
	"NetConnection.Connect.Rejected", "NetConnection.Connect.InvalidApp", "NetConnection.Connect.Failed",
	"NetStream.Publish.BadName", "NetStream.Publish.Denied", "NetStream.Publish.Rejected", "NetStream.Publish.Unauthorized",
	"NetStream.Publish.Failed", "NetStream.Failed",
}

// The transactions of a publisher's commands.
const (
	connecting float64 = iota + 1
	releasing
	announcing
	creating
	publishing
)

// Publish begins to publish under a key. url is the server's, up to and with its application. The caller closes conn after an error.
func Publish(conn net.Conn, url, application, key string) (*Conn, error) {
	_ = conn.SetDeadline(time.Now().Add(Timeout)) // If it is closed, the handshake says so.
	if _, _, err := handshake.DoClient(conn, false, false); err != nil {
		return nil, handshakeFailed(err)
	}
	c := newConn(conn)
	err := c.publish(url, application, key)
	if hungUp(err) { // That is how the large platforms answer a wrong key.
		return nil, fmt.Errorf("%w, by hanging up", ErrRefused)
	}
	return c, cmp.Or(err, conn.SetReadDeadline(time.Time{}))
}

func handshakeFailed(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return ErrProtocol
}

func hungUp(err error) bool {
	failure, ofNetwork := errors.AsType[*net.OpError](err)
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || ofNetwork && !failure.Timeout()
}

func (c *Conn) publish(url, application, key string) error {
	settings := object("app", application, "type", "nonprivate", "flashVer", "FMLE/3.0 (compatible; Kiteline)", "tcUrl", url)
	if err := cmp.Or(c.control(message.TypeSetChunkSize, chunkSize), c.command(0, "connect", connecting, settings)); err != nil {
		return err
	}
	if _, err := c.await(func(a call) bool { return a.name() == "_result" && a.transaction() == connecting }); err != nil {
		return err
	}
	if err := cmp.Or(
		c.command(0, "releaseStream", releasing, nil, key),
		c.command(0, "FCPublish", announcing, nil, key),
		c.command(0, "createStream", creating, nil),
	); err != nil {
		return err
	}
	created, err := c.await(func(a call) bool { return a.name() == "_result" && a.transaction() == creating })
	if err != nil {
		return err
	}
	c.stream = streamID(uint32(value[float64](created, 3)))
	if err := c.command(c.stream, "publish", publishing, nil, key, "live"); err != nil {
		return err
	}
	_, err = c.await(func(a call) bool { return a.name() == "onStatus" && a.field(3, "code") == publishStart })
	return err
}

// await reads until the server gives the answer that is wanted, or refuses.
func (c *Conn) await(wanted func(call) bool) (call, error) {
	for {
		m, err := c.next()
		if err != nil {
			return nil, err
		}
		switch answer := callIn(m); {
		case wanted(answer):
			return answer, nil
		case answer.transaction() == releasing || answer.transaction() == announcing: // A server need not know those commands.
		case answer.name() == "_error" || answer.name() == "onStatus" && answer.field(3, "level") == "error":
			if code := answer.field(3, "code"); slices.Contains(refusalCodes, code) {
				return nil, fmt.Errorf("%w, with %s", ErrRefused, code)
			}
			return nil, ErrRefused
		}
	}
}

// Wait answers a server's pings until it ends the publication, and returns why it has.
func (c *Conn) Wait() error {
	_, err := c.await(func(call) bool { return false })
	return err
}

// Metadata describes a stream of H.264 and AAC.
type Metadata struct {
	Width, Height, FrameRate int
	BitRate                  int // in bits a second
	SampleRate, Channels     int
}

// Describe sends the metadata of a stream whose first packet has the timestamp at.
func (c *Conn) Describe(at time.Duration, m Metadata) error {
	fields := object(
		"width", float64(m.Width), "height", float64(m.Height), "framerate", float64(m.FrameRate),
		"videocodecid", float64(message.CodecH264), "videodatarate", float64(m.BitRate/1000),
		"audiocodecid", float64(message.CodecMPEG4Audio), "audiosamplerate", float64(m.SampleRate), "stereo", m.Channels > 1,
		"encoder", "Kiteline",
	)
	body, err := amf0.Data{"@setDataFrame", "onMetaData", amf0.ECMAArray(fields)}.Marshal()
	if err != nil {
		return err
	}
	return c.write(dataChunks, message.TypeDataAMF0, c.stream, at, body)
}

// Unpublish tells the server that the stream is over, and not merely cut off.
func (c *Conn) Unpublish(key string) error {
	return cmp.Or(c.command(0, "FCUnpublish", announcing, nil, key), c.command(0, "deleteStream", 0.0, nil, float64(streamID(c.stream))))
}
