package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

const (
	thumbnailName = "thumbnail.jpg"
	// thumbnailReach is how many parts are searched. A mixer saves a thumbnail with every tenth at least, until its room ends.
	thumbnailReach = 20
)

// serveThumbnail answers a viewer, about a room of any cell.
func (d *downloads) serveThumbnail(w http.ResponseWriter, r *http.Request) {
	id, token, query := room.ID(r.PathValue("room")), r.PathValue("token"), r.URL.Query()
	find := func(ctx context.Context) answer {
		p, err := d.hls.admit(ctx, id, token)
		if err != nil {
			return d.hls.refusal(err)
		}
		if u := d.hls.others.upstreamOf(id); u != nil {
			return d.forwardThumbnail(ctx, u, p, query)
		}
		return d.ownThumbnail(ctx, p, query)
	}
	w.Header().Set("X-Content-Type-Options", "nosniff") // The bytes are the codec's, which is not trusted.
	if r.Header.Get(preferHeader) == preferPrompt {
		d.hls.promptly(r.Context(), find).writeTo(w)
	} else {
		find(r.Context()).writeTo(w)
	}
}

// ownThumbnail answers with a feed's latest thumbnail, or with its last by the second that the parameter t names.
//
// A mixer saves a new one with each part that someone has left. So the latest shows nobody who is not in the latest part.
func (d *downloads) ownThumbnail(ctx context.Context, p pass, query url.Values) answer {
	jpeg, err := d.thumbnail(ctx, p, query)
	if errors.Is(err, errGivenUp) { // A thumbnail from before the gap could show someone who left in it.
		err = fmt.Errorf("%w: a recovery has gone on without the part that may hold that thumbnail; ask for another second with t", errNoFile)
	}
	if err != nil {
		return d.refusal(p.room, err)
	}
	d.hls.served.Add(1)
	return newAnswer("image/jpeg", d.hls.limitCaching(p, "public, max-age=1"), jpeg)
}

// forwardThumbnail answers with a thumbnail of another cell's room. A crowd shares its fetches, as it does those of a playlist.
func (d *downloads) forwardThumbnail(ctx context.Context, u *upstream, p pass, query url.Values) answer {
	second, err := secondsIn(query, "t", endless)
	if err != nil {
		return d.refusal(p.room, err)
	}
	path := p.meshPath(thumbnailName)
	if second < endless {
		path += fmt.Sprint("?t=", uint64(second))
	}
	a, err := d.hls.others.playlists.get(path, func() (answer, error) { return u.fetch(upstreamRequest{path: path, bulk: true}) })
	if err == nil && a.status == http.StatusOK {
		a.caching = d.hls.limitCaching(p, a.caching)
	}
	return d.hls.outcome(ctx, a, err)
}

func (d *downloads) thumbnail(ctx context.Context, p pass, query url.Values) ([]byte, error) {
	second, err := secondsIn(query, "t", endless)
	if err != nil {
		return nil, err
	}
	head, err := d.headOf(ctx, p)
	if err != nil {
		return nil, err
	}
	read := func(ref feed.Ref) ([]byte, error) { return d.hls.cache.readCold(ctx, ref) }
	if d.layouts.givenUp != nil {
		read = givingUp(ctx, d.layouts.givenUp().For(head), read)
	}
	end := min(head.Next, feed.FirstPart(uint64(second)+1))
	for part := end; part > 0 && end-part < thumbnailReach; part-- {
		ref, err := feed.Locate(head, part-1, read)
		if err != nil {
			return nil, err
		}
		tracks, err := feed.Tracks(ref, read)
		if err != nil {
			return nil, err
		}
		if thumbnail, ok := tracks.Find(feed.Thumbnail, 0); ok {
			return read(thumbnail)
		}
	}
	return nil, fmt.Errorf("%w: it has no thumbnail, which only a real room's has, from its first second", errNoFile)
}
