package rtmp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
)

// A tape is a connection whose peer has said all that it will.
type tape struct {
	net.Conn
	said    io.Reader
	written bytes.Buffer
}

func (t *tape) Read(p []byte) (int, error)     { return t.said.Read(p) }
func (t *tape) Write(p []byte) (int, error)    { return t.written.Write(p) }
func (*tape) SetDeadline(time.Time) error      { return nil }
func (*tape) SetReadDeadline(time.Time) error  { return nil }
func (*tape) SetWriteDeadline(time.Time) error { return nil }

// greeting is either side's part of a handshake.
var greeting = append([]byte{3}, make([]byte, 2*1536)...)

func after(said ...[]byte) *tape {
	return &tape{said: bytes.NewReader(slices.Concat(greeting, slices.Concat(said...)))}
}

// record returns the bytes of what a peer does.
func record(do func(*Conn)) []byte {
	t := new(tape)
	do(newConn(t))
	return t.written.Bytes()
}

func askToPublish(c *Conn, application, name string) {
	_ = c.control(message.TypeSetChunkSize, chunkSize)
	_ = c.command(0, "connect", 1.0, object("app", application))
	_ = c.command(0, "publish", 5.0, nil, name, "live")
}

// receive returns the packets of a publisher, and why there are no more.
func receive(conn net.Conn) (packets []Packet, _ error) {
	c, _, err := Accept(conn)
	if err != nil {
		return nil, err
	}
	_ = c.Admit()
	for {
		p, err := c.Read()
		if err != nil {
			return packets, err
		}
		packets = append(packets, p)
	}
}

// The timestamps are too large for a chunk's own field.
var somePackets = []Packet{
	{Video: true, Config: true, Key: true, DTS: 5 * time.Hour, Data: []byte{1}},
	{Config: true, DTS: 5 * time.Hour, Data: []byte{2}},
	{Video: true, Key: true, DTS: 5 * time.Hour, Offset: 66 * time.Millisecond, Data: make([]byte, 2*chunkSize)},
	{Video: true, DTS: 5*time.Hour + time.Second, Offset: -33 * time.Millisecond, Data: []byte{3}},
	{DTS: 5*time.Hour + time.Second, Data: []byte{4}},
}

var aPublication = record(func(c *Conn) {
	askToPublish(c, "live", "key")
	for _, p := range somePackets {
		_ = c.Write(p)
	}
	_ = c.Unpublish("key")
})

func TestPacketsArriveAsTheyWereSent(t *testing.T) {
	if got, err := receive(after(aPublication)); !reflect.DeepEqual(got, somePackets) || !errors.Is(err, ErrUnpublished) {
		t.Errorf("got %.4v, %v", got, err)
	}
}

func TestTheKeyIsFoundWhereverAnEncoderPutsIt(t *testing.T) {
	for _, split := range [][2]string{{"live", "key"}, {"live/key", ""}, {"", "live/key"}, {"live/", "key?a=b/c"}, {"live", "key "}} {
		if _, key, err := Accept(after(record(func(c *Conn) { askToPublish(c, split[0], split[1]) }))); key != "key" {
			t.Errorf("%q has the key %q, %v", split, key, err)
		}
	}
}

