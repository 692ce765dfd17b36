package main

import (
	"context"
	"fmt"
	"io"

	"kiteline.dev/kiteline/internal/wire/api"
)

type cellCmd struct {
	List    cellListCmd    `cmd:"" help:"List the cells, and how full each is."`
	Add     cellAddCmd     `cmd:"" help:"Take a running cell into the service, back into it, or to its new addresses. A cell that has --peer adds itself."`
	Drain   cellDrainCmd   `cmd:"" help:"Open no more rooms in a cell. Its live rooms go on, and its recordings still play."`
	Undrain cellUndrainCmd `cmd:"" help:"Open rooms in it again."`
	Remove  cellRemoveCmd  `cmd:"" help:"Take a drained cell out of the service. Nothing on its disks is deleted."`
	Forget  cellForgetCmd  `cmd:"" help:"Give up the idempotency keys that only a removed cell knew. Each may then open a second room."`
}

func printCells(w io.Writer, cells []api.Cell) {
	fmt.Fprintln(w, "CELL\tSTATE\tROOMS\tLEFT\tKEYS")
	for _, c := range cells {
		switch {
		case !c.Reachable:
			fmt.Fprintf(w, "%s\t%s\t-\tunreachable: %s\n", c.Name, c.State, c.Reason)
		case c.RoomsLeft < 0:
			fmt.Fprintf(w, "%s\t%s\t%d\tno limit\t%s\n", c.Name, c.State, c.Rooms, c.Keys)
		default:
			fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", c.Name, c.State, c.Rooms, c.RoomsLeft, c.Keys)
		}
	}
}

func printCellState(w io.Writer, c api.Cell) { fmt.Fprintf(w, "Cell %s is %s.\n", c.Name, c.State) }

type cellListCmd struct{ operator }

func (c *cellListCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(service *api.Client) ([]api.Cell, error) { return service.Cells(ctx) }, printCells)
}

type cellAddCmd struct {
	operator
	Addr string `arg:"" help:"The HOST:PORT of one of its control nodes, as in its --join."`
}

func (c *cellAddCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(service *api.Client) (api.Cell, error) { return service.AddCell(ctx, c.Addr) }, printCellState)
}

// namedCell begins the verbs that are about one cell.
type namedCell struct {
	operator
	Name string `arg:""`
}

type cellDrainCmd struct{ namedCell }

func (c *cellDrainCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(service *api.Client) (api.Cell, error) { return service.DrainCell(ctx, c.Name) }, printCellState)
}

type cellUndrainCmd struct{ namedCell }

func (c *cellUndrainCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(service *api.Client) (api.Cell, error) { return service.UndrainCell(ctx, c.Name) }, printCellState)
}

type cellRemoveCmd struct {
	namedCell
	// AbandonRecordings and Force retire a cell without the checks. There is no gain to measure. They are off because the service then
	// stops serving what the cell holds. Turn on the first for recordings that nobody needs, and the second for a cell that is lost.
	// See journal/one-service.md.
	AbandonRecordings bool `env:"-" help:"Remove it although it has recordings. Only its own edges will serve them."`
	Force             bool `env:"-" help:"Remove it without asking it, as when it is lost. Whatever rooms and recordings it has leave the service."`
}

func (c *cellRemoveCmd) Run(ctx context.Context) error {
	how := api.CellRemoval{AbandonRecordings: c.AbandonRecordings, Force: c.Force}
	return operate(&c.operator,
		func(service *api.Client) (api.Removal, error) { return service.RemoveCell(ctx, c.Name, how) },
		func(w io.Writer, r api.Removal) {
			fmt.Fprintf(w, either(r.Removed, "Cell %s has left the service. Its nodes can be stopped.\n", "The service has no cell %s.\n"), c.Name)
		})
}

type cellForgetCmd struct{ namedCell }

func (c *cellForgetCmd) Run(ctx context.Context) error {
	return operate(&c.operator,
		func(service *api.Client) (api.Removal, error) { return service.ForgetCell(ctx, c.Name) },
		func(w io.Writer, r api.Removal) {
			fmt.Fprintf(w, either(r.Removed, "New keys no longer wait for cell %s.\n", "No cell %s has been removed from the service.\n"), c.Name)
		})
}
