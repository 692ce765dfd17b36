package federation

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// unlimited stands for the rooms that are left in a cell that refuses none. Such cells are then compared by their rooms.
const unlimited = 1 << 20

func (m Member) left() int {
	if m.Capacity.RoomsLeft < 0 {
		return unlimited
	}
	return m.Capacity.RoomsLeft
}

func (m Member) size() int { return max(1, m.Capacity.Rooms+m.left()) }

func byFill(a, b Member) int {
	return cmp.Compare(a.Capacity.Rooms*b.size(), b.Capacity.Rooms*a.size())
}

// choose returns the IDs of the cells to ask for a new room, best first. It is empty if none may be asked.
//
// The first is the less full of two that are drawn by size.
// Every node chooses from a status that is up to pollInterval old, so if each took the least full,
// all would send their rooms to the same cell.
func choose(members []Member, ask api.NewRoom, random *rand.Rand) (ids []string) {
	for _, wish := range []string{ask.Relay, ask.Mixer} {
		members = preferring(members, func(m Member) bool { return slices.Contains(m.Nodes, wish) })
	}
	members = slices.DeleteFunc(members, func(m Member) bool { return m.State != ledger.CellActive || m.Err != nil })
	if len(members) == 0 {
		return nil
	}
	for i := range members { // They are a copy by now.
		members[i].Capacity = members[i].Capacity.For(ask)
	}
	spacious := func(m Member) bool { return m.left() > 0 }
	members = preferring(members, spacious)
	near := preferring(members, func(m Member) bool {
		return slices.ContainsFunc(m.Capacity.Sites, func(s api.Site) bool { return s.Name == ask.Site && s.RoomsLeft != 0 })
	})
	first := slices.MinFunc([]Member{draw(near, random), draw(near, random)}, byFill)
	if ids = []string{first.ID}; !spacious(first) {
		return ids // All are full, and one refusal says why.
	}
	slices.SortStableFunc(near, byFill)
	slices.SortStableFunc(members, byFill)
	for _, m := range slices.Concat(near, members) {
		if len(ids) < maxPlan && !slices.Contains(ids, m.ID) {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// preferring returns a copy of the members that are good, or of all if none is.
func preferring(members []Member, good func(Member) bool) []Member {
	some := slices.ContainsFunc(members, good)
	return slices.DeleteFunc(slices.Clone(members), func(m Member) bool { return some && !good(m) })
}

// draw returns a member with a probability in proportion to its size.
func draw(members []Member, random *rand.Rand) (drawn Member) {
	total := 0
	for _, m := range members {
		if total += m.size(); random.IntN(total) < m.size() {
			drawn = m
		}
	}
	return drawn
}
