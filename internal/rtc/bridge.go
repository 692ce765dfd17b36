package rtc

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/sys/connlimit"
)

const (
	// bridgeBuffer bounds each of a bridge's two queues to the peer, to well under a
	// second of a full room. When TCP stalls, later datagrams are dropped, as a
	// router would drop them, and repair and congestion control go on as for UDP.
	bridgeBuffer = 64 << 10

	// A frame may cost its sender two bytes, and costs us a system call. So a bridge forwards at most
	// this many a second, and TCP holds back the rest. A speaker's limit is above what a loop accepts.
	strangerFrames = 4
	speakerFrames  = 2400
)

// Bridge carries one ICE-TCP connection (RFC 6544) to a loop's UDP port and back,
// so that the loop need not know TCP. The first frame must be a binding request,
// from whose fragment route finds the port; the loop does all the authenticating.
// The loop sends only to an address that has passed an ICE check, so each of its datagrams
// is reported to authenticated, with that fragment, on a single goroutine.
// Bridge returns, with conn closed and its goroutines ended, when either side fails or ctx ends.
func Bridge(
	ctx context.Context, conn *net.TCPConn, route func(ufrag string) (netip.AddrPort, bool), authenticated func(ufrag string),
) error {
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	// The deadline for reading moves only when the loop answers.
	_ = conn.SetDeadline(time.Now().Add(connlimit.HandshakeTimeout))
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
	_ = loop.SetReadBuffer(bridgeBuffer)
	_ = loop.SetReadDeadline(time.Now().Add(connlimit.HandshakeTimeout))

	var writing sync.WaitGroup
	defer func() {
		_, _ = loop.Close(), conn.Close()
		writing.Wait()
	}()
	pace := rate.NewLimiter(strangerFrames, strangerFrames)
	trust := sync.OnceFunc(func() {
		pace.SetLimit(speakerFrames)
		pace.SetBurst(speakerFrames)
	})
	writing.Go(func() {
		defer cancel()
		writeFrames(conn, loop, func() { trust(); authenticated(binding.Ufrag) })
	})
	for ; err == nil; frame, err = readFrame(frames, buffer) {
		if err := pace.Wait(ctx); err != nil {
			return err
		}
		if Classify(frame) == STUN {
			// Otherwise a speaker could open with any fragment, and have the loop vouch for it.
			if check, ok := ParseBinding(frame); ok && check.Ufrag != binding.Ufrag {
				return errors.New("a check names another connection than the first did")
			}
		}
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

func writeFrames(to *net.TCPConn, from *net.UDPConn, beforeEach func()) {
	for buffer := make([]byte, 2+MaxDatagram+MaxPadding); ; {
		n, err := from.Read(buffer[2:])
		if err != nil {
			return
		}
		beforeEach()
		be.PutUint16(buffer, uint16(n))
		deadline := time.Now().Add(connlimit.WriteTimeout)
		_, _ = to.SetDeadline(deadline), from.SetReadDeadline(deadline)
		if _, err := to.Write(buffer[:2+n]); err != nil {
			return
		}
	}
}
