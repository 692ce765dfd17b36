package main

import (
	"context"
	"errors"
	"os"

	"kiteline.dev/kiteline/internal/lab/inspect"
)

type inspectCmd struct {
	Source string `arg:"" name:"segment-or-url" help:"A file, or the URL of a part, a segment or a playlist."`
}

func (c *inspectCmd) Run(ctx context.Context) error {
	err := inspect.Print(ctx, os.Stdout, c.Source)
	if errors.Is(err, inspect.ErrWrong) {
		return errBroken
	}
	return err
}
