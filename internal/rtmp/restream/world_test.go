package restream

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

var secret = mesh.Secret("the secret of a cell under test")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A world is two edges, one room's feed and one destination, in virtual time.
type world struct {
	*testing.T
	sent    atomic.Int64
	kv      *memory.Ledger
	edges   map[string]*testEdge
	running sync.WaitGroup

	next        atomic.Uint64 // the feed's
	held, ended atomic.Bool
	// readTime is how long the destination takes over each packet, and refusing has it refuse every key.
	readTime   atomic.Int64
	refusing   atomic.Bool
	dials      atomic.Int64
	queueing   atomic.Bool // It gives new connections a send queue.
	ignoresEnd atomic.Bool // The destination does not hang up at the end of that.

	mu       sync.Mutex
	received []*reception
}

// A reception is what one connection has brought the destination.
type reception struct {
	frames  []time.Duration // the video's timestamps
	at      []time.Time
	end     error
	blocked bool // The destination reads no more.
}

// A testEdge reaches the world unless it is cut off. While it is deaf, its watches bring nothing.
type testEdge struct {
	*world
	node                 ledger.Node
	run                  atomic.Uint64
	stop                 context.CancelFunc
	exited               chan struct{}
	cut, deaf, storeless atomic.Bool
}

func inWorld(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, kv: memory.New(), edges: map[string]*testEdge{}}
		t.Cleanup(func() { w.running.Wait(); time.Sleep(time.Minute) })
		w.running.Go(w.commit)
		w.startEdge("edge-0")
		w.startEdge("edge-1")
		test(w)
		w.expectNoStepBack()
	})
}

// commit saves each part when it is over, unless the feed is held.
func (w *world) commit() {
	var due uint64
	for clock.Sleep(w.Context(), feed.Standard.Duration(feed.Part(due))) && !w.ended.Load() {
		if due > 0 || !w.held.Load() {
			due++
		}
		if !w.held.Load() {
			w.next.Store(due)
		}
	}
}

func (w *world) startEdge(name string) {
	e := &testEdge{world: w, node: must(ledger.Register(w.Context(), w.kv, ledger.Node{Name: name, Role: ledger.Edge}))}
	e.run.Store(e.node.Run)
	s := &Service{
		Config: Config{MaxRestreams: 2}, Edge: name, Secret: secret, Ledger: e, Nodes: ledger.NewMirror(), Feeds: e,
		Sent: &w.sent,
		Run:  e.run.Load,
		Now:  func() clock.Time { return clock.At(time.Now()) },
	}
	s.dial = func(ctx context.Context, to Destination) (*rtmp.Conn, error) {
		ours, theirs := net.Pipe()
		w.dials.Add(1)
		w.running.Go(func() { w.receive(newAnswering(theirs)) })
		if w.queueing.Load() {
			ours = w.newQueued(ours)
		}
		return s.publish(ctx, ours, to)
	}
	ctx, stop := context.WithCancel(w.Context())
	w.edges[name], e.stop, e.exited = e, stop, make(chan struct{})
	w.running.Go(func() { s.Nodes.FollowNodes(w.Context(), e) })
	w.running.Go(func() { s.Serve(ctx); close(e.exited) })
}

// An answering connection never waits to write, as a socket does not for a few commands.
type answering struct {
	net.Conn
	answers chan []byte
}

func newAnswering(conn net.Conn) answering {
	a := answering{conn, make(chan []byte, 100)}
	go func() {
		for answer := range a.answers {
			_, _ = conn.Write(answer)
		}
	}()
	return a
}

func (a answering) Write(p []byte) (int, error) {
	a.answers <- slices.Clone(p)
	return len(p), nil
}

func (w *world) receive(conn answering) {
	defer close(conn.answers)
	defer conn.Close()
	c, key, err := rtmp.Accept(conn)
	if err != nil {
		return
	}
	if w.refusing.Load() || key != "key" {
		c.Refuse("no")
		return
	}
	r := new(reception)
	w.mu.Lock()
	w.received = append(w.received, r)
	w.mu.Unlock()
	for err = c.Admit(); err == nil; clock.Sleep(w.Context(), time.Duration(w.readTime.Load())) {
		var p rtmp.Packet
		p, err = c.Read()
		w.mu.Lock()
		if r.end = err; p.Video && !p.Config {
			if len(r.frames) == 0 && !p.Key {
				w.Errorf("a connection opens at %v without a keyframe", p.DTS)
			}
			r.frames, r.at = append(r.frames, p.DTS), append(r.at, time.Now())
		}
		blocked := r.blocked
		w.mu.Unlock()
		if blocked {
			<-w.Context().Done()
		}
	}
}

