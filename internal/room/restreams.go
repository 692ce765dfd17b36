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

// ListAsOperators notes that the operator has added those of the room's restreams that are among ids.
func (s *Seats) ListAsOperators(ids []uint64) {
	for _, id := range ids {
		if slices.Contains(s.Restreams, id) && !slices.Contains(s.OperatorsRestreams, id) {
			s.OperatorsRestreams = append(slices.Clip(s.OperatorsRestreams), id)
		}
	}
}

// removalsOfHostsRestreams returns the changes that must precede a hand-over. A former host could
// otherwise go on getting the feed, even of a private room that has banned them.
func (s *Seats) removalsOfHostsRestreams(handOver Change) (steps []Change) {
	for _, id := range s.Restreams {
		if slices.Contains(s.OperatorsRestreams, id) {
			continue
		}
		steps = append(steps,
			Change{Op: Restream, By: handOver.By, Operator: handOver.Operator, Actor: handOver.Actor, Restream: &RestreamChange{Remove: id}})
	}
	return steps
}
