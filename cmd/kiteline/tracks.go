package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
)

type trackCmd struct {
	List     trackListCmd     `cmd:"" help:"List the speakers' saved tracks in a live or ended room."`
	Download trackDownloadCmd `cmd:"" help:"Save tracks as Matroska files, which play in step with the room's feed."`
}

// roomFiles names the files of a room's tracks, or those of its quarantine.
type roomFiles struct {
	inRoom
	Quarantine bool `env:"-" help:"In place of the tracks, take the media that could be shown neither to be on air nor off air. Much of it is from under a mute."`
}

func (c *roomFiles) list(ctx context.Context, cell *api.Client) ([]api.Track, error) {
	return either(c.Quarantine, cell.Quarantine, cell.Tracks)(ctx, c.Room)
}

type trackListCmd struct{ roomFiles }

func (c *trackListCmd) Run(ctx context.Context) error {
	moment := func(seconds float64) time.Duration { return time.Duration(seconds*10) * time.Second / 10 }
	return operate(&c.operator,
		func(cell *api.Client) ([]api.Track, error) { return c.list(ctx, cell) },
		func(w io.Writer, tracks []api.Track) {
			fmt.Fprintln(w, "TRACK\tSPEAKER\tAUDIO\tVIDEO\tFROM\tTO\tSIZE\tSKIPPED")
			for _, t := range tracks {
				audio, video := cmp.Or(t.Audio, "-"), cmp.Or(t.Video, "-")
				skipped := "-"
				if t.Skipped != nil {
					skipped = moment(t.Skipped.Length).String()
				}
				fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%v\t%v\t%s\t%s\n",
					t.Name, t.Speaker, audio, video, moment(t.From), moment(t.To), mebibytes(t.Bytes), skipped)
			}
		})
}

type trackDownloadCmd struct {
	roomFiles
	Tracks []string `arg:"" optional:"" name:"track" help:"Names from 'kiteline track list'. By default, all."`
	Into   string   `default:"." type:"path" env:"-" placeholder:"DIR" help:"The folder for the files, named ROOM-TRACK or ROOM-quarantine-TRACK (${default})."`
}

func (c *trackDownloadCmd) Run(ctx context.Context) error {
	return operate(&c.operator, func(cell *api.Client) ([]string, error) { return c.saveAll(ctx, cell) }, func(w io.Writer, paths []string) {
		if len(paths) == 0 {
			fmt.Fprintf(w, "Room %s has %s.\n", c.Room, either(c.Quarantine, "nothing in its quarantine", "no saved tracks"))
		}
		for _, path := range paths {
			fmt.Fprintln(w, path)
		}
	})
}

func (c *trackDownloadCmd) saveAll(ctx context.Context, cell *api.Client) ([]string, error) {
	if len(c.Tracks) == 0 {
		tracks, err := c.list(ctx, cell)
		if err != nil {
			return nil, err
		}
		for _, t := range tracks {
			c.Tracks = append(c.Tracks, t.Name)
		}
	}
	paths := make([]string, len(c.Tracks))
	for i, name := range c.Tracks {
		paths[i] = filepath.Join(c.Into, filepath.Base(api.SavedName(c.Room, name, c.Quarantine)))
		if err := c.save(ctx, cell, name, paths[i]); err != nil {
			return nil, fmt.Errorf("download %s: %w", name, err)
		}
	}
	return paths, nil
}

// save replaces the file at path only with a whole one.
func (c *trackDownloadCmd) save(ctx context.Context, cell *api.Client, name, path string) error {
	body, err := either(c.Quarantine, cell.OpenQuarantined, cell.OpenTrack)(ctx, c.Room, name)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := os.MkdirAll(c.Into, 0o755); err != nil {
		return err
	}
	partial, err := os.CreateTemp(c.Into, ".kiteline-track-*")
	if err != nil {
		return err
	}
	defer os.Remove(partial.Name())
	_, err = io.Copy(partial, body)
	if err := errors.Join(err, partial.Sync(), partial.Close()); err != nil {
		return err
	}
	return os.Rename(partial.Name(), path)
}
