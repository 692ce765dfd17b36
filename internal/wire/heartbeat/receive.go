package heartbeat

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// receiveBuffer, in bytes, holds several seconds of a large cell's heartbeats. The system may grant less.
const receiveBuffer = 4 << 20

// A Receiver is a control node's socket for heartbeats.
type Receiver struct {
	conn *net.UDPConn
	keys Keys
}

// Listen opens a receiver at a host and port.
func Listen(addr string, keys Keys) (*Receiver, error) {
	packets, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, fmt.Errorf("open the UDP port for heartbeats; stop what uses it, or choose another --port: %w", err)
	}
	conn := packets.(*net.UDPConn)
	raw, err := conn.SyscallConn()
	if err == nil {
		_ = conn.SetReadBuffer(receiveBuffer) // With a smaller one, a long stall loses heartbeats, and accuses nobody.
		_ = raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) })
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("ask for the arrival times of heartbeats: %w", err)
	}
	return &Receiver{conn, keys}, nil
}

// Serve calls hear with each authentic heartbeat, and with how long that waited in the
// socket. It closes the receiver and returns when ctx ends.
func (r *Receiver) Serve(ctx context.Context, hear func(h Heartbeat, waited time.Duration)) {
	context.AfterFunc(ctx, func() { r.conn.Close() })
	datagram, ancillary := make([]byte, 1<<16), make([]byte, 64)
	for {
		n, m, _, from, err := r.conn.ReadMsgUDPAddrPort(datagram, ancillary)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		var h Heartbeat
		if err == nil {
			h, err = r.keys.open(datagram[:n])
		}
		if err != nil {
			slog.Debug("dropped a heartbeat", "from", from, "err", err)
			continue
		}
		hear(h, sinceArrival(ancillary[:m]))
	}
}

// sinceArrival returns the age of the kernel's timestamp, or zero if there is none.
func sinceArrival(ancillary []byte) time.Duration {
	messages, _ := unix.ParseSocketControlMessage(ancillary)
	for _, m := range messages {
		if m.Header.Level == unix.SOL_SOCKET && m.Header.Type == unix.SCM_TIMESTAMP && len(m.Data) >= int(unsafe.Sizeof(unix.Timeval{})) {
			return max(0, time.Since(time.Unix((*unix.Timeval)(unsafe.Pointer(&m.Data[0])).Unix())))
		}
	}
	return 0
}
