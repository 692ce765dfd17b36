package space

import (
	"cmp"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A goroutine in a system call keeps its processor until the runtime's monitor has seen it there twice. In a process that is never
// idle the monitor looks only every 10 ms, so each sync would leave a core unused for that long, just when none can be spared.
// The runtime has these two functions for a call that is known to block, and has promised to keep them (go.dev/issue/67401).
// journal/receiving.md has the measurements.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// blockingCall makes a system call, and hands its processor on at once. Its stack must not grow meanwhile.
//
//go:nosplit
//go:norace
func blockingCall(trap, fd uintptr, path *byte) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(path)), 0, 0, 0, 0)
	exitsyscall()
	return errno
}

// waitFor repeats such a call while signals interrupt it, and returns its error as package os would.
func waitFor(op, name string, trap, fd uintptr, path *byte) error {
	for {
		if errno := blockingCall(trap, fd, path); errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return &os.PathError{Op: op, Path: name, Err: errno}
		}
	}
}

// syncFile is f.Sync, but lets other goroutines have the core while the disk works.
func syncFile(f *os.File) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failed error
	err = raw.Control(func(fd uintptr) { failed = waitFor("sync", f.Name(), syscall.SYS_FSYNC, fd, nil) })
	return cmp.Or(err, failed)
}

// Remove removes a file, and lets other goroutines have the core meanwhile. One of 100 MB takes tens of milliseconds.
func Remove(name string) error {
	path, err := syscall.BytePtrFromString(name)
	if err != nil {
		return &os.PathError{Op: "remove", Path: name, Err: err}
	}
	workingDir := unix.AT_FDCWD
	return waitFor("remove", name, syscall.SYS_UNLINKAT, uintptr(workingDir), path)
}
