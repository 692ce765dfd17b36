package mixer

import "sync"

// An outbox makes the mixer's calls to its publisher, in order, so that the callers need not wait. The publisher has one lock
// for all rooms. On a busy machine the cutters and the round would queue for it, and leave cores idle while feeds are late.
// The outbox needs no bound of its own, since a room stops cutting at [publish.Window].
type outbox struct {
	mu      sync.Mutex
	calls   []func()
	running bool
}

// add has call made after all that were added before it.
func (o *outbox) add(call func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.calls = append(o.calls, call); !o.running {
		o.running = true
		go o.run()
	}
}

func (o *outbox) run() {
	for calls := o.take(); len(calls) > 0; calls = o.take() {
		for _, call := range calls {
			call()
		}
	}
}

// take returns the calls that wait. If there are none, the caller must stop.
func (o *outbox) take() (calls []func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	calls, o.calls, o.running = o.calls, nil, len(o.calls) > 0
	return calls
}
