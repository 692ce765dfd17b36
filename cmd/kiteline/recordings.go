package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
)

type roomRecordingsCmd struct {
	operator
	Limit int `default:"100" placeholder:"N" help:"List at most this many (${default})."`
}

func (c *roomRecordingsCmd) Run(ctx context.Context) error {
	return operate(&c.operator,
		func(cell *api.Client) ([]api.Recording, error) { return cell.Recordings(ctx, c.Limit) },
		func(w io.Writer, recordings []api.Recording) {
			fmt.Fprintln(w, "ROOM\tSTATE\tSAVED UNTIL\tLENGTH\tSIZE")
			for _, r := range recordings {
				state, until := "ended", "-"
				if r.Live {
					state = "live"
				}
				if !r.Until.IsZero() {
					until = r.Until.Format(time.RFC3339)
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%v\t%s\n", r.ID, state, until, time.Duration(r.Segments)*time.Second, mebibytes(r.Bytes))
			}
		})
}

func mebibytes(bytes int64) string { return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20)) }

// describeDisk returns the DISK column of `kiteline node list`.
func describeDisk(d *api.Disk) string {
	switch {
	case d == nil:
		return "-"
	case d.FreeInodes < 0:
		return fmt.Sprintf("%s: %s left", d.State, mebibytes(d.FreeBytes))
	}
	return fmt.Sprintf("%s: %s and %d inodes left", d.State, mebibytes(d.FreeBytes), d.FreeInodes)
}
