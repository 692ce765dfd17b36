package edge

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/connlimit"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
)

const (
	recordingName = "recording.mp4"
	// downloadReads bounds the store reads of all downloads together, so that they cannot crowd
	// out the live feeds. A download holds no place here while it waits for its client.
	downloadReads = 8
	// maxDownloads bounds their memory. One more evicts the one that has been stalled longest.
	maxDownloads = 128
)

// downloads serves each feed's recorded parts as one fragmented MP4, which is its
// initialization section and its parts joined. Ranges let a client seek and resume.
type downloads struct {
	hls     *hls
	layouts *layouts
	active  *connlimit.Pool
	reads   *semaphore.Weighted
	mesh    http.RoundTripper // for the recordings of other cells
}

func newDownloads(s *hls, mesh http.RoundTripper) *downloads {
	return &downloads{s, newLayouts(s.cache), connlimit.NewPool(maxDownloads), semaphore.NewWeighted(downloadReads), mesh}
}

func (d *downloads) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if u := d.hls.others.upstreamOf(room.ID(r.PathValue("room"))); u != nil {
		d.forward(w, r, u)
	} else {
		d.serveOwn(w, r)
	}
}

func (d *downloads) serveOwn(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	id := room.ID(r.PathValue("room"))
	l, err := d.layoutOf(r.Context(), id)
	if err != nil {
		d.hls.refusal(d.hls.others.doubt(id, err)).writeTo(w)
		return
	}
	// Each range costs the stores a whole part, and one header can name a thousand.
	// RFC 9110 lets a server ignore the header.
	if strings.Contains(r.Header.Get("Range"), ",") {
		r.Header.Del("Range")
	}

	progress, release := d.active.AdmitDownload(w, r)
	defer release()
	file := &recording{layout: l, read: func(ref feed.Ref) ([]byte, error) {
		data, err := d.read(r.Context(), ref)
		progress()
		return data, err
	}}
	w.Header().Set("Content-Type", "video/mp4")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s.mp4"`, id))
	w.Header().Set("Cache-Control", never)
	w.Header().Set("ETag", fmt.Sprintf(`"%x-%d"`, l.refs[len(l.refs)-1].CRC, len(l.refs)))
	d.hls.served.Add(1)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(file, 0, l.ends[len(l.ends)-1]))
}

func (d *downloads) layoutOf(ctx context.Context, id room.ID) (layout, error) {
	if !id.Valid() {
		return layout{}, errNoRoom
	}
	v, err := d.hls.heads.fresh(ctx, id)
	if err != nil {
		return layout{}, err
	}
	parts := recorded(&v.Head)
	if parts == 0 {
		return layout{}, errNoFile
	}
	return d.layouts.get(ctx, id, &v.Head, parts)
}

// read goes past the cache, which is for what many watch.
func (d *downloads) read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	if err := d.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer d.reads.Release(1)
	return d.hls.cache.fetch(ctx, ref)
}

// A recording is saved pieces, read as one file by one reader.
type recording struct {
	layout
	read func(feed.Ref) ([]byte, error)

	// The piece that was read last.
	ref  feed.Ref
	data []byte
}

// ReadAt implements io.ReaderAt, but not for concurrent use.
func (f *recording) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) {
		at := offset + int64(n)
		i, _ := slices.BinarySearch(f.ends, at+1)
		if i == len(f.refs) {
			return n, io.EOF
		}
		if f.ref != f.refs[i] {
			if f.data, err = f.read(f.refs[i]); err != nil {
				f.ref = feed.Ref{}
				return n, err
			}
			f.ref = f.refs[i]
		}
		n += copy(p[n:], f.data[at-f.ends[i]+int64(len(f.data)):])
	}
	return n, nil
}
