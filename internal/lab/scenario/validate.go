package scenario

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	maxSpeakers = 9   // a host and eight guests
	maxNodes    = 250 // of one role: a node's number is one byte of its address
)

// mistakes collects what is wrong with a file, so that one attempt to run it shows them all.
type mistakes struct {
	where string
	found []error
}

func (m *mistakes) unless(ok bool, format string, args ...any) {
	if !ok {
		m.found = append(m.found, errors.New(m.where+fmt.Sprintf(format, args...)))
	}
}

func (m *mistakes) share(key string, v float64) {
	m.unless(v >= 0 && v <= 1, "%s is %v, but a share lies between 0 and 1", key, v)
}

func notNegative[T int | float64 | time.Duration](m *mistakes, key string, v T) {
	// The upper bound keeps out infinity, and times whose sums would overflow.
	m.unless(v >= 0 && float64(v) < 1e17, "%s is %v, but must be zero or more, and finite", key, v)
}

func (s *Scenario) validate() error {
	m := &mistakes{}
	m.unless(s.Profile == "standard" || s.Profile == "thin", "profile is %q: use standard or thin", s.Profile)
	notNegative(m, "ramp", s.Ramp)
	m.unless(s.Duration > 0, "duration is missing: say how long to judge, as in 60s")
	s.checkCluster(m)
	s.checkRegions(m)
	s.checkBackbone(m)
	m.unless(s.RoomCount() > 0, "rooms is empty: give at least one group with a count")
	for i, g := range s.Rooms {
		m.where = fmt.Sprintf("group %s: ", g.Name)
		m.unless(!slices.ContainsFunc(s.Rooms[:i], func(o Group) bool { return o.Name == g.Name }), "the name is taken")
		s.checkGroup(m, g)
	}
	for i, f := range s.Faults {
		m.where = f.String() + ": "
		s.checkFault(m, f)
		if f.Do.Damages() {
			s.checkDamage(m, i)
		}
	}
	return errors.Join(m.found...)
}

func (s *Scenario) checkCluster(m *mistakes) {
	notNegative(m, "zones", s.Zones)
	checkLink(m, "between_zones", s.BetweenZones)
	notNegative(m, "node_rooms", s.NodeRooms)
	checkKeys(m, "cluster", s.Cluster, append(slices.Clone(Roles), cellCount)...)
	checkKeys(m, "flags", s.Flags, Roles...)
	checkKeys(m, "cpus", s.CPUs, append(slices.Clone(Roles), Shared)...)
	cells, given := s.Cluster[cellCount]
	m.unless(!given || cells >= 1 && cells <= maxNodes, "cluster has %d cells, but needs 1 to %d", cells, maxNodes)
	for _, role := range Roles {
		n, least, most := s.Cluster[role], 1, maxNodes/s.Cells()
		if role == API {
			least = 0
		}
		m.unless(n >= least && n <= most, "cluster has %d %s nodes, but needs %d to %d", n, role, least, most)
	}
	for _, role := range slices.Sorted(maps.Keys(s.CPUs)) {
		notNegative(m, "cpus."+string(role), s.CPUs[role])
	}
}

func checkKeys[V any](m *mistakes, key string, given map[Role]V, known ...Role) {
	for _, role := range slices.Sorted(maps.Keys(given)) {
		m.unless(slices.Contains(known, role), "%s has the unknown key %q: use %v", key, role, known)
	}
}

func (s *Scenario) checkGroup(m *mistakes, g Group) {
	notNegative(m, "count", g.Count)
	total := 0.0
	for _, size := range slices.Sorted(maps.Keys(g.Speakers)) {
		m.unless(size >= 1 && size <= maxSpeakers, "a room can't have %d speakers, only 1 to %d", size, maxSpeakers)
		notNegative(m, "the weight of a room size", g.Speakers[size])
		total += g.Speakers[size]
	}
	m.unless(total > 0, "speakers is missing: weigh the room sizes, as in {6: 1}")
	m.share("talking", g.Talking)
	m.unless(slices.Contains([]string{"", "app", "stock"}, g.Client), "client is %q: use app or stock", g.Client)
	if g.Start != nil {
		notNegative(m, "start", *g.Start)
	}
	notNegative(m, "open_over", g.OpenOver)
	m.unless(g.OpenOver == 0 || g.Start != nil, "open_over needs start")
	notNegative(m, "lifetime", g.Lifetime)
	notNegative(m, "rehearsal", g.Rehearsal)
	checkKeys(m, "place", g.Place, Relay, Mixer)
	for _, role := range []Role{Relay, Mixer} {
		if index, ok := g.Place[role]; ok {
			s.checkExists(m, Selector{Role: role, Index: index})
		}
	}
	if len(g.Place) > 1 {
		m.unless(s.CellOf(Relay, g.Place[Relay]) == s.CellOf(Mixer, g.Place[Mixer]), "place names a relay and a mixer in different cells")
	}

	s.checkOrigins(m, g.From)
	checkLink(m, "link", g.Link)
	odd := 0.0
	for _, guest := range g.OddGuests {
		m.share("odd_guests.rooms", guest.Rooms)
		checkLink(m, "odd_guests.link", guest.Link)
		odd += guest.Rooms
	}
	m.unless(odd <= 1+1e-9, "the shares of odd_guests are disjoint, but add up to %v", odd)

	ops := g.SeatOps
	notNegative(m, "a rate in seat_ops", min(ops.Join, ops.Leave, ops.Kick, ops.Mute, ops.Unmute, ops.Moderate, ops.Stage))
	notNegative(m, "the sum of seat_ops", ops.Join+ops.Leave+ops.Kick+ops.Mute+ops.Unmute+ops.Moderate+ops.Stage)
	m.share("seat_ops.racing", ops.Racing)

	notNegative(m, "viewers.total", g.Viewers.Total)
	notNegative(m, "viewers.zipf", g.Viewers.Zipf)
	notNegative(m, "viewers.stay", g.Viewers.Stay)
	notNegative(m, "viewers.arrive_over", g.Viewers.ArriveOver)
	checkLink(m, "viewers.link", g.Viewers.Link)
}

