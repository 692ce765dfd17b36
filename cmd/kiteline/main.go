// Kiteline is a live co-hosting service: speakers talk over WebRTC, and viewers
// watch one merged, saved feed over LL-HLS. This one binary is every node of a
// cell, and the operator's command line.
//
// The setting below repeats that of go.mod, which does not count when another module installs this one.
//
//go:debug x509negativeserial=1
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/sys/version"
)

type cli struct {
	Version kong.VersionFlag `env:"-" help:"Print the version, and exit."`
	Config  configFlag       `placeholder:"FILE" help:"Read flags from a JSON file, keyed by flag name."`
	// configRead is Config once that has been read, which is before any flag is set.
	configRead configFlag

	Up up.Command `cmd:"" help:"Run a whole cell on this machine, or several as one service."`

	Control controlCmd `cmd:"" group:"Run one node" help:"Serve the API and signaling, place rooms, and hold the ledger."`
	Relay   relayCmd   `cmd:"" group:"Run one node" help:"Forward speakers to each other and to the mixer."`
	Mixer   mixerCmd   `cmd:"" group:"Run one node" help:"Merge the speakers of each room into one feed."`
	Store   storeCmd   `cmd:"" group:"Run one node" help:"Keep saved feeds on a disk."`
	Edge    edgeCmd    `cmd:"" group:"Run one node" help:"Serve feeds to viewers."`

	Pages    pagesCmd    `cmd:"" group:"Operate a cell" help:"Print links to the studio and to the status page."`
	Status   statusCmd   `cmd:"" group:"Operate a cell" help:"Say what is wrong with the service. It fails if shows cannot be opened, saved or watched."`
	Room     roomCmd     `cmd:"" group:"Operate a cell" help:"List, show, create and end rooms."`
	Seat     seatCmd     `cmd:"" group:"Operate a cell" help:"Invite, accept, mute, spotlight and kick, as a room's host would."`
	Track    trackCmd    `cmd:"" group:"Operate a cell" help:"List and download the speakers' own saved tracks."`
	RTMP     rtmpCmd     `cmd:"" name:"rtmp" group:"Operate a cell" help:"Restream a room, or let an encoder into it."`
	Node     nodeCmd     `cmd:"" group:"Operate a cell" help:"List, drain and remove nodes, and change the ledger's members."`
	Cell     cellCmd     `cmd:"" group:"Operate a cell" help:"List, add, drain and remove the cells of a service."`
	Capacity capacityCmd `cmd:"" group:"Operate a cell" help:"Show how much more the service will admit."`
	Recover  recoverCmd  `cmd:"" group:"Operate a cell" help:"Rebuild the ledger from the stores, after every control disk was lost or restored from a backup."`
	Token    tokenCmd    `cmd:"" group:"Operate a cell" help:"Print a token for the operator or for a room, or the webhook's secret."`
	Secret   secretCmd   `cmd:"" group:"Operate a cell" help:"Make the secret that the nodes of a new cell share."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	root := new(cli)
	parser := root.parser(ctx)
	command, err := root.parse(parser, os.Args[1:])
	parser.FatalIfErrorf(err)
	parser.FatalIfErrorf(command.Run())
}

func (c *cli) parser(ctx context.Context) *kong.Kong {
	return kong.Must(c,
		kong.Name("kiteline"),
		kong.Description("Live rooms whose feed goes on when a node dies. Start with 'kiteline up'."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.DefaultEnvars("KITELINE"),
		kong.Vars{"version": version.Line("kiteline")},
		kong.Bind(c),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
}

// parse fills c from the arguments. Any flag may have come from the config file, so an error names that.
func (c *cli) parse(parser *kong.Kong, args []string) (*kong.Context, error) {
	command, err := parser.Parse(args)
	if err != nil && c.configRead != "" {
		err = fmt.Errorf("with --config %s: %w", c.configRead, err)
	}
	return command, err
}
