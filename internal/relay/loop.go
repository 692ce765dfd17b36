package relay

import (
	"context"
	"log/slog"
	"math"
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
	// readBatch datagrams come with one system call. A step reads for at most
	// longestRead, so that a flood cannot keep the loop from sending.
	readBatch   = 64
	longestRead = 100 * time.Millisecond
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
	relay   *relay
	core    *core
	clock   *clock.Clock // its own, which nothing steers
	socket  *rtc.Socket
	batch   *rtc.Batch
	emptied clock.Time // all that is in the socket came after this
	public  netip.AddrPort
	mailbox chan func(now clock.Time)
	// booked is the weight of its rooms, by their primary. Each relay's rooms are spread
	// evenly, so the loops stay even whichever relay dies. relay.mu guards it.
	booked map[string]int

	// For the heartbeat: the mean lateness, and the time at which the next step is due.
	meanLateness, nextStep atomic.Int64
	luxury                 atomic.Uint64 // the bits of its load's
	shelters               atomic.Bool   // see stage.shelters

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
	l.emptied = l.clock.Now()
	l.nextStep.Store(int64(l.emptied))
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
			late = began.Sub(l.emptied)
		}
		l.step(began)
		if began.Sub(counted) >= countEvery {
			l.report(busy)
			counted = began
		}
		if began.Sub(trimmed) >= trimEvery {
			l.core.spare, l.spare, trimmed = nil, inbox{}, began
		}
		worked := now().Sub(began)
		l.nextStep.Store(int64(now().Add(stepEvery + doze)))
		l.relay.steps.Observe(worked.Seconds())
		if worked > stepEvery/2 {
			runtime.Gosched() // a loop that never sleeps must still let trunks, handshakes and beats run
		}
		time.Sleep(stepEvery - now().Sub(began))
		if len(l.core.stages) == 0 {
			time.Sleep(doze)
		}

		elapsed := now().Sub(began)
		if began = began.Add(elapsed); elapsed > longPause {
			l.discard()
		}
		mean := l.meanLateness.Load()
		l.meanLateness.Store(mean + int64(float64(int64(late)-mean)*float64(elapsed)/float64(loadMemory+elapsed)))
		busy.observe(worked, elapsed)
		l.core.tick = busy.tick()
		l.core.cope(began, elapsed, busy)
	}
}

// reportLateness returns how long datagrams have lately waited for the loop, or for how long the loop has been stuck
// if that is more. Any goroutine may call it.
func (l *loop) reportLateness() time.Duration {
	return max(time.Duration(l.meanLateness.Load()), l.clock.Now().Sub(clock.Time(l.nextStep.Load())))
}

// report shows the rest of the node how the loop is doing.
func (l *loop) report(busy load) {
	l.relay.counters.absorb(&l.core.counts)
	l.shelters.Store(slices.ContainsFunc(l.core.stages, (*stage).shelters))
	if slices.ContainsFunc(l.core.stages, (*stage).thin) {
		busy = 0 // thin rooms never have the short tick
	}
	l.luxury.Store(math.Float64bits(busy.luxury()))
}

func (l *loop) step(began clock.Time) {
	if lead := l.relay.node.Clock.Now().Sub(began); l.clock.Now().Sub(began) < promptReading {
		l.core.lead = lead
	}
	for range len(l.mailbox) {
		(<-l.mailbox)(began)
	}
	l.takeInbox(began)
	l.read(began)
	l.core.unread = l.emptied < began
	l.core.step(l.clock.Now())
}

// read takes in what waits in the socket. We may be stopped between any two lines, and no
// arrival time must show it.
func (l *loop) read(began clock.Time) {
	for now := began; now.Sub(began) < longestRead; {
		before, datagrams := now, l.socket.Read(l.batch)
		if now = l.clock.When(l.batch.Taken); now.Sub(began) > longPause {
			return
		}
		l.core.warm(datagrams)
		for _, d := range datagrams {
			// Capture times and round trips must not depend on how busy we are. The
			// bound is for a wall clock that steps.
			l.core.receive(max(now.Add(-d.Waited), l.emptied), d)
		}
		if len(datagrams) < readBatch {
			l.emptied = before
			return
		}
	}
}

func (l *loop) discard() {
	for n, began := readBatch, l.clock.Now(); n >= readBatch && l.clock.Now().Sub(began) < longestRead; {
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
