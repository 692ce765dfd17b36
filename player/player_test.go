package player

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// An edge answers in memory. With the status 0 it is silent.
type edge func(*http.Request) (status int, body string)

func (e edge) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := e(r)
	if status == 0 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func feeds(token string) []string {
	return []string{"http://a/t/" + token + "/live/r/main.m3u8", "http://b/t/" + token + "/live/r/main.m3u8"}
}

func TestEachPartComesOnceWhateverFails(t *testing.T) {
	for fromStart, want := range map[bool]string{true: "init.mp4 0.0.m4s 0.1.m4s 1.0.m4s 1.1.m4s ", false: "init.mp4 1.0.m4s 1.1.m4s "} {
		synctest.Test(t, func(t *testing.T) {
			requests, token, ended := 0, 0, false
			serve := func(r *http.Request) (int, string) {
				requests++
				if requests%7 == 0 {
					token++
				}
				switch name := path.Base(r.URL.Path); {
				case !strings.Contains(r.URL.Path, fmt.Sprintf("/t/%d/live/r/1/", token)):
					return http.StatusUnauthorized, ""
				case requests%2 == 1:
					return []int{0, http.StatusConflict, http.StatusServiceUnavailable}[requests%3], ""
				case name == "2.0.m4s":
					ended = true
					return http.StatusNotFound, api.ErrNoFile.Error()
				case name != "index.m3u8":
					return http.StatusOK, name + " "
				case ended:
					return http.StatusOK, "#EXT-X-ENDLIST"
				}
				return http.StatusOK, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="1.1.m4s"`
			}
			p, err := Open(t.Context(), Config{
				Feeds: feeds("0"), FromStart: fromStart, Rendition: 1, HTTP: &http.Client{Transport: edge(serve)},
				Renew: func(context.Context) ([]string, error) { return feeds(fmt.Sprint(token)), nil },
			})
			var got strings.Builder
			if err == nil {
				err = p.Copy(t.Context(), &got)
			}
			if err != nil || got.String() != want {
				t.Errorf("got %q, %v; want %q", &got, err, want)
			}
		})
	}
}

func TestAnErrorHasItsCodeAndNoToken(t *testing.T) {
	for status, want := range map[int]api.Code{0: api.Unavailable, 401: api.Unauthorized, 404: api.NotFound} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			serve := func(*http.Request) (int, string) { return status, api.ErrNoRoom.Error() }
			_, err := Open(ctx, Config{
				Feeds: feeds("secret"), HTTP: &http.Client{Transport: edge(serve)},
				Renew: func(context.Context) ([]string, error) { return feeds("secret"), nil },
			})
			if api.CodeOf(err) != want || strings.Contains(err.Error(), "secret") || errors.Is(err, context.DeadlineExceeded) != (status == 0) {
				t.Errorf("the status %d gives %v", status, err)
			}
		})
	}
}

func TestAFailedRenewalIsNotTheFeedsEnd(t *testing.T) {
	serve := func(r *http.Request) (int, string) {
		if path.Ext(r.URL.Path) == ".m4s" {
			return http.StatusUnauthorized, ""
		}
		return http.StatusOK, "#EXT-X-ENDLIST"
	}
	p, err := Open(t.Context(), Config{
		Feeds: feeds("0"), HTTP: &http.Client{Transport: edge(serve)},
		Renew: func(context.Context) ([]string, error) { return nil, fmt.Errorf("ask the backend: %w", io.EOF) },
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := p.Copy(t.Context(), io.Discard); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("a copy that was cut short returns %v", err)
	}
}

func TestAPlayerOutlastsAnOutageOfItsTokensAndStopsAtARefusal(t *testing.T) {
	down := errors.New("the backend is down")
	for _, c := range []struct {
		reason, failure error
		want            api.Code
	}{
		{token.ErrExpired, down, ""},
		{token.ErrExpired, io.EOF, ""},
		{token.ErrExpired, api.Refusal(api.RateLimited, "later"), ""},
		{token.ErrExpired, api.Refusal(api.Forbidden, "no"), api.Forbidden},
		{room.ErrBanned, down, api.Unauthorized},
	} {
		synctest.Test(t, func(t *testing.T) {
			serve := func(r *http.Request) (int, string) {
				if !strings.Contains(r.URL.Path, "/new/") {
					return http.StatusUnauthorized, c.reason.Error()
				}
				return http.StatusOK, "#EXT-X-ENDLIST"
			}
			began := time.Now()
			_, err := Open(t.Context(), Config{
				Feeds: feeds("old"), HTTP: &http.Client{Transport: edge(serve)},
				Renew: func(context.Context) ([]string, error) {
					if time.Since(began) < time.Minute {
						return nil, c.failure
					}
					return feeds("new"), nil
				},
			})
			if api.CodeOf(err) != c.want {
				t.Errorf("%q and then %q give %v", c.reason, c.failure, err)
			}
		})
	}
}

func TestARenewalThatHangsIsTriedAgainWithMoreTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serve := func(r *http.Request) (int, string) {
			if !strings.Contains(r.URL.Path, "/new/") {
				return http.StatusUnauthorized, token.ErrExpired.Error()
			}
			return http.StatusOK, "#EXT-X-ENDLIST"
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		takes := time.Hour
		_, err := Open(ctx, Config{
			Feeds: feeds("old"), HTTP: &http.Client{Transport: edge(serve)},
			Renew: func(ctx context.Context) ([]string, error) {
				clock.Sleep(ctx, takes)
				takes = 2 * time.Minute
				return feeds("new"), ctx.Err()
			},
		})
		if err != nil {
			t.Error(err)
		}
	})
}
