package bucket

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// stuckAfter is how long a request to S3 may go unanswered before it may be sent again.
const stuckAfter = time.Second

// A watchdog tells a request that S3 has forgotten from a service that is slow for all.
type watchdog struct {
	served atomic.Pointer[time.Time] // when the request that last succeeded had been sent
	probes *rate.Limiter
}

func newWatchdog() *watchdog {
	w := &watchdog{probes: rate.NewLimiter(rate.Every(stuckAfter), 1)}
	w.served.Store(new(time.Now()))
	return w
}

// insist returns the first answer to a request. It sends the request again, and still waits for the earlier
// tries, once a later request has been served. To find that out in an outage, a node repeats one request a second.
func insist[T any](ctx context.Context, w *watchdog, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, s3Timeout)
	defer cancel()
	type answer struct {
		value T
		err   error
	}
	answers := make(chan answer, 1+s3Timeout/stuckAfter)
	send := func(now time.Time) {
		value, err := request(ctx)
		if err == nil {
			w.served.Store(&now)
		}
		answers <- answer{value, err}
	}
	sent, look := time.Now(), time.NewTimer(stuckAfter)
	defer look.Stop()
	go send(sent)
	for {
		select {
		case a := <-answers:
			return a.value, a.err
		case <-look.C:
		}
		if look.Reset(stuckAfter / 4); w.served.Load().After(sent) || w.probes.Allow() {
			sent = time.Now()
			look.Reset(stuckAfter)
			go send(sent)
		}
	}
}
