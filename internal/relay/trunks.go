package relay

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// maxBatches bounds the batches that wait for one subscriber, as maxBacklog
	// bounds their bytes, and with the same effect.
	maxBatches = 1024
	// Up to spareBatches are kept for reuse, unless a replay made them larger than maxSpareBatch.
	spareBatches  = maxBacklog / batchSize
	maxSpareBatch = 4 * batchSize
)

// A trunkPipe takes batches from all the loops to the goroutine that writes them.
type trunkPipe struct {
	conn       net.Conn
	wrote      func() // is called after each write
	full       chan []byte
	bytes      atomic.Int64
	writeBegan atomic.Pointer[time.Time] // of the write that is under way, or nil

	mu    sync.Mutex
	empty [][]byte // The last is taken first, as it is the likeliest to be in the cache.
}

// needsCPU reports whether the writer has batches to write, and waits only for a turn on the core. That is not so if its socket is full, or
// if a write to a paced trunk has outlasted a whole step of a late loop. The writer is then waiting for its subscriber.
func (p *trunkPipe) needsCPU() bool {
	began := p.writeBegan.Load()
	return p.bytes.Load() > 0 && (began == nil || time.Since(*began) < 2*maxLateness && !mesh.IsFull(p.conn))
}

func (p *trunkPipe) backlog() int {
	if len(p.full) >= maxBatches {
		return maxBacklog
	}
	return int(p.bytes.Load())
}

func (p *trunkPipe) send(b []byte) []byte {
	p.bytes.Add(int64(len(b)))
	p.full <- b // has room for two from each loop beyond maxBatches
	return p.spare()
}

// spare returns an empty batch, which is nil if none is kept.
func (p *trunkPipe) spare() (b []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.empty); n > 0 {
		b = p.empty[n-1]
		p.empty = slices.Delete(p.empty, n-1, n)
	}
	return b
}

func (p *trunkPipe) keep(b []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if cap(b) <= maxSpareBatch && len(p.empty) < spareBatches {
		p.empty = append(p.empty, b[:0])
	}
}

// trim lets go of the spare batches. There would otherwise stay as many as the worst burst took.
func (p *trunkPipe) trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.empty = nil
}

func (p *trunkPipe) write(ctx context.Context) {
	conn := p.conn
	defer conn.Close()
	var batches [][]byte
	for trim := time.Tick(trimEvery); ; {
		select {
		case b := <-p.full:
			batches = p.gather(append(batches, b))
		case <-trim:
			p.trim()
			continue
		case <-ctx.Done():
			return
		}
		began := time.Now()
		p.writeBegan.Store(&began)
		_ = conn.SetWriteDeadline(began.Add(connlimit.WriteTimeout)) // fails only where Write does
		if err := mesh.Send(conn, batches...); err != nil {
			return
		}
		p.writeBegan.Store(nil)
		for _, b := range batches {
			p.bytes.Add(-int64(len(b)))
			p.keep(b)
		}
		batches = slices.Delete(batches, 0, len(batches))
		p.wrote()
	}
}

// gather adds the small batches that wait behind the first, so that a writer which is behind makes fewer system calls.
func (p *trunkPipe) gather(batches [][]byte) [][]byte {
	for size := len(batches[0]); size < batchSize && len(p.full) > 0; {
		b := <-p.full
		batches, size = append(batches, b), size+len(b)
	}
	return batches
}

// wakeYieldingLoops ends the wait of each loop that is leaving its core to the trunks' writers.
func (r *relay) wakeYieldingLoops() {
	for _, l := range r.loops {
		select {
		case l.trunkWrote <- struct{}{}:
		default:
		}
	}
}

// serveTrunk passes a subscriber's requests to the loops that have its rooms.
func (r *relay) serveTrunk(conn net.Conn) {
	pipe := &trunkPipe{conn: conn, wrote: r.wakeYieldingLoops, full: make(chan []byte, maxBatches+2*len(r.loops))}
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	go pipe.write(ctx)

	subscribers := map[*loop]*subscriber{}
	for _, l := range r.loops {
		s := newSubscriber(pipe)
		subscribers[l] = s
		l.post(func(clock.Time) {
			l.core.attach(s)
			l.pipes = append(l.pipes, pipe)
		})
		defer l.post(func(clock.Time) {
			l.core.detach(s)
			l.pipes = slices.DeleteFunc(l.pipes, func(p *trunkPipe) bool { return p == pipe })
		})
	}
	homes := map[uint32]*loop{}
	for in := bufio.NewReader(conn); ; {
		request, err := trunk.ReadRequest(in)
		if err != nil {
			slog.Debug("a subscriber has gone", "from", conn.RemoteAddr(), "err", err)
			return
		}
		if request.Verb == trunk.Subscribe {
			homes[request.ID] = r.home(request.Room)
		}
		if l := homes[request.ID]; l != nil {
			l.post(func(now clock.Time) { l.core.request(now, subscribers[l], request) })
		}
		if request.Verb == trunk.Unsubscribe {
			delete(homes, request.ID)
		}
	}
}

// peers are our trunks to other relays, by mesh address.
type peers struct {
	connect func(addr string) *trunk.Client

	mu      sync.Mutex
	clients map[string]*trunk.Client
}

func (p *peers) client(addr string) *trunk.Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.clients[addr] == nil {
		p.clients[addr] = p.connect(addr)
	}
	return p.clients[addr]
}

// keep closes the trunks to all but the given addresses.
func (p *peers) keep(addrs map[string]bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, client := range p.clients {
		if !addrs[addr] {
			client.Close()
			delete(p.clients, addr)
		}
	}
}
