package presence

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"kiteline.dev/kiteline/internal/sys/fetch"
)

// OutcomePath is where a member of the ledger serves its [Board].
const OutcomePath = "/presence/outcome"

// A Board passes a member's outcomes to the API nodes, which run no [Tracker]. So the relays are asked no more often, however many
// API nodes there are. The clients are at those nodes, so the board also collects their [Conditions]. It is safe for concurrent use.
type Board struct {
	mu        sync.Mutex
	next      *posting
	requested bool
	signaling map[string]bool // by the name of the API node
}

// A posting is an outcome that some requests are waiting for.
type posting struct {
	posted chan struct{}
	text   func() ([]byte, error)
}

// Post gives an outcome to the API nodes that are waiting for one.
func (b *Board) Post(out Outcome) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		b.next.text = sync.OnceValues(func() ([]byte, error) { return json.Marshal(out) })
		close(b.next.posted)
		b.next = nil
	}
}

// Amend adds what the API nodes have seen to a member's own conditions. A node that is not running may be cut off together with
// its clients, so its streams count as open until some client is seen at another node.
func (b *Board) Amend(c Conditions, running func(node string) bool) Conditions {
	b.mu.Lock()
	defer b.mu.Unlock()
	c.Requested, b.requested = c.Requested || b.requested, false
	for node, signaling := range b.signaling {
		c.Signaling = c.Signaling || signaling && running(node)
	}
	reached := c.Requested || c.Signaling
	for node, signaling := range b.signaling {
		if !running(node) && (reached || !signaling) {
			delete(b.signaling, node)
		} else if signaling {
			c.Signaling = true
		}
	}
	return c
}

// ServeHTTP answers with the next outcome that is posted.
func (b *Board) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	b.mu.Lock()
	if b.next == nil {
		b.next = &posting{posted: make(chan struct{})}
	}
	if b.signaling == nil {
		b.signaling = map[string]bool{}
	}
	next := b.next
	b.requested, b.signaling[query.Get("node")] = b.requested || query.Get("requested") == "true", query.Get("signaling") == "true"
	b.mu.Unlock()
	select {
	case <-r.Context().Done():
	case <-next.posted:
		text, _ := next.text() // An outcome always encodes.
		_, _ = w.Write(text)   // If the API node has gone, it asks again.
	}
}

// AwaitOutcome tells the member at addr of the conditions at the named API node, and returns the member's next outcome.
func AwaitOutcome(ctx context.Context, client *http.Client, addr, node string, c Conditions) (out Outcome, _ error) {
	query := url.Values{"node": {node}, "requested": {strconv.FormatBool(c.Requested)}, "signaling": {strconv.FormatBool(c.Signaling)}}
	body, err := fetch.Get(ctx, client, "https://"+addr+OutcomePath+"?"+query.Encode())
	if err == nil {
		err = json.Unmarshal(body, &out)
	}
	if err != nil {
		return Outcome{}, fmt.Errorf("ask the member at %s who is present: %w", addr, err)
	}
	return out, nil
}
