// Package control is a cell's front door and its housekeeper: the API and
// signaling, the order of seat changes, admission, placement, and the health of
// the nodes.
//
// Control has no leader and keeps nothing that matters in memory. Any node serves
// any request, and every decision is a compare-and-swap in the ledger, so a node
// that is paused, cut off or behind can waste work but cannot give a wrong answer.
//
// This package is the API. Its [Batcher] and the packages under it (health, cell, placement and admission)
// are handed their time and their ledger, and start no goroutines. This file drives them.
package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/control/admission"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/federation"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	ledgermember "kiteline.dev/kiteline/internal/ledger/member"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/sys/shed"
	"kiteline.dev/kiteline/internal/wire/audience"
	"kiteline.dev/kiteline/internal/wire/bans"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/presence"
	"kiteline.dev/kiteline/internal/wire/token"
)

// Config holds control's own flags. All control nodes of a cell should agree on them.
type Config struct {
	Cell string   `group:"Several cells" placeholder:"NAME" help:"The cell's name in its service, which begins its rooms' ids: up to 15 lowercase letters, digits and hyphens. By default, the name that it has already, or main."`
	Peer []string `group:"Several cells" placeholder:"HOST:PORT" help:"A control node of the service that this cell is to join. Keep it, since every cell needs it again after a restore."`

	// NodeRooms makes admission the same on any hardware, which gains no capacity. It is off because one count fits neither rooms of
	// different sizes nor unequal nodes. Turn it on for tests, or when all rooms are alike. journal/admission.md has the default's reasons.
	NodeRooms int    `placeholder:"N" help:"The most rooms on any one relay or mixer. By default, that is worked out from their cores and what their rooms are seen to cost."`
	Admission string `enum:"on,off" default:"on" help:"With off, nothing is refused for lack of capacity. That is only for finding out what a cell can carry."`

	presence.Timeouts

	// Webhook tells an application of every room's events without a stream for each. The gain was not measured. It is off because it needs
	// a receiver, and ended rooms wait for that. Turn it on when there is one. See journal/signaling.md.
	Webhook string `placeholder:"URL" help:"Post every room's events here, in order, signed with the secret that 'kiteline token webhook' prints."`
	// WebhookTimeout's default is the least that Standard Webhooks recommends.
	WebhookTimeout time.Duration `default:"15s" help:"How long the webhook's receiver may take to answer (${default})."`
	// TURN reaches speakers whose network blocks both UDP and TCP to the relays. How many that is was not measured, and no journal entry
	// covers it. It is off because it needs servers of the operator's. Turn it on for speakers behind strict firewalls.
	TURN       []string `name:"turn" and:"turn" placeholder:"URL" help:"TURN servers for speakers whose network blocks the relays, such as turns:turn.example.com:443. OBS takes only turn: URLs."`
	TURNSecret string   `name:"turn-secret" and:"turn" help:"The secret from which the TURN servers check credentials (coturn's static-auth-secret). Best given in the environment."`

	// TrustedProxies gives each viewer behind a proxy limits of their own. The gain was not measured. It is off because anybody can
	// forge the header. Turn it on when the API is behind proxies, and name only those. See journal/callers.md.
	TrustedProxies []netip.Prefix `placeholder:"CIDR" help:"The proxies in front of the API, whose X-Forwarded-For is believed. Viewers who share the audience's token are told apart by their addresses."`
}

// Validate refuses settings that cannot work.
func (c *Config) Validate() error {
	if c.Cell != "" && !room.ValidCell(c.Cell) {
		return fmt.Errorf("--cell must be a lowercase letter and up to 14 more letters, digits or hyphens, not %q", c.Cell)
	}
	for _, addr := range c.Peer {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("--peer takes HOST:PORT: %w", err)
		}
	}
	if c.NodeRooms < 0 {
		return errors.New("--node-rooms cannot be negative")
	}
	if _, ok := fetch.ParseURL(c.Webhook, "http"); c.Webhook != "" && !ok {
		return errors.New("--webhook must be an http or https URL")
	}
	if c.Webhook != "" && c.WebhookTimeout <= 0 {
		return errors.New("--webhook-timeout must be positive")
	}
	return c.Timeouts.Validate()
}

