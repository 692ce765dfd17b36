package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/hog"
)

const (
	// A spell of steal lasts stealSpell. The calm before each lasts up to longestCalm.
	stealSpell, longestCalm = 4 * time.Second, 12 * time.Second
	// longestHoldup is the longest time for which the hosts that we have met held a core up at a stretch.
	longestHoldup = 90 * time.Millisecond
	// statTick is the unit of the times in /proc/stat.
	statTick = 10 * time.Millisecond
)

// A thief imitates the host of a virtual machine, which takes a share of some cores in short bursts, for seconds on end.
// The kernel does not count that as steal, so the thief keeps a copy of /proc/stat that does, and the test sees the copy.
type thief struct {
	cpus   []string
	share  float64
	stat   *os.File
	stolen time.Duration // of each core
}

func newThief(cpus []string, share float64) (*thief, error) {
	if err := hog.Check(share); err != nil {
		return nil, err
	}
	stat, err := os.CreateTemp("", "stat")
	if err != nil {
		return nil, err
	}
	t := &thief{cpus: cpus, share: share, stat: stat}
	return t, t.publish()
}

// wrapper returns the command that runs another with the thief's /proc/stat.
func (t *thief) wrapper() []string {
	return []string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" /proc/stat && exec "$@"`, t.stat.Name()}
}

// steal takes the cores in spells until ctx ends, and then says when it did.
func (t *thief) steal(ctx context.Context) string {
	defer os.Remove(t.stat.Name())
	defer t.stat.Close()
	var cores []int
	for _, cpu := range t.cpus {
		core, _ := strconv.Atoi(cpu)
		cores = append(cores, core)
	}
	var spells []string
	for t.pass(ctx, rand.N(longestCalm), 0) {
		process, err := hog.Start(cores, hog.Load{Share: t.share, Bursty: true, Together: true, Longest: longestHoldup, Seed: rand.Uint64()})
		if err != nil {
			return err.Error()
		}
		spells = append(spells, time.Now().Format("15:04:05.0"))
		t.pass(ctx, stealSpell, t.share)
		process.Kill()
	}
	return fmt.Sprintf("%.0f%% of its cores were taken for %v from each of %v", 100*t.share, stealSpell, spells)
}

// pass keeps the copy up to date for some time, in which a share of the cores is taken. It reports whether ctx is still alive.
func (t *thief) pass(ctx context.Context, length time.Duration, share float64) bool {
	for began, before := time.Now(), t.stolen; ctx.Err() == nil && time.Since(began) < length; {
		time.Sleep(5 * statTick)
		t.stolen = before + time.Duration(share*float64(time.Since(began)))
		_ = t.publish() // It has worked before, and the next tick tries again.
	}
	return ctx.Err() == nil
}

func (t *thief) publish() error {
	stat, err := os.ReadFile("/proc/stat")
	if err == nil {
		_, err = t.stat.WriteAt([]byte(withSteal(string(stat), t.cpus, t.stolen)), 0)
	}
	return err
}

// withSteal returns the cores' lines of /proc/stat, with more steal on some cores. Its columns have a fixed width,
// so that each copy covers the last.
func withSteal(stat string, cpus []string, stolen time.Duration) string {
	const stealColumn = 8
	var text strings.Builder
	for line := range strings.Lines(stat) {
		fields := strings.Fields(line)
		cpu, ok := strings.CutPrefix(fields[0], "cpu")
		if !ok && fields[0] != "btime" {
			continue
		}
		text.WriteString(fields[0])
		for i := 1; i < len(fields); i++ {
			ticks, _ := strconv.Atoi(fields[i])
			if i == stealColumn && cpu == "" {
				ticks += len(cpus) * int(stolen/statTick)
			} else if i == stealColumn && slices.Contains(cpus, cpu) {
				ticks += int(stolen / statTick)
			}
			fmt.Fprintf(&text, " %12d", ticks)
		}
		text.WriteString("\n")
	}
	return text.String()
}
