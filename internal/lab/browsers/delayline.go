package browsers

import (
	"context"
	"net"
	"slices"
	"sort"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/link"
)

const (
	// ipOverhead is the IPv4 and UDP headers, which the reported bitrates include.
	ipOverhead = 28
	// lateAfter is how long after its time a datagram counts as delayed by a busy machine, and not by the link.
	lateAfter = 10 * time.Millisecond
)

// A delayLine carries datagrams over one direction of a link. Only the link's jitter reorders them.
type delayLine struct {
	mu       sync.Mutex
	path     *link.Path
	inFlight []datagram // by due time
	timer    *time.Timer
	traffic  traffic
}

type datagram struct {
	data []byte
	from *net.UDPConn
	to   net.Addr
	due  time.Time
}

// traffic counts what a delay line has carried so far.
type traffic struct {
	bytes           int // offered, whether or not they were lost
	delivered, late int // datagrams
}

func newDelayLine(ctx context.Context, path *link.Path) *delayLine {
	l := &delayLine{path: path, timer: time.NewTimer(0)}
	go func() {
		for {
			select {
			case <-l.timer.C:
				l.deliver()
			case <-ctx.Done():
				return
			}
		}
	}()
	return l
}

func (l *delayLine) send(d datagram) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.traffic.bytes += len(d.data) + ipOverhead
	delays, copies := l.path.Pass(now, len(d.data))
	for _, delay := range delays[:copies] {
		d.due = now.Add(delay)
		i := sort.Search(len(l.inFlight), func(i int) bool { return l.inFlight[i].due.After(d.due) })
		if l.inFlight = slices.Insert(l.inFlight, i, d); i == 0 {
			l.timer.Reset(delay)
		}
	}
}

// deliver sends what is due, and sets the timer for the rest.
func (l *delayLine) deliver() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; len(l.inFlight) > 0; l.inFlight = l.inFlight[1:] {
		d := l.inFlight[0]
		wait := time.Until(d.due)
		if wait > 0 {
			l.timer.Reset(wait)
			return
		}
		_, _ = d.from.WriteTo(d.data, d.to) // A datagram for a closed port is lost, as on any network.
		l.traffic.delivered++
		if -wait > lateAfter {
			l.traffic.late++
		}
	}
}

func (l *delayLine) setKbps(kbps float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.path.SetKbps(kbps)
}

func (l *delayLine) carried() traffic {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.traffic
}
