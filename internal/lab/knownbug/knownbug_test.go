package knownbug

import (
	"io/fs"
	"math"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

var project = os.DirFS("../../..")

// titles returns, in order and once each, what a pattern's group matches in some files of the project.
func titles(t *testing.T, pattern string, paths ...string) []string {
	var all []byte
	for _, path := range paths {
		text, err := fs.ReadFile(project, path)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, text...)
	}
	var found []string
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(all), -1) {
		found = append(found, match[1])
	}
	return slices.Compact(slices.Sorted(slices.Values(found)))
}

func TestEveryKnownIssueHasATestAndADescription(t *testing.T) {
	var tests []string
	for _, folder := range []string{"e2e", "internal", "player"} {
		_ = fs.WalkDir(project, folder, func(path string, _ fs.DirEntry, err error) error { // A file that is missed shows below.
			if strings.HasSuffix(path, "_test.go") {
				tests = append(tests, path)
			}
			return err
		})
	}
	described := titles(t, `(?m)^### (.+)`, "docs/known-issues.md", "docs/limits.md")
	if diff := cmp.Diff(described, titles(t, `knownbug\.Expect\w*\(\w+, "(.+?)"\)`, tests...)); diff != "" {
		t.Errorf("-in the docs +in tests:\n%s", diff)
	}
}

// A recorder is a test whose failures and clean-ups another test looks at.
type recorder struct {
	testing.TB
	failed  bool
	cleanup func()
}

func (r *recorder) Cleanup(f func())      { r.cleanup = f }
func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestATestFailsOnceItsBugIsGone(t *testing.T) {
	for _, shows := range []bool{true, false} {
		r := &recorder{TB: t}
		if bug := Expect(r, "a bug"); shows {
			bug.Errorf("here it is")
		}
		if r.cleanup(); r.failed == shows {
			t.Errorf("the bug shows: %v; the test fails: %v", shows, r.failed)
		}
	}
}

func TestAFigureShowsTheBugUpToItsBoundAndFailsTheTestBeyond(t *testing.T) {
	for got, want := range map[float64]struct{ shows, fails bool }{
		400: {}, 401: {shows: true}, 700: {shows: true}, 701: {fails: true}, math.Inf(1): {fails: true}, math.NaN(): {fails: true},
	} {
		r := &recorder{TB: t}
		bug := ExpectByChance(r, "a bug")
		bug.Measure("the delay", got, 400, 700)
		if r.cleanup(); bug.shown.Load() != want.shows || r.failed != want.fails {
			t.Errorf("at %v the bug shows: %v; the test fails: %v", got, bug.shown.Load(), r.failed)
		}
	}
}
