package player

import (
	"context"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
)

// A proxy answers for an edge whose recording has three parts. It may replace any answer.
type proxy func(file string, res *http.Response)

func (p proxy) RoundTrip(r *http.Request) (*http.Response, error) {
	res, err := edge(func(r *http.Request) (int, string) {
		switch file := path.Base(r.URL.Path); file {
		case "index.m3u8":
			return http.StatusOK, `#EXT-X-PART:DURATION=0.5,URI="0.1.m4s"` + "\n0.m4s\n" +
				`#EXT-X-PART:DURATION=0.5,URI="1.0.m4s",INDEPENDENT=YES` + "\n#EXT-X-ENDLIST\n"
		case "init.mp4", "0.0.m4s", "0.1.m4s", "1.0.m4s":
			return http.StatusOK, file + " "
		}
		return http.StatusNotFound, "this feed has no such segment or part\n" // as 0.8.0 has it
	}).RoundTrip(r)
	p(path.Base(r.URL.Path), res)
	return res, err
}

const wholeRecording = "init.mp4 0.0.m4s 0.1.m4s 1.0.m4s "

func (p proxy) expect(t *testing.T, want string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		var got strings.Builder
		player, err := Open(ctx, Config{Feeds: feeds("0"), HTTP: &http.Client{Transport: p}})
		if err == nil {
			err = player.Copy(ctx, &got)
		}
		if err != nil || got.String() != want {
			t.Errorf("got %q, %v; want %q", &got, err, want)
		}
	})
}

func errorPage(status int) http.Response {
	page := io.NopCloser(strings.NewReader("default backend - 404"))
	return http.Response{StatusCode: status, Header: http.Header{"Content-Type": {"text/html; charset=utf-8"}}, Body: page}
}

// An ingress answers 404 while it has no ready backend, a firewall 403, and a captive portal 200.
func TestAProxysOwnAnswerNeitherEndsAShowNorIsPlayed(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusForbidden, http.StatusOK} {
		for _, failing := range []string{"index.m3u8", "init.mp4", "0.1.m4s", "1.0.m4s"} {
			requests := 0
			proxy(func(file string, res *http.Response) {
				if file == failing && requests < 5 {
					requests, *res = requests+1, errorPage(status)
				}
			}).expect(t, wholeRecording)
		}
	}
}

func TestAFeedEndsBehindAProxyThatHasItsOwnErrorPages(t *testing.T) {
	proxy(func(_ string, res *http.Response) {
		if res.StatusCode != http.StatusOK {
			*res = errorPage(res.StatusCode)
		}
	}).expect(t, wholeRecording)
}

func TestAnEdgesOwnDenialIsBelieved(t *testing.T) {
	serve := func(*http.Request) (int, string) { return http.StatusNotFound, "there is no such room\n" } // as 0.8.0 has it
	if _, err := Open(t.Context(), Config{Feeds: feeds("0"), HTTP: &http.Client{Transport: edge(serve)}}); api.CodeOf(err) != api.NotFound {
		t.Errorf("the error is %v", err)
	}
}

func TestARecordingGoesOnPastALostPartAndNoOther(t *testing.T) {
	for mark, want := range map[string]string{"#EXT-X-GAP\n": "init.mp4 0.0.m4s 1.0.m4s ", "": wholeRecording} {
		failures := 0
		proxy(func(file string, res *http.Response) {
			if file == "replay.m3u8" {
				res.StatusCode, res.Body = http.StatusOK, io.NopCloser(strings.NewReader(mark+"#EXTINF:1,\n0.m4s\n#EXTINF:0.5,\n1.0.m4s\n"))
			} else if file == "0.1.m4s" && failures < 20 {
				res.StatusCode, failures = http.StatusServiceUnavailable, failures+1
			}
		}).expect(t, want)
	}
}
