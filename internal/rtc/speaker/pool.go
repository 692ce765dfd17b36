package speaker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A Pool runs speakers on a few loops. It is safe for concurrent use.
type Pool struct {
	loops []*loop
	stop  chan struct{}
	ended sync.WaitGroup

	mu sync.Mutex // guards each loop's load
}

// A pace says how loops carry the speakers of one profile.
type pace struct {
	// speakers keeps a loop at about half a core, where it is seldom late.
	speakers int
	// A loop wakes this often. With the few packets of the thin profile, waking every
	// tick would cost more than they do. A packet waits half of it at each passage.
	period time.Duration
	// history is how many packets of each kind can be retransmitted: more than rtc.Patience of either.
	history int
}

var paces = map[feed.Profile]pace{feed.Standard: {200, tick, 64}, feed.Thin: {400, 4 * tick, 20}}

// NewPool starts the loops for about so many speakers of a profile.
func NewPool(profile feed.Profile, speakers int) (*Pool, error) {
	return NewPoolAt(netip.Prefix{}, profile, speakers)
}

// NewPoolAt is like NewPool, on a host that has a whole IPv4 network of addresses to
// spare, all of which the relays can reach. Speakers who may use those cost less.
func NewPoolAt(spare netip.Prefix, profile feed.Profile, speakers int) (*Pool, error) {
	identity, err := rtc.NewIdentity()
	if err != nil {
		return nil, err
	}
	p := &Pool{stop: make(chan struct{})}
	pace := paces[profile]
	for range min(1+speakers/pace.speakers, runtime.GOMAXPROCS(0)) {
		l, err := newLoop(identity, spare, pace.period, p.stop)
		if err != nil {
			p.Close()
			return nil, err
		}
		p.loops = append(p.loops, l)
		p.ended.Go(l.run)
	}
	return p, nil
}

// Close stops the loops, and with them every speaker.
func (p *Pool) Close() {
	close(p.stop)
	p.ended.Wait()
}

// follow passes the room's signals to the speaker's loop. Only a client that has a name can claim a token.
func (s *speaker) follow(ctx context.Context) error {
	hear := func(signal api.Signal) { s.post(func() { s.hear(signal) }) }
	if s.Encoder == nil {
		return s.control.Follow(ctx, s.Room, hear)
	}
	return s.control.FollowAs(ctx, s.Room, s.Encoder.Client, hear)
}

// Speak runs one speaker, who must have a seat. It returns nil when ctx ends or
// the Pool closes, and also, unless the speaker is stubborn, when it is kicked or
// the room ends. It returns an error if signaling refuses the token, or if no
// socket can be had. It rides out every other failure.
func (p *Pool) Speak(ctx context.Context, cfg Config) error {
	if len(cfg.Control) == 0 || !cfg.Profile.Valid() {
		return fmt.Errorf("speaker %d of room %s needs a control node's URL and a profile", cfg.Speaker, cfg.Room)
	}
	cfg.Link, cfg.Observer = cmp.Or[Link](cfg.Link, perfect{}), cmp.Or[Observer](cfg.Observer, Unobserved{})
	running, end := context.WithCancelCause(ctx)
	l := p.lease()
	defer p.release(l)
	s := newSpeaker(running, end, l, cfg)

	if !l.call(func() { l.add(s) }) {
		end(errStopped)
	}
	err := s.follow(running)
	if cfg.Stubborn && (err == nil || api.CodeOf(err) == api.NotInvited || api.CodeOf(err) == api.Banned) {
		<-running.Done()
	}
	end(cmp.Or(err, errStopped))
	defer l.call(func() { l.remove(s) })

	err = fmt.Errorf("speaker %d of room %s: %w", cfg.Speaker, cfg.Room, context.Cause(running))
	if ctx.Err() != nil || errors.Is(err, errStopped) {
		err = nil
	}
	if cfg.Encoder != nil && cfg.Encoder.Finish != nil {
		l.call(func() {}) // The observer hears the last signal first.
		cfg.Encoder.Finish(err)
	}
	return err
}

var errStopped = errors.New("stopped")

func (p *Pool) lease() *loop {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := slices.MinFunc(p.loops, func(a, b *loop) int { return a.load - b.load })
	l.load++
	return l
}

func (p *Pool) release(l *loop) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.load--
}

// signaling carries one speaker's HTTP over its link, and tells its observer.
type signaling struct {
	http.Transport
	speaker *speaker
}

func newSignaling(s *speaker) *http.Client {
	return &http.Client{Transport: &signaling{speaker: s, Transport: http.Transport{
		DialContext: s.Link.DialSignaling,
		// A connection takes a file at both ends, so it is kept only from a join's first offer to its second.
		IdleConnTimeout: joinSpread,
		ReadBufferSize:  1 << 10,
		WriteBufferSize: 1 << 10,
	}}}
}

func (t *signaling) RoundTrip(r *http.Request) (*http.Response, error) {
	s := t.speaker
	s.post(func() { s.Observer.Requested(r.URL.Host, s.loop.wall) })
	response, err := t.Transport.RoundTrip(r)
	if err == nil && response.StatusCode == http.StatusOK && r.Method == http.MethodGet {
		s.post(func() { s.Observer.Followed(r.URL.Host, s.loop.wall) })
	}
	return response, err
}
