package trunk

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

const (
	// ioTimeout is how long a dial, a write or a silence may last before we start
	// again. A dead relay sends no reset, and TCP backs off for seconds after a cut.
	ioTimeout = 1500 * time.Millisecond
	// retry spaces the attempts at a relay that refuses, or does not know a room.
	retry = 100 * time.Millisecond
	// overlap is how far before the last tick a subscription resumes. A packet
	// that came after that tick may have been captured this much earlier.
	overlap = 500 * time.Millisecond
	// maxKeyframes bounds the keyframe requests that wait to be written. Further
	// ones are dropped: whoever needs a keyframe keeps asking.
	maxKeyframes = 1 << 14
)

// A Dialer opens mesh streams. It is a *mesh.Mesh.
type Dialer interface {
	Dial(ctx context.Context, addr, protocol string) (net.Conn, error)
}

// A Client holds one node's subscriptions at one relay, on one connection. It
// connects again by itself, and resumes each subscription where it stood. Its
// methods, and those of its subscriptions, never wait for the network, and may
// be called from any goroutine, also from within deliver.
type Client struct {
	stop  context.CancelFunc
	wake  chan struct{}
	heard atomic.Int64 // the newest tick
	gone  atomic.Bool

	mu        sync.Mutex
	subs      map[uint32]*Subscription
	closing   map[uint32]*Subscription // see Subscription.Close
	lastID    uint32
	loops     *[MaxLoops]atomic.Int64 // this connection's ticks; nil without one
	outbox    []byte                  // requests that wait to be written
	keyframes int
	unknown   []*Subscription // to be asked for again
}

// A Subscription follows one room at one relay.
type Subscription struct {
	client  *Client
	request Request
	deliver func(Run, clock.Time)
	loop    atomic.Pointer[atomic.Int64] // nil until the first replay has ended, or waits for progress
	resumes atomic.Int64
	source  atomic.Uint64
	copies  copies
	refused atomic.Bool
	// progress is the last that was reported, if its Verb is set. client.mu guards it.
	progress Request

	closed atomic.Bool
	// touches is the memory that deliver uses. successor is the ID of the subscription whose packets last followed this one's.
	touches   [maxTouches]prefetch.Opaque
	successor uint32
}

// maxTouches is how many places a subscription can name as those that its deliveries use.
const maxTouches = 10

// Connect returns a client for the relay whose mesh address is addr. It lasts
// until ctx ends or it is closed.
func Connect(ctx context.Context, dialer Dialer, addr string) *Client {
	ctx, stop := context.WithCancel(ctx)
	c := &Client{stop: stop, wake: make(chan struct{}, 1), subs: map[uint32]*Subscription{}, closing: map[uint32]*Subscription{}}
	go func() {
		for ctx.Err() == nil {
			err := c.session(ctx, dialer, addr)
			slog.Debug("lost a trunk", "relay", addr, "err", err)
			time.Sleep(retry)
		}
	}()
	return c
}

// Close ends the client and its subscriptions.
func (c *Client) Close() { c.stop() }

// Heard returns the time of the relay's newest tick, or 0 before the first. A
// healthy relay ticks to a mixer at least every 100 ms, with or without subscriptions.
func (c *Client) Heard() clock.Time { return clock.Time(c.heard.Load()) }

// Gone reports whether the last dial was refused. A relay that is paused or cut off does not answer at all.
func (c *Client) Gone() bool { return c.gone.Load() }

// Load returns how many subscriptions are open.
func (c *Client) Load() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.subs)
}

// Subscribe has deliver called with the packets of a room, from since on. All of
// a client's deliveries come from one goroutine. A Run points into the read
// buffer, and is valid only during the call.
func (c *Client) Subscribe(id room.ID, scope Scope, since clock.Time, wants Wants, deliver func(Run)) *Subscription {
	return c.Mix(Request{Room: id, Scope: scope, Since: since, Wants: wants}, func(run Run, _ clock.Time) { deliver(run) })
}

// Mix is Subscribe for the mixer of an epoch, which must report its progress. The replay includes what
// speakers sent before they went off the air, so the mixer must go by the positions of their revocations.
// With each run comes the watermark that its source had just before. In the scope Far, each new watermark comes with an empty run.
//
// The client prefetches what the caller names as touches, shortly before each batch of deliveries.
func (c *Client) Mix(r Request, deliver func(Run, clock.Time), touches ...prefetch.Opaque) *Subscription {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastID++
	r.Verb, r.ID = Subscribe, c.lastID
	s := &Subscription{client: c, request: r, deliver: deliver}
	copy(s.touches[:], append(touches, prefetch.Closure(deliver)))
	c.subs[c.lastID] = s
	c.send(s.request)
	return s
}