// planInterval is the most that the planner adds to the time that a failover takes.
const planInterval = 20 * time.Millisecond

// gcPercent trades memory for CPU. Each collection scans the stacks of all signaling streams, and makes
// every goroutine that allocates help it, Raft's included. At Go's default that is a sixth of a control node's work.
const gcPercent = 300

// Run plays the control role until ctx ends or the node is drained.
func Run(ctx context.Context, n *node.Node, config Config) error {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	saved, err := bucket.Open(n)
	if err != nil {
		return err
	}
	s := newServer(config, n.Name, n.Secret, n.Ledger, n.Mirror, n.Clock, n.Mesh.HTTP, n.Metrics)
	s.catalog, s.deleter = catalog.New(saved.Read), catalog.NewDeleter(n.Ledger, saved.Write)
	s.tracks, s.uploads = newTrackReaders(saved.Read), newUploads(saved.Write)
	s.tracks.bucket = saved
	s.upgrading.Store(n.Ledger.Superblock().Format < format.Version)
	n.Webhook, n.Peers = config.Webhook != "", config.Peer
	registrar := catalog.NewRegistrar(n.Ledger, saved.Write)
	s.register, s.registerAccess = registrar.Register, registrar.RegisterAccess
	s.registerUnsent = registrar.RegisterUnsent
	s.storesLacking = func() error { return bucket.Lacking(n, saved, bucket.Quorum) }
	s.cells = federation.New(federation.Config{
		Name: config.Cell, Peers: config.Peer, Addr: n.Addr(), Ledger: n.Ledger, Mirror: n.Mirror, Clock: n.Clock, HTTP: n.Mesh.Multiplexed,
		Ready: func() error { return cmp.Or(n.NotReady(), s.signals.outOfTouch()) }, Capacity: s.ownCapacity, Opened: s.hasOpened,
		Known: s.isKnown, Salts: s.roomIDSalts, Tombstones: catalog.NewTombstones(n.Ledger, s.catalog, saved.Write),
		AwaitWitnesses: n.AwaitWitnesses, AwaitWitnessesOfWrites: n.AwaitWitnessesOfWrites,
		Turn: func(ctx context.Context) error { return s.turns.Wait(ctx, shed.Background) },
	})
	hearing := newHearing()
	n.Unready = func() error { return cmp.Or(s.cells.Standing(), *hearing.Load()) }
	s.ledgerLost, s.queue.awaitWitnesses, s.queue.awaitWitnessesOfWrites = n.Ledger.Lost, n.AwaitWitnesses, n.AwaitWitnessesOfWrites
	s.signals.timeline = func() string { return n.Ledger.Superblock().HighWaterMark.Timeline() }
	s.farPeers = n.Mesh.Multiplexed
	s.sendSeats, s.askMixer, s.queue.notify = n.SendSeats, n.AskMixer, s.notify
	s.memberList, s.bucketFails = n.MemberList, n.BucketFails
	s.memberStates, s.onS3, s.wall = n.MemberStates, n.S3 != "", n.Wall
	n.Metrics.MustRegister(storageGauge(s.onS3), census{s})
	// The work outlives ctx, for the requests in flight.
	work, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	if err := s.cells.Start(ctx, work); err != nil {
		return err
	}
	heartbeats, err := heartbeat.Listen(n.ListenAddr(), heartbeat.NewKeys(n.Secret))
	if err != nil {
		return err
	}
	go heartbeats.Serve(work, s.hear)
	report := func() heartbeat.Report {
		return n.ReportLedgerDisk(s.health.Report(s.monotonic.Now(), n.Mirror.LastChange()))
	}
	if err := n.Announce(ctx, report); err != nil {
		return err
	}
	s.awaitHeartbeats(ctx)
	go s.work(work)
	go s.watchHearing(work, hearing)
	go func() {
		select {
		case <-ctx.Done():
		case <-n.Draining():
			s.signals.drain(ctx)
		}
		s.signals.close()
	}()
	routes := withStorage(n.HasStorage, s.routes())
	n.Mesh.Mux.Handle(federation.Prefix+"/", s.cells.Handler(fromOtherCells(routes)))
	n.Mesh.Mux.Handle("GET "+audience.Path, audience.Handler(func(string) audience.Counts { return s.signals.census.Totals() }))
	n.Mesh.Mux.Handle("GET "+bans.Path(n.Superblock().Cell), &s.bans)
	n.Mesh.Mux.Handle("GET "+presence.OutcomePath, &s.presenceBoard)
	n.Mesh.Mux.Handle("/v1/rooms/", routes) // An edge is a client for each of its RTMP encoders.
	n.ServePublicUntil(ctx, s.signals.closed, n.UnderPublicPath(routes))
	s.awaitDispensable(ctx)
	return nil
}

