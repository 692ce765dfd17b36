package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
)

const (
	recordingName = "recording.mp4"
	// maxDownloads keeps recordings, which are read as fast as they are taken, from
	// crowding out the live feeds. One that takes nothing for downloadStall loses its place.
	maxDownloads  = 8
	downloadStall = 30 * time.Second
	// locators read a recording's index side by side, each a run of locatorParts.
	locators     = 8
	locatorParts = 256
)

var errDownloads = errors.New("this edge is busy with other downloads; try another, or later")

// download serves a feed's whole segments as one fragmented MP4, which is its
// initialization section and its parts joined. Ranges let a client seek and resume.
func (s *hls) download(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	defer s.downloads.Add(-1)
	if s.downloads.Add(1) > maxDownloads {
		s.refusal(errDownloads).writeTo(w)
		return
	}
	id := room.ID(r.PathValue("room"))
	file, err := s.openRecording(r.Context(), id)
	if err != nil {
		s.refusal(err).writeTo(w)
		return
	}
	file.read = func(ref feed.Ref) ([]byte, error) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(downloadStall)) // a test's recorder has none
		return s.cache.fetch(r.Context(), ref)                                            // past the cache, which is for what many watch
	}
	w.Header().Set("Content-Type", "video/mp4")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s.mp4"`, id))
	w.Header().Set("Cache-Control", never)
	w.Header().Set("ETag", fmt.Sprintf(`"%x-%d"`, file.refs[len(file.refs)-1].CRC, len(file.refs)))
	s.served.Add(1)
	http.ServeContent(w, r, "", time.Time{}, io.NewSectionReader(file, 0, file.ends[len(file.ends)-1]))
}

// A recording is saved pieces, read as one file by one reader.
type recording struct {
	refs []feed.Ref
	ends []int64 // of each piece, in the file
	read func(feed.Ref) ([]byte, error)

	// The piece that was read last.
	ref  feed.Ref
	data []byte
}

func (s *hls) openRecording(ctx context.Context, id room.ID) (*recording, error) {
	if !id.Valid() {
		return nil, errNoRoom
	}
	v, err := s.heads.fresh(ctx, id)
	if err != nil {
		return nil, err
	}
	parts := feed.FirstPart(v.Next.Segment())
	if parts == 0 {
		return nil, errNoFile
	}
	file := &recording{refs: make([]feed.Ref, 1+parts)}
	file.refs[0] = v.Init

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(locators)
	page := func(ref feed.Ref) ([]byte, error) { return s.cache.read(ctx, ref) }
	for first := feed.Part(0); first < parts; first += locatorParts {
		group.Go(func() (err error) {
			for part := first; part < min(first+locatorParts, parts) && err == nil && ctx.Err() == nil; part++ {
				file.refs[1+part], err = feed.Locate(&v.Head, part, page)
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	var size int64
	for _, ref := range file.refs {
		size += int64(ref.Size)
		file.ends = append(file.ends, size)
	}
	return file, nil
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
