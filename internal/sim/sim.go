// Package sim runs a whole cell in virtual time, from one seed, and checks the
// promises while its nodes crash, pause, are cut off, lose messages, misread
// the clock and run slowly. Then it heals everything and demands progress.
//
// The code that decides is the real code: the seats, control's batcher, health
// monitor, admission and planner, the retry budget, the mirror, capture times on
// relay and mixer, the mixer's rooms, the publisher, the index, and every
// transaction of the ledger. The drivers around them, etcd, the disks, the relays'
// forwarding and the codecs are models. Each model is as unhelpful as its contract
// allows: speakers ignore kicks and mutes, and the stores give a pack no time to be
// committed.
//
// Read world.go and network.go for time and messages, server.go and overloads.go
// for slowness, a role's file for its model, show.go and client.go for the clients,
// commits.go for commit logs and cold starts, and the check files for what must hold.
//
// A seed replays exactly, so a failure is a command to run:
//
//	go test ./internal/sim -run Seeds/overloads -first 4711 -seeds 1 -v
package sim

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/control/admission"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

const (
	// Each role has three nodes, so that two can fail together.
	nodesPerRole  = 3
	roomsAskedFor = 6
	// troubleTime is long enough for a feed to fold its index, and for outages that
	// are too long to fill.
	troubleTime = 14 * time.Second
	// recoveryTime covers a restart, late messages, a change of a node's state and a keyframe, and is
	// what the scenarios allow after the loss of a whole role.
	recoveryTime = 10 * time.Second
)

// ctx is handed to the real code. Tasks end by their process's death instead.
var ctx = context.Background()

// A Promise names what a checker checks. Those without a comment are keys of a scenario's report.
type Promise string

// The promises that a run is judged by.
const (
	Saved       Promise = "saved"
	Kept        Promise = "kept"
	Numbers     Promise = "numbers"
	Content     Promise = "content"
	SeatOrder   Promise = "seat_order"
	Absent      Promise = "absent"
	Capacity    Promise = "capacity"
	MixComplete Promise = "mix_complete"
	Ownership   Promise = "ownership"   // A mixer commits nothing once a later epoch has claimed its room.
	Containment Promise = "containment" // No healthy relay or mixer loses a room because other nodes are slow.

	// These must hold recoveryTime after all is healed.

	Progress  Promise = "progress"   // Every request has been answered, and every feed is live and whole.
	LiveNodes Promise = "live_nodes" // Every room has a running relay, standby and mixer.
	Prompt    Promise = "prompt"     // A new seat change is answered within a second.
	Admission Promise = "admission"  // So is a new room, and it is admitted.
)

// A Breach is a broken promise.
type Breach struct {
	Promise Promise
	At      time.Duration
	What    string
}

func (b Breach) String() string { return fmt.Sprintf("%s, at %v: %s", b.Promise, b.At, b.What) }

// A Result is the outcome of one run.
type Result struct {
	// Breach is the first that was found, or nil.
	Breach *Breach
	// Digest sums up every write to the ledger, and its time.
	Digest uint64
	Tally
}

// A Tally counts what runs have put to the test.
type Tally struct {
	Faults, Overloads, Parts, SeatChanges int
	Takeovers                             int // Claims of a room that had a mixer before.
	Refused                               int // Commits after which a mixer had to go back.
	Unanswered                            int // Transactions whose answer never came.
	Jumps                                 int // Outages that were too long for a feed to fill.
	Collected                             int // Copies of packs that were deleted as void.
	Shed                                  int // API requests that were dropped unserved.
	Evacuations                           int // Rooms that were taken from a degraded node.
	Quarantined                           int // Packets that mixers have put in a quarantine.
	// Puts counts the keys that the ledger has written, and FeedPuts those of them that are heads, logs and the marks of packs.
	Puts, FeedPuts int
	Paths          PathCounts
}

// Add adds u to t.
func (t *Tally) Add(u Tally) {
	t.Faults += u.Faults
	t.Overloads += u.Overloads
	t.Shed += u.Shed
	t.Evacuations += u.Evacuations
	t.Parts += u.Parts
	t.Quarantined += u.Quarantined
	t.SeatChanges += u.SeatChanges
	t.Takeovers += u.Takeovers
	t.Refused += u.Refused
	t.Unanswered += u.Unanswered
	t.Jumps += u.Jumps
	t.Collected += u.Collected
	t.Puts += u.Puts
	t.FeedPuts += u.FeedPuts
	for p, n := range u.Paths {
		t.Paths[p] += n
	}
}

// A Trouble is a family of runs.
type Trouble string

