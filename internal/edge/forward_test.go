package edge

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestAForwardedDownloadEndsSoonAfterItsEdgeFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		heartbeats, stop := context.WithCancel(t.Context())
		from, to := io.Pipe()
		body := routedBody{from, &route{ctx: heartbeats}, func() { from.Close() }}
		const pieces, interval = 10, downloadSilence / 2
		go func() {
			stop()
			for range pieces { // Only the heartbeats have lapsed so far.
				time.Sleep(interval)
				_, _ = to.Write([]byte{0})
			}
		}()
		start := time.Now()
		got, err := io.ReadAll(body)
		if took := time.Since(start); len(got) != pieces || err == nil || took != pieces*interval+downloadSilence {
			t.Errorf("the download got %d pieces, and ended after %v with %v", len(got), took, err)
		}
	})
}
