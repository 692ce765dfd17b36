package main

import (
	"path"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// This compiles only the package that each bug is planted in. `make mutants` runs them.
func TestEveryMutantStillAppliesAndCompiles(t *testing.T) {
	for _, m := range mutants {
		if err := m.build(t.Context(), "..", t.TempDir(), "build", "./"+path.Dir(m.file)); err != nil {
			t.Error(err)
		}
		if _, err := scenario.Load("../scenarios/extra/" + m.scenario); err != nil || !slices.Contains(report.Promises, m.breaks) {
			t.Errorf("%s needs a scenario and a promise to break: %v", m.name, err)
		}
	}
}

func TestEveryMutantOfTheLogStillAppliesAndCompiles(t *testing.T) {
	for _, m := range logMutants {
		if err := m.build(t.Context(), "..", t.TempDir(), "build", "./"+path.Dir(m.file)); err != nil {
			t.Error(err)
		}
	}
}

func TestAMutantThatNoLongerFitsIsAnError(t *testing.T) {
	gone, broken := mutants[0], mutants[0]
	gone.old, broken.new = "code that was rewritten", "not Go"
	for _, m := range []mutant{gone, broken} {
		if m.build(t.Context(), "..", t.TempDir(), "build", "./"+path.Dir(m.file)) == nil {
			t.Errorf("%q was replaced with %q", m.old, m.new)
		}
	}
}
