package align

import (
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
)

// keepTracks has the rig save what the mix leaves out, as a room does. The seats must not change afterwards.
func (r *rig) keepTracks() *rig {
	r.keeper = new(leftover.Keeper)
	r.keeper.Policy.NoQuarantine = true // Only a track counts.
	r.keeper.Seat(origin.Add(r.now), &r.seats)
	for _, g := range r.guests {
		g.kept = [media.Kinds]map[int64]time.Duration{{}, {}}
	}
	return r
}

// saveTracks follows the composition of a part.
func (r *rig) saveTracks() {
	receipts := r.aligner.Receipts(nil)
	if r.keeper == nil {
		return
	}
	passed := origin.Add(r.profile.Start(r.next+1) - r.aligner.Window())
	for _, chunk := range r.keeper.Cut(leftover.Cut{Part: r.next, Now: origin.Add(r.now), Passed: passed, Mixed: receipts}).Chunks {
		packets, err := track.Decode(chunk.Data)
		if err != nil {
			r.t.Fatal(err)
		}
		for _, p := range packets {
			t, kept := decodeTruth(p.Payload), r.guests[chunk.Speaker-room.Host].kept[p.Codec.Kind()]
			if _, mixed := kept[t.Index]; !mixed {
				kept[t.Index] = (p.Capture.Sub(origin) - t.At).Abs()
			}
		}
	}
	r.keeper.Commit(r.next + 1)
}

// lost returns how many frames before the last one mixed are in neither the feed nor the track, and how far from its capture any other is.
func (g *guest) lost(kind media.Kind) (count int64, worst time.Duration) {
	for i := int64(1); i < g.last[kind].Index; i++ {
		off, kept := g.kept[kind][i]
		if worst = max(worst, off); !kept {
			count++
		}
	}
	return count, worst
}
