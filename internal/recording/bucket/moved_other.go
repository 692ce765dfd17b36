//go:build !linux

package bucket

import (
	"syscall"
	"time"
)

// bytesMoved cannot be known here. It always rises, so no request that has a connection is sent again.
func bytesMoved(syscall.RawConn) (moved uint64, sending bool) {
	return uint64(time.Now().UnixNano()), false
}
