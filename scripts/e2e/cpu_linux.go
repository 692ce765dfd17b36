package main

import (
	"context"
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
func readCPU(root int, seconds map[int]float64) {
	for _, pid := range append(descendants(root), root) {
		if process, err := procfs.NewProc(pid); err == nil {
			if stat, err := process.Stat(); err == nil {
				seconds[pid] = stat.CPUTime()
			}
		}
	}
}

func descendants(pid int) (pids []int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			pid, _ := strconv.Atoi(child)
			pids = append(append(pids, pid), descendants(pid)...)
		}
	}
	return pids
}

// watchLoad follows some cores and the network of a process until ctx ends. It then says what may have made that process late.
func watchLoad(ctx context.Context, pid int, cpus []string) string {
	first := readTimes(cpus)
	var busiest, mostStolen, drops float64
	for last := first; ; {
		select {
		case <-ctx.Done():
			busy, _ := readTimes(cpus).sharesSince(first)
			return fmt.Sprintf("its cores were %.0f%% busy, at worst %.0f%% busy and %.0f%% stolen for a second; %.0f datagrams met a full socket",
				100*busy, 100*busiest, 100*mostStolen, drops)
		case <-time.After(time.Second):
		}
		now := readTimes(cpus)
		busy, stolen := now.sharesSince(last)
		last, busiest, mostStolen = now, max(busiest, busy), max(mostStolen, stolen)
		if process, err := procfs.NewProc(pid); err == nil {
			if snmp, err := process.Snmp(); err == nil && snmp.Udp.RcvbufErrors != nil {
				drops = *snmp.Udp.RcvbufErrors
			}
		}
	}
}

// coreTimes are sums over some cores, in seconds.
type coreTimes struct{ idle, busy, stolen float64 }

// readTimes returns zeros if the kernel does not say.
func readTimes(cpus []string) (sum coreTimes) {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	for _, cpu := range cpus {
		number, _ := strconv.ParseInt(cpu, 10, 64)
		c := stat.CPU[number]
		sum = coreTimes{sum.idle + c.Idle + c.Iowait, sum.busy + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ, sum.stolen + c.Steal}
	}
	return sum
}

func (t coreTimes) sharesSince(before coreTimes) (busy, stolen float64) {
	busy, stolen = t.busy-before.busy, t.stolen-before.stolen
	all := busy + stolen + t.idle - before.idle
	return busy / all, stolen / all
}