// receptions returns those that have brought a frame.
func (w *world) receptions() (list []reception) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.received {
		if len(r.frames) > 0 {
			list = append(list, *r)
		}
	}
	return list
}

// frames returns the timestamps of all receptions, and the longest step between two.
func (w *world) frames() (all []time.Duration, step time.Duration) {
	for _, r := range w.receptions() {
		all = append(all, r.frames...)
	}
	for i := 1; i < len(all); i++ {
		step = max(step, all[i]-all[i-1])
	}
	return all, step
}

func (w *world) expectNoStepBack() {
	all, _ := w.frames()
	for i := 1; i < len(all); i++ {
		if all[i] <= all[i-1] {
			w.Errorf("the stream steps from %v to %v", all[i-1], all[i])
		}
	}
}

func (w *world) saved() time.Duration { return feed.Standard.Start(feed.Part(w.next.Load())) }

// expectLive checks that the destination has had so many connections, of which the last has nearly all that is saved.
func (w *world) expectLive(connections int) {
	w.Helper()
	all, _ := w.frames()
	if got := len(w.receptions()); got != connections || w.saved()-slices.Max(all) > time.Second || w.record(1).State != "live" {
		w.Fatalf("after %d connections, of %d, the record is %+v, and %v are saved: %v", got, connections, w.record(1), w.saved(), all)
	}
}

func (w *world) add(id uint64) {
	r := ledger.Restream{Room: "room", ID: id, Sealed: must(ParseDestination("rtmp://host/app", "key")).Seal(secret, "room")}
	must(w.kv.Do(w.Context(), ledger.Txn{Then: []ledger.Op{ledger.PutJSON(r.Key(), r)}}))
}

func (w *world) record(id uint64) ledger.Restream {
	return must(ledger.Restreams(w.Context(), w.kv, "room"))[id-1]
}

// goLive adds a destination, and returns its sender.
func (w *world) goLive() *testEdge {
	w.Helper()
	time.Sleep(3 * time.Second)
	w.add(1)
	time.Sleep(5 * time.Second)
	w.expectLive(1)
	return w.edges[w.record(1).Edge]
}

func (e *testEdge) mark(state ledger.State) {
	must(e.kv.Do(e.Context(), ledger.SetState(e.node, state)))
}

func (e *testEdge) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if e.cut.Load() {
		return ledger.Result{}, errNoLedger
	}
	return e.kv.Do(ctx, t)
}

func (e *testEdge) Watch(ctx context.Context, prefix string, apply func(ledger.Update)) {
	e.kv.Watch(ctx, prefix, func(u ledger.Update) {
		for (e.deaf.Load() || e.cut.Load()) && clock.Sleep(ctx, tick) {
			continue
		}
		apply(u)
	})
}

// Head works even while the edge is cut off from the ledger, as it does when another edge lends it.
func (e *testEdge) Head(context.Context, room.ID) (*feed.Head, error) {
	return &feed.Head{Profile: feed.Standard, Ended: e.ended.Load(), Next: feed.Part(e.next.Load()), Variants: make([]feed.Variant, 1)}, nil
}

func (e *testEdge) Await(ctx context.Context, id room.ID, part feed.Part) (*feed.Head, error) {
	for range 300 {
		if head := must(e.Head(ctx, id)); head.Next > part || head.Ended {
			return head, nil
		}
		if !clock.Sleep(ctx, 10*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	return nil, ErrStill
}

func (e *testEdge) Init(context.Context, room.ID, *feed.Head, int) ([]byte, error) {
	sps := []byte{0x67, 0x42, 0xc0, 0x0a, 0xda, 0x79} // of one macroblock
	audio := &codecs.MPEG4Audio{Config: mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: 48000, ChannelConfig: 2}}
	return media.InitSectionOf(&codecs.H264{SPS: sps, PPS: []byte{0x68, 0xce, 0x38, 0x80}}, audio, 48000)
}

func (e *testEdge) Part(_ context.Context, _ room.ID, head *feed.Head, _ int, part feed.Part) ([]byte, error) {
	if e.storeless.Load() || part >= head.Next {
		return nil, fmt.Errorf("no part %d", part)
	}
	run := media.Run{Track: media.VideoTrack, Start: head.Profile.Ticks(part, media.VideoClockRate)}
	for n := head.Profile.FirstFrame(part); n < head.Profile.FirstFrame(part+1); n++ {
		run.Samples = append(run.Samples, media.Sample{Ticks: media.VideoClockRate / 15, Size: 1, Key: n%15 == 0})
	}
	return append(media.AppendFragmentHeader(nil, 1, run), make([]byte, len(run.Samples))...), nil
}
