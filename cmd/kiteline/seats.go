package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// The commands of type seatChangeCmd are named after their room.Op.
type seatCmd struct {
	List      seatListCmd   `cmd:"" help:"List a room's speakers, and the viewers who ask for a seat."`
	Invite    seatInviteCmd `cmd:"" help:"Name a new guest, and print their token."`
	Accept    seatChangeCmd `cmd:"" help:"Let a viewer who asked take a seat."`
	Mute      seatChangeCmd `cmd:"" help:"Take a speaker's sound and picture off the air. The host cannot undo that."`
	Unmute    seatChangeCmd `cmd:"" help:"Lift the operator's mute and the host's. A speaker who chose to be off air stays so."`
	Spotlight seatChangeCmd `cmd:"" help:"Fill the feed with one speaker, or with speaker 0 show the grid."`
	Kick      seatChangeCmd `cmd:"" help:"Remove a guest for good, withdraw an invitation, or decline a viewer who asked."`

	Invitations seatInvitationsCmd `cmd:"" help:"List the guests who have a seat or may take one."`

	Ban      userChangeCmd `cmd:"" help:"Remove a user from the room, and keep them out. The host cannot undo that."`
	Unban    userChangeCmd `cmd:"" help:"Let a banned user ask and be invited again."`
	Bans     bansCmd       `cmd:"" help:"List a room's banned users."`
	Promote  seatChangeCmd `cmd:"" help:"Make a guest a moderator."`
	Demote   seatChangeCmd `cmd:"" help:"Make a moderator a plain guest."`
	HandOver seatChangeCmd `cmd:"" help:"Make a guest the host, and the host a plain guest."`

	Backstage   seatChangeCmd `cmd:"" help:"Take a speaker off the air. They can still talk with the host."`
	OnStage     seatChangeCmd `cmd:"" help:"Bring a speaker from backstage."`
	MuteVideo   seatChangeCmd `cmd:"" help:"Take only a speaker's picture away. The host cannot undo that."`
	UnmuteVideo seatChangeCmd `cmd:"" help:"Lift any mute of a speaker's video."`
}

// seating is a room's seats, and which of their speakers are disconnected.
type seating struct {
	room.Seats
	api.Presence
}

func printSeats(w io.Writer, seats seating) {
	fmt.Fprintln(w, "SEAT\tSPEAKER\tNAME\tSTATE")
	for i, seat := range seats.Seat {
		state, disconnected := "on air", slices.Contains(seats.Disconnected, seat.Speaker)
		switch {
		case seat.Speaker == room.Nobody:
			continue
		case disconnected && seat.Speaks():
			state = "disconnected"
		case !seat.Speaks():
			m := seat.Mutes
			sides := either(m.Operator, " and the operator", "") + either(m.Host, " and the host", "") + either(m.Self, " and the speaker", "")
			state = either(disconnected, "disconnected, ", "") + "muted by" + strings.TrimPrefix(sides, " and")
		case !seat.Live():
			state = either(seat.Rehearsal, "rehearsing", "off air")
		case seat.Speaker == seats.Spotlight:
			state = "in the spotlight"
		}
		state += either(seat.Backstage, ", backstage", "") + either(seat.VideoMuted, ", video muted", "")
		if seat.MicOff {
			state += ", microphone off"
		}
		state += map[room.VideoSource]string{room.NoVideo: ", video off", room.Screen: ", sharing a screen"}[seat.Video]
		state += describeUser(&seats.Seats, seat.Speaker, seat.User)
		fmt.Fprintf(w, "%d\t%d\t%s\t%s\n", i, seat.Speaker, seat.Name, state)
	}
	for _, asker := range seats.Asking {
		fmt.Fprintf(w, "none\t%d\t%s\tasking%s\n", asker.Speaker, asker.Name, describeUser(&seats.Seats, asker.Speaker, asker.User))
	}
	for _, m := range seats.Moderators {
		if seats.Find(m.Speaker) < 0 {
			fmt.Fprintf(w, "none\t%d\t%s\tinvited%s\n", m.Speaker, m.User.Name, describeUser(&seats.Seats, m.Speaker, m.User))
		}
	}
}

type seatListCmd struct{ inRoom }

func (c *seatListCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) (seating, error) {
		r, err := cell.Room(ctx, c.Room)
		return seating{r.State, r.Presence}, err
	}, printSeats)
}

