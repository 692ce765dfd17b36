package control

import (
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// fatalMembers returns the members of the ledger that are in a zone without which the others have no majority, or nil.
// That is no finding where it cannot be mended by moving a member: with under three members, or with all nodes in one zone.
func fatalMembers(list ledger.Members, nodes []ledger.Node) (fatal []ledger.Node) {
	snapshot, byZone := nodeSnapshot{nodes: nodes}, map[string][]ledger.Node{}
	if len(list.Addrs) < 3 || !slices.ContainsFunc(nodes, func(n ledger.Node) bool { return !n.Far && n.Zone != nodes[0].Zone }) {
		return nil
	}
	for _, addr := range list.Addrs {
		if n := snapshot.at(addr); n.Name != "" {
			if byZone[n.Zone] = append(byZone[n.Zone], n); len(byZone[n.Zone]) > len(fatal) {
				fatal = byZone[n.Zone]
			}
		}
	}
	if len(list.Addrs)-len(fatal) >= list.Majority() {
		return nil
	}
	return fatal
}

func (s *server) fatalMembers() []ledger.Node { return fatalMembers(s.memberList(), s.mirror.Nodes()) }

// judgeMembers reports a zone whose loss would stop the ledger.
func (f *findings) judgeMembers(fatal []ledger.Node) {
	if len(fatal) == 0 {
		return
	}
	var names []string
	for _, n := range fatal {
		names = append(names, n.Name)
	}
	f.add(api.HealthWarning, "Zone %s holds so many of the ledger's members (%s) that the others are no majority, so its loss would stop "+
		"every feed. Spread the members over three zones.", fatal[0].Zone, strings.Join(names, ", "))
}
