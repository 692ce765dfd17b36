// Package knownbug marks a test as expected to fail.
//
// Such a test runs the real case, and reports the broken promise to its Bug in
// place of its testing.T. Any other failure still fails the test.
package knownbug

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// A Bug is an open bug, as one test shows it.
type Bug struct {
	t     testing.TB
	title string
	shown atomic.Bool
}

// Expect marks t as showing the bug with this title in docs/known-issues.md or docs/limits.md.
// The test fails if the bug does not show, so that a fix must take the mark away.
func Expect(t testing.TB, title string) *Bug {
	b := &Bug{t: t, title: title}
	t.Cleanup(func() {
		if !b.shown.Load() && !t.Failed() && !t.Skipped() {
			t.Errorf("the known bug %q did not show; if it is fixed, take it out of this test and the known issues", title)
		}
	})
	return b
}

// ExpectByChance is Expect for a bug that shows only in some runs, or on some machines.
// The test passes whether or not the bug shows, so it must set a bound that a regression would break: see [Bug.Measure].
func ExpectByChance(t testing.TB, title string) *Bug {
	b := &Bug{t: t, title: title}
	t.Cleanup(func() {
		if !b.shown.Load() {
			t.Logf("known bug %q did not show this time", title)
		}
	})
	return b
}

// Errorf reports the broken promise. The test goes on.
func (b *Bug) Errorf(format string, args ...any) {
	b.t.Helper()
	b.shown.Store(true)
	b.t.Logf("known bug %q shows: %s", b.title, fmt.Sprintf(format, args...))
}

// Measure judges a figure of which less is better. The bug shows if the figure is over what is promised.
// The test fails if it is over the bound, which lies above all that the bug is known to cause.
// The figure is always logged, so that runs of the suite show how near the bound it comes.
func (b *Bug) Measure(what string, got, promised, bound float64) {
	b.t.Helper()
	text := fmt.Sprintf("%s: %.5g, where %g is promised and %g is the bound", what, got, promised, bound)
	switch {
	case got <= promised:
		b.t.Logf("known bug %q: %s", b.title, text)
	case got <= bound:
		b.Errorf("%s", text)
	default:
		b.t.Errorf("this is worse than the known bug %q: %s", b.title, text)
	}
}
