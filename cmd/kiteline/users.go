package main

import (
	"context"
	"fmt"
	"io"

	"github.com/alecthomas/kong"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// userFlags is a [room.User].
type userFlags struct {
	ID       string `placeholder:"ID" help:"The application's own id for them."`
	Name     string `placeholder:"NAME" help:"The only name that they can have."`
	Metadata string `placeholder:"TEXT" help:"The application's own text about them."`
}

// describeUser returns what a list of seats adds to a speaker's state.
func describeUser(seats *room.Seats, who room.Speaker, u room.User) (text string) {
	if who == seats.Host {
		text = ", the host"
	} else if who != seats.HostNow() && seats.Moderates(who) {
		text = ", a moderator"
	}
	return text + either(u.ID != "", fmt.Sprintf(", user %q", u.ID), "")
}

func (c *inRoom) printChange(w io.Writer, e room.Event) {
	fmt.Fprintf(w, "Done, as change %d of room %s.\n", e.Version, c.Room)
}

// The commands of type userChangeCmd are named after their room.Op.
type userChangeCmd struct {
	inRoom
	User string `arg:"" help:"The application's own id for the user."`
}

func (c *userChangeCmd) Run(ctx context.Context, command *kong.Context) error {
	op := room.Op(command.Selected().Name)
	return operate(&c.operator, func(cell *api.Client) (room.Event, error) { return cell.ChangeUser(ctx, c.Room, op, c.User) }, c.printChange)
}

type bansCmd struct{ inRoom }

func (c *bansCmd) Run(ctx context.Context) error {
	return operate(&c.operator,
		func(cell *api.Client) ([]api.BannedUser, error) { return cell.Bans(ctx, c.Room) },
		func(w io.Writer, bans []api.BannedUser) {
			fmt.Fprintln(w, "USER\tCHANGE\tBY")
			for _, b := range bans {
				fmt.Fprintf(w, "%q\t%d\t%s\n", b.User.ID, b.Version, either(b.Operator, "the operator", "the host or a moderator"))
			}
		})
}

type roomMetadataCmd struct {
	inRoom
	Text string `arg:"" help:"The new metadata."`
}

func (c *roomMetadataCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) (room.Event, error) { return cell.SetMetadata(ctx, c.Room, c.Text) }, c.printChange)
}
