package e2e

import (
	"os"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/hog"
	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/stolen"
)

// This file holds a test's lateness against what the host of a virtual machine has stolen from its cores.

var hostSteal *stolen.Log

func TestMain(m *testing.M) {
	hog.Assist()
	hostSteal = stolen.Watch()
	os.Exit(m.Run())
}

// stolenBetween returns the time that the host has taken from the test between two moments, or just before. On a quiet host that is zero.
func stolenBetween(from, to time.Time) time.Duration { return hostSteal.Between(from, to) }

func stolenSince(began time.Time) time.Duration { return stolenBetween(began, time.Now()) }

func lateByTheHost(t *testing.T) *knownbug.Bug {
	return knownbug.ExpectByChance(t, "A host that steals over a quarter of the CPU makes media late by as much as it takes")
}

// inTime reports whether a length of time, which built up between two moments, is within its limit.
// It is also true, and shows the known bug, if the host has meanwhile stolen at least the excess.
func inTime(t *testing.T, from, to time.Time, got, limit time.Duration) bool {
	t.Helper()
	if got <= limit {
		return true
	}
	taken := stolenBetween(from, to)
	if got-limit > taken {
		t.Logf("%v is over the limit of %v, and the host stole %v", got, limit, taken)
		return false
	}
	lateByTheHost(t).Errorf("%v is over the limit of %v, and the host stole %v", got, limit, taken)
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
	p.until("showing.Played > %f", eval[float64](p.browser, "return showing.Played")+2)
	hold, behind := stop()
	taken += float64(stolenSince(began).Milliseconds())
	bug.Measure("the playlist's longest hold, in ms", float64(hold.Milliseconds()), 3000, 3000+taken)
	bug.Measure("the most that the playlist was behind, in ms", float64(behind.Milliseconds()), 4000, 4000+taken)
	s := eval[showing](p.browser, "return showing")
	if bug.Measure("the most that the player was behind, in ms", s.MostBehindMS, 4000, 4000+taken); s.Backward > 0 || len(s.Errors) > 0 {
		t.Errorf("the player went backward or gave up: %+v", s)
	}
}
