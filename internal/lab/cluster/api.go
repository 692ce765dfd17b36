package cluster

import "kiteline.dev/kiteline/internal/lab/scenario"

// NameOf returns the name of the control node whose URL is API[i].
func (a Access) NameOf(i int) string {
	if i < len(a.Names) {
		return a.Names[i]
	}
	return scenario.Control.Node(i)
}

// access returns the URLs of a cell: those of its members, those of its API nodes after them, and those of its edges.
func (c *Cluster) access(cell int, adminToken string) Access {
	access := Access{Edges: c.urls(scenario.Edge, cell), AdminToken: adminToken}
	for _, role := range []scenario.Role{scenario.Control, scenario.API} {
		access.API = append(access.API, c.urls(role, cell)...)
		for _, n := range inCell(c.role(role), cell) {
			access.Names = append(access.Names, n.name)
		}
	}
	return access
}