const (
	// Faults has crashes, pauses, cuts, lost messages and clock steps. Work is free, and clients retry without a budget.
	Faults Trouble = "faults"
	// Overloads gives all work a cost, and slows nodes and the ledger down. A third of its runs have faults too.
	Overloads Trouble = "overloads"
	// Moderation is Faults in rooms of users, with moderators, bans, and hosts who hand their role over.
	Moderation Trouble = "moderation"
	// Staging is Faults in rooms with rehearsals, guests backstage and mutes of video.
	Staging Trouble = "staging"
	// Logs is any of those with mixers that commit to logs, from the start or from an upgrade on, and with the further faults of a [trial].
	Logs Trouble = "logs"
	// Heads is Logs with mixers that write each head to the ledger.
	Heads Trouble = "heads"
)

// Run runs one seed, and tells its story to transcript unless that is nil.
func Run(trouble Trouble, seed uint64, transcript io.Writer) Result {
	return newCell(trouble, seed, transcript).run()
}

// A cell is one run.
type cell struct {
	*world
	trouble   Trouble
	nodeRooms int
	admission admission.Config
	goodLinks float64 // The share of speakers on good links.
	profile   feed.Profile
	healed    bool
	moderated bool
	trial     *trial // It is nil outside the families Logs and Heads.

	hosts    []*host // The nodes.
	etcd     *etcd
	outside  *process // The clients.
	controls map[*host]*controlNode
	relays   map[uint64]*relay      // By run.
	nodes    map[string]ledger.Node // As the ledger holds them.
	state    *ledger.Mirror         // Likewise.
	disks    []*disk
	shows    map[room.ID]*show
	opened   []*show
	frames   []*frame // Payloads and parts are only handles of these.
	cuts     []*cut

	// kv and bucket are how a task reaches the ledger and the stores. Tests plant
	// bugs here.
	kv     func(*task) ledger.KV
	bucket func(*task) bucket.Bucket
	// And here: in how clients retry, whether control sheds, how long a slow ledger is
	// waited for, and how a heartbeat reaches a monitor.
	client            client
	sheds             bool
	slowLedgerTimeout time.Duration
	hear              func(m *health.Monitor, now clock.Time, waited time.Duration, h heartbeat.Heartbeat) bool

	// And here: in how far a mixer's watermarks run ahead of what it has had.
	watermarkLead time.Duration
	// noQuarantine is a planted bug: mixers drop what they cannot verify, whatever their rooms' policy.
	noQuarantine bool
	// noRelayTime is another: control dates a revocation by its own room clock alone.
	noRelayTime bool

	// planTrouble schedules the run's faults and overloads. A test that measures one fault replaces it.
	planTrouble func()

	transcript io.Writer
	digest     *xxhash.Digest
	result     Result
}

func newCell(trouble Trouble, seed uint64, transcript io.Writer) *cell {
	c := &cell{
		world: newWorld(seed), trouble: trouble, transcript: transcript, digest: xxhash.New(),
		controls: map[*host]*controlNode{}, relays: map[uint64]*relay{}, shows: map[room.ID]*show{}, nodes: map[string]ledger.Node{},
		client: relentlessClient, slowLedgerTimeout: etcdTimeout, hear: (*health.Monitor).Hear,
	}
	if trouble == Logs || trouble == Heads {
		trouble = c.newTrial(trouble)
		c.trouble = trouble
	}
	if c.state, c.moderated = ledger.NewMirror(), trouble == Moderation; c.moderated {
		c.trouble = Faults
	}
	c.nodeRooms, c.planTrouble = 1+c.IntN(2), c.drawTrouble
	c.admission.NodeRooms = c.nodeRooms
	if trouble == Overloads {
		c.workTakesTime, c.client, c.sheds, c.goodLinks = true, budgetedClient, true, 0.5
		if c.chance(0.5) { // With no cap, admission goes by its prices and its brake, by which all the rooms fit on one node.
			c.nodeRooms, c.admission.NodeRooms = roomsAskedFor, 0
		}
	}
	c.profile = pick(c.world, []feed.Profile{feed.Thin, feed.Thin, feed.Standard})
	c.etcd = &etcd{host: newHost("etcd", ""), Ledger: memory.New(), rev: 1, witness: c.witness, cell: c}
	c.newProcess(c.etcd.host)
	c.outside = c.newProcess(newHost("outside", ""))
	c.kv = func(t *task) ledger.KV { return ledgerClient{t, c} }
	c.bucket = func(t *task) bucket.Bucket { return stores{t, c} }

	for i := range nodesPerRole {
		c.addHost(ledger.Control, i, c.bootControl)
		c.addHost(ledger.Relay, i, c.bootRelay)
		c.addHost(ledger.Mixer, i, c.bootMixer)
		d := &disk{packs: map[feed.PackID][]byte{}, reach: map[uint64]uint64{}, savedAt: map[feed.PackID]clock.Time{}, cell: c}
		d.host = c.addHost(ledger.Store, i, func(p *process) { c.bootStore(d, p) })
		c.disks = append(c.disks, d)
	}
	return c
}

