package control

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"kiteline.dev/kiteline/internal/sys/shed"
	"kiteline.dev/kiteline/internal/wire/mesh"
	signing "kiteline.dev/kiteline/internal/wire/webhook"
)

// This file is the wire of Standard Webhooks: one signed POST, and what the receiver's answer asks for.

// longestPause bounds the wait that a receiver can ask for. It leaves many tries within [ledger.TellFor].
const longestPause = 5 * time.Minute

// errGone is a receiver's answer that it wants no more. The standard has the sender stop. But events that were dropped
// could not be told again, and a proxy's mistake looks the same, so the room is only tried far less often.
var errGone = errors.New("the receiver answered 410 Gone; change or remove --webhook")

// WebhookSecret returns the secret with which a receiver checks deliveries, in
// the form that libraries for Standard Webhooks take.
func WebhookSecret(secret mesh.Secret) string { return signing.Secret(secret) }

var errPaused = errors.New("the receiver has asked for a pause")

// paused reports whether a wait that the receiver has asked for is still running.
func (w *webhook) paused() bool {
	until := w.pausedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// pause makes the wait last until then at least. The answers to posts that were in flight together may ask for different waits.
func (w *webhook) pause(until time.Time) {
	for {
		if was := w.pausedUntil.Load(); was != nil && was.After(until) || w.pausedUntil.CompareAndSwap(was, &until) {
			return
		}
	}
}

// post sends one message, and returns nil if the receiver accepted it. It fails in a pause, after which the message might be stale.
func (w *webhook) post(ctx context.Context, id string, body []byte) error {
	if w.paused() {
		return errPaused
	}
	if err := w.turns.Wait(ctx, shed.Background); err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, w.config.Webhook, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	signing.Sign(w.secret, req.Header, id, body, w.wall()) // A receiver compares that with its own wall clock.
	res, err := w.client.Do(req)
	if err == nil {
		_, _ = io.CopyN(io.Discard, res.Body, 4<<10) // A body that is read lets the connection be used again.
		res.Body.Close()
		err = w.heed(res)
	}
	w.metrics.hooks.WithLabelValues(strconv.FormatBool(err == nil)).Inc()
	return err
}

// heed returns the error of an answer that is no success, and holds back every room for as long as it asks.
func (w *webhook) heed(res *http.Response) error {
	switch {
	case res.StatusCode/100 == 2:
		return nil
	case res.StatusCode == http.StatusGone:
		return errGone
	}
	if wait := w.waitAskedBy(res); wait > 0 {
		w.pause(time.Now().Add(min(wait, longestPause)))
	}
	return fmt.Errorf("the receiver answered %s", res.Status)
}

func (w *webhook) waitAskedBy(res *http.Response) time.Duration {
	after := res.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(after, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second
	}
	if date, err := http.ParseTime(after); err == nil {
		return date.Sub(w.wall())
	}
	if res.StatusCode == http.StatusTooManyRequests {
		return time.Second
	}
	return 0
}
