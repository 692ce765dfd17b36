package mixer

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/mixer/cut"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A farEnd speaks a relay's side of a trunk, for one room.
type farEnd struct {
	rig     *rig
	relay   *relay
	cut     bool
	behind  time.Duration
	talking bool
	encoder bool       // its speaker is one
	queued  bool       // its replay has not been sent
	unknown bool       // it does not know the room
	refuses bool       // its port is closed
	oldest  clock.Time // of its log, if it is to say so
	archive clock.Time // what oldest becomes at the next subscription
	lost    clock.Time // up to when it has dropped its own packets
	// linked is how far it has the other relays' speakers. If it is 0, it has them as far as those relays do.
	linked clock.Time
	open   map[uint32]trunk.Scope
	scopes []trunk.Scope // of the subscriptions so far
	since  clock.Time    // of the latest
	dials  int
	// speech, if it is set, gives the run of each batch while it is talking.
	speech func() trunk.Run
}

func (f *farEnd) set(change func(*farEnd)) {
	f.rig.mu.Lock()
	defer f.rig.mu.Unlock()
	change(f)
}

func (f *farEnd) Dial(context.Context, string, string) (net.Conn, error) {
	var refuses bool
	if f.set(func(f *farEnd) { f.dials, refuses = f.dials+1, f.refuses }); refuses {
		return nil, syscall.ECONNREFUSED
	}
	near, far := net.Pipe()
	go func() {
		for r, err := trunk.ReadRequest(far); err == nil; r, err = trunk.ReadRequest(far) {
			if r.Verb == trunk.Subscribe {
				f.set(func(f *farEnd) {
					f.open[r.ID], f.scopes, f.oldest = r.Scope, append(f.scopes, r.Scope), max(f.oldest, f.archive)
					f.since = r.Since
				})
			}
			if r.Verb == trunk.Unsubscribe {
				f.set(func(f *farEnd) { delete(f.open, r.ID) })
			}
		}
	}()
	go func() {
		for err := error(nil); err == nil; _, err = far.Write(f.batch()) {
			time.Sleep(50 * time.Millisecond)
		}
	}()
	return near, nil
}

func (f *farEnd) source() uint64 { return f.rig.placement.SourceOf(f.relay.name, f.relay.run) }

func (f *farEnd) batch() (b []byte) {
	f.rig.mu.Lock()
	defer f.rig.mu.Unlock()
	if f.cut {
		return nil
	}
	for id, scope := range f.open {
		if scope == trunk.Copies {
			b = f.appendCoverage(b, id)
		} else if f.talking {
			var run trunk.Run
			if f.speech != nil {
				run = f.speech()
			}
			run.Source, run.Encoder = f.source(), f.encoder
			b = trunk.Message{Kind: trunk.Packets, ID: id, Run: run}.Append(b)
		}
		if f.lost != 0 {
			b = trunk.Message{Kind: trunk.Copied, ID: id, Source: feed.LossOf(f.source()), UpTo: f.lost}.Append(b)
		}
		if f.oldest != 0 {
			b = trunk.Message{Kind: trunk.Resumes, ID: id, UpTo: f.oldest}.Append(b)
		}
		if f.unknown {
			b = trunk.Message{Kind: trunk.Unknown, ID: id}.Append(b)
		} else if !f.queued {
			b = trunk.Message{Kind: trunk.Current, ID: id, Source: f.source()}.Append(b)
		}
	}
	return trunk.Message{Kind: trunk.Tick, UpTo: clock.At(time.Now().Add(-f.behind))}.Append(b)
}

func (f *farEnd) appendCoverage(b []byte, id uint32) []byte {
	for _, other := range f.rig.ends {
		upTo := clock.At(time.Now())
		if f.linked != 0 {
			upTo = f.linked
		} else if other.talking {
			upTo = upTo.Add(-other.behind)
		}
		if other != f {
			b = trunk.Message{Kind: trunk.Covered, ID: id, Source: other.source(), UpTo: upTo}.Append(b)
		}
	}
	return b
}

// A rig drives one room's intake as a mixer's rounds do. Control hears no relay unless a test says so.
type rig struct {
	intake
	ctx              context.Context
	cell             relays
	primary, standby *relay // the first ones
	isolation        isolation
	runs             atomic.Int64

	catchingUp, ledgerLost bool
	since                  clock.Time // of each part; if it is 0, a second before the part is due

	mu        sync.Mutex // guards the far ends
	ends      []*farEnd
	placement room.Placement
}

// add gives the cell another relay.
func (r *rig) add(f *farEnd) *relay {
	r.mu.Lock()
	defer r.mu.Unlock()
	f.rig, f.open, r.ends = r, map[uint32]trunk.Scope{}, append(r.ends, f)
	f.relay = &relay{name: fmt.Sprint("relay-", len(r.ends)), run: uint64(len(r.ends)), trunk: trunk.Connect(r.ctx, f, "")}
	r.cell[f.relay.name] = f.relay
	return f.relay
}

// appoint gives the room's assignments to these relays, either of which may be nil.
func (r *rig) appoint(primary, standby *relay) {
	r.mu.Lock()
	p := &r.placement
	p.Version++
	assignment := func(at *relay) room.Assignment {
		if at == nil {
			return room.Assignment{}
		}
		return room.Assignment{Node: at.name, Run: at.run, Epoch: p.Version}
	}
	p.Relay, p.Standby = assignment(primary), assignment(standby)
	p.ListSources(clock.At(time.Now()))
	r.mu.Unlock()
	r.follow(p, r.cell, 0)
}

// resubscribe starts afresh, as a new mixer does.
func (r *rig) resubscribe() {
	r.close()
	r.follow(&r.placement, r.cell, 0)
}

// round runs one, and reports whether a part may then be cut.
func (r *rig) round(due clock.Time) bool {
	time.Sleep(round)
	for _, at := range r.cell {
		at.listen()
	}
	part := cut.Part{Since: due.Add(-time.Second), Due: due, CatchingUp: r.catchingUp, Isolated: r.isolation.observe(r.ledgerLost)}
	if r.since != 0 {
		part.Since = r.since
	}
	return r.delivered(clock.At(time.Now()), part)
}

// wait runs rounds until a part that is due now may be cut.
func (r *rig) wait() time.Duration {
	due := time.Now()
	for !r.round(clock.At(due)) && time.Since(due) < 10*time.Minute {
		continue
	}
	return time.Since(due)
}

// withRig runs a test in virtual time, on a room whose speakers send to its primary.
func withRig(t *testing.T, test func(ends [2]*farEnd, r *rig, wait func() time.Duration)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer time.Sleep(time.Second) // for the trunks to end
		defer stop()
		ends, r := [2]*farEnd{{talking: true}, {}}, &rig{ctx: ctx, cell: relays{}}
		r.intake = intake{room: "r", lock: new(roomLock), deliver: func(trunk.Run, clock.Time) { r.runs.Add(1) }}
		r.primary, r.standby = r.add(ends[0]), r.add(ends[1])
		r.appoint(r.primary, r.standby)
		r.wait()
		time.Sleep(10 * time.Millisecond)
		test(ends, r, r.wait)
	})
}
