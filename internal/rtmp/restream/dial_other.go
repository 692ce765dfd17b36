//go:build !linux

package restream

import "syscall"

// limitStalls does nothing here, so a stalled destination is noticed only once the socket's buffer is full.
func limitStalls(syscall.RawConn) error { return nil }
