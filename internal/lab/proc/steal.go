package proc

import (
	"time"

	"github.com/prometheus/procfs"
)

// Steal holds, for each core by number, how long the host of this virtual machine has kept it from running.
type Steal map[int]time.Duration

// ReadSteal returns the steal since the machine started. It is empty where there is no /proc.
func ReadSteal() Steal {
	steal := Steal{}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat() // a file that can't be read has no cores
		for core, times := range stat.CPU {
			steal[int(core)] = time.Duration(times.Steal * float64(time.Second))
		}
	}
	return steal
}

// Mean returns the mean steal of some cores since an earlier reading.
func (s Steal) Mean(cores []int, since Steal) (total time.Duration) {
	for _, core := range cores {
		total += s[core] - since[core]
	}
	return total / time.Duration(max(1, len(cores)))
}
