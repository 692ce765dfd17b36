package rtc

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"
)

const (
	// A stranger has strangerLife to make a check that is answered. After that the
	// bridge lasts while the loop sends, which it does at least for each consent check.
	strangerLife = 5 * time.Second
	bridgeLife   = 30 * time.Second
	// bridgeBuffer bounds each of a bridge's two queues to the peer, to well under a
	// second of a full room. When TCP stalls, later datagrams are dropped, as a
	// router would drop them, and repair and congestion control go on as for UDP.
	bridgeBuffer = 64 << 10
)

// Bridge carries one ICE-TCP connection (RFC 6544) to a loop's UDP port and back,
// so that the loop need not know TCP. The first frame must be a binding request,
// from whose fragment route finds the port; the loop does all the authenticating.
// Bridge returns, with conn closed, when either side fails or ctx ends.
func Bridge(ctx context.Context, conn *net.TCPConn, route func(ufrag string) (netip.AddrPort, bool)) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	// The deadline for reading moves only when the loop answers.
	_ = conn.SetDeadline(time.Now().Add(strangerLife))
	_ = conn.SetWriteBuffer(bridgeBuffer)

	frames, buffer := bufio.NewReader(conn), make([]byte, MaxDatagram)
	frame, err := readFrame(frames, buffer)
	if err != nil {
		return err
	}
	binding, isBinding := ParseBinding(frame)
	port, known := route(binding.Ufrag)
	if !isBinding || !known {
		return errors.New("the first frame is not a check of one of our connections")
	}
	loop, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(port))
	if err != nil {
		return fmt.Errorf("opening a bridge to %s: %w", port, err)
	}
	defer loop.Close()
	_ = loop.SetReadBuffer(bridgeBuffer)

	go writeFrames(conn, loop)
	for ; err == nil; frame, err = readFrame(frames, buffer) {
		_, _ = loop.Write(frame) // a datagram may be lost
	}
	return err
}

// readFrame returns the next datagram of a stream (RFC 4571).
func readFrame(r io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(r, buffer[:2]); err != nil {
		return nil, err
	}
	size := int(be.Uint16(buffer))
	if size > len(buffer) {
		return nil, fmt.Errorf("a frame of %d bytes is too long", size)
	}
	_, err := io.ReadFull(r, buffer[:size])
	return buffer[:size], err
}

func writeFrames(to *net.TCPConn, from *net.UDPConn) {
	defer to.Close()
	for buffer := make([]byte, 2+MaxDatagram+MaxPadding); ; {
		n, err := from.Read(buffer[2:])
		if err != nil {
			return
		}
		be.PutUint16(buffer, uint16(n))
		_ = to.SetDeadline(time.Now().Add(bridgeLife))
		if _, err := to.Write(buffer[:2+n]); err != nil {
			return
		}
	}
}