// UpTo returns the moment up to which all that reached the relay has been
// delivered. It is 0 until the first replay has ended, and stands still while
// the trunk is down or replays again.
func (s *Subscription) UpTo() clock.Time {
	if loop := s.loop.Load(); loop != nil {
		return clock.Time(loop.Load())
	}
	return 0
}

// Queued reports whether the first replay has yet to end, and the relay has not
// said that it does not know the room.
func (s *Subscription) Queued() bool { return s.loop.Load() == nil }

// Refused reports whether the relay's last word is that it does not know the room.
func (s *Subscription) Refused() bool { return s.refused.Load() }

// Resumes returns the time from which the relay last said that a replay from long ago goes on, or 0.
func (s *Subscription) Resumes() clock.Time { return clock.Time(s.resumes.Load()) }

// Progress tells the relay that the mixer's next part needs the packets since one time, and that no mixer will need those before safe.
func (s *Subscription) Progress(since, safe clock.Time, offsets feed.Offsets) {
	c := s.client
	c.mu.Lock()
	defer c.mu.Unlock()
	s.progress = Request{Verb: Progress, ID: s.request.ID, Since: since, Safe: safe, Offsets: offsets}
	s.request.Offsets = offsets
	c.send(s.progress)
}

// RequestKeyframe asks the sender of a layer for a keyframe. The relay merges
// and paces such requests, so ask again if none has come after a second.
func (s *Subscription) RequestKeyframe(source Source) {
	c := s.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.keyframes < maxKeyframes {
		c.keyframes++
		c.send(Request{Verb: Keyframe, ID: s.request.ID, Source: source})
	}
}

// Want changes which simulcast layers are delivered. A layer that is added opens with a replay from its last keyframe.
func (s *Subscription) Want(wants Wants) {
	c := s.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if wants != s.request.Wants {
		s.request.Wants = wants
		c.send(Request{Verb: Choose, ID: s.request.ID, Wants: wants})
	}
}

// Close ends the subscription. One delivery may still be under way. In the scopes Peer and Backup, so may all the packets that the relay
// had sent before it heard of this. They are the only other copy of its last moments, if it has just died.
func (s *Subscription) Close() {
	c := s.client
	c.mu.Lock()
	defer c.mu.Unlock()
	s.closed.Store(true)
	delete(c.subs, s.request.ID)
	c.send(Request{Verb: Unsubscribe, ID: s.request.ID})
	if s.request.Scope == Peer || s.request.Scope == Backup {
		c.closing[s.request.ID] = s
		time.AfterFunc(connlimit.WriteTimeout, func() { // A relay gives up a reader that is further behind.
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.closing, s.request.ID)
		})
	}
}

// send queues r if there is a connection. The caller holds c.mu.
func (c *Client) send(r Request) {
	if c.loops == nil {
		return
	}
	c.outbox = r.Append(c.outbox)
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// resume asks for s again, from where it stood. For a mixer that is its next part, although it may hold later
// packets, since it would skip to where the relay says that the replay goes on. The caller holds c.mu.
func (c *Client) resume(s *Subscription) {
	r, stood := s.request, s.UpTo().Add(-overlap)
	if s.progress.Verb != 0 {
		stood = min(stood, s.progress.Since)
	}
	r.Since = max(r.Since, stood)
	if c.send(r); s.progress.Verb != 0 {
		c.send(s.progress)
	}
}

// session serves one connection until it fails.
func (c *Client) session(ctx context.Context, dialer Dialer, addr string) error {
	dialing, cancel := context.WithTimeout(ctx, ioTimeout)
	conn, err := dialer.Dial(dialing, addr, Protocol)
	cancel()
	if c.gone.Store(errors.Is(err, syscall.ECONNREFUSED)); err != nil {
		return err
	}
	loops := new([MaxLoops]atomic.Int64)
	c.restart(loops)
	defer c.restart(nil)

	var writer sync.WaitGroup
	defer writer.Wait()
	ctx, cancel = context.WithCancel(ctx)
	defer cancel()
	writer.Go(func() { c.write(ctx, conn) })
	return c.read(conn, loops)
}

// restart forgets the last connection and, given a new one's loops, subscribes again.
func (c *Client) restart(loops *[MaxLoops]atomic.Int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loops, c.outbox, c.keyframes, c.unknown = loops, nil, 0, nil
	for _, s := range c.subs {
		c.resume(s)
	}
}

// write sends requests until ctx ends or a write fails, and then closes conn. If the relay has closed its end, the reader first gets what
// is left in the socket.
func (c *Client) write(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	again := time.NewTicker(retry)
	defer again.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-again.C:
			c.askAgain()
		case <-c.wake:
			c.mu.Lock()
			requests := c.outbox
			c.outbox, c.keyframes = nil, 0
			c.mu.Unlock()
			_ = conn.SetWriteDeadline(time.Now().Add(ioTimeout)) // fails only where Write does
			_, err := conn.Write(requests)
			if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
				<-ctx.Done()
			}
			if err != nil {
				return
			}
		}
	}
}

