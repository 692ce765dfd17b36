//go:build unix

package mesh

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// IsFull reports whether a stream's socket can take nothing more just now, so that its writer must wait for the peer.
// It does not wait, and is false for a stream that has no socket of its own.
func IsFull(stream net.Conn) (full bool) {
	switch c := stream.(type) {
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // A socket that is closed is not full.
				ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
				full = ready == 0 && err == nil
			})
		}
	case interface{ NetConn() net.Conn }:
		return IsFull(c.NetConn())
	}
	return full
}
