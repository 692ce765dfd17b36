package align

import (
	"slices"

	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// maxUnsorted is how many bytes an arena takes before it is sorted, part or no part. It is three seconds of a full room.
const maxUnsorted = 1 << 20

// An arena collects a room's packets as they came, and is sorted only when a part
// is composed. A mixer's rooms are far larger than its caches, so putting each
// packet in its place on arrival costs several misses of them, every time.
//
// Packets are decoded where they lie, in the blocks of package leftover. Nearly all are done with by the
// part after next, so each block is pinned for two turns, and only stragglers are copied out.
type arena struct {
	runs         []trunk.Run // not sorted yet
	bytes        int         // that have come in this turn
	filling      *leftover.Block
	fresh, older []*leftover.Block
}

// put reports whether the arena is full.
func (t *arena) put(run leftover.Copy) bool {
	if run.Block != nil && run.Block != t.filling {
		run.Block.Pin()
		t.filling, t.fresh = run.Block, append(t.fresh, run.Block)
	}
	t.runs, t.bytes = append(t.runs, run.Run), t.bytes+len(run.Records)
	return t.bytes > maxUnsorted
}

// sortArena puts each packet in its track's inbox.
func (a *Aligner) sortArena() {
	runs := a.arena.runs
	for i, run := range runs {
		if i+1 < len(runs) {
			prefetch.Slice(runs[i+1].Records) // Its payloads will be read too, before the part is done.
		}
		from := a.speaker(run.Speaker)
		s := from.stream(run.Stream, a.engine, a.composition.At)
		s.encoder = s.encoder || run.Encoder
		a.report.Bytes += len(run.Records)
		for p := range run.Packets() {
			a.report.Packets++
			a.report.Overflowed += s.receive(from, &p, a.engine, a.composition.At)
		}
	}
	clear(a.arena.runs)
	a.arena.runs = a.arena.runs[:0]
}

// rotateArena unpins the older blocks of a sorted arena.
func (a *Aligner) rotateArena() {
	for _, speaker := range a.speakers {
		for _, s := range speaker.streams {
			s.audio.age()
			for _, l := range s.layers {
				l.age()
			}
		}
	}
	t := &a.arena
	for _, b := range t.older {
		b.Unpin()
	}
	clear(t.older)
	t.fresh, t.older, t.filling, t.bytes = t.older[:0], t.fresh, nil, 0
}

// A home is where a waiting packet's payload lies.
type home uint8

const (
	inFresh home = iota
	inOlder
	copied
)

type packet struct {
	trunk.Packet
	home   home
	placed capture.Bounds // by the speaker's estimator, for the part that is being composed
}

// age follows a turn of the arena.
func (in *inbox) age() {
	for i := range in.packets {
		switch p := &in.packets[i]; p.home {
		case inFresh:
			p.home = inOlder
		case inOlder:
			p.home, p.Payload = copied, slices.Clone(p.Payload)
		}
	}
}
