// Package inspect prints who and what is in a piece of a synthetic feed, and
// verifies it on the way.
package inspect

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const patience = 10 * time.Second

// ErrWrong says that a part does not hold what it names.
var ErrWrong = errors.New("the feed is not what it says it is")

// Print describes each part of a file or a URL. Given the URL of a playlist, it
// describes the last segment.
func Print(ctx context.Context, w io.Writer, source string) error {
	data, err := load(ctx, source)
	if err != nil {
		return err
	}
	var reader synthetic.Reader
	var verdict error
	for _, data := range synthetic.Split(data) {
		part, err := reader.Read(data)
		if part == nil {
			return fmt.Errorf("%s is no part or segment of a synthetic feed: %w", source, err)
		}
		describe(w, part, len(data))
		for i := 0; i < len(part.Frames) && err == nil; i++ {
			err = part.Frames[i].VerifyWork()
		}
		switch {
		case err == nil:
			fmt.Fprint(w, "  verified: pictures, samples and fixed work are those of the inputs\n\n")
		case errors.Is(err, synthetic.ErrNoKeyframe):
			fmt.Fprintf(w, "  not verified: %v; inspect the whole segment\n\n", err)
		default:
			fmt.Fprintf(w, "  WRONG: %v\n\n", err)
			verdict = ErrWrong
		}
	}
	return verdict
}

func load(ctx context.Context, source string) ([]byte, error) {
	base, err := url.Parse(source)
	if err != nil || !strings.HasPrefix(base.Scheme, "http") {
		return os.ReadFile(source)
	}
	data, err := download(ctx, base)
	if err != nil || !bytes.HasPrefix(data, []byte("#EXTM3U")) {
		return data, err
	}
	var list playlist.Media
	if err := list.Unmarshal(data); err != nil {
		return nil, fmt.Errorf("read the playlist at %s, which needs a whole segment by now: %w", source, err)
	}
	last, err := base.Parse(list.Segments[len(list.Segments)-1].URI)
	if err != nil {
		return nil, fmt.Errorf("read the playlist at %s: %w", source, err)
	}
	return download(ctx, last)
}

func download(ctx context.Context, u *url.URL) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return fetch.Get(ctx, http.DefaultClient, u.String())
}

func describe(w io.Writer, p *synthetic.Part, size int) {
	opening := "a delta frame"
	if p.Frames[0].Key {
		opening = "a keyframe"
	}
	fmt.Fprintf(w, "segment %d, part %d: %s, %d bytes, %d frames from %s, opening with %s\n", p.Number.Segment(), p.Number.Index(),
		p.Profile, size, len(p.Frames), p.Frames[0].At.UTC().Format("2006-01-02 15:04:05.000 MST"), opening)
	fmt.Fprintf(w, "  timestamps: video %d to %d, audio %d to %d\n", p.Video.Start, p.Video.End, p.Audio.Start, p.Audio.End)

	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "  seat\tsource\tpictures\tsound")
	for seat := range room.MaxSeats {
		if source, pictures, sound := summarize(p, seat); pictures+sound != "" {
			fmt.Fprintf(table, "  %d\t%s\t%s\t%s\n", seat, source, pictures, sound)
		}
	}
}

// summarize says what a part has of one seat.
func summarize(p *synthetic.Part, seat int) (source, pictures, sound string) {
	var frames, packets []synthetic.FrameTag
	held, samples := 0, 0
	for _, f := range p.Frames {
		for _, in := range f.Inputs {
			if in.Seat == seat {
				frames = append(frames, in.FrameTag)
			}
			if in.Seat == seat && in.Held {
				held++
			}
		}
	}
	for _, s := range p.Spans {
		if s.Seat == seat {
			packets, samples = append(packets, s.FrameTag), samples+s.Len
		}
	}
	if len(frames) > 0 {
		pictures = fmt.Sprintf("frames %d to %d, %d held", frames[0].Index, frames[len(frames)-1].Index, held)
	}
	if len(packets) > 0 {
		sound = fmt.Sprintf("packets %d to %d, %d ms", packets[0].Index, packets[len(packets)-1].Index, samples*1000/synthetic.SampleRate)
	}
	if all := append(frames, packets...); len(all) > 0 && all[0].Source != 0 {
		return fmt.Sprint(all[0].Source), pictures, sound
	}
	return "not synthetic", pictures, sound
}
