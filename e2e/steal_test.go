package e2e

import (
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/hog"
	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// This file measures what the host of a virtual machine steals from a test's cores. No program keeps time while it has no CPU,
// so the lateness that steal causes is a known bug. It is accepted only up to the time that the host is measured to have taken.

// stealReach is how long steal can go on causing lateness after it has ended, as in the lab's verdict.
const stealReach = 5 * time.Second

var hostSteal stealLog

func TestMain(m *testing.M) {
	hog.Assist()
	go func() {
		for ; ; time.Sleep(time.Second) {
			hostSteal.add(readSteal())
		}
	}()
	os.Exit(m.Run())
}

// A stealLog has a reading for about every second.
type stealLog struct {
	mu       sync.Mutex
	readings []stealReading
}

type stealReading struct {
	at    time.Time
	steal proc.Steal
}

func readSteal() stealReading { return stealReading{time.Now(), proc.ReadSteal()} }

func (l *stealLog) add(r stealReading) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.readings = append(l.readings, r)
}

// between returns how long the host held up the worst hit of some cores, in the seconds that overlap a span of time.
// It counts only the seconds in which the host took more of those cores than servers must tolerate.
func (l *stealLog) between(from, to time.Time, now stealReading, cores []int) (stolen time.Duration) {
	l.mu.Lock()
	readings := append(slices.Clone(l.readings), now)
	l.mu.Unlock()
	for i, r := range readings[1:] {
		before := readings[i]
		share := r.steal.Mean(cores, before.steal).Seconds() / max(time.Second, r.at.Sub(before.at)).Seconds()
		if r.at.Before(from) || before.at.After(to) || share <= scenario.Slack {
			continue
		}
		var worst time.Duration
		for _, core := range cores {
			worst = max(worst, r.steal[core]-before.steal[core])
		}
		stolen += worst
	}
	return stolen
}

// stolenBetween returns the time that the host has taken from the test between two moments, or just before. On a quiet host that is zero.
func stolenBetween(from, to time.Time) time.Duration {
	cores, _ := proc.Cores() // A system that cannot name them reports no steal either.
	return hostSteal.between(from.Add(-stealReach), to, readSteal(), cores)
}

func stolenSince(began time.Time) time.Duration { return stolenBetween(began, time.Now()) }

func lateByTheHost(t *testing.T) *knownbug.Bug {
	return knownbug.ExpectByChance(t, "A host that steals over a quarter of the CPU makes media late by as much as it takes")
}

// inTime reports whether a length of time, which the test has measured since a moment, is within its limit.
// It is also true, and shows the known bug, if the host has meanwhile stolen at least the excess.
func inTime(t *testing.T, began time.Time, got, limit time.Duration) bool {
	t.Helper()
	if got <= limit {
		return true
	}
	stolen := stolenSince(began)
	if got-limit > stolen {
		t.Logf("%v is over the limit of %v, and the host stole %v", got, limit, stolen)
		return false
	}
	lateByTheHost(t).Errorf("%v is over the limit of %v, and the host stole %v", got, limit, stolen)
	return true
}

// Chromium's clock for playing media slows down while it lacks CPU, and hls.js with its defaults never makes that up.
//
//e2e:cores 2
func TestAStockPlayerStaysUnderFourSecondsBehindThoughItsHostSteals(t *testing.T) {
	const share, spell = 0.7, 5 * time.Second
	if err := hog.Check(share); err != nil {
		t.Skip(err)
	}
	bug, began, c := lateByTheHost(t), time.Now(), startOpenCell(t)
	p := c.watch(c.demo)
	p.watchFor(time.Second)

	stop, struck := watchPlaylist(&manualCell{cell: c}, c.demo), time.Now()
	thief := must(hog.Start(must(proc.Cores()), hog.Load{Share: share, Bursty: true, Together: true, Longest: 90 * time.Millisecond}))
	time.Sleep(spell)
	thief.Kill()
	taken := share * float64(time.Since(struck).Milliseconds())
	s := p.watchFor(2 * time.Second)
	hold, behind := stop()
	t.Logf("the playlist held for up to %v, and was up to %v behind", hold, behind)
	bug.Measure("the most that it was behind, in ms", s.MostBehindMS, 4000, 4000+taken+float64(stolenSince(began).Milliseconds()))
}

//e2e:shared 1
func TestStealCountsOnlyInSecondsThatLoseOverAQuarterOfTheTestsCores(t *testing.T) {
	const ms = time.Millisecond
	var log stealLog
	began, total := time.Now(), [3]time.Duration{}
	read := func(second int, more ...time.Duration) stealReading {
		steal := proc.Steal{}
		for core := range total {
			total[core] += more[core]
			steal[core] = total[core]
		}
		return stealReading{began.Add(time.Duration(second) * time.Second), steal}
	}
	log.add(read(0, time.Hour, time.Hour, 0))
	log.add(read(1, 700*ms, 600*ms, 0))
	log.add(read(2, 250*ms, 250*ms, 900*ms))
	log.add(read(3, 400*ms, 0, 0))
	last := read(4, 200*ms, 400*ms, 0)
	for span, want := range map[[2]time.Duration]time.Duration{
		{0, 4000 * ms}: 1100 * ms, {0, 500 * ms}: 700 * ms, {1500 * ms, 2500 * ms}: 0, {1500 * ms, 4000 * ms}: 400 * ms,
	} {
		if got := log.between(began.Add(span[0]), began.Add(span[1]), last, []int{0, 1}); got != want {
			t.Errorf("in %v, %v count as stolen, want %v", span, got, want)
		}
	}
}
