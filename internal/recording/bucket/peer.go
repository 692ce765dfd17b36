package bucket

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

const (
	// maxCalls bounds the streams to one store. Further calls wait for a place,
	// within their timeout.
	maxCalls = 128
	// Streams are opened one at a time, and meanwhile calls take turns on those that
	// exist. Otherwise the burst that greets a restarted store is spent on
	// handshakes. dialTimeout keeps a lost packet from holding up that line.
	dialTimeout = time.Second
	// Those that a burst has left over, beyond keptStreams, are closed one each trimEvery.
	keptStreams = 4
	trimEvery   = time.Second
	// A store that was late is passed over for doubtFor at least, and pinged meanwhile.
	doubtFor     = time.Second
	pingInterval = 250 * time.Millisecond
)

// A peer is the way to one run of one store.
type peer struct {
	name, addr string
	run        uint64
	mesh       *mesh.Mesh
	places     chan struct{}
	dialing    chan struct{}
	idle       chan net.Conn
	trims      *rate.Limiter
	// retired ends with the store's run, and every call with it.
	retired context.Context
	retire  context.CancelFunc

	mu      sync.Mutex
	doubted time.Time // when it was last late; zero if it is trusted
	asked   time.Time // when the oldest unanswered ping was sent, or zero
	pinging bool
}

func newPeer(m *mesh.Mesh, store ledger.Node) *peer {
	p := &peer{
		name: store.Name, addr: store.Addr, run: store.Run, mesh: m, trims: rate.NewLimiter(rate.Every(trimEvery), 1),
		places: make(chan struct{}, maxCalls), dialing: make(chan struct{}, 1), idle: make(chan net.Conn, maxCalls),
	}
	p.retired, p.retire = context.WithCancel(context.Background())
	context.AfterFunc(p.retired, p.hangUp)
	return p
}

// call runs one exchange, and does not return while that is still using the stream.
func (p *peer) call(ctx context.Context, exchange func(net.Conn) error) error {
	bounded, cancel := context.WithTimeout(ctx, node.StoreTimeout)
	defer cancel()
	defer context.AfterFunc(p.retired, cancel)()

	err := p.exchange(bounded, exchange)
	if err != nil && !refused(err) {
		if ctx.Err() == nil {
			// The other streams are likely to be as dead as this one.
			p.doubt()
			p.hangUp()
		}
		return fmt.Errorf("%s does not answer: %w", p.name, err)
	}
	return err
}

func (p *peer) exchange(ctx context.Context, exchange func(net.Conn) error) error {
	select {
	case p.places <- struct{}{}:
		defer func() { <-p.places }()
	case <-ctx.Done():
		return ctx.Err()
	}
	conn, err := p.stream(ctx)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Unix(1, 0)) })
	err = exchange(conn)
	broken := !stop() || err != nil && !refused(err)
	if broken || len(p.idle) >= keptStreams && p.trims.Allow() {
		go conn.Close() // TLS says goodbye, which a silent peer can hold up
		return err
	}
	p.idle <- conn // there is room for every stream
	return err
}

// stream returns a stream that is free, or else a new one.
func (p *peer) stream(ctx context.Context) (net.Conn, error) {
	select {
	case conn := <-p.idle:
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case p.dialing <- struct{}{}:
		defer func() { <-p.dialing }()
	}
	select {
	case conn := <-p.idle:
		return conn, nil
	default:
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		return p.dial(ctx)
	}
}

// dial checks who answers. A store's address may have passed to another, and one disk must never count as two.
func (p *peer) dial(ctx context.Context) (net.Conn, error) {
	conn, err := p.mesh.Dial(ctx, p.addr, Protocol)
	if err != nil {
		return nil, err
	}
	if name := conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Subject.CommonName; name != p.name {
		go conn.Close()
		return nil, fmt.Errorf("the address of %s now belongs to %s", p.name, name)
	}
	return conn, nil
}

func (p *peer) hangUp() {
	for {
		select {
		case conn := <-p.idle:
			go conn.Close()
		default:
			return
		}
	}
}

// doubt puts the store last in line for a while, and until it answers a ping.
func (p *peer) doubt() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doubted = time.Now()
}

// standing reports what we think of the store, and starts a ping if one is due.
// So a store is pinged only while it is doubted and somebody cares.
func (p *peer) standing() (trusted, silent bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.doubted.IsZero() && !p.pinging {
		p.pinging, p.asked = true, cmp.Or(p.asked, time.Now())
		go p.ping()
	}
	return p.doubted.IsZero(), !p.asked.IsZero() && time.Since(p.asked) > fetch.PeerTimeout
}

func (p *peer) ping() {
	_, err := p.ask(context.Background(), request{Verb: verbPing})
	time.AfterFunc(pingInterval, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.pinging = false
	})
	if err != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.asked = (time.Time{}); time.Since(p.doubted) > doubtFor {
		p.doubted = time.Time{}
	}
}

// ask makes a request that has one answer.
func (p *peer) ask(ctx context.Context, req request) (body []byte, err error) {
	err = p.call(ctx, func(conn net.Conn) error {
		body, err = roundTrip(conn, req)
		return err
	})
	return body, err
}

// read asks for some runs of bytes at once, and calls got with each answer. It asks for those that wanted returns once a stream is free.
// Requests that have been sent outlive their callers, because a late answer is cheaper to let in than a new stream is to open.
func (p *peer) read(wanted func() []*PendingRead, got func(*PendingRead, []byte, error)) error {
	return p.call(context.Background(), func(conn net.Conn) error {
		reads := wanted()
		if len(reads) == 0 {
			return refusal("the read is no longer wanted")
		}
		return exchangeReads(conn, reads, got)
	})
}

func exchangeReads(conn net.Conn, reads []*PendingRead, got func(*PendingRead, []byte, error)) error {
	requests := make([]byte, 0, len(reads)*requestSize)
	for i, r := range reads {
		requests = request{Verb: verbRead, Need: uint8(len(reads) - 1 - i), Ref: r.ref}.append(requests)
	}
	if _, err := conn.Write(requests); err != nil {
		return err
	}
	for _, r := range reads {
		body, err := readAnswer(conn)
		if err != nil && !refused(err) {
			return err
		}
		got(r, body, err)
	}
	return nil
}

func roundTrip(conn net.Conn, req request) ([]byte, error) {
	if _, err := conn.Write(req.append(nil)); err != nil {
		return nil, err
	}
	return readAnswer(conn)
}

// write sends a pack to be saved and passed on. It calls saved with the name of
// each store that has synced it, and returns nil if need of them have.
func (p *peer) write(ctx context.Context, pk pack.Pack, generation uint64, onward []string, need int, saved func(store string)) error {
	names := strings.Join(onward, nameSeparator)
	req := request{Verb: verbWrite, Need: uint8(need), Names: uint16(len(names))}
	req.Ref.Pack, req.Ref.Size = pk.ID, uint32(pk.Size())
	header := append(order.AppendUint64(req.append(nil), generation), names...)
	return p.call(ctx, func(conn net.Conn) error {
		if err := mesh.Send(conn, append([][]byte{header}, pk.Chunks...)...); err != nil {
			return err
		}
		var refusals error
		for range 1 + len(onward) {
			store, err := readAnswer(conn)
			switch {
			case refused(err):
				refusals = errors.Join(refusals, err)
			case err != nil:
				return err
			default:
				saved(string(store))
				if need--; need == 0 {
					return nil
				}
			}
		}
		return refusals
	})
}
