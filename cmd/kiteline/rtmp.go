package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

type rtmpCmd struct {
	List   restreamListCmd   `cmd:"" help:"List a room's restreams, with their states and last errors."`
	Add    restreamAddCmd    `cmd:"" help:"Restream a room's feed to an RTMP or RTMPS server."`
	Remove restreamRemoveCmd `cmd:"" help:"End a restream."`
	Key    streamKeyCmd      `cmd:"" help:"Print the server and the stream key with which an encoder takes a seat."`
}

func printRestreams(w io.Writer, list []api.Restream) {
	fmt.Fprintln(w, "ID\tNAME\tSERVER\tSTATE\tEDGE\tLAST ERROR")
	for _, r := range list {
		failure := "-"
		if r.Error != nil {
			failure = r.Error.At.Format(time.RFC3339) + " " + r.Error.Reason
		}
		fmt.Fprintf(w, "%d\t%q\t%s\t%s\t%s\t%s\n", r.ID, r.Name, r.Server, r.State, cmp.Or(r.Edge, "-"), failure)
	}
}

type restreamListCmd struct{ inRoom }

func (c *restreamListCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) ([]api.Restream, error) { return cell.Restreams(ctx, c.Room) }, printRestreams)
}

type restreamAddCmd struct {
	inRoom
	URL       string `arg:"" help:"Such as rtmps://live.example.com/app."`
	StreamKey string `help:"By default, what follows the URL's last slash. Best given in the environment."`
	Name      string `env:"-" help:"What the host calls it."`
	Rendition int    `env:"-" help:"Which rung of the room's ladder to send. The default is 0, the best."`
}

func (c *restreamAddCmd) Run(ctx context.Context) error {
	to := api.NewRestream{URL: c.URL, Key: c.StreamKey, Name: c.Name, Rendition: c.Rendition}
	return operate(&c.operator,
		func(cell *api.Client) (api.Restream, error) { return cell.AddRestream(ctx, c.Room, to) },
		func(w io.Writer, r api.Restream) { printRestreams(w, []api.Restream{r}) })
}

type restreamRemoveCmd struct {
	inRoom
	ID uint64 `arg:""`
}

func (c *restreamRemoveCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) (room.Event, error) { return cell.RemoveRestream(ctx, c.Room, c.ID) }, c.printDone)
}

type streamKeyCmd struct {
	inRoom
	Speaker room.Speaker `arg:"" optional:"" help:"By default, the host."`
	Name    string       `env:"-" help:"What to call the speaker."`
}

func (c *streamKeyCmd) Run(ctx context.Context) error {
	ask := api.StreamKeyRequest{Speaker: c.Speaker, Name: c.Name}
	return operate(&c.operator,
		func(cell *api.Client) (api.StreamKey, error) { return cell.StreamKey(ctx, c.Room, ask) },
		func(w io.Writer, k api.StreamKey) { fmt.Fprintf(w, "server\t%s\nstream key\t%s\n", k.URL, k.Key) })
}
