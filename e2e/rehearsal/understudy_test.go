package rehearsal

import (
	"context"
	"fmt"
	"hash/crc32"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/heartbeat"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/machine"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/bucket"
	"kiteline.dev/kiteline/internal/store/pack"
)

// An understudy asks of the ledger what a node of its role would.
type understudy struct {
	ledger.Node
	stage  *stage
	client *ledger.Client
	stop   context.CancelFunc
	// It is the index-th of so many peers in its role.
	index, peers int

	mu      sync.Mutex
	watched []room.ID // by an edge
}

func (s *stage) newUnderstudy(role ledger.Role, index, peers int) *understudy {
	ctx, stop := context.WithCancel(s.Context())
	u := &understudy{stage: s, client: must(ledger.Dial(s.ledger)), stop: stop, index: index, peers: peers}
	s.Cleanup(u.client.Close)
	for err := context.Canceled; err != nil; {
		u.Node, err = ledger.Register(ctx, u.client, ledger.Node{Name: fmt.Sprintf("%s-%d", role, index), Role: role, Zone: fmt.Sprint(index % 10), Resources: machine.Resources{Cores: 8}})
	}
	go heartbeat.Send(ctx, s.keys, u.Node, s.controlNodes, func() heartbeat.Report {
		return heartbeat.Report{DiskFree: 1 << 42, DiskSize: 1 << 42}
	})
	switch role {
	case ledger.Relay:
		go u.hearChanges(ctx)
	case ledger.Mixer:
		go u.mix(ctx)
	case ledger.Store:
		go u.settle(ctx)
	case ledger.Edge:
		go u.readHeads(ctx)
	}
	return u
}

// follow returns the mirror that a relay or a mixer would keep.
func (u *understudy) follow(ctx context.Context) *ledger.Mirror {
	mirror := ledger.NewMirror()
	if *whole {
		go mirror.Follow(ctx, u.client)
	} else {
		go mirror.FollowShare(ctx, u.client, u.Name)
	}
	return mirror
}

// hearChanges notes how long each seat change took to reach the room's primary relay.
func (u *understudy) hearChanges(ctx context.Context) {
	mirror, seen := u.follow(ctx), map[room.ID]int64{}
	for changes := mirror.Subscribe(); ; {
		select {
		case <-ctx.Done():
			return
		case <-changes.C:
		}
		for _, id := range changes.Take().Rooms {
			state, _ := mirror.Room(id)
			if state.Placement.Relay.Node != u.Name {
				delete(seen, id)
				continue
			}
			if start, ok := u.stage.requested.Load(id); ok && seen[id] != 0 && seen[id] != state.SeatsRev {
				u.stage.reach.add(start.(time.Time), nil)
			}
			seen[id] = state.SeatsRev
		}
	}
}

func (u *understudy) opened(n int, id room.ID) {
	if u.Role == ledger.Edge && n%u.peers == u.index {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.watched = append(u.watched, id)
	}
}

// readHeads reads each watched room three times a second: once for each part, and
// once too early.
func (u *understudy) readHeads(ctx context.Context) {
	const turns = 8
	for turn, tick := 0, time.Tick(time.Second/3/turns); ctx.Err() == nil; turn = (turn + 1) % turns {
		<-tick
		u.mu.Lock()
		ids := u.watched[turn*len(u.watched)/turns : (turn+1)*len(u.watched)/turns]
		u.mu.Unlock()
		_, _ = ledger.Heads(ctx, u.client, ids)
	}
}

func (u *understudy) settle(ctx context.Context) {
	for tick := time.Tick(time.Second); ctx.Err() == nil; <-tick {
		writers, _ := ledger.Writers(ctx, u.client)
		for _, w := range writers {
			if n := len(w.Marked); n > 0 {
				_ = ledger.Settle(ctx, u.client, w, w.Marked[n/2], w.Marked[0])
			}
		}
	}
}

// nowhere is a bucket that takes no time and keeps nothing.
type nowhere struct{ bucket.Bucket }

func (nowhere) Write(context.Context, pack.Pack) error { return nil }

// A post is a room whose parts an understudy publishes, each as soon as it is over.
type post struct {
	epoch, turn     uint64
	seatsRev        int64
	next, committed feed.Part
	origin          time.Time
}

const partLength = feed.SegmentDuration / feed.PartsPerSegment

func (p *post) due(part feed.Part) time.Time { return p.origin.Add(time.Duration(part+1) * partLength) }

// cursors is as long as those of six speakers.
var cursors = make([]byte, 240)

func (u *understudy) mix(ctx context.Context) {
	mirror, posts := u.follow(ctx), map[room.ID]*post{}
	changes := mirror.Subscribe()
	publisher := publish.NewService(u.client, nowhere{}, nil, clock.New(), prometheus.NewRegistry())
	go publisher.Run(ctx, func(outcomes []publish.Outcome) {
		u.mu.Lock()
		defer u.mu.Unlock()
		for _, o := range outcomes {
			if p := posts[o.Room]; p != nil {
				u.hear(p, o)
			}
		}
	})
	for tick := time.Tick(25 * time.Millisecond); ctx.Err() == nil; <-tick {
		u.mu.Lock()
		for _, id := range changes.Take().Rooms {
			state, _ := mirror.Room(id)
			appointed := state.Placement.Mixer
			if !appointed.HeldBy(u.Name, u.Run) {
				delete(posts, id)
				continue
			}
			if posts[id] == nil || posts[id].epoch != appointed.Epoch {
				posts[id] = &post{epoch: appointed.Epoch}
				publisher.Claim(ledger.Bid{Room: id, Epoch: appointed.Epoch}, []byte("init"))
			}
			posts[id].seatsRev = state.SeatsRev
		}
		now := time.Now()
		for id, p := range posts {
			if p.turn != 0 && p.due(p.next).Before(now) && int(p.next-p.committed) < publish.Window {
				part := publish.Part{Room: id, Turn: p.turn, Number: p.next, SeatsRev: p.seatsRev, Data: fmt.Append(nil, id, p.next), Cursors: cursors}
				if p.next++; part.Number == 0 {
					part.Anchor = clock.At(p.origin)
				}
				publisher.Add(part)
			}
		}
		u.mu.Unlock()
	}
}

func (u *understudy) hear(p *post, o publish.Outcome) {
	switch o.Kind {
	case publish.Resume:
		p.turn, p.next, p.committed = o.Turn, o.Head.Next, o.Head.Next-feed.Part(o.Pending)
		p.origin = time.Now().Add(-time.Duration(crc32.ChecksumIEEE([]byte(o.Room))) % partLength)
		if o.Head.Next > 0 {
			p.origin = o.Head.Anchors[0].At.UTC()
		}
	case publish.Committed:
		for ; p.committed < o.Head.Next; p.committed++ {
			u.stage.commits.add(p.due(p.committed), nil)
		}
	case publish.Deposed:
		p.turn = 0
	}
}