type seatInviteCmd struct {
	inRoom
	User      userFlags `embed:"" prefix:"user-"`
	Moderator bool      `help:"Make the guest a moderator."`
	Backstage bool      `help:"Have the guest begin backstage."`
}

func (c *seatInviteCmd) Run(ctx context.Context) error {
	guest := api.InvitationRequest{User: room.User(c.User), Moderator: c.Moderator, Backstage: c.Backstage}
	return operate(&c.operator,
		func(cell *api.Client) (api.Invitation, error) { return cell.InviteAs(ctx, c.Room, guest) },
		func(w io.Writer, i api.Invitation) { fmt.Fprintf(w, "SPEAKER\tTOKEN\n%d\t%s\n", i.Speaker, i.Token) })
}

type seatInvitationsCmd struct{ inRoom }

func (c *seatInvitationsCmd) Run(ctx context.Context) error {
	return operate(&c.operator,
		func(cell *api.Client) ([]api.InvitedGuest, error) { return cell.Invitations(ctx, c.Room) },
		func(w io.Writer, guests []api.InvitedGuest) {
			fmt.Fprintln(w, "SPEAKER\tNAME\tSTATE")
			for _, g := range guests {
				state := either(g.Seated, "seated", "no seat") + either(g.Encoder, ", an encoder", "") + either(g.Moderator, ", a moderator", "")
				fmt.Fprintf(w, "%d\t%s\t%s%s\n", g.Speaker, g.Name, state, either(g.User.ID != "", fmt.Sprintf(", user %q", g.User.ID), ""))
			}
		})
}

type seatChangeCmd struct {
	inRoom
	Speaker room.Speaker `arg:"" help:"The speaker's number, from 'kiteline seat list'."`
}

func (c *seatChangeCmd) Run(ctx context.Context, command *kong.Context) error {
	op := room.Op(strings.ReplaceAll(command.Selected().Name, "-", "_"))
	if c.Speaker == room.Nobody && op != room.Spotlight {
		return errors.New("speakers are numbered from 1, which is the host")
	}
	return operate(&c.operator,
		func(cell *api.Client) (room.Event, error) { return cell.Change(ctx, c.Room, op, c.Speaker) },
		c.printChange)
}

type tokenCmd struct {
	Operator operatorTokenCmd `cmd:"" default:"withargs" help:"Sign an operator's token with the cell's secret."`
	Room     roomTokenCmd     `cmd:"" help:"Renew the token of a room's host, guest or audience."`
	Webhook  webhookSecretCmd `cmd:"" help:"Print the secret with which a receiver checks the webhook's signatures."`

	Viewer     viewerTokenCmd `cmd:"" help:"Print the links with which one viewer can watch a private room."`
	ViewerKeys viewerKeysCmd  `cmd:"" help:"Print the keys with which a CDN checks viewers' tokens."`
}

type secretFlag struct {
	SecretFile string `required:"" type:"path" help:"The file with the cell's secret."`
}

// derive prints something that follows from the cell's secret.
func (f secretFlag) derive(from func(mesh.Secret) string) error {
	secret, err := mesh.ReadSecret(f.SecretFile)
	if err == nil {
		fmt.Println(from(secret))
	}
	return err
}

type operatorTokenCmd struct {
	secretFlag
	Life time.Duration `default:"24h" help:"How long the token is good for (${default})."`
}

func (c *operatorTokenCmd) Run() error {
	return c.derive(func(secret mesh.Secret) string { return token.ForOperator(secret, c.Life) })
}

type webhookSecretCmd struct{ secretFlag }

func (c *webhookSecretCmd) Run() error { return c.derive(control.WebhookSecret) }

type roomTokenCmd struct {
	inRoom
	Speaker room.Speaker `arg:"" help:"A speaker's number, which is 1 for the first host, or 0 for the audience."`
	Viewer  string       `placeholder:"ID" help:"With speaker 0, make the token for this one viewer."`
}

func (c *roomTokenCmd) Run(ctx context.Context) error {
	if c.Viewer != "" && c.Speaker != room.Nobody {
		return errors.New("--viewer goes with speaker 0, the audience")
	}
	return operate(&c.operator,
		func(cell *api.Client) (api.Token, error) {
			if c.Viewer != "" {
				return cell.UserToken(ctx, c.Room, room.User{ID: c.Viewer})
			}
			return cell.Token(ctx, c.Room, c.Speaker)
		},
		func(w io.Writer, t api.Token) { fmt.Fprintln(w, t.Token) })
}
