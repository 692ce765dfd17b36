package sim

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A trial is what the families [Logs] and [Heads] add to a run. They put the whole way from a pack to its announcement on trial.
//
// Changes are witnessed (witness.go), revocations wait for mixers (revocations.go), the ledger starts from old disks (coldstart.go),
// stores lose theirs and erase deleted rooms (disks.go), and an edge follows the feeds over the network (edge.go).
type trial struct {
	// logsFrom is when the ledger gets the format of commit logs, or room.Never.
	logsFrom clock.Time
	// checkpointLag is far shorter than the real one, so that a run has checkpoints.
	checkpointLag feed.Part
	// seatPace is how many times more slowly than in other families the seats change. Each change is witnessed, and bounds a rollback.
	seatPace time.Duration
	faults   []fault

	timelines timelines
	coldStart int64 // the revision at which the last one ended
	// announcer reads the committed heads at the instant of each write. It remembers no head, which could hide a ledger that has gone back.
	announcer commitlog.Reader
	logs      map[ledger.LogID]ledger.Log // As the ledger holds them.
	mixers    map[*process]*mixerNode
	// behind is the furthest that a room was behind at a takeover, in a run where composing takes time. A full mixer composes
	// at twice real time, and so needs as long again to catch up.
	behind time.Duration
	// slowPacks counts the faults that hold up some packs on their way to the stores.
	slowPacks int
	lostDisk  bool
	// afterClaim and afterClose, unless nil, are called once at the next such write. They aim faults at those moments.
	afterClaim, afterClose func()
	checkedPacks           map[feed.PackID]bool
}

// A Path is one of the things that the families [Logs] and [Heads] must bring about.
type Path int

// The paths that are counted.
const (
	Commits Path = iota
	OvertakenPacks
	CarriedRows
	Checkpoints
	Releases
	Closes
	ClosesByPatience
	Reclaims
	ForgottenLogs
	Confirmations
	LateConfirmations // Those that had to be asked for again.
	UpgradedRooms
	EndedFeeds
	ColdStarts
	LostAnnouncements // Cold starts from a ledger that lacked parts that had been announced.
	RaisedParts       // Parts that a cold start was the first to announce.
	ZombiePacks       // Packs that were saved for a log that was closed.
	LostDisks
	Deletions
	DeletionsOfOpenFeeds
	KeptDirectories
	DroppedDirectories
	Recoveries
	RecoveredParts // Parts that a recovery would have been the first to announce.
	EdgePolls
	paths
)

var pathNames = strings.Fields(`commits overtaken_packs carried_rows checkpoints releases closes closes_by_patience reclaims
	forgotten_logs confirmations late_confirmations upgraded_rooms ended_feeds cold_starts lost_announcements raised_parts zombie_packs
	lost_disks deletions deletions_of_open_feeds kept_directories dropped_directories recoveries recovered_parts edge_polls`)

func (p Path) String() string { return pathNames[p] }

// PathCounts says how often each path was taken.
type PathCounts [paths]int

func (counts PathCounts) String() string {
	var words []string
	for p, n := range counts {
		if n > 0 {
			words = append(words, fmt.Sprint(Path(p), "=", n))
		}
	}
	return strings.Join(words, " ")
}

func (c *cell) count(p Path) { c.result.Paths[p]++ }

// newTrial draws which other family a run of [Logs] or [Heads] builds on. The draws are the same for both.
func (c *cell) newTrial(family Trouble) Trouble {
	c.trial = &trial{
		checkpointLag: feed.Part(2 + c.IntN(30)), seatPace: pick(c.world, []time.Duration{1, 4, 4, 8}),
		faults: []fault{
			coldStart, coldStartAfterClaim, loseDisk, moveRoom, closeLog, makeZombie, stallWatch, slowPacks, cutFromOneControl, isolateFromNews,
		},
		logs: map[ledger.LogID]ledger.Log{}, mixers: map[*process]*mixerNode{}, checkedPacks: map[feed.PackID]bool{},
	}
	c.trial.announcer.Read = func(_ context.Context, ref feed.Ref) ([]byte, error) { return c.read(ref) }
	if upgraded := c.now.Add(c.between(0, troubleTime)); c.chance(0.2) {
		c.trial.logsFrom = upgraded
	}
	if family == Heads {
		c.trial.logsFrom = room.Never
	}
	return pick(c.world, []Trouble{Faults, Faults, Faults, Moderation, Staging, Overloads})
}

// usesLogs reports whether the run's mixers commit to logs, now or later.
func (c *cell) usesLogs() bool { return c.trial != nil && c.trial.logsFrom != room.Never }

