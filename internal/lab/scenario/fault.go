package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// An Action is what a fault does to its nodes.
type Action string

// The actions.
const (
	Kill      Action = "kill"       // SIGKILL, and its peers hear nothing
	PowerLoss Action = "power_loss" // kill, and a store loses what it had not synced
	Pause     Action = "pause"      // SIGSTOP
	Cut       Action = "cut"        // no traffic with the fault's From
	Degrade   Action = "degrade"    // its traffic with other nodes gets the fault's Link
	Wipe      Action = "wipe"       // kill, and its disk is emptied
	Rewind    Action = "rewind"     // kill, and its disk is put back as it was at the end of the ramp
	Corrupt   Action = "corrupt"    // bytes flip in a tenth of the files of a running store
	SlowDisk  Action = "slow_disk"  // every fsync takes the fault's By longer
	Skew      Action = "skew"       // its wall clock steps by the fault's By
	Drain     Action = "drain"      // the operator asks it to hand over its rooms and stop
	Starve    Action = "starve"     // another process takes the fault's Share of every 20 ms on each of its cores
	Steal     Action = "steal"      // another process takes the fault's Share of each of its cores apart, in random bursts
)

var actions = []Action{Kill, PowerLoss, Pause, Cut, Degrade, Wipe, Rewind, Corrupt, SlowDisk, Skew, Drain, Starve, Steal}

// Slack is the share of its CPU that a relay must be able to lose to a starve, and any node to a steal, with every promise kept.
const Slack = 0.25

// TakesCPU reports whether the action has another process take a share of its nodes' cores.
func (a Action) TakesCPU() bool { return a == Starve || a == Steal }

// Starves reports whether the action, with this share, takes so much CPU that a node of this role counts as down.
// A node must bear any other starve or steal as if nothing had happened.
func (a Action) Starves(role Role, share float64) bool {
	return a.TakesCPU() && (share > Slack || a == Starve && role != Relay)
}

// Kills reports whether the action begins with a SIGKILL.
func (a Action) Kills() bool { return a == Kill || a == PowerLoss || a == Wipe || a == Rewind }

// Damages reports whether the action destroys data that had been synced.
func (a Action) Damages() bool { return a == Wipe || a == Rewind || a == Corrupt }

// A Fault is something that is done to nodes, and perhaps undone.
type Fault struct {
	At   time.Duration  `yaml:"at"` // from the end of the ramp
	Do   Action         `yaml:"do"`
	Node Selectors      `yaml:"node"`
	For  *time.Duration `yaml:"for"` // nil is for ever

	From   Selectors     `yaml:"from"`    // of a cut; empty means everyone
	Region string        `yaml:"region"`  // that a cut parts from all others, speakers and all; Parse fills in Node and From
	OneWay bool          `yaml:"one_way"` // a cut loses only what its nodes send
	Link   *Link         `yaml:"link"`    // of a degrade
	By     time.Duration `yaml:"by"`      // of a slow disk or a skew
	Share  float64       `yaml:"share"`   // of a starve or a steal
}

func (f Fault) String() string {
	if f.Region != "" {
		return fmt.Sprintf("the %s of region %s at %v", f.Do, f.Region, f.At)
	}
	return fmt.Sprintf("the %s of %v at %v", f.Do, f.Node, f.At)
}

// Delay returns what a slow disk adds to each sync, or the most that a degrade adds to each packet.
func (f Fault) Delay() time.Duration {
	switch f.Do {
	case SlowDisk:
		return f.By
	case Degrade:
		return f.Link.Delay + f.Link.Jitter
	}
	return 0
}

// repairTime is how long the system is given to restore its copies before the next disk of a role may be damaged.
const repairTime = 20 * time.Second

const never = time.Duration(math.MaxInt64 / 2)

// until returns when the fault stops acting.
func (f Fault) until() time.Duration {
	switch {
	case f.Do == Corrupt:
		return f.At
	case f.For == nil:
		return never
	}
	return f.At + *f.For
}

// A weakness is a time in which some nodes of a role can't stand in for a damaged one.
type weakness struct {
	nodes       Selector
	from, until time.Duration
	cause       string
}

// weaknesses lists when nodes are down, cut off or damaged, leaving out what the fault at index skip does.
func (s *Scenario) weaknesses(skip int) []weakness {
	var weak, slow []weakness
	for i, f := range s.Faults {
		cutOff := f.Do == Cut && (len(f.From) == 0 || slices.ContainsFunc(f.From, namesNodes))
		for _, nodes := range s.ExpandZones(f.Node) {
			w := weakness{nodes, f.At, f.until(), f.String()}
			disables := f.Do.Kills() || f.Do == Corrupt || f.Do == Pause || f.Do == Drain
			switch {
			case i == skip:
			case f.Do == SlowDisk:
				slow = append(slow, w)
			case disables || cutOff || f.Do.Starves(nodes.Role, f.Share):
				weak = append(weak, w)
			}
		}
	}
	for i, a := range slow {
		for j, b := range slow {
			both := weakness{a.nodes, max(a.from, b.from), min(a.until, b.until), "two slow disks"}
			twoNodes := i != j && s.mayDiffer(a.nodes, b.nodes) || i == j && s.several(a.nodes)
			if both.from < both.until && twoNodes {
				weak = append(weak, both)
			}
		}
	}
	return weak
}

func namesNodes(s Selector) bool { return !s.Clients() }

// mayDiffer reports whether two selectors can resolve to different nodes of one role in one cell.
func (s *Scenario) mayDiffer(a, b Selector) bool {
	severalOfOneRole := a.Role == b.Role && s.Cluster[a.Role] > 1
	return severalOfOneRole && (a != b || a.Pick != Numbered) && s.mayShareCell(a, b)
}

// several reports whether a selector can resolve to more than one node.
func (s *Scenario) several(nodes Selector) bool {
	return nodes.Pick == Zone && s.Zones > 0 && s.Zones < s.Cluster[nodes.Role]
}

// checkDamage refuses a fault that could destroy the last copy of something, which no system survives.
func (s *Scenario) checkDamage(m *mistakes, index int) {
	f := s.Faults[index]
	if f.Node.NamesZone() {
		if s.checkZoneDamage(m, index); s.SurvivesAZone() {
			return
		}
		f.Node = s.ExpandZones(f.Node)
	}
	for i, nodes := range f.Node {
		twice := slices.ContainsFunc(f.Node[:i], func(other Selector) bool { return s.mayDiffer(nodes, other) })
		m.unless(!twice && !s.several(nodes), "it damages several %s nodes at once", nodes.Role)
		for _, w := range s.weaknesses(index) {
			m.unless(!s.mayDiffer(nodes, w.nodes) || f.At < w.from || f.At >= w.until+repairTime,
				"it comes during %s or within %v after, when another %s node may be down, cut off or damaged",
				w.cause, repairTime, nodes.Role)
		}
	}
}
