package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Random returns the text of a scenario that follows from the seed: a few groups of rooms on all kinds of link, and
// a few faults of any kind. It is legal, needs about three cores, and is judged for 45 s.
//
// It leaves out only what no system could survive, such as wiping the only store or degrading the only relay.
// With overlap, faults come closer together than they last, and may starve a mixer, for which the scenario needs up
// to six cores. Such faults can leave a role with no sound node, and then miss time limits by right.
func Random(seed uint64, overlap bool) []byte {
	d := &drawing{Rand: rand.New(rand.NewPCG(seed, seed)), overlap: overlap}
	for {
		d.text.Reset()
		d.line("# Drawn by `kitelab random --seed %d%s`.", seed, map[bool]string{true: " --overlap"}[overlap])
		d.line("name: random-%d\nseed: %d", seed, seed)
		d.line("profile: %s", pick(d, "standard", "standard", "thin"))
		d.line("ramp: %ds\nduration: 45s", pick(d, 0, 3, 5))
		d.cluster()
		d.line("rooms:")
		for i := range 1 + d.IntN(3) {
			d.group(i)
		}
		d.faults()
		// The rules on damaging disks are easier to check than to draw by.
		if _, err := Parse([]byte(d.text.String())); err == nil {
			return []byte(d.text.String())
		}
	}
}

// A drawing is a scenario file in the making.
type drawing struct {
	*rand.Rand
	text  strings.Builder
	nodes map[Role]int
	zones int
	// overlap lets faults overlap, and starving says that each mixer has a core of its own.
	overlap, starving bool
}

func pick[T any](d *drawing, choices ...T) T { return choices[d.IntN(len(choices))] }

func (d *drawing) oneIn(n int) bool { return d.IntN(n) == 0 }

func (d *drawing) line(format string, args ...any) { fmt.Fprintf(&d.text, format+"\n", args...) }

func (d *drawing) cluster() {
	d.nodes = map[Role]int{
		Control: pick(d, 1, 3, 3, 3, 3, 5), Relay: pick(d, 1, 2, 2, 3, 3, 4), Mixer: pick(d, 1, 2, 2, 3, 3),
		Store: pick(d, 1, 2, 3, 3, 3, 4), Edge: pick(d, 1, 2, 2, 3),
	}
	d.line("cluster: {control: %d, relay: %d, mixer: %d, store: %d, edge: %d}",
		d.nodes[Control], d.nodes[Relay], d.nodes[Mixer], d.nodes[Store], d.nodes[Edge])
	if d.zones = pick(d, 0, 0, 0, 2, 3); d.zones > 0 {
		d.line("zones: %d", d.zones)
	}
	if d.starving = d.overlap && d.oneIn(3); d.starving {
		d.line("cpus: {mixer: 1}")
	}
}

var (
	goodLinks = []string{
		"{delay: 40ms}", "{}", "{loss: 0.01, delay: 40ms, jitter: 10ms}",
		"{loss: 0.05, delay: 40ms, jitter: 20ms, clock_offset: 90s, clock_ppm: 200}",
		"{loss: 0.03, delay: 10ms, jitter: 20ms, duplicate: 0.05, rebind_every: 15s}",
	}
	badLinks = []string{
		"{loss: 0.15, delay: 40ms, jitter: 20ms}", "{loss: 0.15, burst: 4, delay: 80ms, jitter: 60ms, clock_ppm: 500}",
		"{loss: 0.05, delay: 60ms, jitter: 40ms, outage: {every: 15s, for: 2s}, rebind_every: 20s}",
		"{loss: 0.02, delay: 50ms, jitter: 20ms, kbps: 400}", "{delay: 900ms, jitter: 200ms, duplicate: 0.05}",
	}
	nodeLinks = []string{"{delay: 30ms, jitter: 10ms}", "{loss: 0.05, delay: 20ms}", "{loss: 0.3, delay: 200ms}", "{kbps: 1000}"}
)

