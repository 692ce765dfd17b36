package up

import "syscall"

// ChildAttributes keeps Ctrl-C from the nodes, which must outlive the demo rooms,
// and has the kernel end them if we are killed.
func ChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
