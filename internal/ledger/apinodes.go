package ledger

import "slices"

// ControlURLs is where clients should reach a cell. A cell without API nodes has no Fallback.
type ControlURLs struct {
	// Preferred has the API nodes that are up. If none is, it has the members.
	Preferred []string
	// Fallback has the other control nodes, those that are up first.
	Fallback []string
	// APINodesUp counts the cell's API nodes that are up.
	APINodesUp int

	spare []string // see Listed
}

// ControlURLsOf divides the public URLs of a cell's control nodes.
func ControlURLsOf(control []Node) (urls ControlURLs) {
	var apiNodes []Node
	for _, n := range control {
		if n.API {
			apiNodes = append(apiNodes, n)
		}
		if n.API && n.State == Up {
			urls.APINodesUp++
		}
	}
	urls.Preferred = []string{}
	for _, n := range control {
		if n.API && n.State == Up || !n.API && urls.APINodesUp == 0 {
			urls.Preferred = append(urls.Preferred, n.URL)
		}
	}
	listsMembers := len(apiNodes) == 1 || inOneZone(apiNodes) && !inOneZone(control)
	for _, up := range []bool{true, false} {
		for _, n := range control {
			// Nodes behind one load balancer have one URL.
			if (n.State == Up) != up || slices.Contains(urls.Preferred, n.URL) || slices.Contains(urls.Fallback, n.URL) {
				continue
			}
			if urls.Fallback = append(urls.Fallback, n.URL); urls.APINodesUp > 0 && (n.API || listsMembers) {
				urls.spare = append(urls.spare, n.URL)
			}
		}
	}
	return urls
}

func inOneZone(nodes []Node) bool {
	return !slices.ContainsFunc(nodes, func(n Node) bool { return n.Zone != nodes[0].Zone })
}

// Listed returns the URLs for a client that may know nothing of a fallback, and keeps them for a whole show. Such a client must
// not depend on one node or one zone. So the API nodes that are up are followed by those that may return. They are followed by
// the members too if the cell has only one API node, which may be a member that is being replaced, or has them all in one of its zones.
func (u ControlURLs) Listed() []string { return append(slices.Clone(u.Preferred), u.spare...) }

// These are how many signaling streams a control node lets open in a second.
// An API node takes the 10,000 streams of a dead peer in 2 s, which is what the promise on kicks leaves after the death is noticed.
const (
	APIStreamRate    = 5000
	MemberStreamRate = 2500
)

// StreamRate returns how many signaling streams the control node lets open in a second.
func (n *Node) StreamRate() float64 {
	if n.API {
		return APIStreamRate
	}
	return MemberStreamRate
}