func (d *drawing) group(i int) {
	d.line("  - name: group-%d\n    count: %d", i, 2+d.IntN(4))
	d.line("    speakers: %s", pick(d, "{1: 1, 2: 2}", "{2: 1, 4: 2, 6: 1}", "{4: 1}", "{3: 2, 9: 1}"))
	d.line("    talking: %v", pick(d, 0.05, 0.25, 0.25, 0.8))
	if i > 0 && d.oneIn(3) {
		d.line("    start: %ds\n    open_over: %ds", d.IntN(20), pick(d, 0, 5))
	}
	if d.oneIn(3) {
		d.line("    lifetime: %ds", pick(d, 10, 30))
	}
	if d.oneIn(4) {
		d.line("    place: {relay: %d, mixer: %d}", d.IntN(d.nodes[Relay]), d.IntN(d.nodes[Mixer]))
	}
	d.line("    link: %s", pick(d, goodLinks...))
	if d.oneIn(2) {
		d.line("    odd_guests:\n      - {rooms: 0.5, link: %s}", pick(d, badLinks...))
	}
	if rate := pick(d, 0, 1, 4); rate > 0 {
		d.line("    seat_ops: {join: %d, leave: %d, kick: %[2]d, mute: %[2]d, unmute: %d, racing: %v}",
			2*rate, rate, 5*rate, pick(d, 0, 0.3, 1))
	}
	d.line("    viewers: {total: %d, zipf: 1.1, stay: %ds, arrive_over: 3s, link: %s}",
		pick(d, 5, 30), pick(d, 0, 10), pick(d, "{}", "{}", pick(d, goodLinks...)))
}

// drawn lists the actions that need no cores of their own.
var drawn = slices.DeleteFunc(slices.Clone(actions), Action.TakesCPU)

// faults draws one fault after another, each undone before the next unless they are to overlap. Only the last may stay.
func (d *drawing) faults() {
	d.line("faults:")
	const last = 36
	for at := 2 + d.IntN(3); at <= last; {
		// A cut has the most ways to fall.
		lasts, do := pick(d, 0.5, 2, 5, 7), pick(d, append([]Action{Cut, Cut, Cut, Kill, Pause, Degrade}, drawn...)...)
		next := at + 9 + d.IntN(4)
		if d.overlap {
			next = at + pick(d, 0, 1, 1, 2, 3, 5, 8)
		}
		if d.starving && d.oneIn(4) {
			do = Starve
		}
		keys, ok := d.fault(do)
		for tries := 0; !ok && tries < 2*len(Essential); tries++ {
			keys, ok = d.fault(do)
		}
		if !ok {
			continue
		}
		if do != Corrupt && (next <= last || d.oneIn(2)) {
			keys += fmt.Sprintf(", for: %vs", lasts)
		}
		d.line("  - {at: %ds, do: %s, %s}", at, do, keys)
		at = next
	}
}

// fault draws the nodes and the settings of an action, and reports whether a system could survive them.
func (d *drawing) fault(do Action) (keys string, ok bool) {
	role := pick(d, Essential...)
	// With a spare, the role can do without the node. Stores need one beside the two that hold each pack.
	spare := d.nodes[role] >= 3 || d.nodes[role] == 2 && role != Store
	keys = "node: " + d.selector(role, do == Kill || do == Pause)
	switch do {
	case Kill, PowerLoss:
		if other := pick(d, Essential...); other != role && d.oneIn(3) {
			keys = fmt.Sprintf("node: [%s, %s]", d.selector(role, false), d.selector(other, false))
		}
	case Cut:
		if other := pick(d, Control, Relay, Mixer, Store, AllSpeakers, AllViewers); d.oneIn(2) {
			from := string(other)
			if d.nodes[other] > 0 {
				from = d.selector(other, false)
			}
			return keys + fmt.Sprintf(", from: [%s], one_way: %v", from, d.oneIn(3)), spare
		}
		keys += fmt.Sprintf(", one_way: %v", d.oneIn(3))
	case Degrade:
		return keys + ", link: " + pick(d, nodeLinks...), spare
	case Wipe, Rewind:
		return keys, spare || role != Store && role != Control
	case Corrupt:
		return keys, spare && role == Store
	case SlowDisk:
		return keys + ", by: " + pick(d, "50ms", "300ms", "2s"), spare && (role == Store || role == Control)
	case Starve:
		return keys + ", share: " + pick(d, "0.25", "0.9"), spare && role == Mixer
	case Skew:
		keys += ", by: " + pick(d, "-30s", "2s", "1h")
	}
	return keys, true
}

func (d *drawing) selector(role Role, several bool) string {
	picks := []string{"any", "busiest", fmt.Sprint(d.IntN(d.nodes[role]))}
	if role == Control {
		picks = append(picks, "leader", "leader")
	}
	if several && d.zones > 0 {
		picks = append(picks, "zone")
	}
	return fmt.Sprintf(`"%s:%s"`, role, pick(d, picks...))
}
