package restream

import (
	"syscall"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/rtmp"
)

// limitStalls has the kernel end a connection whose peer takes nothing for rtmp.Timeout. Otherwise no write
// would fail until the socket's buffer was full, which takes a low rendition minutes.
func limitStalls(socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// If this fails, the deadline of each write remains.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(rtmp.Timeout.Milliseconds()))
	})
}
