// Package edge serves feeds to viewers as LL-HLS.
//
// An edge announces only what it has read from the ledger, so only what is
// committed, and it never answers with an older feed than another edge has
// shown. It fetches a part once and renders a playlist once, however many wait
// for them, and does nothing for a room that nobody watches. Only a room's two
// owners read the ledger and the stores for it (owners.go). An edge keeps no state
// that matters, and a file is the same for every viewer, so a CDN can stand in front (docs/guides/viewers.md).
//
// It serves the feeds of the service's other cells too, from their edges (cells.go).
package edge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/audience"
	"kiteline.dev/kiteline/internal/wire/bans"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/web"
)

// Config holds an edge's own flags.
type Config struct {
	CacheMB uint64 `default:"1024" help:"The most memory to hold parts in (${default}), and as much again for other cells' feeds. A watched room needs about 0.7 MB."`
	// Caches has a room's count take in the viewers behind them. It is off because anybody can forge the header.
	// Turn it on for caches that set it themselves, as deploy/varnish.vcl does. See journal/counting-viewers.md.
	Caches []netip.Prefix `placeholder:"CIDR" help:"The caches in front of this edge, whose Kiteline-Hits is believed. Any other cache counts as one viewer."`
	RTMPConfig
}

var errStopping = errors.New("this node is stopping")

// Run serves viewers until stopping ends or the node is drained, and then until its restreams are handed over.
func Run(stopping context.Context, n *node.Node, config Config) error {
	ctx, stop := context.WithCancel(context.WithoutCancel(stopping))
	defer stop()
	started := context.AfterFunc(stopping, stop)
	saved, err := bucket.Open(n)
	if err != nil {
		return err
	}
	parts := newCache(config.CacheMB<<20, saved.Read)
	feeds := &hls{name: n.Name, heads: newHeads(n.Ledger, n.Ledger, parts.read, n.Clock.Now), cache: parts, cell: n.Mirror}
	feeds.heads.logs.Begin = newProposals(func(ctx context.Context, ref feed.Ref) awaitBytes { return saved.Begin(ctx, ref).Await }).begin
	feeds.notReady, feeds.heads.ledgerInReach = n.NotReady, n.Ledger.InReach
	feeds.heads.owners = &owners{self: n.Name, cell: n.Mirror, dial: n.Mesh.Dial}
	parts.owners = feeds.heads.owners
	feeds.roomBans = newRoomBans(feeds)
	n.Mesh.Handle(lendingProtocol, feeds.lend)
	feeds.downloads = newDownloads(feeds, n.Mesh.HTTP.Transport)
	if n.Superblock().RecoveryGeneration > 1 { // Each recovery restarts the edges.
		feeds.downloads.layouts.givenUp = func() *bucket.GivenUp { return bucket.NewGivenUp(n.Ledger, saved) }
	}
	feeds.others = newOtherCells(config.CacheMB<<20, upstreamClients{urgent: n.Mesh.Multiplexed, bulk: n.Mesh.Bulk})
	cellID := n.Superblock().Cell
	feeds.serveOtherCells(n.Mesh.Mux, cellID, func() error {
		if err := n.NotReady(); !errors.Is(err, errStopping) { // Another cell may have no other edge to turn to.
			return err
		}
		return nil
	})
	feeds.keys, feeds.caches = token.NewViewerKeys(n.Secret), config.Caches
	feeds.totals.fetch = func() (audience.Counts, error) { return fetchTotals(ctx, n.Mirror, n.Mesh.HTTP) }
	feeds.serveCounts(n.Mesh.Mux, cellID)
	directoryRead, haveDirectory := context.WithCancel(ctx)
	go ledger.WatchDirectory(ctx, n.Ledger, func(d ledger.Directory) {
		// After a recovery the ledger holds the directory of the empty cell that it was, until a control node replaces that.
		if d.Self == cellID {
			feeds.others.update(ctx, d)
			haveDirectory()
		}
	})
	// Restreams go on to their segment's end after ctx has ended, and blocked requests are answered.
	following, stopFollowing := context.WithCancel(context.WithoutCancel(ctx))
	defer stopFollowing()
	go feeds.heads.follow(following)
	feeds.register(n.Metrics)

	// Without the directory we would answer 404 for another cell's feed, and a player believes that.
	// So we would for a saved one, from an empty ledger that no store has seen yet.
	<-directoryRead.Done()
	ownBans := new(bans.List)
	n.Mesh.Mux.Handle("GET "+bans.Path(cellID), ownBans)
	go feeds.followBans(ctx, n.Mesh.Multiplexed, ownBans)
	for !n.HasStorage() && clock.Sleep(ctx, pollTick) {
		continue
	}
	n.Unready = func() error {
		err := bucket.Lacking(n, saved, 1)
		if err == nil && stopping.Err() != nil {
			return errStopping
		}
		return err
	}
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "kiteline_edge_ready", Help: "1 while this edge reaches the ledger and a store, and is not draining."},
		func() float64 {
			if n.NotReady() != nil {
				return 0
			}
			return 1
		}))
	encoders, err := listenForEncoders(ctx, n, config.In)
	if err != nil {
		return err
	}
	if err := n.Announce(ctx, encoders.reporter(feeds.reporter())); err != nil {
		return err
	}
	// If we were declared down during a hand-over, the successor would not know where to resume.
	started()
	defer context.AfterFunc(stopping, func() {
		if errors.Is(context.Cause(stopping), node.ErrRestart) { // What we have read is no longer valid.
			stop()
		}
	})()
	drained := feeds.serveRTMP(stopping, n, config.Out, encoders)
	defer func() { <-drained }()
	n.ServePublicUntil(ctx, drained, feeds.routes())
	return nil
}

