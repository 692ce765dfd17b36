package main

import (
	"context"
	"fmt"
	"io"

	"kiteline.dev/kiteline/internal/wire/api"
)

type capacityCmd struct{ operator }

func (c *capacityCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) (api.Capacity, error) { return cell.Capacity(ctx) }, printCapacity)
}

func printCapacity(w io.Writer, c api.Capacity) {
	count := func(left int) string { return either(left < 0, "any number", fmt.Sprint(left)) }
	fmt.Fprintf(w, "%d rooms are live, and %s more would be admitted of the default kind.\n", c.Rooms, count(c.RoomsLeft))
	fmt.Fprintln(w, "\nENGINE\tPROFILE\tSPEAKERS\tROOMS LEFT")
	for _, k := range c.Kinds {
		fmt.Fprintf(w, "%s\t%s\t%d\t%s\n", k.Engine, k.Profile, k.Speakers, count(k.RoomsLeft))
	}
	fmt.Fprintln(w, "\nRESOURCE\tFILL\tRESERVE\tCELL")
	for _, r := range c.Resources {
		fmt.Fprintf(w, "%s\t%.0f%%\t%s\t%s\n", r.Name, 100*r.Fill, r.Reserve, r.Cell)
	}
	if len(c.Sites) > 0 {
		fmt.Fprintln(w, "\nSITE\tDEFAULT ROOMS LEFT")
	}
	for _, site := range c.Sites {
		fmt.Fprintf(w, "%s\t%s\n", site.Name, count(site.RoomsLeft))
	}
	for _, r := range c.Resources {
		if r.Shortage != "" {
			fmt.Fprintf(w, "\n%s rooms are refused: %s (cell %s).\n", either(c.RoomsLeft == 0, "New", "Some new"), r.Shortage, r.Cell)
		}
	}
}
