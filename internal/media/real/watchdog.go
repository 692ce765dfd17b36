package real

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"
)

const (
	// stepLimit is how long one frame may take before we call it a hang. It allows
	// for a busy core, and a viewer's buffer still hides it. A whole job may take jobSteps times as long.
	stepLimit = time.Second
	jobSteps  = 4
	// starvedLimit bounds a job whose codec is waiting for a core or for the disk.
	starvedLimit = 30 * time.Second
	// cpuTick is the unit of the CPU times in /proc.
	cpuTick = 10 * time.Millisecond
)

// A watchdog kills a codec that hangs in a job. One that is only starved is given more time: its
// successor would be no faster and have more to decode, and an honest camera would get the blame.
type watchdog struct {
	process  *os.Process
	began    time.Time
	startCPU time.Duration

	mu      sync.Mutex
	timer   *time.Timer
	due     time.Time
	looked  time.Time     // when cpu was read
	cpu     time.Duration // the codec's
	stopped bool
}

func watch(process *os.Process) *watchdog {
	w := &watchdog{process: process, began: time.Now()}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.startCPU = cpuOf(process.Pid)
	w.looked, w.cpu, w.due, w.timer = w.began, w.startCPU, w.began.Add(stepLimit), time.AfterFunc(stepLimit, w.expire)
	return w
}

// progress notes that the codec has finished a step.
func (w *watchdog) progress() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if left := jobSteps*stepLimit - time.Since(w.began); left > 0 {
		w.allow(min(stepLimit, left))
	}
}

func (w *watchdog) allow(d time.Duration) {
	w.due = time.Now().Add(d)
	w.timer.Reset(d)
}

func (w *watchdog) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopped = true
	w.timer.Stop()
}

func (w *watchdog) expire() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stopped {
		return
	}
	now, cpu := time.Now(), cpuOf(w.process.Pid)
	// A timer that is this late shows that we were paused or starved ourselves, and may not have read the replies.
	starved := now.Sub(w.due) > stepLimit/4 || 2*(cpu-w.cpu) < now.Sub(w.looked) && waitsToRun(w.process.Pid)
	if !starved || cpu-w.startCPU > jobSteps*stepLimit || now.Sub(w.began) > starvedLimit {
		_ = w.process.Kill()
		return
	}
	w.looked, w.cpu = now, cpu
	w.allow(stepLimit)
}

// statFields returns the fields of a process's or a thread's stat file, from its state on. There are none without /proc.
func statFields(path string) [][]byte {
	stat, _ := os.ReadFile(path)
	return bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
}

// cpuOf returns the CPU time that a process has used.
func cpuOf(pid int) (used time.Duration) {
	const user, system = 11, 12
	if fields := statFields(fmt.Sprintf("/proc/%d/stat", pid)); len(fields) > system {
		for _, field := range fields[user : system+1] {
			ticks, _ := strconv.Atoi(string(field))
			used += time.Duration(ticks) * cpuTick
		}
	}
	return used
}

// waitsToRun reports whether any thread of a process wants a core, or waits for the disk.
func waitsToRun(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		if fields := statFields(path); len(fields) > 0 && bytes.ContainsAny(fields[0], "RD") {
			return true
		}
	}
	return false
}
