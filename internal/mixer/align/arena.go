package align

import (
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/trunk"
)

// maxSlabs is what an arena takes before it is sorted, part or no part. It is
// three seconds of a full room.
const maxSlabs = 16

// A slab holds runs of packets, end to end. All rooms share them, so a mixer that
// takes over a hundred at once has little fresh memory to fault in.
type slab = *[trunk.MaxRun]byte

var slabs = sync.Pool{New: func() any { return new([trunk.MaxRun]byte) }}

// An arena collects a room's packets as they came, and is sorted only when a part
// is composed. A mixer's rooms are far larger than its caches, so putting each
// packet in its place on arrival costs several misses of them, every time.
//
// Packets are decoded where they lie in the arena. Nearly all are done with by the
// part after next, so two stacks of slabs take turns, and only stragglers are copied out.
type arena struct {
	runs         []trunk.Run // not sorted yet
	fresh, older []slab
	space        []byte // on the last fresh slab
}

// put reports whether the arena is full.
func (t *arena) put(run trunk.Run) bool {
	if len(t.space) < len(run.Records) {
		s := slabs.Get().(slab)
		t.fresh, t.space = append(t.fresh, s), s[:]
	}
	n := copy(t.space, run.Records)
	run.Records, t.space = t.space[:n], t.space[n:]
	t.runs = append(t.runs, run)
	return len(t.fresh) > maxSlabs
}

// sortArena puts each packet in its track's inbox.
func (a *Aligner) sortArena() {
	for _, run := range a.arena.runs {
		from := a.speaker(run.Speaker)
		s := from.stream(run.Stream, a.engine)
		a.report.Bytes += len(run.Records)
		for p := range run.Packets() {
			a.report.Packets++
			a.report.Overflowed += s.receive(from, &p, a.engine, a.composition.At)
		}
	}
	clear(a.arena.runs)
	a.arena.runs = a.arena.runs[:0]
}

// rotateArena gives back the older slabs of a sorted arena.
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
	for _, s := range t.older {
		slabs.Put(s)
	}
	t.fresh, t.older, t.space = t.older[:0], t.fresh, nil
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
	placed capture.Stamp // by the speaker's estimator, for the part that is being composed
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
