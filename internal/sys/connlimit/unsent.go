//go:build linux || darwin

package connlimit

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsent makes writes to a TCP socket wait once the kernel holds about so many bytes that it has not sent yet.
// Bytes in flight do not count, so a long path is as fast as before. With 0, the system's default holds again.
func LimitUnsent(socket syscall.Conn, bytes int) {
	if raw, err := socket.SyscallConn(); err == nil {
		// If this fails, the socket only buffers more.
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
	}
}
