package relay

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// stepEvery is how often a loop comes to its socket.
	stepEvery = 5 * time.Millisecond
	// doze is added while a loop has no room. It is short of the 50 ms between a trunk's ticks.
	doze = 40 * time.Millisecond
	// readBatch is how many datagrams one system call reads.
	readBatch = 64
	// After a pause this long, what waits in the socket is dropped. Its arrival
	// times are unknown, and its speakers have gone to the standby.
	longPause = 500 * time.Millisecond

	// mailboxSize holds a flight for each handshake under way. Senders wait when
	// it is full; the loop itself never sends to it.
	mailboxSize = 2 * maxPending
	// maxInbox bounds the other relays' packets that wait for a loop. Further ones
	// are dropped, and the stream goes on from its next keyframe.
	maxInbox = 32 << 20

	// promptReading is how long it may take to read two clocks, unless we are preempted.
	promptReading = 100 * time.Microsecond

	countEvery = 500 * time.Millisecond
	// trimEvery is how often memory that is kept for reuse is given up, or it would stay
	// for good as large as the worst burst has made it.
	trimEvery = 30 * time.Second
)

// A loop drives one core: it owns a UDP port and a goroutine, and is the only
// one to touch its rooms. Others post to it.
type loop struct {
	relay    *relay
	core     *core
	clock    *clock.Clock // its own, which nothing steers
	socket   *rtc.Socket
	batch    *rtc.Batch
	readUpTo clock.Time   // everything in the socket arrived after this
	filter   filter       // the one on the socket
	pipes    []*trunkPipe // of the core's subscribers
	public   netip.AddrPort
	mailbox  chan func(now clock.Time)
	// booked is the weight of its rooms, by their primary. Each relay's rooms are spread
	// evenly, so the loops stay even whichever relay dies. relay.mu guards it.
	booked map[string]int

	// For the heartbeat: the mean lateness, and the time at which the next step is due.
	meanLateness, videoLateness, nextStep atomic.Int64
	shelters                              atomic.Bool // see stage.shelters

	mu           sync.Mutex
	inbox, spare inbox
}

// An inbox holds copies of runs from other relays.
type inbox struct {
	runs    []roomRun
	records []byte
}

type roomRun struct {
	room room.ID
	run  trunk.Run
}

func newLoop(r *relay, lane int, socket *rtc.Socket, public netip.AddrPort) *loop {
	l := &loop{relay: r, clock: clock.New(), socket: socket, batch: rtc.NewBatch(readBatch), public: public, booked: map[string]int{}}
	socket.TimeArrivals()
	l.readUpTo = l.clock.Now()
	l.nextStep.Store(int64(l.readUpTo))
	l.mailbox = make(chan func(clock.Time), mailboxSize)
	l.core = newCore(l, uint8(lane), trunk.Stream(rand.Uint64()))
	return l
}

// post has the loop call f, unless the relay is stopping.
func (l *loop) post(f func(now clock.Time)) {
	select {
	case l.mailbox <- f:
	case <-l.relay.ctx.Done():
	}
}

func (l *loop) run(ctx context.Context) {
	now := l.clock.Now
	var busy load
	for began, counted, trimmed := now(), now(), now(); ctx.Err() == nil; {
		var late time.Duration
		if len(l.core.stages) > 0 {
			late = began.Sub(l.readUpTo)
		}
		l.step(began)
		if began.Sub(counted) >= countEvery {
			l.report()
			counted = began
		}
		if began.Sub(trimmed) >= trimEvery {
			l.core.spare, l.spare, trimmed = nil, inbox{}, began
		}
		worked := now().Sub(began)
		l.nextStep.Store(int64(now().Add(stepEvery + doze)))
		l.relay.steps.Observe(worked.Seconds())
		l.rest(began, worked)

		elapsed := now().Sub(began)
		if began = began.Add(elapsed); elapsed > longPause {
			l.discard()
		}
		mean := l.meanLateness.Load()
		l.meanLateness.Store(mean + int64(float64(int64(late)-mean)*float64(elapsed)/float64(loadMemory+elapsed)))
		busy.observe(worked, elapsed)
		l.core.tick = busy.tick()
	}
}

// rest waits until the next step is due, and lets the other goroutines on the loop's core run.
func (l *loop) rest(began clock.Time, worked time.Duration) {
	if worked > stepEvery/2 {
		runtime.Gosched()
	}
	time.Sleep(stepEvery - l.clock.Now().Sub(began))
	// A trunk's writer loses its turn at every system call, so beside a loop that never sleeps it would fall behind
	// for good. The feeds come before the next step's video.
	for until := began.Add(worked + worked/4); l.clock.Now() < until && slices.ContainsFunc(l.pipes, (*trunkPipe).needsCPU); {
		time.Sleep(time.Millisecond)
	}
	if len(l.core.stages) == 0 {
		time.Sleep(doze)
	}
}

