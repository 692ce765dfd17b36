//go:build !linux

package up

import "syscall"

// ChildAttributes keeps Ctrl-C from the nodes, which must outlive the demo rooms.
func ChildAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
