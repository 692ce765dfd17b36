// Package controltest runs one control node's batcher and planner over a ledger in memory, in virtual time.
package controltest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/control/admission"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/control/health"
	"kiteline.dev/kiteline/internal/control/placement"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// PlanInterval is the step by which time passes.
const PlanInterval = 20 * time.Millisecond

// Config is how the control node is set up.
type Config struct {
	NodeRooms    int
	Off, Webhook bool
}

// A World is a cell whose nodes exist only as heartbeats.
type World struct {
	testing.TB
	Config     Config
	Now        clock.Time
	KV         *memory.Ledger
	Mirror     *ledger.Mirror
	Health     *health.Monitor
	Cell       *cell.Cell
	Admission  *admission.Controller
	Batcher    *control.Batcher
	Planner    *placement.Planner
	Nodes      []*Node
	Actions    map[placement.ActionKind]int
	LastAction placement.Action
	serial     int
}

// Clock returns Now.
func (w *World) Clock() clock.Time { return w.Now }

// At returns a clock that stands at a time.
func At(t clock.Time) func() clock.Time { return func() clock.Time { return t } }

// A Node sends its Report, unless it is Dead.
type Node struct {
	ledger.Node
	Report heartbeat.Report
	Dead   bool
	// Delay is how long its heartbeats take to arrive.
	Delay time.Duration
	// Lossy has its link lose one datagram in twenty.
	Lossy bool

	seq, sinceLoss uint64
}

// NewWorld starts a control node, three stores, and relays and mixers of one core.
func NewWorld(t testing.TB, config Config, relays, mixers int) *World {
	w := &World{
		TB: t, Config: config, Now: clock.Time(time.Hour), KV: memory.New(), Mirror: ledger.NewMirror(), Actions: map[placement.ActionKind]int{},
	}
	w.Health = health.NewMonitor("control-0")
	w.Cell, w.Admission = w.model(w.Mirror, w.Health)
	w.Batcher, w.Planner = control.NewBatcher(w.Cell, w.Admission), placement.NewPlanner(w.Cell, "control-0", config.Webhook)
	for i, count := range []int{1, relays, mixers, 3} {
		for n := range count {
			w.Start(cell.Roles[i], n, fmt.Sprint("z", n))
		}
	}
	w.Pass(time.Second)
	return w
}

func (w *World) model(mirror *ledger.Mirror, monitor *health.Monitor) (*cell.Cell, *admission.Controller) {
	c := cell.New(mirror, monitor)
	return c, admission.New(c, admission.Config{NodeRooms: w.Config.NodeRooms, Off: w.Config.Off})
}

// OtherBatcher returns the batcher of another control node, which sees what mirror shows.
func (w *World) OtherBatcher(mirror *ledger.Mirror) *control.Batcher {
	return control.NewBatcher(w.model(mirror, health.NewMonitor("other")))
}

// Start registers a node, or a new incarnation of one.
func (w *World) Start(role ledger.Role, n int, zone string) {
	w.register(ledger.Node{Name: fmt.Sprint(role, "-", n), Role: role, Zone: zone})
}

// Equip restarts the named nodes with other resources.
func (w *World) Equip(resources machine.Resources, names ...string) {
	for _, name := range names {
		node := w.Node(name).Node
		node.Resources = resources
		w.register(node)
	}
}

// Locate restarts the named nodes at a site.
func (w *World) Locate(site string, names ...string) {
	for _, name := range names {
		node := w.Node(name).Node
		node.Site = site
		w.register(node)
	}
}

// LocateFar restarts the named relays at a site in another region.
func (w *World) LocateFar(site string, names ...string) {
	for _, name := range names {
		w.Node(name).Far = true
	}
	w.Locate(site, names...)
}

func (w *World) register(node ledger.Node) {
	node, err := ledger.Register(w.Context(), w.KV, node)
	if err != nil {
		w.Fatal(err)
	}
	w.Nodes = slices.DeleteFunc(w.Nodes, func(f *Node) bool { return f.Name == node.Name })
	w.Nodes = append(w.Nodes, &Node{Node: node})
}

// Node returns the node of that name.
func (w *World) Node(name string) *Node {
	return w.Nodes[slices.IndexFunc(w.Nodes, func(f *Node) bool { return f.Name == name })]
}

// CatchUp brings the mirror up to date.
func (w *World) CatchUp() { w.Mirror.Apply(w.KV.Since(ledger.StatePrefix, w.Mirror.Rev())) }

// Pass lets time go by, with the live nodes beating out of step.
func (w *World) Pass(d time.Duration) {
	for end := w.Now.Add(d); w.Now < end; w.Now = w.Now.Add(PlanInterval) {
		w.CatchUp()
		for i, f := range w.Nodes {
			if phase := time.Duration(w.Now) + time.Duration(3*i)*PlanInterval; !f.Dead && phase%heartbeat.Interval(f.Role) == 0 {
				if f.Report.Relayed != 0 {
					f.Report.Relayed = w.Now
				}
				w.Beat(f)
			}
		}
		actions, err := w.Planner.Step(w.Context(), w.KV, w.Now)
		if err != nil {
			w.Fatal(err)
		}
		for _, d := range actions {
			w.Actions[d.Kind]++
			w.LastAction = d
		}
	}
	w.CatchUp()
}

