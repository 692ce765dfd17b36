package viewer

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
)

const (
	partTime = 500 * time.Millisecond
	// pipeline is how long after its end a part is announced.
	pipeline = 600 * time.Millisecond
)

// A stage is a feed on some edges that do as a test's script says, in virtual time. The feed begins at time 0.
type stage struct {
	clock record.Clock

	outages Outages                // that the viewers are told of
	pause   record.Span            // in which nothing is announced; what was captured meanwhile follows at its end
	crawl   float64                // how many times slower than real time that follows, if not at once
	hole    record.Span            // of whole seconds, which is left out of the feed
	silent  map[string]record.Span // in which an edge takes requests and never answers
	window  int                    // the segments in the live playlist
	falsify func(edge, file string) bool
	missing func(file string) bool
}

func newStage() *stage {
	return &stage{
		clock: record.Clock{Zero: time.Now(), Duration: time.Hour}, window: 6,
		falsify: func(string, string) bool { return false }, missing: func(string) bool { return false },
	}
}

func (s *stage) captures(part int) record.Time {
	at := time.Duration(part) * partTime
	if at >= s.hole.From {
		at += s.hole.Length()
	}
	return at
}

func (s *stage) announces(part int) record.Time {
	at := s.captures(part) + partTime + pipeline
	if s.pause.Has(at) {
		return s.pause.To + time.Duration(s.crawl*float64(at-s.pause.From))
	}
	return at
}

func (s *stage) playlist(window int) string {
	parts := 0
	for s.announces(parts) <= s.clock.Now() {
		parts++
	}
	first := max(0, parts/2-window)
	var b strings.Builder
	fmt.Fprintf(&b, "#EXTM3U\n#EXT-X-VERSION:9\n#EXT-X-TARGETDURATION:1\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=2\n"+
		"#EXT-X-PART-INF:PART-TARGET=0.5\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"init.mp4\"\n#EXT-X-PROGRAM-DATE-TIME:%s\n",
		first, s.clock.Zero.Add(s.captures(2*first)).Format(time.RFC3339Nano))
	for part := 2 * first; part < parts; part++ {
		if part > 2*first && s.captures(part) == s.hole.To {
			fmt.Fprintf(&b, "#EXT-X-PROGRAM-DATE-TIME:%s\n", s.clock.Zero.Add(s.hole.To).Format(time.RFC3339Nano))
		}
		if part/2 >= parts/2-3 {
			fmt.Fprintf(&b, "#EXT-X-PART:DURATION=0.5,URI=\"%d.%d.m4s\"\n", part/2, part%2)
		}
		if part%2 == 1 {
			fmt.Fprintf(&b, "#EXTINF:1,\n%d.m4s\n", part/2)
		}
	}
	return b.String()
}

func (s *stage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if segment, err := strconv.Atoi(r.FormValue("_HLS_msn")); err == nil {
		part, _ := strconv.Atoi(r.FormValue("_HLS_part"))
		s.clock.Reach(r.Context(), s.announces(2*segment+part))
	}
	if s.silent[r.Host].Has(s.clock.Now()) {
		<-r.Context().Done()
		return
	}
	switch file := path.Base(r.URL.Path); {
	case file == "index.m3u8":
		fmt.Fprint(w, s.playlist(s.window))
	case file == "replay.m3u8":
		w.(http.Flusher).Flush() // so that it comes in chunks
		fmt.Fprint(w, s.playlist(1<<20))
	case s.missing(file):
		http.NotFound(w, r)
	case s.falsify(r.Host, file):
		fmt.Fprint(w, "other bytes")
	case strings.Count(file, ".") == 1 && file != "init.mp4":
		fmt.Fprintf(w, "%[1]s.0.m4s%[1]s.1.m4s", strings.TrimSuffix(file, ".m4s"))
	default:
		fmt.Fprint(w, file)
	}
}

// pipes is a listener whose connections are in memory. It closes when the test ends.
type pipes struct {
	conns chan net.Conn
	done  <-chan struct{}
}

func (p pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.conns:
		return conn, nil
	case <-p.done:
		return nil, net.ErrClosed
	}
}

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.conns <- far:
		return near, nil
	case <-p.done:
		return nil, net.ErrClosed
	}
}

func (p pipes) Close() error   { return nil }
func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }

func (s *stage) audience(t *testing.T, edges ...string) *Audience {
	cfg := Config{Clock: s.clock, Name: "room", ID: "room", Outages: &s.outages}
	for _, name := range edges {
		cfg.Edges = append(cfg.Edges, Edge{name, name})
	}
	listener, server := pipes{make(chan net.Conn), t.Context().Done()}, &http.Server{Handler: s}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })

	a := NewAudience(cfg)
	a.Dial = listener.dial
	return a
}

// watch plays viewers that all stay for the span.
func (s *stage) watch(t *testing.T, a *Audience, viewers int, stay record.Span) *record.Audience {
	s.clock.Reach(t.Context(), stay.From)
	ctx, cancel := context.WithDeadline(t.Context(), s.clock.Zero.Add(stay.To))
	defer cancel()
	var watching sync.WaitGroup
	for range viewers {
		watching.Go(func() { a.Watch(ctx) })
	}
	watching.Wait()
	return a.Record()
}
