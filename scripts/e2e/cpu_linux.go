package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// sampleCPU follows a process and its descendants until total is called, which returns the CPU time that they have used.
// The kernel's own sum lacks the processes that nobody has waited for, such as those of a browser that was killed.
func sampleCPU(root int) (total func() time.Duration) {
	stop, sum := make(chan struct{}), make(chan float64)
	go func() {
		seconds := map[int]float64{} // by process
		for {
			select {
			case <-time.After(time.Second):
				readCPU(root, seconds)
			case <-stop:
				var all float64
				for _, used := range seconds {
					all += used
				}
				sum <- all
				return
			}
		}
	}()
	return func() time.Duration {
		close(stop)
		return time.Duration(<-sum * float64(time.Second))
	}
}

// readCPU notes the CPU time of a process and of its descendants. Any of them may end meanwhile, so no error matters.
func readCPU(pid int, seconds map[int]float64) {
	if process, err := procfs.NewProc(pid); err == nil {
		if stat, err := process.Stat(); err == nil {
			seconds[pid] = stat.CPUTime()
		}
	}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child)
			readCPU(pid, seconds)
		}
	}
}
