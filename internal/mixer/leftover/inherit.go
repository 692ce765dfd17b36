package leftover

import (
	"encoding/binary"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// An offset trails the mix by about a part, so a successor is sent packets that its predecessor has settled. To save those
// would be harmless, but it would save a keyframe's worth of each speaker in each of its new rooms, just when it is
// busiest. So a head also says, for the last packet that was mixed of each seat's audio and video, how many up to it are settled.

// maxDepth is the most that two bytes can say.
const maxDepth = 1<<14 - 1

// describe returns a head's Settled.
func (k *Keeper) describe(marks []Receipt) []byte {
	settled := make([]byte, 0, 2*len(marks))
	for _, mark := range marks {
		var depth int64
		if f := k.find(mark.Flow); f != nil {
			depth = min(maxDepth, f.settledUpTo(mark.Seq))
		}
		settled = binary.AppendUvarint(settled, uint64(depth))
	}
	return settled
}

// settledUpTo returns how many packets in a row are settled, ending with one.
func (f *flow) settledUpTo(last int64) int64 {
	seq := last
	for i, _ := f.search(last + 1); i > 0 && f.packets[i-1].seq == seq && f.packets[i-1].settledIn != open; i-- {
		if first := f.packets[0].seq; i <= f.settled && seq-first == int64(i-1) {
			seq = first - 1 // None is missing before it either.
			break
		}
		seq--
	}
	for _, r := range f.gone {
		if r.has(seq) {
			seq = r.first - 1
		}
	}
	if f.inherited.has(seq) {
		seq = f.inherited.first - 1
	}
	return last - seq
}

// inherit takes over what a head says is settled, of the flows that we have not followed ourselves.
func (k *Keeper) inherit(now clock.Time, head *feed.Head, marks []Receipt) {
	settled := head.Settled
	for _, mark := range marks {
		depth, size := binary.Uvarint(settled)
		if settled = settled[max(0, size):]; depth > 0 && k.find(mark.Flow) == nil {
			f := k.flow(mark.Flow)
			f.inherited, f.seen = seqRange{mark.Seq + 1 - int64(depth), mark.Seq + 1}, now
			k.forgotten = head.Next
		}
	}
}
