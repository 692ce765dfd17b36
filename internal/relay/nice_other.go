//go:build !linux

package relay

import "syscall"

// setNice gives the whole process a nice value.
func setNice(nice int) error { return syscall.Setpriority(syscall.PRIO_PROCESS, 0, nice) }