func (c *cell) addHost(role ledger.Role, i int, boot func(*process)) *host {
	h := newHost(fmt.Sprintf("%s-%d", role, i), role)
	h.boot = boot
	c.hosts = append(c.hosts, h)
	return h
}

func (c *cell) hostsOf(role ledger.Role) []*host {
	return slices.DeleteFunc(slices.Clone(c.hosts), func(h *host) bool { return h.role != role })
}

func (c *cell) run() Result {
	defer c.end()
	for _, h := range c.hosts {
		h.boot(c.newProcess(h))
	}
	c.runFor(time.Second)
	if c.openRooms(); c.trial != nil {
		c.startTrial()
	}
	c.planTrouble()
	c.runFor(troubleTime)
	c.healed = true
	c.note("all is healed")
	c.checkLedgerQueue()
	if c.trial != nil {
		c.endTrial()
	} else {
		c.runFor(recoveryTime)
		c.checkShows()
		c.probeControl()
	}
	c.result.Digest = c.digest.Sum64()
	return c.result
}

func (c *cell) drawTrouble() {
	if c.trouble != Overloads || c.chance(1.0/3) {
		c.planFaults()
	}
	if c.trouble == Overloads {
		c.planOverloads()
	}
}

func (c *cell) checkShows() {
	for _, id := range slices.Sorted(maps.Keys(c.shows)) {
		c.shows[id].checkOpening()
	}
	for _, s := range c.opened {
		s.checkAnswers()
		s.checkSaved()
		s.checkKept()
		s.checkProgress()
	}
}

// witness shows each write to the checkers, at the instant that it takes effect.
func (c *cell) witness(u ledger.Update) {
	_, _ = c.digest.Write(binary.AppendVarint(nil, int64(c.now))) // A digest never fails.
	if c.moderated {
		c.state.Apply(u)
	}
	var heads, logs bool
	for _, e := range u.Events {
		_, _ = c.digest.Write(e.Value)
		isHead, isLog := strings.HasPrefix(e.Key, ledger.HeadsPrefix), strings.HasPrefix(e.Key, "logs/")
		if heads, logs = heads || isHead, logs || isLog; e.Deleted {
			continue
		}
		if c.result.Puts++; isHead || isLog || strings.HasPrefix(e.Key, "packs/kept/") {
			c.result.FeedPuts++
		}
		if isHead && c.trial != nil {
			c.shows[room.ID(e.Key[len(ledger.HeadsPrefix):])].witnessKey()
			continue
		}
		if id, ok := strings.CutPrefix(e.Key, ledger.SeatsPrefix); ok {
			c.shows[room.ID(id)].witnessSeats(must(ledger.Decode[room.Seats](e.Entry)))
		} else if id, ok := strings.CutPrefix(e.Key, ledger.PlacePrefix); ok {
			c.shows[room.ID(id)].witnessPlacement(must(ledger.Decode[room.Placement](e.Entry)))
		} else if name, ok := strings.CutPrefix(e.Key, ledger.NodesPrefix); ok {
			c.nodes[name] = must(ledger.DecodeNode(e.Entry))
		} else if id, ok := strings.CutPrefix(e.Key, ledger.HeadsPrefix); ok && len(e.Value) == 0 {
			c.shows[room.ID(id)].witnessNoRecording()
		} else if ok {
			c.shows[room.ID(id)].witnessHead(must(feed.DecodeHead(e.Value)))
		}
	}
	if c.trial != nil && logs {
		c.witnessLogs()
	}
	if c.trial != nil && (heads || logs) {
		c.witnessFeeds()
	}
}

func (c *cell) note(format string, args ...any) {
	if c.transcript != nil {
		_, _ = fmt.Fprintf(c.transcript, "%7.3f  %s\n", c.now.Sub(startTime).Seconds(), fmt.Sprintf(format, args...))
	}
}

func (c *cell) breach(p Promise, format string, args ...any) {
	if c.result.Breach == nil {
		c.result.Breach = &Breach{p, c.now.Sub(startTime), fmt.Sprintf(format, args...)}
		c.note("BROKEN: %v", c.result.Breach)
	}
}

// must is for what can fail only if the simulation itself is wrong.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
