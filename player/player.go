// Package player reads a room's feed or its recording: every part once and in order, whichever edges fail.
//
// The initialization section and the parts after it are one fragmented MP4, which FFmpeg and others take on a pipe.
package player

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Config says what to read.
type Config struct {
	// Feeds has a playlist's URL at one or more edges: the Feeds or AdaptiveFeeds of a room, or the Feeds of a viewer's token.
	Feeds []string
	// Renew, if set, is called when the token in those has expired, and returns the Feeds of a new one.
	// It is called again if it fails, unless that is with a *kiteline.Error that another try would not change.
	// Its context ends after 10 s, and that of each further try lasts twice as long.
	Renew func(context.Context) ([]string, error)
	// FromStart begins with the feed's first segment, and not at its live end. A feed that has ended always does.
	FromStart bool
	// Rendition is 0 for the best. A real room's last has only audio.
	Rendition int
	// HTTP is by default a copy of [http.DefaultClient] that closes dead connections.
	// Any other that speaks HTTP/2 should set [http.HTTP2Config.SendPingTimeout].
	HTTP *http.Client
}

// A Part is about half a second of a feed.
type Part struct {
	// Segment is the second of the feed that the part is in, and Index its place there. Part 0 opens with a keyframe.
	Segment uint64
	Index   int
	Data    []byte
	// Events has the timed messages of the part, and who is in which tile.
	Events []Event
}

type (
	// An Event has the Type "message" and its Data, or "tiles" and the Tiles. Its Time is in seconds of the feed.
	Event = media.Event
	// A Tile says who is where in the picture.
	Tile = media.TileEvent
)

// A Player is a place in a feed. It is not safe for concurrent use.
type Player struct {
	edges  edges
	folder string // of the rendition
	init   []byte
	next   feed.Part
}

// Open waits for a feed to begin. Like [Player.Next], it outlasts any failure until ctx ends, but returns
// an edge's refusal as a *kiteline.Error: Unauthorized for want of a good token, and NotFound if there is no such feed.
func Open(ctx context.Context, config Config) (*Player, error) {
	p := &Player{edges: edges{client: cmp.Or(config.HTTP, api.DefaultHTTP()), renew: config.Renew}}
	if err := p.edges.use(config.Feeds); err != nil {
		return nil, err
	}
	if config.Rendition != 0 {
		p.folder = fmt.Sprint(config.Rendition, "/")
	}
	segment, live, err := p.liveEnd(ctx)
	if err != nil {
		return nil, err
	}
	if live && !config.FromStart {
		p.next = feed.FirstPart(segment)
	}
	if p.init, err = p.edges.get(ctx, p.folder+"init.mp4"); err != nil {
		return nil, err
	}
	return p, nil
}

// liveEnd returns the segment that is being made, unless the feed has ended.
func (p *Player) liveEnd(ctx context.Context) (segment uint64, live bool, _ error) {
	playlist, err := p.edges.get(ctx, p.folder+"index.m3u8")
	if err != nil || bytes.Contains(playlist, []byte("#EXT-X-ENDLIST")) {
		return 0, false, err
	}
	_, hint, _ := bytes.Cut(playlist, []byte(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`))
	if _, err := fmt.Sscanf(string(hint), "%d.", &segment); err != nil {
		return 0, false, errors.New("player: that is not the playlist of a Kiteline feed")
	}
	return segment, true, nil
}

// Init returns the initialization section, which describes the tracks.
func (p *Player) Init() []byte { return p.init }

// Next waits for the next part. After the last, the error is [io.EOF]. After any other error it may be called again.
// If a forced recovery has left a gap in a recording, the part after it is the first of a later segment.
func (p *Player) Next(ctx context.Context) (Part, error) {
	data, err := p.fetchNext(ctx)
	for errors.Is(err, errLost) {
		p.next = feed.FirstPart(p.next.Segment() + 1)
		data, err = p.fetchNext(ctx)
	}
	if api.CodeOf(err) == api.NotFound {
		if _, live, failure := p.liveEnd(ctx); failure != nil || !live {
			return Part{}, cmp.Or(failure, io.EOF)
		}
	}
	if err != nil {
		return Part{}, err
	}
	part := Part{Segment: p.next.Segment(), Index: p.next.Index(), Data: data, Events: media.ReadEvents(data)}
	p.next++
	return part, nil
}

// fetchNext waits at an edge, if the next part is being made.
func (p *Player) fetchNext(ctx context.Context) ([]byte, error) {
	return p.edges.getUnless(ctx, fmt.Sprintf("%s%d.%d.m4s", p.folder, p.next.Segment(), p.next.Index()), p.whyAbsent)
}

// Copy writes the initialization section, and then each part as it comes. It returns nil when the feed has ended.
func (p *Player) Copy(ctx context.Context, w io.Writer) error {
	for part, err := (Part{Data: p.init}), error(nil); !errors.Is(err, io.EOF); part, err = p.Next(ctx) {
		if err == nil {
			_, err = w.Write(part.Data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
