//go:build !linux

package up

import "syscall"

// childAttributes keeps Ctrl-C from the nodes, which must outlive the demo rooms.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
