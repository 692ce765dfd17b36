package lab

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
)

// progressEvery is how often a run says how it stands.
const progressEvery = 5 * time.Second

// A reading is what each role, and the lab, had cost at one time.
type reading struct {
	at    record.Time
	usage map[string]proc.Usage
}

// cores returns how many a role used between an earlier reading and this one.
func (r reading) cores(role string, since reading) float64 {
	return float64(r.usage[role].CPU-since.usage[role].CPU) / float64(max(1, r.at-since.at))
}

// meter reads the cost of the servers and of the crew every second, and prints the run's progress. It returns the
// cost of the judged time once that is over.
func meter(crew *crew, servers func() map[string]proc.Usage) map[string]record.Usage {
	read := func() reading {
		r := reading{crew.clock.Now(), servers()}
		r.usage["lab"] = crew.usage()
		return r
	}
	var judged []reading
	shown := read()
	for at := shown.at.Truncate(time.Second); crew.clock.Reach(crew.ctx, at); at = min(at+time.Second, crew.clock.Duration) {
		r := read()
		if at >= 0 {
			judged = append(judged, r)
		}
		if at%progressEvery == 0 && r.at-shown.at >= progressEvery/2 {
			printProgress(crew, r, shown)
			shown = r
		}
		if at == crew.clock.Duration {
			return summarize(judged)
		}
	}
	return nil
}

func printProgress(crew *crew, now, before reading) {
	p := crew.progress()
	var line strings.Builder
	fmt.Fprintf(&line, "%4.0fs %5d rooms %6d speakers %6d viewers %6d changes", now.at.Seconds(), p.Rooms, p.Speakers, p.Viewers, p.Changes)
	if p.Refused > 0 {
		fmt.Fprintf(&line, " %d refused", p.Refused)
	}
	if now.at < time.Second && p.Late > 0 {
		fmt.Fprintf(&line, " %.2f%% sent late", 100*float64(p.Late)/float64(p.Sent))
	}
	line.WriteString("   cores:")
	for _, role := range slices.Sorted(maps.Keys(now.usage)) {
		fmt.Fprintf(&line, " %s %.2f", role, now.cores(role, before))
	}
	fmt.Fprintln(os.Stderr, line.String())
}

func summarize(readings []reading) map[string]record.Usage {
	summary := map[string]record.Usage{}
	first, last := readings[0], readings[len(readings)-1]
	for role := range last.usage {
		usage := record.Usage{Cores: last.cores(role, first)}
		for i, r := range readings[1:] {
			usage.PerSecond = append(usage.PerSecond, r.cores(role, readings[i]))
			usage.RSSMB = max(usage.RSSMB, float64(r.usage[role].RSS)/(1<<20))
		}
		summary[role] = usage
	}
	return summary
}

// meterSteal fills in the host's steal on each set of cores, for every second from now to the end of the judged time.
func meterSteal(ctx context.Context, clock record.Clock, sets []record.Steal, read func() proc.Steal) []record.Steal {
	from := clock.Now().Round(time.Second)
	before, readAt := read(), clock.Now()
	for at := from; at < clock.Duration && clock.Reach(ctx, min(at+time.Second, clock.Duration)); at += time.Second {
		steal, now := read(), clock.Now()
		for i := range sets {
			// A reading that is late covers more than a second.
			share := float64(steal.Mean(sets[i].Cores, before)) / float64(max(time.Second, now-readAt))
			sets[i].From, sets[i].PerSecond = from, append(sets[i].PerSecond, share)
		}
		before, readAt = steal, now
	}
	return sets
}

// gauge reads what the nodes hold, all through the judged time.
func gauge(crew *crew, c *cluster.Cluster) map[string][]float64 {
	const readings = 120
	series := map[string][]float64{}
	for i := range time.Duration(readings) {
		if !crew.clock.Reach(crew.ctx, crew.clock.Duration*i/readings) {
			break
		}
		for name, value := range c.Gauges(crew.ctx) {
			series[name] = append(series[name], value)
		}
	}
	return series
}