// Beat sends one heartbeat of a node.
func (w *World) Beat(f *Node) {
	if m := w.Cell.Node(f.Name); m != nil && m.CarriesRooms() && w.Config.NodeRooms == 0 {
		f.Report.Busy = 0.02 + float64(m.Load)/1e6
	}
	if f.seq++; f.Lossy && f.sinceLoss == 0 {
		f.seq++
	}
	if f.Lossy {
		f.sinceLoss = (f.sinceLoss + 1) % 19
	}
	w.Health.Hear(w.Now, 0, heartbeat.Heartbeat{Node: f.Name, Run: f.Run, Sent: time.Duration(w.Now) - f.Delay, Seq: f.seq, Report: f.Report})
}

// Do runs a transaction.
func (w *World) Do(t ledger.Txn) ledger.Result {
	res, err := w.KV.Do(w.Context(), t)
	if err != nil {
		w.Fatal(err)
	}
	return res
}

// HearRelays has the live relays report their clocks, which a revocation needs.
func (w *World) HearRelays() {
	for _, f := range w.Nodes {
		if f.Role == ledger.Relay && !f.Dead {
			f.Report.Relayed = w.Now
			w.Beat(f)
		}
	}
}

// Ask runs rounds until every request is answered.
func (w *World) Ask(requests ...*control.Request) {
	revocations := []room.Op{room.Kick, room.Mute, room.Leave, room.End}
	if slices.ContainsFunc(requests, func(r *control.Request) bool { return slices.Contains(revocations, r.Change.Op) }) {
		w.HearRelays()
	}
	for len(requests) > 0 {
		w.CatchUp()
		if err := w.Batcher.Decide(w.Context(), w.KV, w.Clock, requests[:min(len(requests), ledger.RoomsPerTxn)]); err != nil {
			w.Fatal(err)
		}
		requests = slices.DeleteFunc(slices.Clone(requests), func(r *control.Request) bool { return r.Answered })
	}
	w.CatchUp()
}

// Opening returns a request for a new room.
func (w *World) Opening(ask api.NewRoom) *control.Request {
	w.serial++
	return &control.Request{Room: room.ID(fmt.Sprintf("room-%05d", w.serial)), Open: &ask}
}

// Changing returns a request of the room's host.
func (w *World) Changing(id room.ID, op room.Op, who room.Speaker) *control.Request {
	w.serial++
	return &control.Request{Room: id, Key: fmt.Sprint(w.serial), Change: room.Change{Op: op, Speaker: who, By: room.Host}}
}

// Rush asks for n rooms at once, and a moment later for those that came too fast.
func (w *World) Rush(n int, ask api.NewRoom) (requests []*control.Request) {
	for range n {
		requests = append(requests, w.Opening(ask))
	}
	for again := requests; ; w.Now = w.Now.Add(admission.ConnectTime / 2) {
		w.Ask(again...)
		again = slices.DeleteFunc(slices.Clone(again), func(r *control.Request) bool {
			return r.Refusal == nil || r.Refusal.RetryAfter != admission.ConnectTime
		})
		if len(again) == 0 {
			return requests
		}
		for _, r := range again {
			*r = *w.Opening(ask) // a refusal calls for a new key
		}
	}
}

// Open asks for n rooms, seats their speakers, and returns those admitted.
func (w *World) Open(n int, ask api.NewRoom) (ids []room.ID) {
	for _, r := range w.Rush(n, ask) {
		if r.Refusal != nil {
			continue
		}
		ids = append(ids, r.Room)
		seating := []*control.Request{w.Changing(r.Room, room.Join, room.Host)}
		for guest := room.Host + 1; int(guest) <= ask.Speakers; guest++ {
			seating = append(seating, w.Changing(r.Room, room.Invite, 0), w.Changing(r.Room, room.Join, guest))
		}
		w.Ask(seating...)
		if refusal := seating[len(seating)-1].Refusal; refusal != nil {
			w.Fatalf("an expected speaker was refused: %v", refusal)
		}
	}
	return ids
}

// Seat invites one more guest and has them join.
func (w *World) Seat(id room.ID) api.Code {
	invite := w.Changing(id, room.Invite, 0)
	w.Ask(invite)
	join := w.Changing(id, room.Join, invite.Event.Speaker)
	w.Ask(join)
	return CodeOf(join)
}

// CodeOf returns the code of a request's refusal, if it has one.
func CodeOf(r *control.Request) api.Code {
	if r.Refusal == nil {
		return ""
	}
	return r.Refusal.Code
}

// Drain marks a node as draining.
func (w *World) Drain(name string) {
	n, _ := w.Mirror.Node(name)
	w.Do(ledger.SetState(n, ledger.Draining))
}

// Tally counts the rooms by what of names in their placement.
func (w *World) Tally(of func(room.Placement) string) map[string]int {
	counts := map[string]int{}
	for _, r := range w.Mirror.Rooms() {
		counts[of(r.Placement)]++
	}
	return counts
}

// ByMixer names a room's mixer.
func ByMixer(p room.Placement) string { return p.Mixer.Node }

// ByRelay names a room's primary relay.
func ByRelay(p room.Placement) string { return p.Relay.Node }

// ByPair names a room's primary relay and its standby.
func ByPair(p room.Placement) string { return p.Relay.Node + " " + p.Standby.Node }

// Counts is a number of rooms for each name.
type Counts = map[string]int

// Pairs asks for a room of two speakers.
var Pairs = api.NewRoom{Engine: room.Synthetic, Speakers: 2}

// Want fails the test unless the rooms tally up as given.
func (w *World) Want(of func(room.Placement) string, want Counts) {
	w.Helper()
	if diff := cmp.Diff(want, w.Tally(of)); diff != "" {
		w.Fatalf("rooms (-want +got):\n%s", diff)
	}
}
