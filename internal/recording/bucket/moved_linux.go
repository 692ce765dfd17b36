package bucket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// bytesMoved returns how many bytes a TCP connection has had acknowledged or has received, and whether it holds any
// that have yet to arrive. One that has closed has neither.
func bytesMoved(conn syscall.RawConn) (moved uint64, sending bool) {
	_ = conn.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			moved, sending = info.Bytes_acked+info.Bytes_received, info.Unacked+info.Notsent_bytes > 0
		}
	})
	return moved, sending
}
