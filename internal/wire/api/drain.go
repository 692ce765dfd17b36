package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"kiteline.dev/kiteline/internal/sys/retry"
)

// A Drain answers the request that a node hand over its work and stop.
type Drain struct {
	Node
	Run       uint64 `json:"run" doc:"The life of the node's process for which the drain is recorded. No later one inherits it."`
	Confirmed bool   `json:"confirmed" doc:"Whether that run has said that it will stop. If not, the status is 202: ask again."`
}

// Drain asks a node's latest run to hand over its work and stop, and returns without waiting
// for that. It takes the operator's token.
func (c *Client) Drain(ctx context.Context, name string) (Drain, error) {
	return call[Drain](ctx, c, http.MethodPost, c.inCell("/v1/nodes/"+url.PathEscape(name)+"/drain"), nil)
}

// DrainUntilConfirmed repeats [Client.Drain] until some run of the node has confirmed it, or ctx ends.
func (c *Client) DrainUntilConfirmed(ctx context.Context, name string) (Drain, error) {
	drain, err := c.Drain(ctx, name)
	for err == nil && !drain.Confirmed {
		recorded := drain
		time.Sleep(retry.Backoff(0))
		if drain, err = c.Drain(ctx, name); err != nil {
			return recorded, fmt.Errorf("the drain is recorded for run %d of %s, which has not confirmed it; "+
				"that run stops if it comes back, and a later one does not: %w", recorded.Run, name, err)
		}
	}
	return drain, err
}
