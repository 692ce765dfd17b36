package room

import (
	"errors"
	"fmt"
	"slices"
)

// Restream is the change that adds or removes an RTMP destination of the feed. Its event does not say which.
const Restream Op = "restream"

// MaxRestreams is how many destinations a room may have at once.
const MaxRestreams = 8

// Why a Restream is refused.
var (
	ErrRestreams  = fmt.Errorf("the room has %d restreams, which is the most; remove one first", MaxRestreams)
	ErrNoRestream = errors.New("the room has no such restream")
)

// A RestreamChange adds a destination, unless it names one to remove. The seats never hold the destination itself.
type RestreamChange struct {
	Remove uint64
	// Digest tells one destination from another.
	Digest uint64
}

// changeRestreams applies c, which is nil in a copy that follows the events.
func (s *Seats) changeRestreams(c *RestreamChange, byOperator bool) error {
	switch {
	case c == nil:
	case c.Remove == 0 && len(s.Restreams) == MaxRestreams:
		return ErrRestreams
	case c.Remove == 0:
		s.Restreams = append(slices.Clip(s.Restreams), s.Version)
		if byOperator {
			s.OperatorsRestreams = append(slices.Clip(s.OperatorsRestreams), s.Version)
		}
	case !slices.Contains(s.Restreams, c.Remove):
		return ErrNoRestream
	default:
		s.Restreams = without(s.Restreams, slices.Index(s.Restreams, c.Remove))
		s.OperatorsRestreams = withoutAny(s.OperatorsRestreams, func(id uint64) bool { return id == c.Remove })
	}
	return nil
}

// removalsOfHostsRestreams returns the changes that must precede a hand-over. A former host could
// otherwise go on getting the feed, even of a private room that has banned them.
func (s *Seats) removalsOfHostsRestreams(handOver Change) (steps []Change) {
	for _, id := range s.Restreams {
		since, _ := s.EventsAfter(id - 1) // Of one that 0.6.0 has stored, only its event says who added it.
		if slices.Contains(s.OperatorsRestreams, id) || len(since) > 0 && since[0].Operator {
			continue
		}
		steps = append(steps,
			Change{Op: Restream, By: handOver.By, Operator: handOver.Operator, Actor: handOver.Actor, Restream: &RestreamChange{Remove: id}})
	}
	return steps
}
