package e2e

import (
	"net"
	"syscall"
	"time"
	"unsafe"
)

// linkEnd prepares a socket to be an end of an emulated link. Slots open with some 250 datagrams in 50 ms,
// and the default receive buffer holds 90, so a reader that was 20 ms late would lose some.
func linkEnd(socket *net.UDPConn) *net.UDPConn {
	const size = 4 << 20
	_ = socket.SetReadBuffer(size) // This is capped by net.core.rmem_max, and the next call needs root.
	_ = must(socket.SyscallConn()).Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, size)
	})
	lastArrival(socket)
	return socket
}

// lastArrival returns when the kernel received the datagram that was last read from a socket, however late that read was.
// The first call turns the socket's timestamps on, and returns the present.
func lastArrival(socket *net.UDPConn) time.Time {
	at := syscall.NsecToTimeval(time.Now().UnixNano())
	_ = must(socket.SyscallConn()).Control(func(fd uintptr) { // The socket may have just been closed.
		_, _, _ = syscall.Syscall(syscall.SYS_IOCTL, fd, syscall.SIOCGSTAMP, uintptr(unsafe.Pointer(&at)))
	})
	now := time.Now()
	return now.Add(time.Unix(at.Unix()).Sub(now)) // The result has a monotonic reading.
}
