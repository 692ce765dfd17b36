package main

import (
	"errors"
	"slices"
	"testing"
)

func TestARunFailsOnOneFailureOrOnManyTestsThatCouldNotJudgeTime(t *testing.T) {
	const (
		skip   = "    lab_test.go:86: this machine is too busy to judge any delay:\n        \n"
		logged = "    lab_test.go:173: another run\n"
		steal  = "        The run is invalid: the host stole 40%\n"
	)
	late := slices.Repeat([]result{{output: skip}}, 6)
	sixth := func(output string) []result { return append([]result{{output: output}}, late[:5]...) }
	for name, c := range map[string]struct {
		results []result
		fails   bool
	}{
		"a pass and five late": {append([]result{{}}, late[:5]...), false},
		"six late":             {late, true},
		"one more by steal":    {sixth(skip + steal), false},
		"steal in other runs":  {sixth(logged + steal + skip + logged + steal), true},
		"a failure":            {[]result{{}, {err: errors.New("exit status 1")}}, true},
	} {
		if err := judge(c.results); (err != nil) != c.fails {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
