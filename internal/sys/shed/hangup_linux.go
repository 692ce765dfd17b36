package shed

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// HungUp reports whether the client has closed its end of a connection, even if its request is still unread.
// net/http notices that only after it has read the request's body, and it too takes a half-close for a hang-up.
func HungUp(conn net.Conn) (hungUp bool) {
	if wrapper, ok := conn.(interface{ NetConn() net.Conn }); ok {
		return HungUp(wrapper.NetConn())
	}
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			hungUp = n > 0
		})
	}
	return hungUp || err != nil
}
