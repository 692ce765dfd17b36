package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

// A corePool has the cores that no run is using. Runs that share cores starve each other, since every node takes them all for its own.
type corePool chan string

func allowedCores() (corePool, error) {
	status, err := os.ReadFile("/proc/self/status")
	list := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status)
	if list == nil {
		return nil, errors.Join(errors.New("cannot tell which cores this process may use"), err)
	}
	var cores []string
	for span := range strings.SplitSeq(string(list[1]), ",") {
		var first, last int
		_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // A lone core has no last.
		for core := first; core <= max(first, last); core++ {
			cores = append(cores, fmt.Sprint(core))
		}
	}
	pool := make(corePool, len(cores))
	pool.give(cores)
	return pool, nil
}

// take waits for some cores, at least one and at most all. Only one goroutine may call it.
func (p corePool) take(count int) (cores []string) {
	for range min(max(1, count), cap(p)) {
		cores = append(cores, <-p)
	}
	return cores
}

func (p corePool) give(cores []string) {
	for _, core := range cores {
		p <- core
	}
}

// halfShares is the size of a run's share of the cores, where the usual one is 2.
func (r *run) halfShares() int {
	crowded := []string{"handin", "regions", "rolling", "scale-forgotten", "shows", "single", "takeover", "zones"}
	begins := func(prefix string) bool { return strings.HasPrefix(r.name, prefix) }
	switch d := drills[r.name]; {
	case r.name == "rounds":
		return 4
	case d.real || d.cells != nil || slices.ContainsFunc(crowded, begins):
		return 3
	}
	return 2
}
