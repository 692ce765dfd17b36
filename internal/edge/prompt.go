package edge

import (
	"context"
	"errors"
	"net/http"
	"time"

	"kiteline.dev/kiteline/internal/sys/connlimit"
)

// A proxy without health checks can tell a hung edge only by a timeout, which must be far shorter than a request may block.
// So it sends "Prefer: wait=1" (RFC 7240), and gets an answer or a 503 within promptLimit.
// A 503 may be about one room. An edge that is not ready answers 502 in its place, so that the proxy sets it aside.
const (
	preferHeader, preferPrompt = "Prefer", "wait=1"
	promptLimit                = time.Second
)

var errNotYet = errors.New("there is no answer yet; ask again")

func (s *hls) answerPromptly(ctx context.Context, r request) answer {
	r.prompt = false
	return s.promptly(ctx, func(ctx context.Context) answer { return s.answer(ctx, r) })
}

// promptly leaves a late answer's fetches running, so that the next request finds them done.
func (s *hls) promptly(ctx context.Context, find func(context.Context) answer) answer {
	answered := make(chan answer, 1)
	go func() {
		defer connlimit.Contain(func() { answered <- refusal(errNotYet) })
		answered <- find(context.WithoutCancel(ctx))
	}()
	var a answer
	select {
	case a = <-answered:
	case <-time.After(promptLimit):
		a = refusal(errNotYet)
	}
	if a.status == http.StatusServiceUnavailable && s.notReady != nil && s.notReady() != nil {
		a.status = http.StatusBadGateway
	}
	return a
}
