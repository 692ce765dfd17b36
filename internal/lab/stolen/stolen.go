// Package stolen tells a test how much time the host of a virtual machine has taken from its cores, and when.
// No program keeps time while it has no CPU, so a test accepts that much lateness as a known bug, and no more.
package stolen

import (
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

const (
	// Most bounds the lateness that is put down to steal, however long that lasts.
	Most = 8 * time.Second
	// reach is how long steal can go on causing lateness after it has ended, as in the lab's verdict.
	reach = 5 * time.Second
)

// A Log has a reading of the steal for about every second. It is safe for concurrent use.
type Log struct {
	mu       sync.Mutex
	readings []reading
}

type reading struct {
	at    time.Time
	steal proc.Steal
}

func read() reading { return reading{time.Now(), proc.ReadSteal()} }

// Watch starts a log, which grows until the process ends.
func Watch() *Log {
	l := &Log{readings: []reading{read()}}
	go func() {
		for range time.Tick(time.Second) {
			l.mu.Lock()
			l.readings = append(l.readings, read())
			l.mu.Unlock()
		}
	}()
	return l
}

// Between returns the time that the host has cost this process's cores between two moments, or just before, up to [Most].
// On a quiet host that is zero.
func (l *Log) Between(from, to time.Time) time.Duration {
	cores, _ := proc.Cores() // A system that cannot name them reports no steal either.
	l.mu.Lock()
	readings := append(slices.Clone(l.readings), read())
	l.mu.Unlock()
	return min(sum(readings, cores, from.Add(-reach), to), Most)
}

// sum returns how long the host held up the worst hit of some cores, in the seconds that overlap a span of time.
// It counts only the seconds in which the host took more of those cores than servers must tolerate. In each it counts how far
// a program that leaves just that slack falls behind: nothing at a steal of 25%, 0.6 s at 70%, and the whole second at 100%.
func sum(readings []reading, cores []int, from, to time.Time) (stolen time.Duration) {
	for i, r := range readings[1:] {
		before := readings[i]
		slack := time.Duration(scenario.Slack * float64(max(time.Second, r.at.Sub(before.at))))
		if r.at.Before(from) || before.at.After(to) || r.steal.Mean(cores, before.steal) <= slack {
			continue
		}
		var worst time.Duration
		for _, core := range cores {
			worst = max(worst, r.steal[core]-before.steal[core])
		}
		stolen += time.Duration(float64(worst-slack) / (1 - scenario.Slack))
	}
	return stolen
}
