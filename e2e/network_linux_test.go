package e2e

import (
	"net"
	"syscall"
	"time"
	"unsafe"
)

// lastArrival returns when the kernel received the datagram that was last read from a socket, however late that read was.
// The first call turns the socket's timestamps on, and returns the present.
func lastArrival(socket *net.UDPConn) time.Time {
	at := syscall.NsecToTimeval(time.Now().UnixNano())
	_ = must(socket.SyscallConn()).Control(func(fd uintptr) { // The socket may have just been closed.
		_, _, _ = syscall.Syscall(syscall.SYS_IOCTL, fd, syscall.SIOCGSTAMP, uintptr(unsafe.Pointer(&at)))
	})
	return time.Unix(at.Unix())
}
