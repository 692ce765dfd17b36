package main

import (
	"os"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

type randomCmd struct {
	Seed uint64 `required:"" placeholder:"N" help:"The same seed always draws the same file."`
	// Overlap finds the bugs that need two faults; how many more was not measured. It is off so that each seed keeps its file, and since some
	// draws miss time limits by right. Turn it on to hunt. See journal/bugs/a-lagging-lab-hid-breaches.md.
	Overlap bool `help:"Draw faults that overlap, and starve mixers too."`
}

func (c *randomCmd) Run() error {
	_, err := os.Stdout.Write(scenario.Random(c.Seed, c.Overlap))
	return err
}
