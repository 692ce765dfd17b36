//go:build unix

package connlimit

import "syscall"

func openFiles() uint64 {
	limit := syscall.Rlimit{Cur: usualFiles}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // On failure it stays as it is.
	return limit.Cur
}
