package speaker

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

const (
	// tick is the grain of the emulated links. Nothing is delivered early, so each
	// passage is on average half a tick longer than was asked for.
	tick = time.Millisecond
	// wheelSize covers any but an absurd delay. A longer one goes round again.
	wheelSize = 2048
	// inboxSize is how many signals, answers and handshake flights may wait for the
	// loop. Their goroutines wait for room.
	inboxSize = 1024
	// clockEvery is how many datagrams are handled between readings of the clock,
	// so that a busy tick does not stamp its last as early as its first.
	clockEvery = 32
	// warmEvery speakers at a time fit in the cache.
	warmEvery = 8
	// A turn's datagrams go to the kernel together, but a loop that is behind sends them once it has flushEvery.
	flushEvery = 128

	never = clock.Time(math.MaxInt64)
)

// A loop owns speakers, their sockets, and the datagrams that are on their
// links. Other goroutines reach these only through post.
type loop struct {
	identity *rtc.Identity
	inbox    chan func()
	stop     <-chan struct{}
	stopped  chan struct{}
	load     int
	period   time.Duration // between turns

	// now and wall are the same moment.
	now        clock.Time
	wall, born time.Time

	speakers []*speaker
	wakes    []clock.Time // when each speaker is next to be visited

	ports *ports

	wheel   [wheelSize][]passage
	turned  int64 // the last tick whose passages have been delivered
	slots   spares[passage]
	buffers buffers

	// These are scratch space.
	woken         []*speaker
	leaving       [][]byte // the buffers of what awaits the flush
	sealed, plain []byte
	missing       []rtc.Seq
	receptions    []rtc.Reception
	opened        packet
	fate          fate // of the frame that is being sent
}

// A passage is a datagram on its way through a link to a relay.
type passage struct {
	conn *connection
	tick int64
	data []byte
	// delivery stands in for data if that is nil.
	delivery delivery
}

func newLoop(identity *rtc.Identity, spare netip.Prefix, period time.Duration, stop <-chan struct{}) (*loop, error) {
	ports, err := newPorts(spare)
	if err != nil {
		return nil, err
	}
	l := &loop{
		identity: identity, inbox: make(chan func(), inboxSize), stop: stop, stopped: make(chan struct{}),
		born: time.Now(), period: period, ports: ports,
	}
	l.readClock()
	l.turned = int64(l.now) / int64(tick)
	return l, nil
}

func (l *loop) readClock() {
	age := time.Since(l.born)
	l.now, l.wall = clock.At(l.born).Add(age), l.born.Add(age)
}

func (l *loop) setClock(t clock.Time) {
	if t != l.now {
		l.now, l.wall = t, l.wallAt(t)
	}
}

// turnAt rounds a time up to the loop's period, as waiting for a turn would.
func (l *loop) turnAt(t clock.Time) clock.Time {
	if t == never {
		return never
	}
	if l.period <= tick { // A constant spares the division.
		return (t + clock.Time(tick) - 1) / clock.Time(tick) * clock.Time(tick)
	}
	period := clock.Time(l.period)
	return (t + period - 1) / period * period
}

func (l *loop) wallAt(t clock.Time) time.Time { return l.wall.Add(t.Sub(l.now)) }

// post runs f on the loop, unless that has stopped.
func (l *loop) post(f func()) {
	select {
	case l.inbox <- f:
	case <-l.stopped:
	}
}

// call is like post, but waits for f, and reports whether the loop was there to run it.
func (l *loop) call(f func()) bool {
	done := make(chan struct{})
	l.post(func() { f(); close(done) })
	select {
	case <-done:
		return true
	case <-l.stopped:
		return false
	}
}

func (l *loop) run() {
	ticker := time.NewTicker(l.period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			l.turn()
		case <-l.stop:
			l.close()
			return
		}
	}
}

func (l *loop) close() {
	for len(l.speakers) > 0 {
		l.remove(l.speakers[0])
	}
	l.ports.close()
	close(l.stopped)
}

func (l *loop) turn() {
	l.readClock()
	for range len(l.inbox) {
		(<-l.inbox)()
	}
	l.ports.read(func(arrivals []arrival) {
		warmArrivals(arrivals)
		l.readClock()
		for _, a := range arrivals {
			l.take(a.conn, a.data)
		}
	})
	for last := int64(l.now) / int64(tick); l.turned < last; {
		l.turned++
		l.deliver()
	}
	l.flush()
	l.woken = l.woken[:0]
	for i, wake := range l.wakes {
		if wake <= l.now {
			l.woken = append(l.woken, l.speakers[i])
		}
	}
	for speakers := range slices.Chunk(l.woken, warmEvery) {
		warmSpeakers(speakers, l.now)
		for _, s := range speakers {
			l.readClock()
			l.wakes[s.index] = s.visit()
		}
	}
}

