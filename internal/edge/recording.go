package edge

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/connlimit"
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
	// endless is more seconds than any feed has.
	endless = 1 << 32
)

// downloads serves each feed's recorded parts as one MP4, and its thumbnails. Ranges let a client seek and resume.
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
	if p, err := d.hls.admit(r.Context(), room.ID(r.PathValue("room")), r.PathValue("token")); err != nil {
		d.hls.refusal(err).writeTo(w)
	} else if u := d.hls.others.upstreamOf(p.room); u == nil {
		d.serveOwn(w, r, p)
	} else {
		d.forward(w, r, u, p)
	}
}

func (d *downloads) serveOwn(w http.ResponseWriter, r *http.Request, p pass) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	if path.Base(r.URL.Path) == thumbnailName {
		d.ownThumbnail(r.Context(), p, r.URL.Query()).writeTo(w)
	} else {
		d.serveRecording(w, r, p)
	}
}

func (d *downloads) serveRecording(w http.ResponseWriter, r *http.Request, p pass) {
	id := p.room
	l, from, err := d.layoutOf(r.Context(), p, r.URL.Query())
	if err != nil {
		d.refusal(id, err).writeTo(w)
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
	name := string(id)
	if query := r.URL.Query(); query.Has("from") || query.Has("to") {
		name = fmt.Sprintf("%s-%d-%d", id, from.Segment(), (from + l.parts).Segment())
	}
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s.mp4"`, name))
	w.Header().Set("Cache-Control", never)
	w.Header().Set("ETag", l.etag())
	d.hls.served.Add(1)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(file, 0, l.headerSize()+l.savedSize()))
}

func (d *downloads) refusal(id room.ID, err error) answer {
	a := d.hls.refusal(d.hls.others.doubt(id, err))
	if errors.Is(err, errBadTime) {
		a.status = http.StatusBadRequest
	}
	return a
}

var errBadTime = errors.New("from, to and t are seconds since the recording's start, such as 90 or 12.5, and from is before to")

// secondsIn returns a query's parameter that is a time in a feed, or else its default.
func secondsIn(query url.Values, name string, otherwise float64) (float64, error) {
	if !query.Has(name) {
		return otherwise, nil
	}
	seconds, err := strconv.ParseFloat(query.Get(name), 64)
	if err != nil || !(seconds >= 0) {
		return 0, errBadTime
	}
	return min(seconds, endless), nil
}

func (d *downloads) headOf(ctx context.Context, p pass) (*feed.Head, error) {
	if !p.room.Valid() {
		return nil, errNoRoom
	}
	v, err := d.hls.fresh(ctx, p)
	if err != nil {
		return nil, err
	}
	return &v.Head, nil
}

// layoutOf returns the layout of a recording or of the clip that a query names, and its first part.
// A clip is widened to whole segments, since each of those begins with a keyframe.
func (d *downloads) layoutOf(ctx context.Context, p pass, query url.Values) (layout, feed.Part, error) {
	start, startErr := secondsIn(query, "from", 0)
	end, endErr := secondsIn(query, "to", math.Inf(1))
	if startErr != nil || endErr != nil || start >= end {
		return layout{}, 0, errBadTime
	}
	head, err := d.headOf(ctx, p)
	if err != nil {
		return layout{}, 0, err
	}
	from, to := feed.FirstPart(uint64(start)), min(recorded(head), feed.FirstPart(uint64(min(math.Ceil(end), endless))))
	if from >= to {
		return layout{}, 0, fmt.Errorf("%w: the recording has %d s", errNoFile, recorded(head).Segment())
	}
	l, err := d.layouts.get(ctx, p.room, head, to)
	if err == nil && (from > 0 || query.Has("to")) {
		l, err = l.clip(from, to)
	}
	if err == nil && l.savedSize() == 0 {
		err = fmt.Errorf("%w: a recovery has gone on without those parts", errNoFile)
	}
	return l, from, err
}

// read goes past the cache, which is for what many watch.
func (d *downloads) read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	if ref == (feed.Ref{}) { // The part is lost.
		return nil, nil
	}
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
