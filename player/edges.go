package player

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// patience is how long an edge has for an answer. It doubles, up to maxDoublings times, whenever no edge was quick enough.
	patience     = 3 * feed.SegmentDuration / 2
	maxDoublings = 3
	maxFile      = 64 << 20 // bytes
	// renewalPatience is how long a token's renewal has at first. It doubles whenever that was not enough.
	renewalPatience = 10 * time.Second
)

// edges fetches a feed's files. It stays with the edge that last answered.
type edges struct {
	client  *http.Client
	renew   func(context.Context) ([]string, error)
	folders []string
	current int
	// lateRenewals counts those that have timed out since one last did not.
	lateRenewals int
}

// use takes the URLs of a playlist. An error does not repeat one, since it may have a token.
func (e *edges) use(feeds []string) error {
	if len(feeds) == 0 {
		return errors.New("player: there is no URL of a feed")
	}
	folders := make([]string, len(feeds))
	for i, text := range feeds {
		if u, err := url.Parse(text); err != nil || u.Host == "" || !strings.HasPrefix(u.Scheme, "http") || !strings.HasSuffix(text, ".m3u8") {
			return errors.New("player: a feed's URL is that of its playlist, such as http://EDGE/live/ROOM/main.m3u8")
		}
		folders[i] = text[:strings.LastIndex(text, "/")+1]
	}
	if len(folders) != len(e.folders) {
		e.current = rand.IntN(len(folders))
	}
	e.folders = folders
	return nil
}

// get asks one edge after another, until one has the file or refuses it for good.
func (e *edges) get(ctx context.Context, file string) ([]byte, error) {
	return e.getUnless(ctx, file, func(context.Context) error { return nil })
}

// getUnless is get, but whenever every edge has failed, it gives up with the error of hopeless, if there is one.
func (e *edges) getUnless(ctx context.Context, file string, hopeless func(context.Context) error) ([]byte, error) {
	for failures, renewed := 0, false; ; {
		rounds := failures / len(e.folders)
		body, err := e.ask(ctx, file, patience<<min(rounds, maxDoublings))
		switch code := api.CodeOf(err); {
		case code == api.Unauthorized && e.renew != nil && !renewed:
			feeds, failure := e.renewInTime(ctx)
			if renewed = failure == nil; renewed {
				if err := e.use(feeds); err != nil {
					return nil, err
				}
				continue
			}
			// The failure's text alone is kept: a dropped connection gives io.EOF, which callers would take for the feed's end.
			refused := fmt.Errorf("%w; renew the token: %s", err, failure.Error())
			if code := api.CodeOf(failure); code != api.Unavailable && code != api.RateLimited {
				return nil, fmt.Errorf("player: renew the token: %w", failure)
			} else if !strings.Contains(err.Error(), "expired") {
				return nil, refused
			}
			err = refused
		case code != api.Unavailable:
			return body, err
		}
		failures, renewed, e.current = failures+1, false, (e.current+1)%len(e.folders)
		if failures%len(e.folders) == 0 {
			if err := hopeless(ctx); err != nil {
				return nil, err
			}
			clock.Sleep(ctx, retry.Backoff(rounds))
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("player: fetch %s: %w; the last try: %s", file, ctx.Err(), err.Error())
		}
	}
}

// renewInTime gives up on a renewal that hangs, as it does on a dead connection.
func (e *edges) renewInTime(ctx context.Context) ([]string, error) {
	limited, cancel := context.WithTimeout(ctx, renewalPatience<<e.lateRenewals)
	defer cancel()
	feeds, err := e.renew(limited)
	if limited.Err() == nil {
		e.lateRenewals = 0
	} else if ctx.Err() == nil {
		e.lateRenewals++
	}
	return feeds, err
}

// ask makes one request.
func (e *edges) ask(ctx context.Context, file string, limit time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, e.folders[e.current]+file, nil)
	if err != nil {
		return nil, err
	}
	res, err := e.client.Do(req)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", req.URL.Host, errors.Unwrap(err)) // The outer error has the token.
	}
	defer res.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, res.Body, maxFile))
	switch res.StatusCode {
	case http.StatusOK:
		if !strings.HasPrefix(res.Header.Get("Content-Type"), "text/html") { // That would be a proxy's page, or a captive portal's.
			return body, err
		}
	case http.StatusUnauthorized:
		return nil, api.Refusal(api.Unauthorized, "%s refuses the viewer: %.300s", req.URL.Host, bytes.TrimSpace(body))
	case http.StatusNotFound:
		if api.IsEdgesDenial(body) { // An ingress answers 404 too, while it has no edge.
			return nil, api.Refusal(api.NotFound, "%.300s", bytes.TrimSpace(body))
		}
	}
	return nil, fmt.Errorf("%s answers %s: %.300s", req.URL.Host, res.Status, bytes.TrimSpace(body))
}
