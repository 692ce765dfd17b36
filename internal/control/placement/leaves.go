package placement

import (
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/control/cell"
	"kiteline.dev/kiteline/internal/room"
)

// Locate gives a room its next placement, in which a speaker is at a far site, or with "" in the cell's own region.
// It reports false if the site cannot take them.
func Locate(c *cell.Cell, r *cell.Room, who room.Speaker, site string, now clock.Time) bool {
	p := &r.Placement
	p.Version, p.Leaves = p.Version+1, slices.Clone(p.Leaves)
	if site != "" && p.LeafAt(site) < 0 {
		p.Leaves = append(p.Leaves, room.Leaf{Site: site})
	}
	for i := range p.Leaves {
		leaf := &p.Leaves[i]
		leaf.Speakers = slices.DeleteFunc(slices.Clone(leaf.Speakers), func(s room.Speaker) bool { return s == who || !r.Seats(s) })
		if leaf.Site == site {
			leaf.Speakers = append(leaf.Speakers, who)
		}
	}
	return len(p.Leaves) <= room.MaxLeaves
}
