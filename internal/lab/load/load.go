// Package load drives a scenario's rooms, speakers and viewers against a cluster, and keeps the record of them.
//
// A Worker is one process's share of that. A room's speakers, its seat changes and its probe all live in one worker,
// so capture and arrival are stamped by one clock, and the room is judged there as soon as it ends. Workers share
// nothing but News of the rooms whose audience is too large for one.
package load

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/lab/check"
	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/lab/viewer"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A Job is what one worker is to do.
type Job struct {
	Scenario *scenario.Scenario
	Cells    []cluster.Access   // see isService
	Shard    Share              // of the scenario's rooms, for this machine
	Weights  []float64          // of each shard's share; by default they are equal
	Worker   Share              // of the shard's
	Joined   bool               // the cells are one service, although the scenario describes only one of them
	Zone     Zone               // that some of the shard's rooms ask for in place of its site
	Site     string             // that the shard's rooms ask for, if any
	Spread   bool               // large audiences are spread over all shards, and not only over the workers of one
	Spare    netip.Prefix       // addresses that its speakers may have, if there are any
	Regions  map[netip.Addr]int // of the nodes that are not in the first
	Edge     string             // the host and port of the edge that its viewers try first, if any
	Raw      string             // the folder for the worker's whole record, if that is to be kept
}

// isService reports whether the clients use any node of any cell, and leave it to the service where a room goes.
// Otherwise a room's clients use only its cell, and unless the cells are joined, a shard asks one of them first.
func (j Job) isService() bool { return j.Scenario.Cells() > 1 }

// access returns what the clients of a room in a cell are told. A node's place in it is its number.
func (j Job) access(cell int) cluster.Access {
	if j.isService() {
		return cluster.Join(j.Cells)
	}
	return j.Cells[cell]
}

func (j Job) firstCell() int { return j.Shard.Index % len(j.Cells) }

// A Worker does a Job: first Drive, then ReadBack, then Save.
type Worker struct {
	// Outages is what the worker's viewers have been told of each cell. It may be set at any time.
	Outages []viewer.Outages

	job       Job
	clock     record.Clock
	venues    []venue // of the whole scenario
	dealt     hand
	operators []*api.Client // of each cell
	service   *api.Client   // of all cells, if they are one service
	pool      *speaker.Pool
	tallies   check.Tallies
	tell      func(News)
	hosts     map[string]string // the control node at each host and port
	records   []sync.Map        // of each cell's open rooms, by ID

	clients sync.WaitGroup // everything that Drive waits for
	counts  struct{ rooms, refused, speakers, viewers, changes atomic.Int64 }
	ramp    record.RampLag

	mu        sync.Mutex
	audiences map[string]*audience // by the name of the room
	raw       record.Archive
}

// Progress says how a worker's load stands.
type Progress struct {
	Rooms, Refused, Speakers, Viewers, Changes int64
	Sent, Late                                 int64 // frames, in the ramp
}

// Add returns the load of both.
func (p Progress) Add(q Progress) Progress {
	return Progress{
		p.Rooms + q.Rooms, p.Refused + q.Refused, p.Speakers + q.Speakers, p.Viewers + q.Viewers, p.Changes + q.Changes,
		p.Sent + q.Sent, p.Late + q.Late,
	}
}

// tail keeps the rooms open after the judged time, so that its last frames reach listeners and the feed.
const tail = 2 * time.Second

