package edge

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"kiteline.dev/kiteline/internal/feed"
)

const (
	thumbnailName = "thumbnail.jpg"
	// thumbnailReach is how many parts are searched. A mixer saves a thumbnail with every tenth at least, until its room ends.
	thumbnailReach = 20
)

// serveThumbnail answers with a feed's latest thumbnail, or with its last by the second that the parameter t names.
//
// A mixer saves a new one with each part that someone has left. So the latest shows nobody who is not in the latest part.
func (d *downloads) serveThumbnail(w http.ResponseWriter, r *http.Request, p pass) {
	jpeg, err := d.thumbnail(r.Context(), p, r.URL.Query())
	if err != nil {
		d.refuse(w, p.room, err)
		return
	}
	w.Header().Set("Content-Type", "image/jpeg")
	w.Header().Set("X-Content-Type-Options", "nosniff") // The bytes are the codec's, which is not trusted.
	w.Header().Set("Cache-Control", d.hls.limitCaching(p, "public, max-age=1"))
	w.Header().Set("Content-Length", strconv.Itoa(len(jpeg)))
	d.hls.served.Add(1)
	_, _ = w.Write(jpeg) // The client may have gone.
}

// forwardThumbnail answers with a thumbnail of another cell's room. A crowd shares its fetches, as it does those of a playlist.
func (d *downloads) forwardThumbnail(w http.ResponseWriter, r *http.Request, u *upstream, p pass) {
	second, err := secondsIn(r.URL.Query(), "t", endless)
	if err != nil {
		d.refuse(w, p.room, err)
		return
	}
	path := p.meshPath(thumbnailName)
	if second < endless {
		path += fmt.Sprint("?t=", uint64(second))
	}
	a, err := d.hls.others.playlists.get(path, func() (answer, error) { return u.fetch(upstreamRequest{path: path, bulk: true}) })
	if err == nil && a.status == http.StatusOK {
		a.caching = d.hls.limitCaching(p, a.caching)
	}
	w.Header().Set("X-Content-Type-Options", "nosniff")
	d.hls.outcome(r.Context(), a, err).writeTo(w)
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
