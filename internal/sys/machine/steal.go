package machine

import (
	"fmt"
	"os"
)

// A StealMeter measures the share of a virtual machine's cores that its host takes. The zero value is ready.
type StealMeter struct{ stolen, all uint64 }

// Read returns the share since the last call. It is zero the first time, and where the system does not tell.
func (m *StealMeter) Read() float64 {
	stat, _ := os.ReadFile("/proc/stat")
	return m.take(string(stat))
}

func (m *StealMeter) take(stat string) float64 {
	var user, nice, system, idle, iowait, irq, softirq, stolen uint64
	_, _ = fmt.Sscan(stat, new(string), &user, &nice, &system, &idle, &iowait, &irq, &softirq, &stolen) // What is missing is zero.
	before := *m
	*m = StealMeter{stolen, user + nice + system + idle + iowait + irq + softirq + stolen}
	if before.all == 0 || m.all <= before.all || m.stolen < before.stolen {
		return 0
	}
	return float64(m.stolen-before.stolen) / float64(m.all-before.all)
}
