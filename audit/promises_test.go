package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestEveryPromiseHasARow(t *testing.T) {
	list, err := os.ReadFile("PROMISES.md")
	if err != nil {
		t.Fatal(err)
	}
	count := strings.Count(string(list), "\n- **P")
	if count != len(promises) || !strings.Contains(string(list), fmt.Sprintf("**P%d.**", count)) {
		t.Errorf("PROMISES.md has %d entries, and the table %d rows", count, len(promises))
	}
}

func TestEvidenceNamesChecksAndRunsThatExist(t *testing.T) {
	*previous, *rollFrom = "any", "any"
	var source strings.Builder
	files, _ := filepath.Glob("*.go")
	for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasPrefix(file, "promises") }) {
		content, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		source.Write(content)
	}
	for _, p := range promises {
		for _, pattern := range strings.Fields(p.evidence) {
			check, runs, narrowed := strings.Cut(pattern, "@")
			if _, err := choose(runs); narrowed && err != nil || check != "*" && !strings.Contains(source.String(), `"`+check+`"`) {
				t.Errorf("%s rests on %s, which never counts", p.title, pattern)
			}
		}
	}
}

func TestAPromiseHoldsOnlyOnEvidence(t *testing.T) {
	kept, missed := &result{Checked: 1}, &result{Checked: 1, Broken: []string{"no"}}
	for name, c := range map[string]struct {
		run, check string
		result     *result
		outcome    outcome
		want       string
	}{
		"a check that passed":            {"power", "saved", kept, outcome{}, "held"},
		"a check that saw nothing":       {"power", "saved", &result{}, outcome{}, "not checked"},
		"another run's check":            {"rot", "saved", missed, outcome{}, "not checked"},
		"a run that did not finish":      {"power", "saved", kept, outcome{Failure: "no"}, "not checked"},
		"a loss on a starved machine":    {"power", "saved", missed, outcome{Lag: second}, "**broken**"},
		"a stall":                        {"rot", "hold", missed, outcome{}, "**broken**"},
		"a stall on a starved machine":   {"rot", "hold", missed, outcome{Lag: second}, "not checked"},
		"a loss in a run that then died": {"power", "saved", missed, outcome{Failure: "no"}, "**broken**"},
	} {
		c.outcome.Results = map[string]*result{c.check: c.result}
		if got, _ := (promise{evidence: "saved@power hold"}).judge([]*run{{c.run, c.outcome}}); got != c.want {
			t.Errorf("%s: the promise is %s, want %s", name, got, c.want)
		}
	}
}

func TestAnUntrueClaimFailsTheRun(t *testing.T) {
	for got, fails := range map[bool]bool{true: false, false: true} {
		c := &cell{rec: &record{Drill: "any", Settled: map[string]*result{}}}
		c.claim("any", "it is so", true, got)
		if err := judge(c.rec).report(false); (err != nil) != fails {
			t.Errorf("a claim that is %v gives %v", got, err)
		}
	}
}