// reporter returns the source of the edge's heartbeats. Their egress is the mean since the heartbeat before.
func (s *hls) reporter() func() heartbeat.Report {
	since, sent := time.Now(), int64(0)
	return func() heartbeat.Report {
		elapsed, bytes := time.Since(since), s.servedBytes.Load()+s.restreamedBytes.Load()-sent
		since, sent = since.Add(elapsed), sent+bytes
		return heartbeat.Report{Egress: int64(float64(bytes) / max(elapsed, heartbeat.Interval(ledger.Edge)).Seconds())}
	}
}

func (s *hls) routes() http.Handler {
	mux := http.NewServeMux()
	for _, prefix := range []string{"", "/t/{token}"} {
		mux.Handle("GET "+prefix+"/live/{room}/{file...}", lane{s})
		mux.Handle("GET "+prefix+"/live/{room}/"+recordingName, s.downloads)
		mux.HandleFunc("GET "+prefix+"/live/{room}/"+thumbnailName, s.downloads.serveThumbnail)
		mux.HandleFunc("OPTIONS "+prefix+"/live/", func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Access-Control-Allow-Origin", "*")
			w.Header().Set("Access-Control-Allow-Methods", "GET, HEAD")
			w.Header().Set("Access-Control-Allow-Headers", "*")
			w.Header().Set("Access-Control-Max-Age", "86400")
			w.WriteHeader(http.StatusNoContent)
		})
	}
	pages := http.NewServeMux()
	web.Mount(pages, s.cell, func() ledger.Directory { return s.others.known.Load().directory })
	mux.Handle("GET /", pages)
	mux.HandleFunc("GET /watch/{room}", func(w http.ResponseWriter, r *http.Request) {
		// The browser then fetches the playlists together with the player's scripts, and not a round trip after them.
		if id := room.ID(r.PathValue("room")); id.Valid() {
			const preload = "<../live/%s/%s>; rel=preload; as=fetch; crossorigin"
			w.Header().Set("Link", fmt.Sprintf(preload+", "+preload, id, mainName, id, liveName))
		}
		pages.ServeHTTP(w, r)
	})
	return lane{s}.before(uncachedRefusals(mux))
}

func (s *hls) register(metrics prometheus.Registerer) {
	counter := func(name, help string, read func() int64) prometheus.Collector {
		return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	metrics.MustRegister(
		s.heads.delays,
		counter("kiteline_edge_served_total", "Playlists, parts and segments served.", s.served.Load),
		counter("kiteline_edge_served_bytes_total", "Bytes of playlists, parts and segments served.", s.servedBytes.Load),
		counter("kiteline_edge_refused_total", "Requests answered with an error.", s.refused.Load),
		counter("kiteline_edge_failed_total", "Those of them for which the service was at fault.", s.failed.Load),
		counter("kiteline_edge_fetches_total", "Reads from the stores.", s.cache.fetched.Load),
		counter("kiteline_edge_owner_fetches_total", "Requests to the edges that own a room.", s.heads.owners.asked.Load),
		counter("kiteline_edge_upstream_fetches_total", "Requests to the edges of other cells.", s.others.fetched.Load),
		counter("kiteline_edge_downloads_evicted_total", "Downloads that were ended to make room for a new one.", s.downloads.active.Evicted),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "kiteline_edge_blocked", Help: "Requests that wait for the next part."},
			func() float64 { return float64(s.blocked.Load()) }),
	)
}
