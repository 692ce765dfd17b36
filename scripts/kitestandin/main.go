// Kitestandin stands in for a relay or a mixer in the lab's backbone run. It carries no speaker's media, and asks of control,
// the ledger and the stores what the real node would. The lab starts it with the command line of `kiteline relay` or `kiteline mixer`.
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/presence"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

type cli struct {
	Role ledger.Role `arg:"" enum:"relay,mixer"`
	node.Flags
	Followed float64 `help:"The share of the rooms whose parts must play. The others' are a few bytes."`
}

func main() {
	var c cli
	kong.Parse(&c)
	if err := c.run(); err != nil {
		log.Fatal(err)
	}
}

func (c *cli) run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	options := node.Options{OpenSuperblocks: bucket.OpenSuperblocks}
	return node.Run(ctx, c.Role, c.Flags, options, func(ctx context.Context, n *node.Node) error {
		n.Mesh.Mux.Handle("GET "+presence.Path, presence.Handler(func(context.Context) (presence.Report, error) {
			return presence.Report{Run: n.CurrentRun(), Receiving: c.Role == ledger.Relay}, nil
		}))
		if c.Role == ledger.Mixer {
			return mix(ctx, n, c.Followed)
		}
		return relay(ctx, n)
	})
}

// relay answers each offer with itself. Like any node, it mirrors its rooms and takes their seats from control.
func relay(ctx context.Context, n *node.Node) error {
	n.Mesh.Mux.Handle(trunk.OfferPath, trunk.OfferHandler(func(ctx context.Context, o trunk.Offer) (string, error) {
		return o.SDP, n.Mirror.WaitFor(ctx, o.Revision)
	}))
	if err := n.Announce(ctx, func() heartbeat.Report { return heartbeat.Report{Relayed: n.Clock.Now()} }); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}