// NewWorker prepares a job. tell must pass News on to every other worker that shares an audience.
func NewWorker(job Job, clock record.Clock, tell func(News)) (*Worker, error) {
	w := &Worker{
		job: job, clock: clock, venues: plan(job.Scenario), dealt: job.hand(), tell: tell,
		tallies: check.NewTallies(job.Scenario, len(job.Cells)), audiences: map[string]*audience{},
	}
	w.hosts, w.records = map[string]string{}, make([]sync.Map, len(job.Cells))
	w.Outages = make([]viewer.Outages, len(job.Cells))
	if job.isService() || job.Joined {
		w.service = newOperator(cluster.Join(job.Cells))
	}
	for cell, own := range job.Cells {
		w.operators = append(w.operators, newOperator(own).In(api.OwnCell))
		access := job.access(cell)
		for i, url := range access.API {
			w.hosts[strings.TrimPrefix(url, "http://")] = access.NameOf(i)
		}
	}
	speakers := 0
	for i, v := range w.venues {
		switch {
		case job.Scenario.Backbone != nil: // Its speakers need no loop.
		case w.dealt.holds(i) && (v.group.Stock() || !job.Spare.IsValid()): // Sockets of its own make a speaker costlier for its loop.
			speakers += 2 * v.speakers
		case w.dealt.holds(i):
			speakers += v.speakers
		}
	}
	var err error
	if w.pool, err = speaker.NewPoolAt(job.Spare, feed.Profile(job.Scenario.Profile), speakers); err != nil {
		return nil, fmt.Errorf("starting the speakers' loops: %w", err)
	}
	return w, nil
}

// Drive runs the job's rooms through the ramp and the judged time, ends them, and returns once their clients have
// stopped. Meanwhile it seats its share of the audiences that it hears of.
func (w *Worker) Drive(ctx context.Context, heard <-chan News) {
	defer w.pool.Close()
	w.clients.Go(func() { w.tallies[w.job.firstCell()].AddLag(record.MeasureLag(ctx, w.clock)) })
	for cell := range w.operators {
		w.clients.Go(func() { w.trackMixers(ctx, cell) })
	}
	for i := range w.venues {
		if w.dealt.holds(i) {
			w.clients.Go(func() { w.hold(ctx, i) })
		}
	}
	for over := time.After(w.clock.Duration + tail - w.clock.Now()); over != nil && ctx.Err() == nil; {
		select {
		case news := <-heard:
			w.hear(ctx, news)
		case <-over:
			over = nil
		case <-ctx.Done():
		}
	}
	w.clients.Wait()
}

// until returns a context that ends when the run is at a time.
func (w *Worker) until(ctx context.Context, at record.Time) (context.Context, context.CancelFunc) {
	return context.WithDeadline(ctx, w.clock.Zero.Add(at))
}

// Progress may be called at any time.
func (w *Worker) Progress() Progress {
	c := &w.counts
	return Progress{
		c.rooms.Load(), c.refused.Load(), c.speakers.Load(), c.viewers.Load(), c.changes.Load(), w.ramp.Sent.Load(), w.ramp.Late.Load(),
	}
}

// readers is how many feeds are read back at once: enough to keep the edges and the disks busy.
const readers = 16

// ReadBack fetches again all that was announced of the worker's rooms, and their speakers' saved tracks.
// It gives up once no feed has grown for as long as its patience. What it lacks then is lost.
func (w *Worker) ReadBack(ctx context.Context, patience time.Duration) {
	ctx, grew, stop := viewer.WhileFeedsGrow(ctx, patience)
	defer stop()
	var reading errgroup.Group
	reading.SetLimit(readers)
	for _, a := range w.audiences {
		reading.Go(func() error {
			if a.home {
				a.ReadBack(ctx)
			}
			w.tallies[a.cell].AddAudience(a.Record())
			return nil
		})
	}
	_ = reading.Wait() // a failure to read is part of the record
	if w.job.Scenario.Backbone == nil {
		w.readTracks(ctx, grew)
	}
}

// judge takes the record of a room whose clients have stopped.
func (w *Worker) judge(cell int, r *record.Room) {
	w.tallies[cell].AddRoom(r)
	if w.job.Raw != "" {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.raw.Rooms = append(w.raw.Rooms, r)
	}
}

// Save writes the worker's tallies, for check.Tallies.Merge.
func (w *Worker) Save(to io.Writer) error {
	if w.job.Raw != "" {
		for _, a := range w.audiences {
			w.raw.Audiences = append(w.raw.Audiences, a.Record())
		}
		if err := w.raw.Save(filepath.Join(w.job.Raw, fmt.Sprintf("worker-%d.gob.gz", w.job.Worker.Index))); err != nil {
			return err
		}
	}
	return w.tallies.Save(to)
}
