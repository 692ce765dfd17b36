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
	downloadReads = 16
	// downloadAhead is the most parts that one download reads before its client needs them.
	downloadAhead = 8
	// maxDownloads bounds their memory. One more evicts the one that has been stalled longest.
	maxDownloads = 128
)

// downloads serves each feed's recorded parts as one MP4. Ranges let a client seek and resume.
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
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	file := &recording{layout: l, progress: progress, read: func(ref feed.Ref) ([]byte, error) { return d.read(ctx, ref) }}
	if l.movie != nil {
		file.header = l.movie.Header()
	}
	w.Header().Set("Content-Type", "video/mp4")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s.mp4"`, id))
	w.Header().Set("Cache-Control", never)
	w.Header().Set("ETag", fmt.Sprintf(`"%x-%d"`, l.refs[len(l.refs)-1].CRC, 1+l.parts))
	d.hls.served.Add(1)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(file, 0, l.headerSize()+l.savedSize()))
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

// A recording is a layout, read as one file by one reader.
type recording struct {
	layout
	header   [][]byte
	read     func(feed.Ref) ([]byte, error)
	progress func() // is called when the reader comes to a new piece

	// reads give the pieces from current on. streak counts the pieces that the reader has gone through in order.
	reads           []*pieceRead
	current, streak int
}

// A pieceRead has its outcome once done is closed.
type pieceRead struct {
	done chan struct{}
	data []byte
	err  error
}

// ReadAt implements io.ReaderAt, but not for concurrent use.
func (f *recording) ReadAt(p []byte, offset int64) (n int, err error) {
	for n < len(p) && err == nil {
		var rest []byte
		rest, err = f.restOfPiece(offset + int64(n))
		n += copy(p[n:], rest)
	}
	return n, err
}

// restOfPiece returns the bytes from an offset in the file up to the end of the piece there.
func (f *recording) restOfPiece(at int64) ([]byte, error) {
	for _, piece := range f.header {
		if at < int64(len(piece)) {
			f.progress()
			return piece[at:], nil
		}
		at -= int64(len(piece))
	}
	i, _ := slices.BinarySearch(f.ends, at+1)
	if i == len(f.refs) {
		return nil, io.EOF
	}
	if i != f.current || f.reads == nil {
		f.moveTo(i)
		defer f.progress()
	}
	piece := f.reads[0]
	if <-piece.done; piece.err != nil {
		return nil, piece.err
	}
	return piece.data[at-f.ends[i]+int64(len(piece.data)):], nil
}

// moveTo makes a piece the current one. It reads no more ahead than the reader has taken, so a short range costs the stores little.
func (f *recording) moveTo(i int) {
	if i == f.current+1 && f.reads != nil {
		f.reads, f.streak = slices.Delete(f.reads, 0, 1), f.streak+1
	} else {
		f.reads, f.streak = nil, 0
	}
	f.current = i
	for _, ref := range f.refs[i+len(f.reads) : min(i+1+min(f.streak, downloadAhead), len(f.refs))] {
		piece := &pieceRead{done: make(chan struct{})}
		f.reads = append(f.reads, piece)
		go func() {
			defer close(piece.done)
			piece.data, piece.err = f.read(ref)
		}()
	}
}
