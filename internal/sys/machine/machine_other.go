//go:build !linux

package machine

import (
	"net"
	"os"
	"runtime"
)

func id() string {
	name, _ := os.Hostname() // Without a name, the node counts as alone on its machine.
	return name
}

// affinity returns all CPUs, since a process here may run on any.
func affinity() CPUSet {
	cpus := make([]int, runtime.NumCPU())
	for i := range cpus {
		cpus[i] = i
	}
	return NewCPUSet(cpus...)
}

func quota() (cores float64, cgroup uint64) { return 0, 0 }

// Memory returns how many bytes the machine is taken to have.
func Memory() int64 { return usualMemory }

func linkSpeed(*net.Interface) float64 { return 0 }
