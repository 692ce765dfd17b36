package load

import (
	"context"
	"fmt"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/lab/viewer"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// News is that a room has opened or ended.
type News struct {
	Venue int
	Name  string
	ID    room.ID     // when it opens
	Token string      // when it opens, if it is private
	Cell  int         // when it opens
	At    record.Time // when it opens
	Ended bool
}

// An audience is this worker's viewers of one room.
type audience struct {
	*viewer.Audience
	cell int
	home bool // this worker has the room itself
	// tokens has the token of each of the room's speakers once it has ended, if this worker has the room.
	tokens map[room.Speaker]string

	doors    context.Context // ends when no more viewers are to arrive
	watching context.Context // ends when those that are left are to give up
	close    func()
}

// attract starts the room's audience, and returns where its probe will report.
func (s *show) attract(ctx context.Context) <-chan []record.Part {
	probed := make(chan []record.Part, 1)
	if !s.isFollowed() {
		close(probed)
		return probed
	}
	a := s.announce(ctx, News{
		Venue: s.index, Name: s.record.Name, ID: s.record.ID, Token: s.viewerToken(ctx), Cell: s.cell, At: s.clock.Now(),
	})
	go func() {
		// Other viewers give up on an ended room whose end an outage hides. The probe must see all that was saved.
		ctx, cancel := s.until(ctx, s.clock.Duration+lastCall+endLimit)
		defer cancel()
		probed <- a.Probe(ctx)
	}()
	return probed
}

// viewerToken returns the token of a private room's audience. One serves them all, since an edge remembers none.
func (s *show) viewerToken(ctx context.Context) string {
	const week = 7 * 24 * 3600
	ctx, cancel := s.until(ctx, s.clock.Duration+lastCall)
	defer cancel()
	for asking := s.venue.group.Private; asking; asking = clock.Sleep(ctx, time.Second) {
		if t, err := s.control.AdmitViewer(ctx, s.record.ID, api.ViewerRequest{TTLS: week}); err == nil {
			return t.Token
		}
	}
	return "" // In a private room the viewers are then refused, which fails the run.
}

// announce tells the news of one of this worker's rooms to all workers that watch it.
func (w *Worker) announce(ctx context.Context, news News) *audience {
	if w.shares(w.venues[news.Venue]) {
		w.tell(news)
	}
	return w.hear(ctx, news)
}

func (w *Worker) shares(v venue) bool {
	return v.viewers > crowd && (w.job.Spread || w.job.Worker.Of > 1)
}

// seatsViewer reports whether viewer n of a shared audience is ours.
func (w *Worker) seatsViewer(n int) bool {
	if w.job.Spread {
		return w.dealt.holds(n)
	}
	return w.job.Worker.has(n)
}

// hear starts or ends this worker's part of a room's audience.
func (w *Worker) hear(ctx context.Context, news News) *audience {
	w.mu.Lock()
	defer w.mu.Unlock()
	if news.Ended {
		w.audiences[news.Name].close()
		return nil
	}

	v := w.venues[news.Venue]
	a := w.newAudience(ctx, news)
	w.audiences[news.Name] = a
	for n := range v.viewers {
		if !w.shares(v) || w.seatsViewer(n) {
			arrives := news.At + time.Duration(float64(v.group.Viewers.ArriveOver)*float64(n)/float64(v.viewers))
			w.clients.Go(func() { w.watch(a, fmt.Sprint(news.Name, " viewer ", n), arrives, v.group.Viewers.Stay) })
		}
	}
	return a
}

func (w *Worker) newAudience(ctx context.Context, news News) *audience {
	v := w.venues[news.Venue]
	cfg := viewer.Config{
		Clock: w.clock, Name: news.Name, ID: news.ID, Link: v.group.Viewers.Link,
		Shared: w.shares(v), Outages: &w.Outages[news.Cell], Near: w.job.Edge,
		Seed: seeded(w.job.Scenario.Seed,
			fmt.Sprint(news.Name, " audience ", w.job.Worker.Index*max(1, w.job.Shard.Of)+w.job.Shard.Index)).Uint64(),
	}
	cfg.Token = news.Token
	for i, url := range w.job.access(news.Cell).Edges {
		cfg.Edges = append(cfg.Edges, viewer.Edge{Name: scenario.Edge.Node(i), Addr: strings.TrimPrefix(url, "http://")})
	}
	// Any edge of a service serves any feed. No fault of the room's cell names those of the others.
	for cell, other := range w.job.Cells {
		for _, url := range other.Edges {
			if addr := strings.TrimPrefix(url, "http://"); w.job.Joined && cell != news.Cell {
				cfg.Edges = append(cfg.Edges, viewer.Edge{Name: "the edge at " + addr, Addr: addr})
			}
		}
	}
	doors, shut := w.until(ctx, w.clock.Duration)
	watching, dismiss := context.WithCancel(ctx)
	return &audience{
		Audience: viewer.NewAudience(cfg), cell: news.Cell, home: w.dealt.holds(news.Venue), doors: doors, watching: watching,
		close: func() {
			shut()
			time.AfterFunc(endLimit, dismiss)
		},
	}
}

// watch keeps one place in an audience taken, by one viewer after another.
func (w *Worker) watch(a *audience, name string, arrives record.Time, stay time.Duration) {
	if !w.clock.Reach(a.doors, arrives) {
		return
	}
	w.counts.viewers.Add(1)
	defer w.counts.viewers.Add(-1)
	stays := seeded(w.job.Scenario.Seed, name)
	for left := true; left && a.doors.Err() == nil; {
		ctx, cancel := w.until(a.watching, min(w.clock.Now()+about(stay, stays), w.clock.Duration+tail))
		a.Watch(ctx)
		left = ctx.Err() != nil // or else the feed has ended
		cancel()
	}
}