func (c *Client) askAgain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.unknown {
		if c.subs[s.request.ID] == s {
			c.resume(s)
		}
	}
	c.unknown = nil
}

// read delivers messages from where they were read, and moves only the
// unfinished one at the buffer's end.
func (c *Client) read(conn net.Conn, loops *[MaxLoops]atomic.Int64) error {
	buf := make([]byte, 2*(messageHeader+MaxRun))
	var m Message
	var last *Subscription // that has had packets
	for held := 0; ; {
		_ = conn.SetReadDeadline(time.Now().Add(ioTimeout)) // fails only where Read does
		n, err := conn.Read(buf[held:])
		if err != nil {
			return err
		}
		rest := buf[:held+n]
		for {
			size, err := m.Read(rest)
			if err != nil {
				return err
			}
			if size == 0 {
				break
			}
			if m.Kind != Packets {
				c.dispatch(&m, loops)
			} else if last = c.turnTo(m.ID, last); last != nil {
				last.deliver(m.Run, last.Watermark(m.Run.Source))
			}
			rest = rest[size:]
		}
		held = copy(buf, rest)
	}
}

// turnTo returns the subscription that some packets are for, or nil if that is closed and the relay has not heard yet.
//
// A relay sends each room's runs together, and the rooms in the same order each time. Every room has left the cache since its
// last batch. So while one room's runs are delivered, the next room's memory is fetched, and the subscription of the one after.
func (c *Client) turnTo(id uint32, last *Subscription) *Subscription {
	if last != nil && last.request.ID == id && !last.closed.Load() {
		return last
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.subs[id]
	if last != nil {
		last.successor = id
	}
	if s == nil {
		return c.closing[id]
	}
	if next := c.subs[s.successor]; next != nil {
		for _, memory := range &next.touches {
			memory.Ask()
		}
		prefetch.Of(c.subs[next.successor])
	}
	return s
}

// dispatch takes any message but one of packets.
func (c *Client) dispatch(m *Message, loops *[MaxLoops]atomic.Int64) {
	if m.Kind == Tick {
		loops[m.Loop].Store(int64(m.UpTo))
		c.heard.Store(max(c.heard.Load(), int64(m.UpTo)))
		return
	}
	c.mu.Lock()
	s := c.subs[m.ID]
	if s != nil && m.Kind == Unknown {
		c.unknown = append(c.unknown, s)
	}
	c.mu.Unlock()

	switch {
	case s == nil: // closed, and the relay has not heard yet
	case m.Kind == Current:
		loop := &loops[m.Loop]
		loop.CompareAndSwap(0, int64(s.UpTo())) // until a new connection's first tick
		s.source.Store(m.Source)
		s.loop.Store(loop)
		s.refused.Store(false)
	case m.Kind == Unknown:
		s.refused.Store(true)
		s.standAt(s.UpTo())
	case m.Kind == Reached:
		s.source.Store(m.Source)
		if s.standAt(m.UpTo); s.request.Scope == Far {
			s.deliver(Run{}, m.UpTo)
		}
	case m.Kind == Copied && feed.IsLoss(m.Source): // It must reach the mixer ahead of the watermark that passes the loss.
		s.deliver(Run{Source: m.Source}, m.UpTo)
	case m.Kind == Copied || m.Kind == Covered:
		s.copies.set(m.Kind, m.Source, m.UpTo)
	case m.Kind == Resumes:
		s.resumes.Store(int64(m.UpTo))
		s.refused.Store(false)
	}
}

// standAt makes UpTo a time that no tick moves.
func (s *Subscription) standAt(t clock.Time) {
	stopped := new(atomic.Int64)
	stopped.Store(int64(t))
	s.loop.Store(stopped)
}
