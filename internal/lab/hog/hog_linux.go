// Package hog takes CPU time from other processes, as the lab's faults `starve` and `steal` do. A hog is a process of the
// calling binary with one thread on each of some cores. Each thread spins at the times that a [Load] gives, at the highest
// real-time priority, so no priority that a server takes for itself can preempt it.
package hog

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/lab/proc"
)

const (
	// variable tells a process that it was started as a hog, and holds its job.
	variable = "KITELAB_HOG"
	// maxShare is the most that Linux lets real-time threads take by default: it keeps 50 ms of each second for others.
	maxShare = 0.95
)

type job struct {
	Cores []int
	Load  Load
}

// Check reports why a hog could not take this share of a core, or nil if it can.
func Check(share float64) (err error) {
	proc.OnThread(func() { err = realTime() })
	if err != nil {
		return fmt.Errorf("real-time scheduling was refused (%w): run as root with CAP_SYS_NICE, or with `ulimit -r 99`", err)
	}
	var runtime, of float64
	if scan("sched_rt_runtime_us", &runtime) && scan("sched_rt_period_us", &of) && runtime >= 0 && runtime/of < min(share, maxShare) {
		return fmt.Errorf("the kernel throttles real-time threads at %.2f of a core: raise kernel.sched_rt_runtime_us", runtime/of)
	}
	if share > maxShare {
		slog.Warn("the kernel may keep 5% of a core for a starved node", "share", share)
	}
	return nil
}

func scan(setting string, value *float64) bool {
	text, _ := os.ReadFile("/proc/sys/kernel/" + setting) // a setting that can't be read does not scan
	_, err := fmt.Sscan(string(text), value)
	return err == nil
}

func realTime() error {
	return unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 99, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
}

// Start starts a hog that puts a load on each core, and returns once it does. The hog runs until it
// is killed or the caller dies. The calling binary must begin with Assist.
func Start(cores []int, load Load) (*proc.Process, error) {
	self, err1 := os.Executable()
	order, err2 := json.Marshal(job{cores, load})
	complaints, out, err3 := os.Pipe()
	if err := errors.Join(err1, err2, err3); err != nil {
		return nil, err
	}
	defer complaints.Close()

	cmd := exec.Command(self, "hog") // the argument is for whoever lists processes
	// Go must never deschedule a spinning thread, because the node would run in its place.
	cmd.Env = append(os.Environ(), variable+"="+string(order),
		"GODEBUG=asyncpreemptoff=1", "GOGC=off", fmt.Sprint("GOMAXPROCS=", len(cores)+1))
	cmd.Stdout, cmd.SysProcAttr = out, proc.Mortal()
	hog, err := proc.Start(cmd)
	out.Close()
	if err != nil {
		return nil, err
	}
	if complaint, _ := io.ReadAll(complaints); string(complaint) != ready {
		hog.Kill()
		return nil, fmt.Errorf("starving cores %v: %s", cores, complaint)
	}
	return hog, nil
}

// ready is all that a hog prints if nothing fails.
const ready = "ready"

// Assist never returns in a process that Start started. In any other it returns at once.
func Assist() {
	var j job
	if json.Unmarshal([]byte(os.Getenv(variable)), &j) != nil {
		return
	}
	// All threads are in place before any spins: a spinning thread would not yield to the Go runtime's setup of the next.
	placed, begin := make(chan error), make(chan struct{})
	var start int64
	for _, core := range j.Cores {
		times := j.Load.on(core)
		go func() {
			runtime.LockOSThread()
			placed <- errors.Join(realTime(), proc.PinThread([]int{core}))
			<-begin
			spin(times, start)
		}()
		if err := <-placed; err != nil {
			fmt.Print(err)
			os.Exit(1)
		}
	}
	fmt.Print(ready)
	os.Stdout.Close()
	start = monotonic()
	close(begin)
	select {}
}

// spin keeps the core at the times of its schedule, for ever. It makes only raw system calls, which give the Go scheduler
// no point at which to take the thread away.
func spin(s schedule, start int64) {
	for from, until := s.next(start); ; from, until = s.next(until) {
		for t := unix.NsecToTimespec(from); monotonic() < from; {
			_, _, _ = syscall.RawSyscall6(unix.SYS_CLOCK_NANOSLEEP, unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&t)), 0, 0, 0)
		}
		for now := from; now < until; {
			now = monotonic()
		}
	}
}

func monotonic() int64 {
	var t unix.Timespec
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&t)), 0)
	return t.Nano()
}
