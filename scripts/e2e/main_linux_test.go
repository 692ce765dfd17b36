package main

import (
	"errors"
	"slices"
	"testing"
)

func TestARunFailsOnOneFailureOrOnManyTestsThatCouldNotJudgeTime(t *testing.T) {
	late := slices.Repeat([]result{{output: "lab_test.go:86: this machine is too busy to judge any delay:\n--- SKIP"}}, 6)
	for name, c := range map[string]struct {
		results []result
		fails   bool
	}{
		"a pass and five late": {append([]result{{}}, late[:5]...), false},
		"six late":             {late, true},
		"one more by steal":    {append([]result{{output: late[0].output + "the host stole 40%"}}, late[:5]...), false},
		"a failure":            {[]result{{}, {err: errors.New("exit status 1")}}, true},
	} {
		if err := judge(c.results); (err != nil) != c.fails {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
