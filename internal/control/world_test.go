package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/room"
)

// A world is one control node's cores and a ledger in memory, in virtual time.
// Its nodes exist only as beats.
type world struct {
	testing.TB
	now     clock.Time
	kv      *memory.Ledger
	mirror  *ledger.Mirror
	cell    *Cell
	desk    *Desk
	planner *Planner
	nodes   []*fake
	markup  float64 // What rooms really cost, over their list price.
	serial  int
	deeds   map[DeedKind]int
}

type fake struct {
	ledger.Node
	beat ledger.Beat
	dead bool
}

// newWorld starts a control node, three stores, and relays and mixers of one core.
func newWorld(t testing.TB, config Config, relays, mixers int) *world {
	w := &world{TB: t, now: clock.Time(time.Hour), kv: memory.New(), mirror: ledger.NewMirror(), markup: 1, deeds: map[DeedKind]int{}}
	w.cell = NewCell(w.mirror, config)
	w.desk, w.planner = NewDesk(w.cell), NewPlanner(w.cell, "control-0")
	for i, count := range []int{1, relays, mixers, 3} {
		for n := range count {
			w.start(roles[i], n, fmt.Sprint("z", n))
		}
	}
	w.pass(time.Second)
	return w
}

// start registers a node, or a new life of one.
func (w *world) start(role ledger.Role, n int, zone string) {
	node, err := ledger.Register(w.Context(), w.kv, ledger.Node{Name: fmt.Sprint(role, "-", n), Role: role, Zone: zone})
	if err != nil {
		w.Fatal(err)
	}
	w.nodes = slices.DeleteFunc(w.nodes, func(f *fake) bool { return f.Name == node.Name })
	w.nodes = append(w.nodes, &fake{Node: node, beat: ledger.Beat{Run: node.Run, Cores: 1}})
}

func (w *world) node(name string) *fake {
	return w.nodes[slices.IndexFunc(w.nodes, func(f *fake) bool { return f.Name == name })]
}

func (w *world) catchUp() { w.mirror.Apply(w.kv.Since(ledger.StatePrefix, w.mirror.Rev())) }

// pass lets time go by, with the live nodes beating out of step.
func (w *world) pass(d time.Duration) {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(planInterval) {
		w.catchUp()
		for i, f := range w.nodes {
			if phase := time.Duration(w.now) + time.Duration(3*i)*planInterval; !f.dead && phase%f.Role.BeatInterval() == 0 {
				w.beat(f)
			}
		}
		deeds, err := w.planner.Step(w.Context(), w.kv, w.now)
		if err != nil {
			w.Fatal(err)
		}
		for _, d := range deeds {
			w.deeds[d.Kind]++
		}
	}
	w.catchUp()
}

func (w *world) beat(f *fake) {
	if m := w.cell.member(f.Name); m.carries() && w.cell.config.NodeRooms == 0 {
		f.beat.Busy = idleCores + w.markup*float64(m.load)/1e6
	}
	res := w.do(ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.BeatKey(f.Name), f.beat)}})
	w.cell.Hear(w.now, f.Name, f.beat, res.Rev)
}

func (w *world) do(t ledger.Txn) ledger.Result {
	res, err := w.kv.Do(w.Context(), t)
	if err != nil {
		w.Fatal(err)
	}
	return res
}

// ask runs rounds until every request is answered.
func (w *world) ask(requests ...*Request) {
	for len(requests) > 0 {
		w.catchUp()
		if err := w.desk.Round(w.Context(), w.kv, w.now, requests[:min(len(requests), ledger.RoomsPerTxn)]); err != nil {
			w.Fatal(err)
		}
		requests = slices.DeleteFunc(slices.Clone(requests), func(r *Request) bool { return r.Answered })
	}
	w.catchUp()
}

func (w *world) opening(ask api.NewRoom) *Request {
	w.serial++
	return &Request{Room: room.ID(fmt.Sprintf("room-%05d", w.serial)), Open: &ask}
}

func (w *world) changing(id room.ID, op room.Op, who room.Speaker) *Request {
	w.serial++
	return &Request{Room: id, Key: fmt.Sprint(w.serial), Change: room.Change{Op: op, Speaker: who, By: room.Host}}
}

// rush asks for n rooms at once, and a moment later for those that came too fast.
func (w *world) rush(n int, ask api.NewRoom) (requests []*Request) {
	for range n {
		requests = append(requests, w.opening(ask))
	}
	for again := requests; ; w.now = w.now.Add(rushMemory / 2) {
		w.ask(again...)
		again = slices.DeleteFunc(slices.Clone(again), func(r *Request) bool { return r.Refusal == nil || r.Refusal.RetryAfter != rushMemory })
		if len(again) == 0 {
			return requests
		}
		for _, r := range again {
			*r = *w.opening(ask) // a refusal calls for a new key
		}
	}
}

// open asks for n rooms, seats their speakers, and returns those admitted.
func (w *world) open(n int, ask api.NewRoom) (ids []room.ID) {
	for _, r := range w.rush(n, ask) {
		if r.Refusal != nil {
			continue
		}
		ids = append(ids, r.Room)
		seating := []*Request{w.changing(r.Room, room.Join, room.Host)}
		for guest := room.Host + 1; int(guest) <= ask.Speakers; guest++ {
			seating = append(seating, w.changing(r.Room, room.Invite, 0), w.changing(r.Room, room.Join, guest))
		}
		w.ask(seating...)
		if refusal := seating[len(seating)-1].Refusal; refusal != nil {
			w.Fatalf("an expected speaker was refused: %v", refusal)
		}
	}
	return ids
}

// seat invites one more guest and has them join.
func (w *world) seat(id room.ID) api.Code {
	invite := w.changing(id, room.Invite, 0)
	w.ask(invite)
	join := w.changing(id, room.Join, invite.Event.Speaker)
	w.ask(join)
	return codeOf(join)
}

func codeOf(r *Request) api.Code {
	if r.Refusal == nil {
		return ""
	}
	return r.Refusal.Code
}

func (w *world) drain(name string) {
	n, _ := w.mirror.Node(name)
	w.do(ledger.SetState(n, ledger.Draining))
}

// tally counts the rooms by what of names in their placement.
func (w *world) tally(of func(room.Placement) string) map[string]int {
	counts := map[string]int{}
	for _, r := range w.mirror.Rooms() {
		counts[of(r.Placement)]++
	}
	return counts
}

func byMixer(p room.Placement) string { return p.Mixer.Node }
func byRelay(p room.Placement) string { return p.Relay.Node }
func byPair(p room.Placement) string  { return p.Relay.Node + " " + p.Standby.Node }
