package up

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"kiteline.dev/kiteline/internal/ledger"
)

// A Layout says how a tool that speaks to the nodes directly reaches a cell of `kiteline up`.
type Layout struct {
	SecretFile   string
	Join, Stores []string
}

// Maintain calls work while the named cell's control nodes and stores are running. If no
// `kiteline up` has the folder, it runs those nodes itself until work has returned.
func (c *Command) Maintain(ctx context.Context, name string, work func(context.Context, Layout) error) error {
	if _, err := os.Stat(c.secretFile()); err != nil {
		return fmt.Errorf("%s is not the folder of a `kiteline up`: %w", c.Dir, err)
	}
	if c.Cells = maxCells; len(c.layout(name).Join) == 0 {
		return fmt.Errorf("`kiteline up` calls its cells main, b, c and so on, not %q", name)
	}
	claim, err := lock(c.Dir)
	if errors.Is(err, errRunning) {
		c.adoptPort()
		return work(ctx, c.layout(name))
	}
	if err != nil {
		return err
	}
	defer claim.Close()

	cell := c.plan("")
	cell.processes = slices.DeleteFunc(cell.processes, func(p *process) bool {
		return p.cell != name || p.role != ledger.Control && p.role != ledger.Store
	})
	running, failed := context.WithCancelCause(ctx)
	defer failed(nil)
	defer cell.start(failed)()
	if err = work(running, c.layout(name)); err != nil && running.Err() != nil {
		return context.Cause(running)
	}
	return err
}

func (c *Command) layout(cell string) Layout {
	layout := Layout{SecretFile: c.secretFile()}
	for _, p := range c.plan("").processes {
		switch {
		case p.cell != cell:
		case p.role == ledger.Control:
			layout.Join = append(layout.Join, p.addr)
		case p.role == ledger.Store:
			layout.Stores = append(layout.Stores, p.addr)
		}
	}
	return layout
}

// adoptPort takes the first port from the file of the running cell, if that has written one.
func (c *Command) adoptPort() {
	var running Cluster
	text, _ := os.ReadFile(filepath.Join(c.Dir, FileName))
	if json.Unmarshal(text, &running) != nil || len(running.API) == 0 {
		return
	}
	if api, err := url.Parse(running.API[0]); err == nil {
		public, _ := strconv.Atoi(api.Port())
		c.Port = public - 1
	}
}
