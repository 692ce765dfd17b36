//go:build !linux && !darwin

package connlimit

import "syscall"

// LimitUnsent does nothing on this system.
func LimitUnsent(syscall.Conn, int) {}
