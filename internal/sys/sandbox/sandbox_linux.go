package sandbox

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"

	"github.com/elastic/go-seccomp-bpf"
	"golang.org/x/sys/unix"
)

// allowed are the system calls that Go's runtime and C's allocator and threads need. Each exists on
// both amd64 and arm64. Any other call fails with EPERM.
var allowed = []string{
	"read", "write", "close", "exit", "exit_group", "restart_syscall",
	"brk", "mmap", "mremap", "munmap", "mprotect", "madvise",
	"futex", "sched_yield", "sched_getaffinity", "set_robust_list", "rseq", "getpid", "gettid",
	"rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sigaltstack",
	"nanosleep", "clock_nanosleep", "clock_gettime", "getrusage", "getrandom",
	"epoll_create1", "epoll_ctl", "epoll_pwait", "eventfd2",
	"clone", "tgkill", // but see filters
}

// maxFiles leaves Go's runtime room for the descriptors of its timers.
const maxFiles = 16

func enter(extraMemory uint64) error {
	if err := errors.Join(closeInherited(), limitResources(extraMemory)); err != nil {
		return err
	}
	// no_new_privs is set on one thread, which must be the one that installs the filter. TSYNC copies both to the rest.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, policy := range filters() {
		if err := seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: policy}); err != nil {
			return err
		}
	}
	return nil
}

// filters returns policies to be stacked, of which the kernel obeys the strictest. Each rule on
// an argument has a filter to itself, because the library does not load the call's number again
// after it has compared an argument. The list of allowed calls is last, as it forbids more filters.
func filters() []seccomp.Policy {
	denyIf := func(name string, first seccomp.Operation, value uint64) seccomp.Policy {
		rule := seccomp.NameWithConditions{Name: name, Conditions: seccomp.ArgumentConditions{{Operation: first, Value: value}}}
		return seccomp.Policy{DefaultAction: seccomp.ActionAllow, Syscalls: []seccomp.SyscallGroup{
			{NamesWithCondtions: []seccomp.NameWithConditions{rule}, Action: seccomp.ActionErrno},
		}}
	}
	return []seccomp.Policy{
		denyIf("clone", seccomp.BitsNotSet, unix.CLONE_THREAD),  // threads, but no processes
		denyIf("tgkill", seccomp.NotEqual, uint64(os.Getpid())), // Go preempts its own threads with signals
		{DefaultAction: seccomp.ActionErrno, Syscalls: []seccomp.SyscallGroup{
			{Names: allowed, Action: seccomp.ActionAllow},
			// A filter cannot see the flags of clone3. The C library falls back to clone only on ENOSYS.
			{Names: []string{"clone3"}, Action: seccomp.ActionErrno | seccomp.Action(unix.ENOSYS)},
		}},
	}
}

// closeInherited closes what the parent's own parent left open, such as a secret that was passed as
// /dev/fd/3. Whatever this process has opened itself is marked close-on-exec, and nothing inherited is.
func closeInherited() error {
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0); fd > unix.Stderr && err == nil && flags&unix.FD_CLOEXEC == 0 {
			_ = unix.Close(fd) // Linux frees the descriptor even if this fails.
		}
	}
	return err
}

// limitResources bounds the address space, which unlike the data segment covers shared mappings too.
func limitResources(extraMemory uint64) error {
	statm, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return err
	}
	var pages uint64
	if _, err := fmt.Sscan(string(statm), &pages); err != nil {
		return fmt.Errorf("read /proc/self/statm: %w", err)
	}
	for resource, most := range map[int]uint64{
		unix.RLIMIT_AS: pages*uint64(os.Getpagesize()) + extraMemory, unix.RLIMIT_NOFILE: maxFiles, unix.RLIMIT_CORE: 0,
	} {
		var limit unix.Rlimit
		if err = unix.Getrlimit(resource, &limit); err == nil {
			most = min(most, limit.Cur)
			err = unix.Setrlimit(resource, &unix.Rlimit{Cur: most, Max: most})
		}
		if err != nil {
			return fmt.Errorf("lower resource limit %d: %w", resource, err)
		}
	}
	return nil
}
