package edge

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

const playlistType = "application/vnd.apple.mpegurl"

// A request asks for one file of a feed.
type request struct {
	room        room.ID
	file, query string
	token       string // the viewer's, from the path, or empty
	gzip        bool   // the client accepts it
	// hits is the value of hitsHeader. It counts only in a request fromCache.
	hits      int
	fromCache bool
	prompt    bool // see promptLimit
}

// An answer is a file of a feed, or a refusal. Its body is shared with other answers.
type answer struct {
	status               int
	contentType, caching string
	body                 [feed.PartsPerSegment][]byte
	playlist             *text // the body again, if it is one
	gzipped              bool
	// lease is until when an answer of another cell may be given to a new request. It ends no later than the lease of the head there.
	lease time.Time
}

func newAnswer(contentType, caching string, body []byte) answer {
	return answer{status: http.StatusOK, contentType: contentType, caching: caching, body: [feed.PartsPerSegment][]byte{body}}
}

func playlist(t *text, caching string) answer {
	a := newAnswer(playlistType, caching, t.plain)
	a.playlist = t
	return a
}

func (a *answer) size() (bytes int) {
	for _, b := range a.body {
		bytes += len(b)
	}
	return bytes
}

// compress has a playlist sent in gzip, which Apple's rules require. Media would gain nothing.
func (a *answer) compress() {
	if a.playlist != nil {
		a.body[0], a.gzipped = a.playlist.gzipped(), true
	}
}

func (a *answer) headers(set func(name, value string)) {
	set("Access-Control-Allow-Origin", "*")
	set("Content-Type", a.contentType)
	set("Cache-Control", a.caching)
	set("Content-Length", strconv.Itoa(a.size()))
	if a.playlist != nil {
		set("Vary", "Accept-Encoding")
	}
	if a.gzipped {
		set("Content-Encoding", "gzip")
	}
	if a.status >= http.StatusBadGateway || a.status == http.StatusConflict {
		set("Retry-After", "1")
	}
	if a.status == http.StatusUnauthorized {
		set("Www-Authenticate", "Bearer")
	}
}

func (a answer) writeTo(w http.ResponseWriter) {
	// The names are canonical already, and the values share one allocation.
	header, values := w.Header(), make([]string, 0, 8)
	a.headers(func(name, value string) {
		values = append(values, value)
		header[name] = slices.Clip(values[len(values)-1:])
	})
	w.WriteHeader(a.status)
	for _, b := range a.body {
		_, _ = w.Write(b) // the viewer has left
	}
}

// A text is a playlist. It is compressed at most once, however many are sent it.
type text struct {
	plain      []byte
	once       sync.Once
	compressed []byte
}

var compressors = sync.Pool{New: func() any {
	w, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return w
}}

func (t *text) gzipped() []byte {
	t.once.Do(func() {
		var b bytes.Buffer
		w := compressors.Get().(*gzip.Writer)
		defer compressors.Put(w)
		w.Reset(&b)
		_, _ = w.Write(t.plain) // A buffer takes everything.
		_ = w.Close()
		t.compressed = b.Bytes()
	})
	return t.compressed
}

// acceptsGzip reads the value of an Accept-Encoding header.
func acceptsGzip(codings string) bool {
	for coding := range strings.SplitSeq(codings, ",") {
		name, weight, weighted := strings.Cut(coding, ";")
		if strings.EqualFold(strings.TrimSpace(name), "gzip") {
			return !weighted || strings.ContainsAny(weight, "123456789") // "q=0" forbids it
		}
	}
	return false
}
