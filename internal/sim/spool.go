package sim

import (
	"context"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
)

// spool is all the mixers' spools as one mixer reaches them. It forgets no copy, so a
// successor is offered those of every turn of every epoch. In a run with faults it misses some.
type spool struct{ *mixerNode }

func (s spool) Put(copies []publish.Copy) bool {
	s.cell.copies = append(s.cell.copies, copies...)
	return false
}

func (s spool) Load(_ context.Context, keys []publish.Key) (map[publish.Key][]byte, bool) {
	found := map[publish.Key][]byte{}
	for _, c := range s.cell.copies {
		if slices.Contains(keys, c.Key()) {
			found[c.Key()] = c.Data
		}
	}
	return found, false
}

func (s spool) Get(_ context.Context, from map[room.ID]feed.Part, _ time.Duration) ([]publish.Copy, time.Duration) {
	c := s.cell
	return slices.DeleteFunc(slices.Clone(c.copies), func(offered publish.Copy) bool {
		first, wanted := from[offered.Room]
		if !wanted || offered.Number < first || c.result.Faults > 0 && c.chance(0.05) {
			return true
		}
		if p := s.assignment(offered.Room); p != nil {
			k := lookUp(c.cuts, offered.Data)
			k.offeredTo = append(k.offeredTo, p.placement.Mixer.Epoch)
		}
		return false
	}), 0
}