// reportLateness returns how long datagrams have lately waited for the loop, or for how long the loop has been stuck
// if that is more. Any goroutine may call it.
func (l *loop) reportLateness() time.Duration {
	return max(time.Duration(l.meanLateness.Load()+l.videoLateness.Load()), l.clock.Now().Sub(clock.Time(l.nextStep.Load())))
}

// report shows the rest of the node how the loop is doing.
func (l *loop) report() {
	l.videoLateness.Store(int64(l.core.videoLateness(l.clock.Now())))
	l.relay.counters.absorb(&l.core.counts)
	l.shelters.Store(slices.ContainsFunc(l.core.stages, (*stage).shelters))
}

func (l *loop) step(began clock.Time) {
	if lead := l.relay.node.Clock.Now().Sub(began); l.clock.Now().Sub(began) < promptReading {
		l.core.lead = lead
	}
	for range len(l.mailbox) {
		(<-l.mailbox)(began)
	}
	l.takeInbox(began)
	backlog := l.read(began)
	now := l.clock.Now()
	l.core.shedder.observe(now, backlog)
	l.setFilter(now)
	l.core.step(now)
}

// A filter says whose video the kernel drops.
type filter struct {
	lots int
	salt uint32
}

// setFilter has the socket drop what the shedder asks for. The lots are drawn anew at each housekeeping, because
// SRTP cannot resume a stream after a gap of 32,768 packets.
func (l *loop) setFilter(now clock.Time) {
	var want filter
	if lots := l.core.shedder.dropped(); lots > 0 {
		want = filter{lots, uint32(now / clock.Time(trimEvery))}
	}
	if want == l.filter {
		return
	}
	l.core.counts[countVideoDropped] += uint64(max(0, want.lots-l.filter.lots))
	l.filter = want
	if err := l.socket.DropVideo(&l.core.payloadTypes, want.lots, want.salt); err != nil {
		slog.Warn("an overloaded loop could not change how much video it drops", "port", l.public.Port(), "err", err)
	}
}

// read takes in what waits in the socket. If that is more than it has time for, it returns how long the
// oldest datagram left has waited. The thread may be stopped between any two lines, and no arrival time may show that.
func (l *loop) read(began clock.Time) (backlog time.Duration) {
	for now := began; ; {
		before, datagrams := now, l.socket.Read(l.batch)
		if now = l.clock.When(l.batch.Taken); now.Sub(began) > longPause {
			return now.Sub(l.readUpTo)
		}
		l.core.warm(datagrams)
		for _, d := range datagrams {
			// Capture times and round trips must not depend on how busy we are. The
			// bound is for a wall clock that steps.
			l.readUpTo = max(now.Add(-d.Waited), l.readUpTo)
			l.core.receive(l.readUpTo, d)
		}
		if len(datagrams) < readBatch {
			l.readUpTo = max(l.readUpTo, before)
			return 0
		}
		if now.Sub(began) >= maxLateness {
			return l.clock.Now().Sub(l.readUpTo)
		}
	}
}

func (l *loop) discard() {
	for n, began := readBatch, l.clock.Now(); n >= readBatch && l.clock.Now().Sub(began) < maxLateness; {
		n = len(l.socket.Read(l.batch))
		l.core.counts[countStale] += uint64(n)
	}
}

func (l *loop) takeInbox(now clock.Time) {
	l.mu.Lock()
	l.inbox, l.spare = inbox{l.spare.runs[:0], l.spare.records[:0]}, l.inbox
	l.mu.Unlock()
	for _, r := range l.spare.runs {
		l.core.receiveRun(now, r.room, r.run)
	}
}

func (l *loop) late() bool { return l.clock.Now().Sub(l.readUpTo) > maxLateness }

func (l *loop) write(datagrams []rtc.Datagram) {
	l.core.counts[countUnsent] += uint64(l.socket.Write(datagrams))
}

func (l *loop) accept(c *conn) handshake {
	id := c.stage.charge.room
	send := func(flight []byte) {
		l.post(func(clock.Time) { l.core.outbox.send(c.addr, flight) })
	}
	done := func(cipher *rtc.Cipher, err error) {
		if err != nil {
			slog.Debug("a speaker could not connect", "room", id, "err", err)
		}
		l.post(func(now clock.Time) { l.core.secure(now, c, cipher) })
	}
	return l.relay.identity.Accept(c.fingerprint, send, done)
}

func (l *loop) follow(peer string, id room.ID, scope trunk.Scope, since clock.Time) link {
	return l.relay.peers.client(peer).Subscribe(id, scope, since, func(run trunk.Run) {
		l.mu.Lock()
		defer l.mu.Unlock()
		start := len(l.inbox.records)
		if start > maxInbox {
			l.relay.counters[countPeerDropped].Inc()
			return
		}
		l.inbox.records = append(l.inbox.records, run.Records...)
		run.Records = l.inbox.records[start:]
		l.inbox.runs = append(l.inbox.runs, roomRun{id, run})
	})
}
