//go:build !linux

package machine

import "syscall"

// SetNice gives a whole process a nice value.
func SetNice(pid, nice int) error { return syscall.Setpriority(syscall.PRIO_PROCESS, pid, nice) }
