package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/edge"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/recovery"
	"kiteline.dev/kiteline/internal/relay"
	"kiteline.dev/kiteline/internal/store"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// play runs this process as one node, in a role with settings of type C.
func play[C any](
	ctx context.Context, role ledger.Role, flags node.Flags, departure node.Departure,
	config C, run func(context.Context, *node.Node, C) error,
) error {
	terminated := context.WithoutCancel(ctx)
	if departure.DrainTimeout > 0 { // Either signal ends ctx, and now the two mean different things.
		interrupted, forgetInterrupt := signal.NotifyContext(terminated, os.Interrupt)
		defer forgetInterrupt()
		term, forgetTerm := signal.NotifyContext(terminated, syscall.SIGTERM)
		defer forgetTerm()
		if ctx.Err() == nil {
			ctx, terminated = interrupted, term
		}
	}
	options := node.Options{OpenSuperblocks: bucket.OpenSuperblocks, Finisher: recovery.Finisher}
	if role == ledger.Store {
		options.Prepare = recovery.ServeDisk
	}
	err := departure.Run(ctx, terminated, role, flags, options, func(ctx context.Context, n *node.Node) error { return run(ctx, n, config) })
	if errors.Is(err, node.ErrRestart) {
		slog.Warn("restarting", "why", err)
		return node.Restart()
	}
	return err
}

type controlCmd struct {
	node.Flags
	control.Config
}

func (c *controlCmd) Validate() error { return errors.Join(c.Flags.Validate(), c.Config.Validate()) }

func (c *controlCmd) Run(ctx context.Context) error {
	c.CellName = c.Cell
	return play(ctx, ledger.Control, c.Flags, node.Departure{}, c.Config, control.Run)
}

type relayCmd struct {
	node.Flags
	node.Departure
	relay.Config
}

func (c *relayCmd) Validate() error { return errors.Join(c.Flags.Validate(), c.Departure.Validate()) }

func (c *relayCmd) Run(ctx context.Context) error {
	return play(ctx, ledger.Relay, c.Flags, c.Departure, c.Config, relay.Run)
}

type mixerCmd struct {
	node.Flags
	node.Departure
	mixer.Config
}

func (c *mixerCmd) Validate() error { return errors.Join(c.Flags.Validate(), c.Departure.Validate()) }

func (c *mixerCmd) Run(ctx context.Context) error {
	return play(ctx, ledger.Mixer, c.Flags, c.Departure, c.Config, mixer.Run)
}

type storeCmd struct {
	node.Flags
	store.Config
}

func (c *storeCmd) Validate() error { return errors.Join(c.Flags.Validate(), c.Config.Validate()) }

func (c *storeCmd) Run(ctx context.Context) error {
	return play(ctx, ledger.Store, c.Flags, node.Departure{}, c.Config, store.Run)
}

type edgeCmd struct {
	node.Flags
	node.Departure
	edge.Config
}

func (c *edgeCmd) Validate() error { return errors.Join(c.Flags.Validate(), c.Departure.Validate()) }

func (c *edgeCmd) Run(ctx context.Context) error {
	return play(ctx, ledger.Edge, c.Flags, c.Departure, c.Config, edge.Run)
}

type secretCmd struct {
	File   string `arg:"" type:"path" help:"Where to write it. A secret that is there already is kept."`
	Rotate string `enum:",add,use,drop" default:"" placeholder:"STEP" help:"Take one step of a rotation: add, then use, then drop. After each, copy the file to every node and restart them one at a time. Tokens under the old secret end with drop."`
}

func (c *secretCmd) Run() error {
	if c.Rotate != "" {
		return mesh.RotateSecret(c.File, c.Rotate)
	}
	_, err := mesh.CreateSecret(c.File)
	return err
}
