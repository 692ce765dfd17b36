package node

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// parentDeathSignal is what a supervisor such as `kiteline up` asked the kernel to send
// us when it dies. Only the main thread has it, and packages are initialized on that one.
var parentDeathSignal = func() (signal int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// keepParentDeathSignal passes that request to the calling thread, which is about to exec.
func keepParentDeathSignal() {
	_ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(parentDeathSignal), 0, 0, 0)
}
