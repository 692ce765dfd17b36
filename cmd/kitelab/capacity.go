package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/lab/report"
)

type capacityCmd struct {
	setup
	outputs
	Within  float64 `default:"0.05" placeholder:"SHARE" help:"Stop once a size that fails is this close to one that passes (${default})."`
	Reports string  `type:"path" placeholder:"DIR" help:"Write the report of every run here, failed ones too."`
}

// Run searches from the file's size, or from --rooms. The report that it delivers is of the last run that passed.
func (c *capacityCmd) Run(ctx context.Context) error {
	opts, err := c.options()
	if err != nil {
		return err
	}
	if err := errors.Join(c.prepare(), os.MkdirAll(filepath.Clean(c.Reports), 0o755)); err != nil {
		return err
	}
	base := opts.Scenario
	var best, limit *report.Report
	rooms, err := lab.Capacity(base.RoomCount(), c.Within, func(rooms, run int) (bool, error) {
		opts.Scenario = base.Scaled(rooms)
		opts.Scenario.Seed += uint64(run - 1)
		r, err := c.validRun(ctx, opts, run)
		if err != nil {
			return false, err
		}
		// Where refusals are allowed every size could pass, and the search would never end.
		carried := r.OK && (r.RoomsRefused == 0 || r.RoomsPeak >= rooms)
		if carried {
			best = r
		} else {
			limit = r
		}
		return carried, nil
	})
	if err != nil {
		return err
	}
	if rooms == 0 {
		fmt.Println("capacity: no size passes")
		return c.deliver(limit)
	}
	err = c.deliver(best)
	fmt.Printf("capacity: %d rooms", rooms)
	if cores := base.Cores(); cores > 0 {
		fmt.Printf(", %.1f for each of %d cores", float64(rooms)/float64(cores), cores)
	}
	fmt.Printf("; the next size: %s\n", summary(limit))
	return err
}

// maxAttempts is how often a run may be invalid before its size counts as more than this machine can test.
const maxAttempts = 3

// validRun repeats a run while it is invalid, and reports every attempt.
func (c *capacityCmd) validRun(ctx context.Context, opts lab.Options, run int) (*report.Report, error) {
	rooms := opts.Scenario.RoomCount()
	for attempt := 1; ; attempt++ {
		r, err := lab.Run(ctx, opts)
		if err != nil {
			return nil, err
		}
		fmt.Printf("%d rooms, run %d of %d: %s\n", rooms, run, lab.Confirmations, summary(r))
		name := fmt.Sprintf("%s-%d-%d", opts.Scenario.Name, rooms, run)
		if !r.Valid {
			name += fmt.Sprint("-invalid-", attempt)
		}
		if c.Reports != "" {
			err = write(filepath.Join(c.Reports, name+".json"), r.WriteJSON)
		}
		if err != nil || r.Valid || r.Failed() || attempt == maxAttempts {
			return r, err
		}
	}
}

func summary(r *report.Report) string {
	var broken []string
	for _, key := range report.Promises {
		if !r.Promises[key].OK {
			broken = append(broken, key)
		}
	}
	switch {
	case !r.Valid && !r.Failed():
		return "invalid, because " + strings.Join(r.Invalid, ", and ")
	case len(broken) > 0:
		return "broke " + strings.Join(broken, ", ")
	case !r.OK:
		return "a node crashed"
	case r.RoomsRefused > 0:
		return fmt.Sprintf("passed, with %d rooms refused", r.RoomsRefused)
	}
	return "passed"
}
