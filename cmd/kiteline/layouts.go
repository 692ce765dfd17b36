package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"kiteline.dev/kiteline/internal/media/layout/art"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/textfile"
	"kiteline.dev/kiteline/internal/wire/api"
)

type roomLayoutCmd struct {
	inRoom
	Kind       room.LayoutKind         `arg:"" optional:"" help:"grid, spotlight or side_by_side."`
	From       string                  `type:"path" placeholder:"FILE" help:"Start from a change in JSON, as the API takes it. That can have custom tiles."`
	Fit        room.Fit                `placeholder:"HOW" help:"How video goes into its tile: fill, fit or auto."`
	Names      *bool                   `negatable:"" help:"Show the speakers' names."`
	Talking    *bool                   `negatable:"" help:"Frame whoever is talking."`
	Color      *string                 `placeholder:"#RRGGBB" help:"Make the background this color, with no image unless --background is given too."`
	Background *string                 `placeholder:"FILE" help:"Upload an image for the background. With '', remove it."`
	Logo       *string                 `placeholder:"FILE" help:"Upload a logo. With '', remove it."`
	Avatar     map[room.Speaker]string `mapsep:"none" placeholder:"SPEAKER=FILE" help:"Upload what a speaker's tile shows without video."`
}

func (c *roomLayoutCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) (room.Event, error) {
		change, err := c.change(func(path string) (room.ImageID, error) { return upload(ctx, cell, c.Room, path) })
		if err != nil {
			return room.Event{}, err
		}
		return cell.SetLayout(ctx, c.Room, change)
	}, c.printDone)
}

func (c *inRoom) printDone(w io.Writer, e room.Event) {
	fmt.Fprintf(w, "Done, as change %d of room %s.\n", e.Version, c.Room)
}

func (c *roomLayoutCmd) change(upload func(path string) (room.ImageID, error)) (change room.LayoutChange, err error) {
	if c.From != "" {
		if change, err = readLayoutChange(c.From); err != nil {
			return change, err
		}
	}
	image := func(path *string) (id room.ImageID) {
		if path != nil && *path != "" && err == nil {
			id, err = upload(*path)
		}
		return id
	}
	if c.Kind != "" {
		change.Kind = c.Kind
	}
	if c.Fit != "" {
		change.Fit = c.Fit
	}
	if c.Names != nil {
		change.HideNames = new(!*c.Names)
	}
	if c.Talking != nil {
		change.HideTalking = new(!*c.Talking)
	}
	if c.Color != nil || c.Background != nil {
		if change.Background = (&room.Background{Image: image(c.Background)}); c.Color != nil {
			change.Background.Color = *c.Color
		}
	}
	if c.Logo != nil {
		if change.Logo == nil {
			change.Logo = new(room.Logo)
		}
		change.Logo.Image = image(c.Logo)
	}
	for who, path := range c.Avatar {
		if change.Avatars == nil {
			change.Avatars = map[room.Speaker]room.ImageID{}
		}
		change.Avatars[who] = image(&path)
	}
	if text, _ := json.Marshal(change); err == nil && string(text) == "{}" {
		err = errors.New("name something to change, such as side_by_side or --logo FILE; --help lists all")
	}
	return change, err
}

func readLayoutChange(path string) (change room.LayoutChange, _ error) {
	text, err := textfile.Read(path)
	if err == nil {
		d := json.NewDecoder(bytes.NewReader(text))
		d.DisallowUnknownFields()
		err = d.Decode(&change)
	}
	if err != nil {
		return change, fmt.Errorf("read the layout in %s: %w", path, err)
	}
	return change, nil
}

func upload(ctx context.Context, cell *api.Client, id room.ID, path string) (room.ImageID, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, art.MaxBytes+1))
	if len(data) > art.MaxBytes {
		err = errors.New("an image is at most 10 MB")
	}
	var image api.Image
	if err == nil {
		image, err = cell.UploadImage(ctx, id, data)
	}
	if err != nil {
		return "", fmt.Errorf("upload %s: %w", path, err)
	}
	return image.ID, nil
}

type roomMessageCmd struct {
	inRoom
	Text string `arg:"" help:"At most 1,024 bytes."`
}

func (c *roomMessageCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) (room.Event, error) { return cell.SendMessage(ctx, c.Room, c.Text) }, c.printDone)
}