// A server is one control node.
type server struct {
	config   Config
	name     string
	secret   mesh.Secret
	ledger   ledger.Ledger
	mirror   *ledger.Mirror
	clock    *clock.Clock
	peers    *http.Client
	farPeers *http.Client // see clientFor
	cells    *federation.Federation

	relaySlots relaySlots
	tokens     token.Key
	viewerKeys token.ViewerKeys
	bans       bans.List
	salts      atomic.Pointer[ledger.Salts] // See roomIDSalts.
	metrics    *metrics

	catalog        *catalog.Catalog
	deleter        *catalog.Deleter
	tracks         *trackReaders
	uploads        *uploads
	register       func(context.Context, room.ID, *feed.Head) error // See [catalog.Registrar].
	registerAccess func(context.Context, room.ID, room.Participants) error
	registerUnsent func(context.Context, room.ID, catalog.Unsent) error
	upgrading      atomic.Bool                    // The ledger has an older format. See upgrade.go.
	sawOlderNode   atomic.Bool                    // The list of nodes has had one since awaitUpgrade last looked.
	lastCatalog    atomic.Pointer[ledger.Catalog] // that the batcher has seen

	endsSeen     sync.Map // See endSeen.
	sendSeats    func(ctx context.Context, via string, to room.Assignment, r *ledger.Room) error
	askMixer     func(ctx context.Context, via, mixer string, q commitlog.Question) error
	sharedReads  *ledger.SharedReads // for the revocations that wait for mixers
	memberStates func(context.Context, ledger.Members) map[string]ledgermember.Health
	memberList   func() ledger.Members
	onS3         bool
	// storesLacking says why too few stores are in reach to save a pack, or returns nil.
	storesLacking func() error

	wall       func() time.Time
	monotonic  *clock.Clock // The room clock may be stepped, which would lengthen a silence or an absence.
	ledgerLost func() time.Duration
	// bucketFails is [node.Node.BucketFails].
	bucketFails func() bool

	health    *health.Monitor
	cell      *cell.Cell
	admission *admission.Controller
	turns     *shed.Queue
	pauses    shed.Pauses
	queue     *queue
	signals   *signals
	limiters  *otter.Cache[any, *rate.Limiter]

	presenceBoard presence.Board
	requested     atomic.Bool // An API request has passed its guard since trackPresence last looked.
}

func newServer(
	config Config, name string, secret mesh.Secret, l ledger.Ledger, mirror *ledger.Mirror,
	roomClock *clock.Clock, peers *http.Client, registry prometheus.Registerer,
) *server {
	monitor := health.NewMonitor(name)
	model := cell.New(mirror, monitor)
	admitter := admission.New(model, admission.Config{NodeRooms: config.NodeRooms, Off: config.Admission == "off"})
	metrics := newMetrics(registry)
	s := &server{
		config: config, name: name, secret: secret, ledger: l, mirror: mirror, clock: roomClock, peers: peers,
		cells: federation.New(federation.Config{}), tokens: token.NewKey(secret),
		metrics: metrics, health: monitor, wall: time.Now, monotonic: clock.New(),
		cell: model, admission: admitter, turns: shed.NewQueue(shed.RequestsPerRound),
		queue: newQueue(metrics), signals: newSignals(name, mirror, roomClock, metrics), limiters: newLimiters(),
	}
	s.sharedReads = ledger.NewSharedReads(l)
	s.lastCatalog.Store(new(ledger.Catalog))
	s.register = func(context.Context, room.ID, *feed.Head) error { return nil }
	s.registerAccess = func(context.Context, room.ID, room.Participants) error { return nil }
	s.registerUnsent = func(context.Context, room.ID, catalog.Unsent) error { return nil }
	s.storesLacking, s.bucketFails = func() error { return nil }, func() bool { return false }
	s.memberList = func() ledger.Members { return ledger.Members{} }
	s.viewerKeys = token.NewViewerKeys(secret)
	return s
}

