// Kitelab loads a cluster of real kiteline processes, breaks it, and checks what its clients saw against each promise.
// docs/operations/lab.md shows how to use it, and docs/reference/scenarios.md defines its files and its verdicts.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"kiteline.dev/kiteline/internal/lab"
	"kiteline.dev/kiteline/internal/sys/version"
)

type cli struct {
	Version kong.VersionFlag `help:"Print the version, and exit."`

	Run      runCmd      `cmd:"" help:"Run a scenario, and judge it."`
	Capacity capacityCmd `cmd:"" help:"Find the most rooms with which a scenario passes three runs out of three."`
	Browsers browsersCmd `cmd:"" help:"Measure what real Chromiums see and hear of each other, through lossy links."`
	Measure  measureCmd  `cmd:"" help:"Measure this machine under load, for its line in the list of machines."`
	Plan     planCmd     `cmd:"" help:"Lay a scenario out on a list of machines."`
	Machine  machineCmd  `cmd:"" help:"Play this machine's part in a plan: its nodes, its load and its faults."`
	Check    checkCmd    `cmd:"" help:"Merge the records of the machines or shards of a run, and judge them."`
	Inspect  inspectCmd  `cmd:"" help:"Print who and what is in a segment, and verify it."`
	Random   randomCmd   `cmd:"" help:"Print a small scenario with rooms, links and faults drawn from a seed."`
}

// The exit codes, besides 0 for a run in which every promise held.
const (
	exitBroken  = 1
	exitInvalid = 2
)

// errBroken is the only failure that is the system's. The report has said all there is to say about it.
var errBroken = errors.New("a promise was broken")

func main() {
	log.SetFlags(0)
	lab.Assist()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	command := kong.Parse(new(cli),
		kong.Name("kitelab"),
		kong.Description("Load, break and judge a Kiteline cluster. Exits 0 if every promise held, 1 if one broke, "+
			"and 2 on a bad file or an invalid run."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Vars{"version": version.Line("kitelab")},
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Exit(func(code int) { os.Exit(min(code, 1) * exitInvalid) }),
	)
	switch err := command.Run(); {
	case errors.Is(err, errBroken):
		os.Exit(exitBroken)
	case err != nil:
		fmt.Fprintln(os.Stderr, "kitelab:", err)
		os.Exit(exitInvalid)
	}
}
