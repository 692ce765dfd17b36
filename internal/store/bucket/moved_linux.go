package bucket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// bytesMoved returns how many bytes a TCP connection has had acknowledged or has received, or 0 if it has closed.
func bytesMoved(conn syscall.RawConn) (moved uint64) {
	_ = conn.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			moved = info.Bytes_acked + info.Bytes_received
		}
	})
	return moved
}