func TestAPeerPastALimitIsDropped(t *testing.T) {
	send := func(times int, kind message.Type, body []byte) func(*Conn) {
		return func(c *Conn) {
			for range times {
				_ = c.write(dataChunks, kind, 0, 0, body)
			}
		}
	}
	admitted := func(then func(*Conn)) func(*Conn) { return func(c *Conn) { askToPublish(c, "live", "key"); then(c) } }
	frame := func(size int) []byte { return append([]byte{0x17, 1}, make([]byte, size)...) }
	for name, c := range map[string]struct {
		do   func(*Conn)
		want error
	}{
		"a deep command":        {send(1, message.TypeCommandAMF0, bytes.Repeat([]byte{10, 0, 0, 0, 1}, 1<<20)), ErrTooMuch},
		"media before its key":  {send(10_000, message.TypeVideo, frame(1000)), ErrTooMuch},
		"chunks of no bytes":    {send(1, message.TypeSetChunkSize, make([]byte, 4)), ErrProtocol},
		"large frames":          {admitted(send(5, message.TypeVideo, frame(MaxFrame*9/10))), io.EOF},
		"too large a frame":     {admitted(send(1, message.TypeVideo, frame(MaxFrame+maxCommand))), ErrTooMuch},
		"countless empty ones":  {admitted(send(200_000, message.TypeAudio, nil)), ErrTooMuch},
		"HEVC in enhanced RTMP": {admitted(send(1, message.TypeVideo, []byte("\x90hvc1..."))), ErrVideoCodec},
		"MP3":                   {admitted(send(1, message.TypeAudio, []byte{0x2f, 0xff})), ErrAudioCodec},
	} {
		if _, err := receive(after(record(c.do))); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
}

// A patient is a publisher that stops once it has sent a whole window, and goes on only if some of that has been acknowledged.
type patient struct {
	tape
	sent, acknowledged int
}

func (p *patient) Read(b []byte) (int, error) {
	answers := newChunkReader(bytes.NewReader(p.written.Bytes()[min(p.written.Len(), len(greeting)):]))
	for m, err := answers.read(MaxFrame); err == nil; m, err = answers.read(MaxFrame) {
		switch message.Type(m.Type) {
		case message.TypeSetChunkSize:
			answers.chunkSize = int(bigEndian(m.Body))
		case message.TypeAcknowledge:
			p.acknowledged = int(bigEndian(m.Body))
		}
	}
	if b = b[:min(len(b), p.acknowledged+ackWindow-p.sent)]; len(b) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	n, err := p.tape.Read(b)
	p.sent += n
	return n, err
}

func TestAPublisherThatWaitsForAcknowledgementsGetsThem(t *testing.T) {
	const frames = 8
	for _, ownWindow := range []uint32{0, 2 * ackWindow} {
		said := record(func(c *Conn) {
			if askToPublish(c, "live", "key"); ownWindow > 0 {
				_ = c.control(message.TypeSetWindowAckSize, ownWindow)
			}
			for range frames {
				_ = c.Write(Packet{Video: true, Data: make([]byte, MaxFrame/2)})
			}
		})
		if got, err := receive(&patient{tape: *after(said)}); len(got) != frames {
			t.Errorf("with a window of %d of its own, it stops after %d frames: %v", ownWindow, len(got), err)
		}
	}
}

func TestChatterDoesNotKeepAConnection(t *testing.T) {
	for _, admitted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, theirs) }()
			go func() {
				_, _ = theirs.Write(greeting)
				c := newConn(theirs)
				if admitted {
					askToPublish(c, "live", "key")
				}
				for c.command(0, "hello", 0.0) == nil {
					time.Sleep(time.Second)
				}
			}()
			began := time.Now()
			if _, err := receive(ours); !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(began) != Timeout {
				t.Errorf("admitted %v: %v after %v", admitted, err, time.Since(began))
			}
			ours.Close()
			time.Sleep(time.Minute)
		})
	}
}

func FuzzPeer(f *testing.F) {
	f.Add(aPublication)
	f.Add(record(func(c *Conn) {
		_ = c.welcome(connecting)
		_ = c.command(0, "_result", creating, nil, 1.0)
		_ = c.Admit()
	}))
	f.Fuzz(func(t *testing.T, said []byte) {
		packets, _ := receive(after(said))
		if slices.ContainsFunc(packets, func(p Packet) bool { return len(p.Data) == 0 || len(p.Data) > len(said) }) {
			t.Errorf("it yields %v", packets)
		}
		if c, err := Publish(after(said), "rtmp://host/app", "app", "key"); err == nil {
			_ = c.Wait()
		}
	})
}
