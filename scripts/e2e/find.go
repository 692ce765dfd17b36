package main

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
)

const (
	// secondsFile says how long each test took when that was last recorded.
	secondsFile = "e2e/testdata/seconds.json"
	// These are for a test with no directive, and for one with no record.
	usualCores, usualSeconds = 8, 60
)

var (
	folders     = []string{"e2e", "e2e/faults"}
	declaration = regexp.MustCompile(`(?m)^(//e2e:quick\n)?(?://e2e:cores (\d+)\n)?func (Test\w+)\(\w+ \*testing\.T\)`)
)

type test struct {
	folder, name   string
	cores, seconds int
	quick          bool
}

// find returns all the tests, the longest first. But those with the usual cores go before all that ask for fewer.
// They judge time, so they should share the disk with few others, and they would keep cores idle while they waited for enough.
func find() (tests []test, _ error) {
	var seconds map[string]int
	text, err := os.ReadFile(secondsFile)
	if err = cmp.Or(err, json.Unmarshal(text, &seconds)); err != nil {
		return nil, err
	}
	for _, folder := range folders {
		paths, _ := filepath.Glob(filepath.Join(folder, "*_test.go")) // Only a bad pattern fails.
		for _, path := range paths {
			source, err := os.ReadFile(path)
			if err != nil {
				return nil, err
			}
			for _, match := range declaration.FindAllStringSubmatch(string(source), -1) {
				cores, _ := strconv.Atoi(match[2])
				name := match[3]
				tests = append(tests, test{folder, name, cmp.Or(cores, usualCores), cmp.Or(seconds[name], usualSeconds), match[1] != ""})
			}
		}
	}
	slices.SortStableFunc(tests, func(a, b test) int {
		return cmp.Or(cmp.Compare(b.cores/usualCores, a.cores/usualCores), cmp.Compare(b.seconds, a.seconds))
	})
	return tests, nil
}

// recordSeconds rewrites secondsFile for the tests that exist, with the times of those that have just passed.
func recordSeconds(tests []test, results []result) error {
	seconds := map[string]int{}
	for _, t := range tests {
		seconds[t.name] = t.seconds
	}
	for _, r := range results {
		if r.err == nil {
			seconds[r.name] = int(r.took.Seconds()) + 1
		}
	}
	text, err := json.MarshalIndent(seconds, "", "\t")
	if err != nil {
		return err
	}
	return os.WriteFile(secondsFile, append(text, '\n'), 0o644)
}
