package bucket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mesh"
	"kiteline.dev/kiteline/internal/store/pack"
)

const (
	// callTimeout ends a call to a silent store. Hedging has gone round it long before.
	callTimeout = 3 * time.Second
	// maxCalls bounds the streams to one store. Further calls wait for a place,
	// within their timeout.
	maxCalls = 128
	// doubtFor is how long a store that was late is passed over before it is pinged.
	doubtFor = time.Second
)

// A peer is the way to one run of one store.
type peer struct {
	name, addr string
	run        uint64
	mesh       *mesh.Mesh
	places     chan struct{}
	// retired ends with the store's run, and every call with it.
	retired context.Context
	retire  context.CancelFunc

	mu      sync.Mutex
	idle    []net.Conn
	doubted time.Time // when it was last late or silent; zero if it has answered a ping since
	pinging bool
	silent  bool // its last ping failed
}

func newPeer(m *mesh.Mesh, store ledger.Node) *peer {
	p := &peer{name: store.Name, addr: store.Addr, run: store.Run, mesh: m, places: make(chan struct{}, maxCalls)}
	p.retired, p.retire = context.WithCancel(context.Background())
	context.AfterFunc(p.retired, p.hangUp)
	return p
}

// call runs one exchange, and does not return while that is still using the stream.
func (p *peer) call(ctx context.Context, exchange func(net.Conn) error) error {
	bounded, cancel := context.WithTimeout(ctx, callTimeout)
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
	if !stop() || err != nil && !refused(err) {
		go conn.Close() // TLS says goodbye, which a silent peer can hold up
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, conn)
	return err
}

func (p *peer) stream(ctx context.Context) (net.Conn, error) {
	p.mu.Lock()
	if last := len(p.idle) - 1; last >= 0 {
		defer p.mu.Unlock()
		conn := p.idle[last]
		p.idle = p.idle[:last]
		return conn, nil
	}
	p.mu.Unlock()
	return p.mesh.Dial(ctx, p.addr, Protocol)
}

func (p *peer) hangUp() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.idle {
		go conn.Close()
	}
	p.idle = nil
}

// doubt puts the store last in line, until it has answered a ping.
func (p *peer) doubt() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doubted = time.Now()
}

// trusted reports whether the store is beyond doubt, and starts a ping if one is due.
func (p *peer) trusted() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.doubted.IsZero() && !p.pinging && time.Since(p.doubted) > doubtFor {
		p.pinging = true
		go p.ping()
	}
	return p.doubted.IsZero()
}

func (p *peer) ping() {
	_, err := p.ask(context.Background(), request{Verb: verbPing})
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pinging, p.silent = false, err != nil; err == nil {
		p.doubted = time.Time{}
	}
}

func (p *peer) unreachable() bool {
	trusted := p.trusted()
	p.mu.Lock()
	defer p.mu.Unlock()
	return !trusted && p.silent
}

// ask makes a request that has one answer.
func (p *peer) ask(ctx context.Context, req request) (body []byte, err error) {
	err = p.call(ctx, func(conn net.Conn) error {
		if _, err := conn.Write(req.append(nil)); err != nil {
			return err
		}
		body, err = readAnswer(conn)
		return err
	})
	return body, err
}

// write sends a pack to be saved and passed on. It calls saved with the name of
// each store that has synced it, and returns nil if need of them have.
func (p *peer) write(ctx context.Context, pk pack.Pack, onward []string, need int, saved func(store string)) error {
	names := strings.Join(onward, nameSeparator)
	req := request{Verb: verbWrite, Need: uint8(need), Names: uint16(len(names))}
	req.Ref.Pack, req.Ref.Size = pk.ID, uint32(pk.Size())
	return p.call(ctx, func(conn net.Conn) error {
		if err := mesh.Send(conn, append([][]byte{append(req.append(nil), names...)}, pk.Chunks...)...); err != nil {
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
