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
func (s *Seats) changeRestreams(c *RestreamChange) error {
	switch {
	case c == nil:
	case c.Remove == 0 && len(s.Restreams) == MaxRestreams:
		return ErrRestreams
	case c.Remove == 0:
		s.Restreams = append(slices.Clip(s.Restreams), s.Version)
	case !slices.Contains(s.Restreams, c.Remove):
		return ErrNoRestream
	default:
		s.Restreams = without(s.Restreams, slices.Index(s.Restreams, c.Remove))
	}
	return nil
}
