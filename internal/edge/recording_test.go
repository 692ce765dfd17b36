package edge

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/abema/go-mp4"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// textFragment returns a part whose samples spell their track and frame.
func textFragment(part feed.Part) []byte {
	runs, body := []media.Run{{Track: media.AudioTrack}, {Track: media.VideoTrack}}, ""
	for i, rate := range []uint64{synthetic.SampleRate, media.VideoClockRate} {
		for frame := feed.Standard.FirstFrame(part); frame < feed.Standard.FirstFrame(part+1); frame++ {
			text := fmt.Sprint(runs[i].Track, ":", frame)
			sample := media.Sample{Ticks: uint32((frame+1)*rate/15 - frame*rate/15), Size: uint32(len(text)), Key: i == 0 || frame%15 == 0}
			runs[i].Samples, body = append(runs[i].Samples, sample), body+text
		}
	}
	return append(media.AppendFragmentHeader(nil, uint32(part)+1, runs...), body...)
}

// record commits so many more seconds of such parts, with their sample tables in the index.
func (o *origin) record(seconds int) {
	o.head.Init = o.save(synthetic.NewEngine(feed.Standard).Init())
	for range seconds * feed.PartsPerSegment {
		if page := o.head.NextPage(); page != nil {
			o.head.Fold(o.save(o.head.WithSampleTables(page, func(p feed.Part) []byte { return media.AppendSampleTable(nil, textFragment(p)) })))
		}
		o.head.Recent = append(o.head.Recent, o.save(textFragment(o.head.Next)))
		o.head.Next, o.head.Bytes = o.head.Next+1, 1
	}
	o.commit()
}

func ask(routes http.Handler, method, path string, header http.Header) *httptest.ResponseRecorder {
	r, w := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	r.Header = header
	routes.ServeHTTP(w, r)
	return w
}

const recordingPath = "/live/r/" + recordingName

// expectMovie has a parser that is not ours find each sample by the file's index alone.
func expectMovie(t *testing.T, file []byte, seconds uint64) {
	t.Helper()
	movie, err := mp4.Probe(bytes.NewReader(file))
	if err != nil || len(movie.Tracks) != 2 || movie.Duration != seconds*uint64(movie.Timescale) {
		t.Fatalf("the file is no movie of two tracks and %d s: %v", seconds, err)
	}
	for _, track := range movie.Tracks {
		frame := uint64(0)
		for _, chunk := range track.Chunks {
			rest := file[chunk.DataOffset:]
			for _, sample := range track.Samples[frame:][:chunk.SamplesPerChunk] {
				if got, want := string(rest[:sample.Size]), fmt.Sprint(track.TrackID, ":", frame); got != want {
					t.Fatalf("the index leads to %q for the sample %q", got, want)
				}
				rest, frame = rest[sample.Size:], frame+1
			}
		}
		if frame != 15*seconds || track.Duration != seconds*uint64(track.Timescale) {
			t.Errorf("track %d has %d samples and %d ticks for %d s", track.TrackID, frame, track.Duration, seconds)
		}
	}
}

func TestAnHourLongRecordingIsIndexedWithoutReadingItsMedia(t *testing.T) {
	withOrigin(t, func(o *origin) {
		routes := o.routes()
		o.record(60)
		expectMovie(o.t, ask(routes, http.MethodGet, recordingPath, nil).Body.Bytes(), 60)

		o.record(3540)
		before := o.fetches.Load()
		ask(routes, http.MethodGet, recordingPath, http.Header{"Range": {"bytes=0-999999"}})
		if fetches := o.fetches.Load() - before; fetches > 3600/4+16 {
			o.t.Errorf("the index took %d reads", fetches)
		}
		live := ask(routes, http.MethodGet, recordingPath, nil)
		expectMovie(o.t, live.Body.Bytes(), 3600)

		o.head.Ended = true
		o.commit()
		o.archive()
		ended := ask(o.routes(), http.MethodGet, recordingPath, nil)
		if !bytes.Equal(ended.Body.Bytes(), live.Body.Bytes()) || ended.Header().Get("ETag") != live.Header().Get("ETag") {
			o.t.Error("another edge makes another file of the same parts, from the catalog")
		}
	})
}

func TestAGrowingRecordingChangesItsETagAndKeepsItsSamplesInPlace(t *testing.T) {
	withOrigin(t, func(o *origin) {
		routes := o.routes()
		o.record(20)
		first := ask(routes, http.MethodGet, recordingPath, nil)
		from := first.Body.Len() - 1000
		end := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", from, from+999)}}
		o.record(20)
		if got := ask(routes, http.MethodGet, recordingPath, end); !bytes.Equal(got.Body.Bytes(), first.Body.Bytes()[from:]) {
			o.t.Error("the samples have moved")
		}
		end.Set("If-Range", first.Header().Get("ETag"))
		expectMovie(o.t, ask(routes, http.MethodGet, recordingPath, end).Body.Bytes(), 40)
	})
}

func TestAnOldRecordingKeepsItsBytesUnlessItIsContinued(t *testing.T) {
	withOrigin(t, func(o *origin) {
		routes := o.routes()
		o.record(1)
		o.head.Bytes = 0
		o.commit()
		want := string(synthetic.NewEngine(feed.Standard).Init()) + string(textFragment(0)) + string(textFragment(1))
		if ask(routes, http.MethodGet, recordingPath, nil).Body.String() != want {
			o.t.Error("the file is not the initialization section and the parts")
		}
		o.record(1)
		expectMovie(o.t, ask(routes, http.MethodGet, recordingPath, nil).Body.Bytes(), 2)
	})
}

func TestADownloadFromSlowStoresReadsAhead(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.record(3600)
		o.storeDelay.Store(int64(150 * time.Millisecond))
		routes, start := o.routes(), time.Now()
		ask(routes, http.MethodHead, recordingPath, nil)
		opened := time.Since(start)
		whole := ask(routes, http.MethodGet, recordingPath, nil)
		o.t.Logf("an hour opens in %v, and downloads in %v", opened, time.Since(start))
		if whole.Code != http.StatusOK || opened > 8*time.Second || time.Since(start) > 3*time.Minute {
			o.t.Errorf("that is too slow, or the status is wrong: %d", whole.Code)
		}
	})
}

func TestNoCacheMayKeepADownloadOrARefusal(t *testing.T) {
	withOrigin(t, func(o *origin) {
		routes := o.routes()
		o.record(2)
		for _, c := range []struct {
			method, path string
			header       http.Header
			want         string
		}{
			{http.MethodGet, recordingPath, nil, "200 no-cache, max-age=0"},
			{http.MethodGet, recordingPath, http.Header{"Range": {"bytes=99999999-"}}, "416 no-store, max-age=0"},
			{http.MethodGet, recordingPath, http.Header{"If-Match": {`"another"`}}, "412 no-store, max-age=0"},
			{http.MethodPost, recordingPath, nil, "405 no-store, max-age=0"},
			{http.MethodGet, "/static/missing.js", nil, "404 no-store, max-age=0"},
			{http.MethodGet, "/missing", nil, "404 no-store, max-age=0"},
		} {
			w := ask(routes, c.method, c.path, c.header)
			if got := fmt.Sprint(w.Code, " ", w.Header().Get("Cache-Control")); got != c.want {
				o.t.Errorf("%s %s %v: got %s, want %s", c.method, c.path, c.header, got, c.want)
			}
		}
	})
}