// work runs all that no request drives, until ctx ends.
func (s *server) work(ctx context.Context) {
	var wg sync.WaitGroup
	batcher := NewBatcher(s.cell, s.admission)
	batcher.Salts, batcher.RelayTime = s.roomIDSalts, s.relayTime
	batcher.timeline = s.signals.timelineHash
	batcher.webhook = s.config.Webhook != ""
	wg.Go(func() { s.queue.serve(ctx, batcher, s.ledger, s.clock, ledger.BatchInterval) })
	wg.Go(func() { s.signals.follow(ctx) })
	wg.Go(func() { s.pauses.Watch(ctx) })
	wg.Go(func() { s.plan(ctx) })
	wg.Go(func() { s.trackPresence(ctx) })
	wg.Go(func() { s.borrowPresence(ctx) })
	wg.Go(func() { s.followTakeovers(ctx) })
	wg.Go(func() { s.countViewers(ctx) })
	wg.Go(func() { s.publishBans(ctx) })
	wg.Go(func() { s.followAccess(ctx) })
	wg.Go(func() { s.noteEnds(ctx) })
	wg.Go(func() { _, _ = s.roomIDSalts(ctx) }) // Saves it before any rotation. After a failure, the next opening does.
	if s.config.Webhook != "" {
		wg.Go(func() { s.callWebhook(ctx) })
	}
	wg.Go(func() { s.tellOfRecovery(ctx) })
	wg.Go(func() { s.awaitUpgrade(ctx) })
	wg.Go(func() { s.passOnHealth(ctx) })
	wg.Wait()
}

// plan steps the planner, at once after a change of a node's state and otherwise every planInterval.
// An API node only keeps its model current, for admission and for its heartbeats.
func (s *server) plan(ctx context.Context) {
	planner := placement.NewPlanner(s.cell, s.name, s.config.Webhook != "")
	changes := s.mirror.Subscribe()
	defer changes.Close()
	tick := time.NewTicker(planInterval)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		case <-changes.C:
			if !changes.Take().Nodes {
				continue
			}
		}
		if s.isAPINode() {
			s.cell.Open()
			s.cell.Close()
			continue
		}
		actions, err := planner.Step(ctx, s.ledger, s.clock.Now())
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot place rooms just now", "err", err)
		}
		s.report(actions)
	}
}

// report logs each change of a node's state, and the rooms that moved for each reason.
func (s *server) report(actions []placement.Action) {
	type cause struct {
		kind   placement.ActionKind
		reason string
	}
	rooms := map[cause][]string{}
	for _, a := range actions {
		s.metrics.actions.WithLabelValues(string(a.Kind)).Inc()
		switch ledger.State(a.Kind) {
		case ledger.Down, ledger.Degraded:
			slog.Warn("a node is "+string(a.Kind), "peer", a.Subject, "reason", a.Reason)
		case ledger.Up:
			slog.Info("a node is up again", "peer", a.Subject)
		case ledger.State(placement.Forgotten):
			slog.Info("a node is forgotten", "peer", a.Subject, "reason", a.Reason)
		default:
			rooms[cause{a.Kind, a.Reason}] = append(rooms[cause{a.Kind, a.Reason}], a.Subject)
		}
	}
	for c, ids := range rooms {
		slog.Info("rooms "+string(c.kind), "rooms", len(ids), "reason", c.reason, "ids", strings.Join(ids, ","))
	}
}
