package scenario

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// A Role is a kind of node.
type Role string

// The roles of a cluster.
const (
	Control Role = "control"
	Relay   Role = "relay"
	Mixer   Role = "mixer"
	Store   Role = "store"
	Edge    Role = "edge"
)

// Words that stand where a role could.
const (
	Shared      Role = "shared"   // in Scenario.CPUs: all the roles that have no cores of their own
	AllSpeakers Role = "speakers" // in Fault.From
	AllViewers  Role = "viewers"  // in Fault.From
	cellCount   Role = "cells"    // in Scenario.Cluster
	wholeCell   Role = "cell"     // in a selector, until Parse replaces it by the cell's nodes
	wholeRegion Role = "region"   // likewise
)

// Roles lists the roles in the order in which a cluster starts them.
var Roles = append(slices.Clone(Essential), API)

// Node returns the name of node i of the role.
func (r Role) Node(i int) string { return fmt.Sprintf("%s-%d", r, i) }

// Zone returns the zone of node i of any role.
func (s *Scenario) Zone(i int) string {
	if s.Zones > 0 {
		i %= s.Zones
	}
	return fmt.Sprintf("z%d", i)
}

// Cores returns how many cores the scenario allots to servers in all, or zero if it leaves that to the kernel.
func (s *Scenario) Cores() int {
	cores := s.CPUs[Shared]
	for _, role := range Roles {
		cores += s.CPUs[role] * s.Count(role)
	}
	return cores
}

// A Pick says how a Selector chooses among the nodes of its role.
type Pick string

// The ways to choose. All but Numbered are resolved when a fault starts.
const (
	Numbered Pick = ""        // the node with the selector's Index
	Any      Pick = "any"     // a seeded draw
	Busiest  Pick = "busiest" // the one with the most work
	Zone     Pick = "zone"    // all those in the busiest zone
	Leader   Pick = "leader"  // the control node that leads etcd
)

// A Selector names nodes, as in "relay:0" or "mixer:busiest", or else all speakers or all viewers.
type Selector struct {
	Role  Role
	Pick  Pick
	Index int
	// InCell confines the choice to the nodes of one Cell, as in "control:leader@1".
	InCell bool `json:",omitempty"`
	Cell   int  `json:",omitempty"`
	// Region is the NAME of "region:NAME".
	Region string `json:",omitempty"`
}

// Clients reports whether the selector names speakers or viewers rather than nodes.
func (s Selector) Clients() bool { return s.Role == AllSpeakers || s.Role == AllViewers }

func (s Selector) String() string {
	switch {
	case s.Clients():
		return string(s.Role)
	case s.Role == wholeRegion:
		return fmt.Sprintf("%s:%s", s.Role, s.Region)
	case s.InCell:
		return fmt.Sprintf("%v@%d", Selector{Role: s.Role, Pick: s.Pick, Index: s.Index}, s.Cell)
	case s.Pick == Numbered:
		return fmt.Sprintf("%s:%d", s.Role, s.Index)
	}
	return fmt.Sprintf("%s:%s", s.Role, s.Pick)
}

func parseSelector(text string) (Selector, error) {
	if s := (Selector{Role: Role(text)}); s.Clients() {
		return s, nil
	}
	if nodes, number, inCell := strings.Cut(text, "@"); inCell {
		s, err := parseSelector(nodes)
		cell, notNumber := strconv.Atoi(number)
		if err == nil && (notNumber != nil || cell < 0 || !slices.Contains(Roles, s.Role) && s.Pick != Leader) {
			err = fmt.Errorf("%q names no node: put a cell's number after a role's nodes, as in relay:busiest@1", text)
		}
		s.InCell, s.Cell = true, cell
		return s, err
	}
	role, which, _ := strings.Cut(text, ":")
	if Role(role) == wholeRegion {
		return Selector{Role: wholeRegion, Region: which}, nil
	}
	s := Selector{Role: Role(role), Pick: Pick(which)}
	if !slices.Contains(Roles, s.Role) && s.Role != wholeCell && s.Role != WholeZone {
		return s, fmt.Errorf("%q does not begin with a role: use one of %v", text, Roles)
	}
	if index, err := strconv.Atoi(which); err == nil && index >= 0 {
		return Selector{Role: s.Role, Index: index}, nil
	}
	forAnyRole := s.Pick == Any || s.Pick == Busiest || s.Pick == Zone
	if forAnyRole && slices.Contains(Roles, s.Role) || s.Pick == Leader && (s.Role == Control || s.Role == WholeZone) {
		return s, nil
	}
	return s, fmt.Errorf("%q names no node: "+
		"use ROLE:N, ROLE:any, ROLE:busiest, ROLE:zone, control:leader, zone:N, zone:leader, cell:N or region:NAME", text)
}

// Selectors is a list of selectors, which a file may write as a single one.
type Selectors []Selector

// UnmarshalYAML reads one selector or a list of them.
func (list *Selectors) UnmarshalYAML(node *yaml.Node) error {
	texts := []string{node.Value}
	if node.Kind != yaml.ScalarNode {
		if err := node.Decode(&texts); err != nil {
			return err
		}
	}
	*list = nil
	for _, text := range texts {
		s, err := parseSelector(text)
		if err != nil {
			return fmt.Errorf("line %d: %w", node.Line, err)
		}
		*list = append(*list, s)
	}
	return nil
}
