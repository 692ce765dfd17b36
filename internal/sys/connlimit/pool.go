// Package connlimit bounds what strangers can hold open on a node.
//
// A full [Pool] never refuses a newcomer, because then whoever filled it would
// have locked everyone else out. It evicts the holder that has gone longest
// without progress instead. There is no cap per address: thousands of honest
// viewers may share the address of a CDN or a NAT.
//
// All listeners of a process share one pool, since they share one limit on open
// files. Its size leaves files free for the node's disk, its etcd and its peers.
package connlimit

import (
	"cmp"
	"math/bits"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Trust is what a client has shown of itself. Its value is how heavily the
// client's time without progress counts against it.
type Trust int32

const (
	// Unproven is a client that has not yet sent one complete request.
	Unproven Trust = 1024
	// Anonymous is a client that makes well-formed requests, such as a viewer.
	Anonymous Trust = 32
	// Authenticated is a client whose number is bounded by other means, such as a speaker.
	Authenticated Trust = 1
)

// rankedShare is the fraction (1/64) of a full pool that one ranking lines up for
// eviction. It spreads the cost of the sort over that many newcomers.
const rankedShare = 64

// A Source is where a client comes from: an IPv4 address or an IPv6 /64, and
// the local port that it connected to.
type Source struct {
	Network netip.Addr
	Port    uint16
}

// Network returns the part of an address that one client cannot vary at will.
func Network(addr netip.Addr) netip.Addr {
	if addr = addr.Unmap(); addr.Is6() {
		return netip.PrefixFrom(addr, 64).Masked().Addr()
	}
	return addr
}

// A Pool is a fixed number of slots. It is safe for concurrent use.
type Pool struct {
	size    int
	created time.Time
	evicted atomic.Int64

	mu       sync.Mutex
	slots    map[*Slot]struct{}
	bySource map[Source]int
	ranked   []candidate // The next to evict is last.
}

// A Slot is one holder's place in a pool. The methods of a nil Slot do nothing.
type Slot struct {
	pool     *Pool
	source   Source
	evict    func()
	socket   syscall.Conn // It is nil unless a listener has admitted the holder.
	trust    atomic.Int32
	progress atomic.Int64 // A time.Duration since pool.created.
}

// A candidate is a slot as it was when the pool was ranked.
type candidate struct {
	slot     *Slot
	progress int64
	score    float64
}

// NewPool returns a pool of size slots, which must be at least one.
func NewPool(size int) *Pool {
	return &Pool{size: size, created: time.Now(), slots: map[*Slot]struct{}{}, bySource: map[Source]int{}}
}

// Size returns the number of slots.
func (p *Pool) Size() int { return p.size }

// Len returns the number of slots in use.
func (p *Pool) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.slots)
}

// Evicted returns how many holders have lost their slot to a newcomer.
func (p *Pool) Evicted() int64 { return p.evicted.Load() }

// Admit gives a newcomer a slot, evicting another holder if the pool is full.
// If the newcomer is evicted in its turn, evict is called and must make it let go.
func (p *Pool) Admit(source Source, evict func()) *Slot {
	s := &Slot{pool: p, source: source, evict: evict}
	s.trust.Store(int32(Unproven))
	s.progress.Store(int64(time.Since(p.created)))

	var victim *Slot
	p.mu.Lock()
	if len(p.slots) >= p.size {
		victim = p.nextVictim()
		p.remove(victim)
	}
	p.slots[s] = struct{}{}
	p.bySource[source]++
	p.mu.Unlock()

	if victim != nil {
		p.evicted.Add(1)
		victim.evict()
	}
	return s
}

// nextVictim returns the worst-ranked holder that has made no progress since the ranking.
func (p *Pool) nextVictim() *Slot {
	for {
		fresh := len(p.ranked) == 0
		if fresh {
			p.rank()
		}
		c := p.ranked[len(p.ranked)-1]
		p.ranked = p.ranked[:len(p.ranked)-1]
		if _, held := p.slots[c.slot]; fresh || held && c.slot.progress.Load() == c.progress {
			return c.slot
		}
	}
}

// rank scores each holder by its time without progress, weighted by its trust and by
// the logarithm of the slots that its source holds. With the logarithm, one greedy address
// loses to everyone else, but a CDN's busy connections still beat scattered idle ones.
func (p *Pool) rank() {
	now := int64(time.Since(p.created))
	all := make([]candidate, 0, len(p.slots))
	for s := range p.slots {
		progress := s.progress.Load()
		weight := int(s.trust.Load()) * bits.Len(uint(p.bySource[s.source]))
		// A flood can turn the whole pool over between two pings of a signaling stream, and so look fresher than it.
		if Trust(s.trust.Load()) == Authenticated && time.Duration(now-progress) < HandshakeTimeout {
			weight = 0
		}
		all = append(all, candidate{s, progress, float64(now-progress) * float64(weight)})
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	p.ranked = slices.Clone(all[len(all)-1-len(all)/rankedShare:])
}

func (p *Pool) remove(s *Slot) {
	if _, held := p.slots[s]; !held {
		return
	}
	delete(p.slots, s)
	if p.bySource[s.source]--; p.bySource[s.source] == 0 {
		delete(p.bySource, s.source)
	}
}

// Progress records that the holder has just done something useful, such as send a whole
// request or take a piece of a response, and how far that shows it can be trusted. Single
// bytes are not progress, or a client could hold a slot by trickling them. It takes no lock.
func (s *Slot) Progress(trust Trust) {
	if s != nil {
		s.trust.Store(int32(trust))
		s.progress.Store(int64(time.Since(s.pool.created)))
	}
}

// Release frees the slot, whose holder can then no longer be evicted. It may be called twice.
func (s *Slot) Release() {
	if s != nil {
		s.pool.mu.Lock()
		defer s.pool.mu.Unlock()
		s.pool.remove(s)
	}
}

// Held reports whether the slot has been neither released nor evicted.
func (s *Slot) Held() bool {
	if s == nil {
		return false
	}
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	_, held := s.pool.slots[s]
	return held
}

// Source returns where the holder comes from.
func (s *Slot) Source() Source {
	if s == nil {
		return Source{}
	}
	return s.source
}
