package room

import "slices"

// MaxLeaves bounds the far sites of one room.
const MaxLeaves = 3

// A Leaf is a room's part at one site that is far from its cell.
type Leaf struct {
	Site string `json:"site"`
	// Speakers are those whose last offer named the site. Some may have left their seats since.
	Speakers []Speaker `json:"speakers,omitempty"`
}

// SiteOf returns the far site at which a speaker is, or "".
func (p *Placement) SiteOf(who Speaker) string {
	for _, leaf := range p.Leaves {
		if slices.Contains(leaf.Speakers, who) {
			return leaf.Site
		}
	}
	return ""
}

// LeafAt returns the index of the leaf at a site, or -1.
func (p *Placement) LeafAt(site string) int {
	return slices.IndexFunc(p.Leaves, func(leaf Leaf) bool { return leaf.Site == site })
}
