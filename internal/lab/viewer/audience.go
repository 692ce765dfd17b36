// Package viewer plays feeds as the lab's viewers do, and records what they saw.
//
// A viewer is an LL-HLS player without a decoder. It has a connection of its own, starts PART-HOLD-BACK behind the
// playlist's end, uses blocking reloads, downloads and fingerprints every byte, and plays in real time. It turns to
// a random other edge on an error or when an answer is 750 ms overdue, plays at 1.2 times speed while it is more
// than the hold-back and a part behind the playlist's end, and never skips, except to the live
// end in an outage that the lab has told it of.
//
// To be light, a viewer is one goroutine with no timer but its socket's deadline, and the viewers of a room share
// the parsing of playlists whose bytes are the same. They share nothing that they would have had to download.
package viewer

import (
	"context"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// An Edge is where a feed can be watched.
type Edge struct {
	Name string // as faults name it
	Addr string // host and port
}

// Config says what an audience watches, and how.
type Config struct {
	Clock record.Clock
	Name  string // the Name in the room's record
	ID    room.ID
	Token string // the viewers' token, if the room is private
	Edges []Edge
	Near  string        // the Addr of the edge that viewers try first; by default each draws one
	Link  scenario.Link // of every viewer but the probe
	Seed  uint64
	// Shared must be set, in every process, on a room that more than one process watches.
	Shared bool
	// Outages says when viewers may jump to the live end. If it is nil they never do.
	Outages *Outages
}

// Outages holds the times in which the cluster is in an outage or recovering from one, as far as the lab knows them
// yet. It is safe for concurrent use.
type Outages struct{ times atomic.Pointer[record.Spans] }

// Set replaces the times.
func (o *Outages) Set(times record.Spans) { o.times.Store(&times) }

func (o *Outages) has(t record.Time) bool {
	if o == nil {
		return false
	}
	times := o.times.Load()
	return times != nil && times.Has(t)
}

// An Audience is those viewers of one room that this process plays.
type Audience struct {
	Config
	// Dial is how viewers with a perfect link reach an edge.
	Dial         dialer
	live, replay *url.URL
	scout        chan struct{} // held by whoever is finding out whether the feed runs
	rest         *rest         // nil unless the probe stopped before the feed's end

	mu         sync.Mutex
	record     record.Audience
	arrivals   int
	paths      map[record.File]string
	partCounts map[int]int // of each segment that was seen complete with its parts
	listings   []parsed    // the newest last
}

type parsed struct {
	hash uint64
	*listing
}

// keptListings covers the few versions of a playlist that viewers at different edges can have at one moment.
const keptListings = 4

// NewAudience returns an audience without viewers. The room must have been admitted.
func NewAudience(cfg Config) *Audience {
	folder := api.FeedURL("", cfg.Token, cfg.ID)
	return &Audience{
		Config:     cfg,
		live:       &url.URL{Path: folder + "index.m3u8"},
		replay:     &url.URL{Path: folder + "replay.m3u8"},
		Dial:       (&net.Dialer{KeepAlive: -1}).DialContext,
		scout:      make(chan struct{}, 1),
		paths:      map[record.File]string{},
		partCounts: map[int]int{},
		record: record.Audience{
			Room: cfg.Name, Class: cfg.Link.Class(), Shared: cfg.Shared, Running: record.Never,
			Files: map[record.File]*record.Copies{},
		},
	}
}

// Watch is one viewer. It starts once the feed is running, and returns when the feed or ctx ends.
func (a *Audience) Watch(ctx context.Context) {
	if !a.awaitFeed(ctx) {
		return
	}
	a.mu.Lock()
	a.arrivals++
	number := a.arrivals
	a.mu.Unlock()

	v := a.newViewer(number)
	if v.good = a.Link.Class() == scenario.Good; a.Link != (scenario.Link{}) {
		v.link = link.New(a.Link, v.rand.Uint64(), time.Now())
		v.dial = v.link.Dial
	}
	v.watch(ctx)
}

// Record returns what the audience saw. All its other calls must have returned.
func (a *Audience) Record() *record.Audience { return &a.record }

// awaitFeed reports whether the feed came to run before it, or ctx, ended. One caller at a time follows the
// playlist, so that a crowd that is waiting costs the edges nothing.
func (a *Audience) awaitFeed(ctx context.Context) bool {
	select {
	case a.scout <- struct{}{}:
		defer func() { <-a.scout }()
	case <-ctx.Done():
		return false
	}
	if a.record.Running != record.Never {
		return true
	}
	v := a.newViewer(0)
	defer v.hangUp()
	for ctx.Err() == nil && (v.list == nil || !v.list.running() && !v.list.ended) {
		v.reload(ctx)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if v.list != nil && v.list.running() {
		a.record.Running = a.Clock.Now()
	}
	a.record.Failure = v.failure
	return a.record.Running != record.Never
}

// listing returns the playlist with these bytes, and notes the files that it is the first to announce.
func (a *Audience) listing(body []byte) (*listing, error) {
	hash := xxhash.Sum64(body)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, known := range a.listings {
		if known.hash == hash {
			return known.listing, nil
		}
	}
	var known []stanza
	if len(a.listings) > 0 {
		known = a.listings[len(a.listings)-1].stanzas
	}
	list, err := parseListing(body, a.live, a.Clock, known...)
	if err != nil {
		return nil, err
	}
	if len(a.listings) == keptListings {
		a.listings = slices.Delete(a.listings, 0, 1)
	}
	a.listings = append(a.listings, parsed{hash, list})

	now := a.Clock.Now()
	for _, pieces := range [...][]piece{{{file: record.Init, path: list.init}}, list.pieces, list.segments} {
		for i := range pieces {
			p := &pieces[i]
			if a.record.Files[p.file] == nil {
				a.record.Files[p.file], a.paths[p.file] = &record.Copies{Seen: now}, p.path
			}
			if p.file.Part != record.Whole && p.after.Part == 0 {
				a.partCounts[p.file.Segment] = p.file.Part + 1
			}
		}
	}
	return list, nil
}

// downloaded notes the fingerprint of what a viewer got, and how far behind it has been since its last download.
func (a *Audience) downloaded(v *viewer, file record.File, body []byte) {
	got := record.Print{Hash: xxhash.Sum64(body), Source: v.edgeName(), At: v.player.now}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.record.Files[file].Add(got)
	a.noteDistance(v)
}

func (a *Audience) noteDistance(v *viewer) {
	now, behind := v.player.now, v.player.worst
	if v.player.worst = 0; !v.good || !a.Clock.Judged().Has(now) {
		return
	}
	a.record.Behind.Add(now, behind)
	if behind <= record.MaxBehind && behind > a.record.Peak.Behind {
		a.record.Peak = record.Excursion{Span: record.Span{From: now, To: now}, Behind: behind}
	}
}

// leave takes in the story of a viewer that has stopped.
func (a *Audience) leave(v *viewer) {
	story, judged := v.story, a.Clock.Judged()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.noteDistance(v)
	a.record.AddVisits(&story)
	if v.probe == nil {
		a.record.Watched += story.Stay.Within(judged).Length()
	}
	if !v.good {
		return
	}
	a.record.Viewers++
	if judged.Has(story.Stay.From) && story.FirstPicture != record.Never {
		a.record.FirstPicture.Add(story.FirstPicture - story.Stay.From)
	}
	if story.Troubled() {
		a.record.Troubled = append(a.record.Troubled, story)
	}
}
