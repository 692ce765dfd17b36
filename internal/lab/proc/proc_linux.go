package proc

import (
	"fmt"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// OnThread runs f on a thread that nothing else has, and that is thrown away afterwards with whatever f did to it.
func OnThread(f func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() != unix.Getpid() {
			f()
			return
		}
		// The first thread can't be thrown away. Holding it makes the next attempt land elsewhere.
		defer runtime.UnlockOSThread()
		OnThread(f)
	}()
	<-done
}

// Mortal returns the attributes of a child that the kernel kills when its parent dies. They are for one that could
// not notice that death by itself.
func Mortal() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// Cores lists the cores that the calling process may use.
func Cores() ([]int, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("asking which cores we may use: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// PinThread confines the calling thread, and so the children that it starts, to cores. No cores are no confinement.
func PinThread(cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("pinning to cores %v: %w", cores, err)
	}
	return nil
}

// FavourThread lets the calling thread, and so the children that it starts, go before others on a busy core. That
// takes a privilege; without it nothing changes, which is no error.
func FavourThread() error {
	const nice = -10 // nine times the weight of an ordinary thread
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nice)
	return nil
}