// send puts a datagram for the relay on the connection's link.
func (l *loop) send(c *connection, datagram []byte) {
	delays, n := c.up.Pass(l.wall, len(datagram))
	l.fate = fate{max(l.fate.delay, delays[0]), l.fate.lost || n == 0}
	for _, delay := range delays[:n] {
		l.launch(passage{conn: c, data: l.keep(datagram)}, delay)
	}
}

// sendLast sends the last datagrams of a connection whose port is about to be shut. The link may lose them. It cannot
// delay them, since nothing that it still holds then is delivered.
func (l *loop) sendLast(c *connection, datagrams [][]byte) {
	for _, datagram := range datagrams {
		if _, n := c.up.Pass(l.wall, len(datagram)); n > 0 && c.bound {
			l.ports.send(c.port, datagram)
		}
	}
	l.ports.flush()
}

// keep returns a copy that lasts until its passage ends.
func (l *loop) keep(datagram []byte) []byte {
	return append(l.buffers.take(len(datagram)), datagram...)
}

func (l *loop) launch(p passage, delay time.Duration) {
	p.tick = max(l.turned+1, int64(l.now.Add(delay+tick-1))/int64(tick))
	l.queue(p)
}

func (l *loop) queue(p passage) {
	slot := &l.wheel[p.tick%wheelSize]
	if *slot == nil {
		*slot = l.slots.take()
	}
	*slot = append(*slot, p)
}

// deliver ends the passages of the tick l.turned.
func (l *loop) deliver() {
	passages := l.wheel[l.turned%wheelSize]
	l.wheel[l.turned%wheelSize] = nil
	for i := range passages {
		if i%clockEvery == 0 {
			warmPassages(passages[i:min(i+clockEvery, len(passages))])
			l.readClock()
		}
		p := &passages[i]
		switch {
		case p.tick > l.turned:
			l.queue(*p)
			p.data = nil
		case !p.conn.bound:
		case p.data != nil:
			l.ports.send(p.conn.port, p.data)
			l.leaving, p.data = append(l.leaving, p.data), nil
		default:
			p.conn.delivered(l.now, p.delivery)
		}
	}
	for i := range passages {
		l.buffers.give(passages[i].data)
	}
	clear(passages)
	if l.slots.give(passages); len(l.leaving) >= flushEvery {
		l.flush()
	}
}

// flush sends what has left the links.
func (l *loop) flush() {
	l.ports.flush()
	for _, data := range l.leaving {
		l.buffers.give(data)
	}
	l.leaving = l.leaving[:0]
}

func (l *loop) add(s *speaker) {
	s.index = len(l.speakers)
	l.speakers, l.wakes = append(l.speakers, s), append(l.wakes, never)
	s.start(l.now)
}

func (l *loop) remove(s *speaker) {
	s.catchUp()
	last := len(l.speakers) - 1
	l.speakers[last].index = s.index
	l.speakers[s.index], l.wakes[s.index] = l.speakers[last], l.wakes[last]
	l.speakers, l.wakes = slices.Delete(l.speakers, last, last+1), l.wakes[:last]
	s.close()
}

// wake has s look at its chores in this tick.
func (l *loop) wake(s *speaker) { s.stepAt, l.wakes[s.index] = l.now, l.now }

// open gives a connection a fresh port. A stock speaker's has a socket to itself, and so has one whose link rebinds,
// as it is then the UDP port that must change.
func (l *loop) open(c *connection) error {
	_, rebinds := c.speaker.Link.NextRebind(l.wall)
	n, err := l.ports.open(c, c.relay.Addr, rebinds || c.stock != nil)
	if err != nil {
		return err
	}
	if router, ok := c.speaker.Link.(Router); ok {
		up, down := router.PathsTo(c.relay.Addr.Addr())
		c.up, c.down = linkPath{up, prefetch.Behind(up)}, linkPath{down, prefetch.Behind(down)}
	}
	l.shut(c)
	c.bound, c.port = true, n
	return nil
}

// shut gives up a connection's port, if it has one.
func (l *loop) shut(c *connection) {
	if c.bound {
		l.ports.shut(c.port)
		c.bound = false
	}
}
