package api

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// outcomePatience is how long the refusal of a token waits for the answers to other tries.
const outcomePatience = 3 * time.Second

// An outcome is what is known of all the tries of one change.
type outcome struct {
	// keyless says that the change has no record under its key. A refusal for its caller or its room then says nothing of other tries.
	keyless bool
	open    atomic.Int32 // the tries that may have taken effect

	mu      sync.Mutex
	ends    []chan struct{}
	refused bool
}

// ofOneTry reports whether a refusal can come before the key is looked up, so that it says nothing of other tries.
func (o *outcome) ofOneTry(err error) bool {
	code := CodeOf(err)
	return code == Unauthorized || code == RateLimited || o.keyless && slices.Contains([]Code{Forbidden, Banned, NotInvited, Ended}, code)
}

// try makes one try. Once the token is refused no more are made, and the refusal waits for those under way.
func (o *outcome) try(ctx context.Context, ask func() error) error {
	ended := make(chan struct{})
	o.mu.Lock()
	refused := o.refused
	if !refused {
		o.ends = append(o.ends, ended)
		o.open.Add(1)
	}
	o.mu.Unlock()
	if refused {
		<-ctx.Done()
		return ctx.Err()
	}
	err := ask()
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" || o.ofOneTry(err) {
		o.open.Add(-1)
	}
	if close(ended); o.ofOneTry(err) && !passing(err) {
		o.awaitOthers(ctx)
	}
	return err
}

func (o *outcome) awaitOthers(ctx context.Context) {
	o.mu.Lock()
	o.refused = true // So ends changes no more.
	o.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, outcomePatience)
	defer cancel()
	for _, ended := range o.ends {
		select {
		case <-ended:
		case <-ctx.Done():
		}
	}
}

// qualify returns the last try's error, or Unavailable if that would wrongly say that nothing was changed.
func (o *outcome) qualify(err error) error {
	if o.ofOneTry(err) && o.open.Load() > 0 {
		return Refusal(Unavailable, "an earlier try may have taken effect, and the last was refused: %v", err)
	}
	return err
}
