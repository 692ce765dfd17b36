package disk

import (
	"errors"
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A notice is the kernel's seccomp_notif: a system call that it is holding for us.
type notice struct {
	id          uint64
	thread      uint32
	_           uint32
	call, arch  uint32
	instruction uint64
	args        [6]uint64
}

// A verdict is the kernel's seccomp_notif_resp.
type verdict struct {
	id    uint64
	value int64
	errno int32
	flags uint32
}

// syncFilter hands fsync and fdatasync to a listener. The kernel works out once that all other calls always pass,
// and does not run the filter for them.
var syncFilter = []unix.SockFilter{
	{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the call
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
	{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
	{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
}

// holdSyncs puts the filter on the calling thread, and serves it until that thread and its children are gone.
func (d *Disk) holdSyncs() error {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("preparing to hold syncs: %w", err)
	}
	// A held call must sleep through signals, as a real sync does, or Go's preemption would start its delay anew.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	program := unix.SockFprog{Len: uint16(len(syncFilter)), Filter: &syncFilter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags,
		uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("slow_disk and power_loss need a seccomp listener, from Linux 5.19 on: %w", errno)
	}
	go d.serve(int(listener))
	return nil
}

func (d *Disk) serve(listener int) {
	var held sync.WaitGroup
	for {
		waiting := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(waiting, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || waiting[0].Revents&unix.POLLHUP != 0 {
			break
		}
		var n notice
		if ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) {
			held.Go(func() { d.release(listener, n) })
		}
	}
	held.Wait()
	_ = unix.Close(listener)
}

// release lets one sync go ahead. Each step fails only if the caller was killed meanwhile, and then it synced nothing.
func (d *Disk) release(listener int, n notice) {
	time.Sleep(time.Duration(d.delay.Load()))
	if ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&n.id)) {
		_ = d.noteSynced(fmt.Sprintf("/proc/%d/fd/%d", n.thread, n.args[0]))
	}
	ahead := verdict{id: n.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&ahead))
}

func ioctl(fd int, request uintptr, arg unsafe.Pointer) (ok bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(arg)); errno != unix.EINTR {
			return errno == 0
		}
	}
}

func identify(path string) (fileID, error) {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		return fileID{}, fmt.Errorf("identifying %s: %w", path, err)
	}
	return fileID{stat.Ino, stat.Btime.Sec*int64(time.Second) + int64(stat.Btime.Nsec)}, nil
}
