package clock

import (
	"context"
	"encoding/json"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/sys/fetch"
)

// Route is where a Keeper tells the time to its peers.
const Route = "/clock"

// MaxOffset is the furthest that a node's room clock can stay from the cell's. A clock that is further off steps, since slewing
// would take minutes. No drift explains so much: two halves of the cell must have started from different wall clocks.
const MaxOffset = time.Second

const (
	// period leaves a 500 ppm crystal half a millisecond to stray.
	period = time.Second
	// agreeWithin is how far apart two wall clocks may be and still confirm each other.
	agreeWithin = time.Minute
	// utcPull is how far each period the cell leans towards its wall clocks. It
	// undoes drift, while a wall clock that steps costs 6 ms a minute.
	utcPull = 100 * time.Microsecond
)

// A Keeper holds one node's Clock to the median of the control nodes' clocks.
type Keeper struct {
	Clock *Clock
	Wall  func() time.Time
	HTTP  *http.Client
	// Machine is the same for all nodes that read one wall clock.
	Machine string
	// Sources returns the addresses of the control nodes that keep the time now, and
	// whether this node is one of them.
	Sources func() (addrs []string, includeSelf bool)

	set     atomic.Bool
	fastest map[string]time.Duration // the least round trip to each peer
}

// A reading is a peer's answer, as it is sent.
type reading struct {
	Set     bool   `json:"set"`
	Room    Time   `json:"room"`
	Wall    Time   `json:"wall"`
	Machine string `json:"machine"`
}

// An offset is how far a peer's clocks are ahead of our Clock.
type offset struct {
	peer, machine string
	set           bool
	room, wall    time.Duration
	trip          time.Duration
}

// ServeHTTP tells the time.
func (k *Keeper) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(reading{k.set.Load(), k.Clock.Now(), At(k.Wall()), k.Machine})
}

// Set blocks until the Clock agrees with the cell. A source that finds no other
// with the time asks the rest of the nodes, whose rooms may be live, and only
// then starts the clock afresh, from a wall clock that others confirm.
func (k *Keeper) Set(ctx context.Context, rest []string) error {
	warnings := rate.Sometimes{Interval: 10 * period}
	for {
		addrs, isSource := k.Sources()
		k.ask(ctx, addrs) // pays for the handshakes, which would spoil the round trip
		sources := k.ask(ctx, addrs)
		by, ok := medianOfSet(sources)
		if !ok && isSource {
			k.ask(ctx, rest)
			others := k.ask(ctx, rest)
			if by, ok = medianOfSet(others); !ok {
				by, ok = confirmedWall(sources, others, len(addrs)/2+1)
			}
			if !ok {
				warnings.Do(func() {
					slog.Warn("waiting for more wall clocks that agree; start the other control nodes, or correct their time",
						"control_nodes_that_answer", len(sources))
				})
			}
		}
		if ok {
			k.noteLag(sources, by)
			k.Clock.steer(by, 0)
			k.set.Store(true)
			return nil
		}
		if !Sleep(ctx, period/10) {
			return ctx.Err()
		}
	}
}

// Keep steers the Clock until ctx ends. With no source in reach it runs free.
func (k *Keeper) Keep(ctx context.Context) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			addrs, isSource := k.Sources()
			k.follow(k.ask(ctx, addrs), isSource)
		}
	}
}

func (k *Keeper) follow(sources []offset, isSource bool) {
	if k.fastest == nil {
		k.fastest = map[string]time.Duration{}
	}
	for i, o := range sources {
		if fastest, ok := k.fastest[o.peer]; !ok || o.trip < fastest {
			k.fastest[o.peer] = o.trip
		}
		// Queueing may have fallen on either leg. Believe only what it cannot explain.
		sources[i].room -= clamp(o.room, (o.trip-k.fastest[o.peer])/2)
	}
	by, ok := medianOfSet(sources)
	k.noteLag(sources, by)
	switch {
	case !ok:
	case by.Abs() > MaxOffset:
		slog.Warn("the room clock disagrees with the cell's, and steps", "by", by)
		k.Clock.setBack.CompareAndSwap(false, by < 0)
		k.Clock.steer(by, 0)
	case isSource:
		k.Clock.steer(0, by+clamp(medianWall(sources), utcPull))
	default:
		k.Clock.steer(0, by)
	}
}

// noteLag compares the sources' wall clocks with the cell's room clock, which is ahead of our Clock by room.
// Two that disagree outvote nobody, so a lag that is between them stands.
// A node that knows none yet takes the later, which deletes nothing early.
func (k *Keeper) noteLag(sources []offset, room time.Duration) {
	if len(sources) == 0 {
		return
	}
	walls := wallsOf(sources)
	lag := median(walls) - room
	if k.set.Load() {
		lag = min(lag, max(k.Clock.Lag(), walls[(len(walls)-1)/2]-room))
	}
	k.Clock.lag.Store(int64(max(0, lag)))
}

// ask reads the peers' clocks, and leaves out those that do not answer.
func (k *Keeper) ask(ctx context.Context, peers []string) []offset {
	ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
	defer cancel()
	offsets := make([]offset, len(peers))
	var all sync.WaitGroup
	for i, peer := range peers {
		all.Go(func() {
			sent := k.Clock.Now()
			if r, err := k.read(ctx, peer); err == nil {
				k.Clock.peers.note(peer, r.Room)
				trip := k.Clock.Now().Sub(sent)
				midway := sent.Add(trip / 2)
				offsets[i] = offset{peer, r.Machine, r.Set, r.Room.Sub(midway), r.Wall.Sub(midway), trip}
			}
		})
	}
	all.Wait()
	return slices.DeleteFunc(offsets, func(o offset) bool { return o.peer == "" })
}

func (k *Keeper) read(ctx context.Context, peer string) (r reading, err error) {
	body, err := fetch.Get(ctx, k.HTTP, "https://"+peer+Route)
	if err == nil {
		err = json.Unmarshal(body, &r)
	}
	return r, err
}

func medianOfSet(offsets []offset) (by time.Duration, ok bool) {
	var set []time.Duration
	for _, o := range offsets {
		if o.set {
			set = append(set, o.room)
		}
	}
	if len(set) == 0 {
		return 0, false
	}
	return median(set), true
}

// confirmedWall returns the median of the sources' wall clocks with which at least need nodes agree.
// Another node than a source counts only for a machine that is not counted yet.
func confirmedWall(sources, others []offset, need int) (by time.Duration, ok bool) {
	confirmed := slices.DeleteFunc(slices.Clone(sources), func(s offset) bool {
		var machines []string
		for i, o := range slices.Concat(sources, others) {
			if (o.wall-s.wall).Abs() <= agreeWithin && (i < len(sources) || !slices.Contains(machines, o.machine)) {
				machines = append(machines, o.machine)
			}
		}
		return len(machines) < need
	})
	if len(confirmed) == 0 {
		return 0, false
	}
	return medianWall(confirmed), true
}

func medianWall(offsets []offset) time.Duration { return median(wallsOf(offsets)) }

// wallsOf returns the offsets of the wall clocks, in order.
func wallsOf(offsets []offset) []time.Duration {
	walls := make([]time.Duration, len(offsets))
	for i, o := range offsets {
		walls[i] = o.wall
	}
	slices.Sort(walls)
	return walls
}

// median takes the later of two, so that a disagreement moves time forward.
func median(d []time.Duration) time.Duration {
	slices.Sort(d)
	return d[len(d)/2]
}

func clamp(d, limit time.Duration) time.Duration { return max(-limit, min(limit, d)) }
