package restream

import (
	"syscall"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/rtmp"
)

// maxUnsent is about a second of the lowest rendition, in bytes.
const maxUnsent = 16 << 10

// limitStalls keeps the socket's buffer, which can hold minutes of a low rendition, from hiding a slow or stalled destination.
// What it holds when it is closed is discarded, since that would arrive behind the next connection's frames.
func limitStalls(socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// If these fail, the deadline of each write remains.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(rtmp.Timeout.Milliseconds()))
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent)
		_ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}
