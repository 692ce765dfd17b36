package main

import (
	"os"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

type randomCmd struct {
	Seed    uint64 `required:"" placeholder:"N" help:"The same seed always draws the same file."`
	Overlap bool   `help:"Draw faults that overlap, and starve mixers too."`
}

func (c *randomCmd) Run() error {
	_, err := os.Stdout.Write(scenario.Random(c.Seed, c.Overlap))
	return err
}
