package api

import (
	"context"
	"net/http"
	"sync"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/token"
)

// ClaimRequest asks for a token in place of one that a former host has made, and so has seen.
type ClaimRequest struct {
	Client string `json:"client" minLength:"1" maxLength:"64" doc:"The name under which this client has taken the seat."`
}

// A Claim answers a [ClaimRequest].
type Claim struct {
	Token string `json:"token,omitempty" doc:"The token to use from now on. Absent if the caller's own still gives all that its speaker may do."`
}

// Claim returns a token that no host has seen, for the client that has the seat. It returns none while the present token is enough.
func (c *Client) Claim(ctx context.Context, id room.ID, client string) (Claim, error) {
	return call[Claim](ctx, c, http.MethodPost, roomPath(id)+"/claims", ClaimRequest{client})
}

// FollowAs is like Follow, for a client that has taken a seat under a name. When a hand-over or a promotion
// leaves its token short of its speaker's powers, it claims another, which comes as a signal.
func (c *Client) FollowAs(ctx context.Context, id room.ID, client string, hear func(Signal)) error {
	ctx, cancel := context.WithCancel(ctx)
	var claiming sync.WaitGroup
	defer claiming.Wait()
	defer cancel()
	var hearing sync.Mutex
	tell := func(s Signal) {
		hearing.Lock()
		defer hearing.Unlock()
		hear(s)
	}
	claim := func() {
		for failures := 0; c.hasHostsToken(); failures++ {
			got, err := c.Claim(ctx, id, client)
			if got.Token != "" {
				c.token.Store(&got.Token)
				tell(Signal{Token: got.Token})
			}
			if !passing(err) || !clock.Sleep(ctx, retry.Backoff(failures)) {
				return
			}
		}
	}
	f := &follower{client: c, room: id, hear: func(s Signal) {
		if tell(s); s.mayGiveRole() && c.hasHostsToken() {
			claiming.Go(claim)
		}
	}}
	for {
		used, mayClaim := c.Bearer(), c.hasHostsToken()
		err := f.run(ctx)
		if CodeOf(err) != Unauthorized || !mayClaim {
			return err
		}
		if claim(); c.Bearer() == used { // A plain guest's new token still names the former host.
			return err
		}
	}
}

// hasHostsToken reports whether a host has made the client's token for another speaker.
func (c *Client) hasHostsToken() bool { return token.HolderOf(c.Bearer()).SeenBy() != room.Nobody }

// mayGiveRole reports whether s may tell of a hand-over or a promotion.
func (s Signal) mayGiveRole() bool {
	return s.Seats != nil && s.Seats.Host != room.Nobody || s.Event != nil && (s.Event.Op == room.HandOver || s.Event.Op == room.Promote)
}
