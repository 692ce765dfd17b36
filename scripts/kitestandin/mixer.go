package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer"
	"kiteline.dev/kiteline/internal/mixer/deadline"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/mixer/spool"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// round is how often a real mixer looks for parts that are due.
const round = 25 * time.Millisecond

// cursors is as long as those of six speakers, which a real mixer puts in every head.
var cursors = make([]byte, 240)

// A standIn publishes a part of each of its rooms whenever a real mixer would. It reaches the ledger's heads only through the publisher.
type standIn struct {
	node      *node.Node
	backbone  scenario.Backbone
	publisher *publish.Service
	engines   map[feed.Profile]media.Engine
	feeds     map[room.ID]*standInFeed
	composed  atomic.Uint64

	mu       sync.Mutex
	outcomes []publish.Outcome
}

// A standInFeed is one appointment to mix a room.
type standInFeed struct {
	ledger.Room
	claimed bool

	turn            uint64 // 0 while the room is not ours to cut
	leastSeatsRev   int64
	next, committed feed.Part
	origin, served  clock.Time    // of media time zero, and of the last cut
	encoder         media.Encoder // nil unless a probe follows the room
}

func mix(ctx context.Context, n *node.Node, followed float64) error {
	saved, err := bucket.Open(n)
	if err != nil {
		return err
	}
	m := &standIn{
		node: n, backbone: scenario.Backbone{Followed: followed}, feeds: map[room.ID]*standInFeed{},
		engines:   map[feed.Profile]media.Engine{feed.Thin: synthetic.NewEngine(feed.Thin), feed.Standard: synthetic.NewEngine(feed.Standard)},
		publisher: publish.NewService(n.Ledger, saved, spool.Open(filepath.Join(n.Dir, spool.Folder)), n.Clock, n.Metrics),
	}
	go m.publisher.Run(ctx, func(outcomes []publish.Outcome) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.outcomes = append(m.outcomes, outcomes...)
	})
	n.Confirm = m.publisher.Confirm
	changes := n.Mirror.Subscribe()
	defer changes.Close()
	if err := n.Announce(ctx, func() heartbeat.Report { return heartbeat.Report{Composed: m.composed.Load()} }); err != nil {
		return err
	}
	for tick := time.Tick(round); ctx.Err() == nil; <-tick {
		m.publisher.FollowFormat(n)
		for _, id := range changes.Take().Rooms {
			m.follow(id)
		}
		m.hearOutcomes()
		now := n.Clock.Now()
		for _, f := range m.feeds {
			for f.isDue(now) {
				m.publisher.Add(m.cut(f, now))
			}
		}
	}
	return nil
}

// follow claims a room that has been placed here, passes its seats on, or gives it up.
func (m *standIn) follow(id room.ID) {
	state, _ := m.node.Mirror.Room(id)
	if f := m.feeds[id]; f != nil && f.Placement.Mixer != state.Placement.Mixer {
		m.publisher.Release(id)
		delete(m.feeds, id)
	}
	if !state.Placement.Mixer.HeldBy(m.node.Name, m.node.Run) {
		return
	}
	if m.feeds[id] == nil {
		m.feeds[id] = new(standInFeed)
	}
	f := m.feeds[id]
	if f.Room = state; !f.claimed && !state.Seats.Rehearses() {
		f.claimed = true
		m.publisher.Claim(ledger.Bid{Room: id, Epoch: state.Placement.Mixer.Epoch}, m.engines[state.Placement.Profile].Init())
	}
	m.publisher.Seat(id, state.Seats, state.SeatsRev)
	m.publisher.NoteDismissal(id, state.Placement.LastDismissal())
}

func (m *standIn) hearOutcomes() {
	m.mu.Lock()
	outcomes := m.outcomes
	m.outcomes = nil
	m.mu.Unlock()
	for _, o := range outcomes {
		switch f := m.feeds[o.Room]; {
		case f == nil || f.Placement.Mixer.Epoch != o.Epoch:
		case o.Kind == publish.Deposed || o.Head.Ended:
			f.turn = 0
		case o.Kind == publish.Resume:
			m.resume(f, &o)
		default:
			f.committed = max(f.committed, o.Head.Next, o.Spooled)
		}
	}
}

func (m *standIn) resume(f *standInFeed, o *publish.Outcome) {
	f.turn, f.leastSeatsRev, f.next, f.committed = o.Turn, o.SeatsRev, o.Head.Next, o.Head.Next-feed.Part(o.Pending)
	phase := time.Duration(crc32.ChecksumIEEE([]byte(f.ID))) * time.Millisecond % feed.SegmentDuration
	if f.origin = m.node.Clock.Now().Add(-phase); f.next > 0 {
		f.origin = o.Head.CapturedAt(f.next).Add(-f.Placement.Profile.Start(f.next))
	}
	if m.backbone.Follows(string(f.ID)) {
		f.encoder = m.engines[f.Placement.Profile].NewEncoder()
	}
}

func (f *standInFeed) start(part feed.Part) clock.Time {
	return f.origin.Add(f.Placement.Profile.Start(part))
}

func (f *standInFeed) isDue(now clock.Time) bool {
	mayCut := f.turn != 0 && f.SeatsRev >= f.leastSeatsRev && int(f.next-f.committed) < publish.Window
	return mayCut && f.due() <= now
}

func (f *standInFeed) due() clock.Time { return f.start(f.next + 1).Add(mixer.Deadline) }

// cut returns the room's next part. One that a probe reads is a synthetic feed in which nobody is seen or heard.
func (m *standIn) cut(f *standInFeed, now clock.Time) publish.Part {
	part := publish.Part{Room: f.ID, Turn: f.turn, Number: f.next, SeatsRev: f.SeatsRev, SeatsVersion: f.Seats.Version}
	part.Deadline, part.Late = deadline.Of(f.due()), now.Sub(f.due()) > deadline.Tolerance
	if part.Late {
		part.Deadline = deadline.Late(f.served, now)
	}
	f.served = now
	if f.Seats.Ended && f.next > 0 && f.next.Index() == 0 {
		f.turn, part.Last, part.EndedAt = 0, true, f.Seats.EndedAt
		return part
	}
	if part.Cursors = cursors; f.next == 0 {
		part.Anchor = f.origin
	}
	if profile := f.Placement.Profile; f.encoder == nil {
		part.Data = fmt.Append(nil, f.ID, f.next)
	} else {
		frames := make([][]media.Tile, profile.FirstFrame(f.next+1)-profile.FirstFrame(f.next))
		part.Data = f.encoder.Encode(publish.Buffer(), &media.Composition{Part: f.next, At: f.start(f.next), Frames: frames})
	}
	f.next++
	part.Position = room.Position{Relayed: f.start(f.next).Add(mixer.Deadline), Mixer: m.node.Run, Composed: m.composed.Add(1)}
	return part
}
