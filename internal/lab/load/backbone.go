package load

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

// standInSDP is about as long as the offer of one of the lab's speakers. A stand-in relay does not read it.
var standInSDP = "v=0\r\n" + strings.Repeat("a=x-padding:"+strings.Repeat("x", 66)+"\r\n", 40)

// standInHTTP carries the streams and the offers of all of a worker's stand-in speakers. Each stream has a connection of its own.
var standInHTTP = &http.Client{Transport: &http.Transport{
	DialContext: (&net.Dialer{Timeout: 3 * time.Second}).DialContext, MaxIdleConnsPerHost: 16,
	ReadBufferSize: 1 << 10, WriteBufferSize: 1 << 10,
}}

// standIn is a speaker of a backbone run. It follows its room's signals, and makes an offer to each relay that is new to it, in its turn.
func (s *show) standIn(ctx context.Context, who room.Speaker, token string, observer *record.Speaker) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := api.NewClient(s.named.Control, token, standInHTTP).WithFallback(s.named.Fallback)
	offered := map[room.Assignment]context.CancelFunc{}
	return client.Follow(ctx, s.record.ID, func(signal api.Signal) {
		if observer.Told(signal, time.Now()); signal.Relays == nil {
			return
		}
		relays, joining := []room.Assignment{signal.Relays.Primary, signal.Relays.Standby}, len(offered) == 0
		for relay, stop := range offered {
			if !slices.Contains(relays, relay) {
				stop()
			}
		}
		for _, relay := range relays {
			if offered[relay] != nil || relay.Vacant() {
				continue
			}
			var wait time.Duration
			if turn := time.Duration(signal.Relays.TurnMS) * time.Millisecond; turn > 0 && !joining {
				wait = turn*time.Duration(int(who-room.Host)%s.venue.speakers) + rand.N(turn)
			}
			offering, stop := context.WithCancel(ctx)
			offered[relay] = stop
			go offer(offering, client, s.record.ID, relay.Node, wait)
		}
	})
}

// offer waits, and then makes an offer until it has a definite answer.
func offer(ctx context.Context, client *api.Client, id room.ID, relay string, wait time.Duration) {
	for failures := 0; clock.Sleep(ctx, wait); failures++ {
		_, err := client.Offer(ctx, id, relay, standInSDP)
		if api.CodeOf(err) != api.Unavailable {
			return
		}
		wait = api.RetryAfter(err) + retry.Backoff(failures)
	}
}
