package scenario

import (
	"slices"
	"strconv"
)

// With `cells: N`, the cluster is one service of N cells, and its other counts are for each cell. The nodes of a role
// are numbered through all cells: with three relays in each, cell 1 has relay-3, relay-4 and relay-5.

// Cells returns how many cells the cluster has.
func (s *Scenario) Cells() int { return max(1, s.Cluster[cellCount]) }

// Count returns how many nodes of a role there are in all cells.
func (s *Scenario) Count(role Role) int { return s.Cells() * s.Cluster[role] }

// CellOf returns the cell that has node i of a role.
func (s *Scenario) CellOf(role Role, i int) int { return i / max(1, s.Cluster[role]) }

// CellName returns the name that the lab gives to a cell.
func CellName(cell int) string { return "c" + strconv.Itoa(cell) }

// Confines returns the one cell in which a selector can name nodes. It reports false if the selector may pick in any.
func (s *Scenario) Confines(sel Selector) (cell int, ok bool) {
	if sel.Pick == Numbered {
		return s.CellOf(sel.Role, sel.Index), true
	}
	return sel.Cell, sel.InCell
}

// mayShareCell reports whether two selectors can resolve to nodes of one cell.
func (s *Scenario) mayShareCell(a, b Selector) bool {
	cellA, fixedA := s.Confines(a)
	cellB, fixedB := s.Confines(b)
	return !fixedA || !fixedB || cellA == cellB
}

// expandCells replaces each "cell:N" by that cell's nodes, and each "ROLE:I@N" by the node's number among all.
// It leaves those that name nothing for validate to report.
func (s *Scenario) expandCells(list Selectors) (expanded Selectors) {
	for _, sel := range list {
		switch {
		case sel.Role == wholeCell && sel.Index < s.Cells():
			for _, role := range Roles {
				for i := range min(s.Cluster[role], maxNodes) {
					expanded = append(expanded, Selector{Role: role, Index: sel.Index*s.Cluster[role] + i})
				}
			}
		case sel.InCell && sel.Pick == Numbered && sel.Cell < s.Cells() && sel.Index < s.Cluster[sel.Role]:
			expanded = append(expanded, Selector{Role: sel.Role, Index: sel.Cell*s.Cluster[sel.Role] + sel.Index})
		default:
			expanded = append(expanded, sel)
		}
	}
	return expanded
}

// CellNodes returns the names of a cell's nodes.
func (s *Scenario) CellNodes(cell int) (names []string) {
	for _, sel := range s.expandCells(Selectors{{Role: wholeCell, Index: cell}}) {
		names = append(names, sel.Role.Node(sel.Index))
	}
	return names
}

// Abridge returns names of nodes, with "cell N" in place of all the nodes of a cell. A cluster of one cell has no such name.
func (s *Scenario) Abridge(names []string) []string {
	for cell := 0; cell < s.Cells() && s.Cells() > 1; cell++ {
		own := s.CellNodes(cell)
		rest := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(own, name) })
		if len(names)-len(rest) == len(own) {
			names = append(rest, "cell "+strconv.Itoa(cell))
		}
	}
	return names
}