func checkLink(m *mistakes, key string, l Link) {
	m.share(key+".loss", l.Loss)
	m.share(key+".duplicate", l.Duplicate)
	m.unless(l.Burst == 0 || l.Burst >= 1, "%s.burst is %v, but a run of losses is at least 1 long", key, l.Burst)
	notNegative(m, key+".delay", l.Delay)
	notNegative(m, key+".jitter", l.Jitter)
	notNegative(m, key+".kbps", l.Kbps)
	notNegative(m, key+".rebind_every", l.RebindEvery)
	notNegative(m, key+".clock_offset", l.ClockOffset)
	notNegative(m, key+".clock_ppm", l.ClockPPM)
	m.unless(l.Outage == Outage{} || 0 < l.Outage.For && l.Outage.For < l.Outage.Every,
		"%s.outage needs `for` above zero and `every` above that", key)
	m.unless(l.Stall == Outage{} || 0 < l.Stall.For && l.Stall.For < l.Stall.Every,
		"%s.stall needs `for` above zero and `every` above that", key)
	m.unless(l.Stall == Outage{} || l.Outage == Outage{}, "%s has both an outage and a stall: keep one", key)
}

func (s *Scenario) checkFault(m *mistakes, f Fault) {
	m.unless(slices.Contains(actions, f.Do), "do is %q: use one of %v", f.Do, actions)
	m.unless(f.Do.TakesCPU() == (f.Share != 0), "a starve or a steal needs a `share`, and nothing else has one")
	m.share("share", f.Share)
	m.unless(f.At >= 0 && f.At <= s.Duration, "it must start within the duration of %v", s.Duration)
	if f.For != nil {
		notNegative(m, "for", *f.For)
	}
	m.unless(len(f.Node) > 0 || f.Region != "", "node is missing")
	if f.Region != "" {
		s.checkRegionCut(m, f)
	}
	for _, nodes := range f.Node {
		m.unless(!nodes.Clients(), "%v can only be named in the `from` of a cut", nodes)
		m.unless(f.Do != Corrupt || nodes.Role == Store, "only a store can be corrupted")
	}
	for _, nodes := range s.ExpandZones(f.Node) {
		m.unless(!f.Do.TakesCPU() || s.CPUs[nodes.Role] > 0, "only a node with cores of its own can lose them: add %s to `cpus`", nodes.Role)
	}
	for _, nodes := range slices.Concat(f.Node, f.From) {
		s.checkExists(m, nodes)
	}

	m.unless(f.Do == Cut || len(f.From) == 0 && !f.OneWay, "only a cut has `from` and `one_way`")
	m.unless((f.Do == Degrade) == (f.Link != nil), "a degrade needs a `link`, and nothing else has one")
	if f.Link != nil {
		checkLink(m, "link", *f.Link)
	}
	m.unless((f.Do == SlowDisk || f.Do == Skew) == (f.By != 0), "a slow_disk or a skew needs `by`, and nothing else has it")
	m.unless(f.Do != SlowDisk || f.By >= 0, "a disk can't be made faster")
}

func (s *Scenario) checkExists(m *mistakes, nodes Selector) {
	switch {
	case nodes.Role == wholeRegion:
		s.checkRegionHasNodes(m, nodes.Region)
	case nodes.Role == wholeCell, nodes.Cell >= s.Cells():
		m.unless(false, "there is no %v: the cluster's cells are numbered from 0 to %d", nodes, s.Cells()-1)
	case nodes.Role == WholeZone:
		m.unless(nodes.Index < s.ZoneCount(), "there is no %v: the cluster has nodes in %d zones, numbered from 0", nodes, s.ZoneCount())
	case nodes.Role == API && s.Cluster[API] == 0:
		m.unless(false, "there is no %v: add api to `cluster`", nodes)
	case nodes.InCell:
		m.unless(nodes.Pick != Numbered, "there is no %v: each cell has %d, numbered from 0", nodes, s.Cluster[nodes.Role])
	case !nodes.Clients():
		m.unless(nodes.Index >= 0 && nodes.Index < s.Count(nodes.Role),
			"there is no %v: the cluster has %d, numbered from 0", nodes, s.Count(nodes.Role))
	}
}

var (
	unknownKey = regexp.MustCompile(`field (\S+) not found in type \S+`)
	wrongValue = regexp.MustCompile("cannot unmarshal !!\\w+ (`.*`) into (\\S+)")
)

// plainly rewords the decoder's errors, which speak of Go's types, in the terms of the file.
func plainly(err error) error {
	text := strings.TrimPrefix(err.Error(), "yaml: unmarshal errors:\n  ")
	text = unknownKey.ReplaceAllString(text, `unknown key "$1"`)
	text = wrongValue.ReplaceAllString(text, "$1 is not a valid $2")
	return errors.New(strings.ReplaceAll(text, "time.Duration", "time, such as 500ms or 20s"))
}