// startTrial starts what only a trial has, once the nodes are up.
func (c *cell) startTrial() {
	c.startEdge()
	for range 2 {
		c.after(c.between(0, troubleTime), c.checkRecovery)
	}
	c.trial.afterClose = func() { c.after(c.between(0, 3*time.Second), c.checkRecovery) }
}

// endTrial judges the run as soon as it keeps every promise, or else after recoveryTime.
func (c *cell) endTrial() {
	const step = recoveryTime / 4
	transcript := c.transcript
	for waited := step; waited < recoveryTime+c.trial.behind; waited += step {
		if c.runFor(step); c.result.Breach != nil {
			return
		}
		c.transcript = nil
		c.checkShows()
		if c.transcript = transcript; c.result.Breach == nil {
			c.checkRecovery()
			return
		}
		if c.result.Breach.Promise == Progress { // No other promise is ever kept again.
			c.result.Breach = nil
		}
	}
	c.runFor(step)
	c.checkShows()
	c.checkRecovery()
}

// taskKey is for the task that runs a job, in that job's context.
type taskKey struct{}

// followFormat has the mixer commit to a log once it has heard that the ledger's format allows that.
func (m *mixerNode) followFormat() {
	c := m.cell
	if m.usesLog || c.trial == nil || c.now < c.trial.logsFrom || c.trial.logsFrom != 0 && !c.chance(0.1) {
		return
	}
	m.usesLog = m.publisher.UseLog(publish.LogConfig{
		Holder: ledger.Holder{Node: m.self.Name, Run: m.self.Run}, CheckpointLag: c.trial.checkpointLag,
		Witness: func(ctx context.Context) error { return c.awaitWitnesses(ctx.Value(taskKey{}).(*task)) },
	})
	if m.usesLog && c.trial.logsFrom != 0 {
		c.note("%s commits to a log from now on", m.self.Name)
	}
}

// moveRoom gives a room another mixer, as a planner does that evens the load.
func moveRoom(c *cell, _ *host) func() {
	if len(c.opened) > 0 && !c.etcd.process.dead {
		s, to := pick(c.world, c.opened), c.nodes[pick(c.world, c.hostsOf(ledger.Mixer)).name]
		f := must(ledger.ReadRoom(ctx, c.etcd.Ledger, s.id))
		if p := f.Placement; to.State == ledger.Up && f.PlacementRev != 0 {
			p.SkipLostVersions(c.trial.coldStart)
			p.Version++
			p.Mixer = room.Assignment{Node: to.Name, Run: to.Run, Epoch: p.Version}
			c.etcd.apply(ledger.Place(s.id, f.PlacementRev, p))
		}
	}
	return func() {}
}

// closeLog closes a log for no reason.
func closeLog(c *cell, h *host) func() {
	byName := func(a, b ledger.LogID) int { return strings.Compare(a.String(), b.String()) }
	for _, id := range slices.SortedFunc(maps.Keys(c.trial.logs), byName) {
		if l := c.trial.logs[id]; l.Holder.Node == h.name && !c.etcd.process.dead {
			c.note("log %s of %s is closed by mistake", id, h.name)
			_ = ledger.CloseLog(ctx, c.etcd.direct(), id) // It cannot fail.
		}
	}
	return func() {}
}

// makeZombie pauses a host, and leaves it cut off from the ledger and from control when it wakes. It still reaches relays and stores.
func makeZombie(c *cell, h *host) func() {
	peers := append(c.hostsOf(ledger.Control), c.etcd.host)
	heal, wake, listen := c.cut(h, peers, 1, 1), pause(c, h), ignoreQuestions(c, h)
	woken := false
	wakeOnce := func() {
		if !woken {
			woken = true
			wake()
		}
	}
	c.after(c.between(0, 3*time.Second), wakeOnce)
	return func() {
		wakeOnce()
		heal()
		listen()
	}
}

// stallWatch keeps a node from hearing of changes, while its transactions and heartbeats go through.
func stallWatch(c *cell, h *host) func() {
	c.note("%s's watch stalls", h.name)
	h.stalledWatches++
	return func() {
		c.note("%s's watch goes on", h.name)
		h.stalledWatches--
		c.etcd.pushAll()
	}
}

// slowPacks holds up some of all mixers' packs, so that later ones overtake them.
func slowPacks(c *cell, _ *host) func() {
	c.note("some packs are slow")
	c.trial.slowPacks++
	return func() { c.trial.slowPacks-- }
}
