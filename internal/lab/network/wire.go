package network

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/record"
)

// A Wire carries packets as one direction of a link does. Several paths may share one, and with it its capacity.
type Wire struct {
	// Jumbo lets packets be as large as on a healthy path. It saves the lab work on a wire that only delays them. Set it before use.
	Jumbo bool

	mu     sync.Mutex
	fates  *link.Path
	flying []flight // in order of arrival
	timer  *time.Timer

	bytes, landed, late atomic.Int64 // see Counts

	landing sync.Mutex // held while packets are handed on, so that those with one delay keep their order
}

type flight struct {
	arrives time.Time
	deliver func()
}

// maxFlying bounds a wire to about 100 MB. Like a router, it drops what comes when it is full.
const maxFlying = 1 << 16

// NewWire returns an empty wire.
func NewWire(fates *link.Path) *Wire {
	w := &Wire{fates: fates}
	w.timer = time.AfterFunc(time.Hour, w.land)
	w.timer.Stop()
	return w
}

func (w *Wire) send(size int, deliver func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.flying) >= maxFlying {
		return
	}
	w.bytes.Add(int64(size))
	now := time.Now()
	delays, copies := w.fates.Pass(now, size)
	for _, delay := range delays[:copies] {
		f := flight{now.Add(delay), deliver}
		at := w.dueBy(f.arrives)
		if w.flying = slices.Insert(w.flying, at, f); at == 0 {
			w.timer.Reset(delay)
		}
	}
}

// Filled returns when the wire's cap first queued a packet for 100 ms, or the zero time if it has not.
func (w *Wire) Filled() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.fates.Filled()
}

// Counts say what a wire has carried.
type Counts struct {
	Bytes        int64 // that have set out
	Landed, Late int64 // packets, and those of them that the lab handed on over record.MaxLag after their time
}

// Counts returns them as they are now.
func (w *Wire) Counts() Counts { return Counts{w.bytes.Load(), w.landed.Load(), w.late.Load()} }

// dueBy counts the packets that arrive no later than t.
func (w *Wire) dueBy(t time.Time) int {
	n, _ := slices.BinarySearchFunc(w.flying, t.Add(1), func(f flight, t time.Time) int { return f.arrives.Compare(t) })
	return n
}

func (w *Wire) land() {
	w.landing.Lock()
	defer w.landing.Unlock()

	w.mu.Lock()
	n := w.dueBy(time.Now())
	due := w.flying[:n]
	if w.flying = w.flying[n:]; len(w.flying) > 0 {
		w.timer.Reset(time.Until(w.flying[0].arrives))
	}
	w.mu.Unlock()

	for _, f := range due {
		f.deliver()
		if w.landed.Add(1); time.Since(f.arrives) > record.MaxLag {
			w.late.Add(1)
		}
	}
}
