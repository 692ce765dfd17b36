package align

import (
	"slices"

	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// maxUnsorted is how many bytes an arena takes before it is sorted, part or no part. It is three seconds of a full room.
	maxUnsorted = 1 << 20
	// maxTurn is how many bytes it takes before it turns, however far behind the feed is.
	maxTurn = 4 * maxUnsorted
)

// An arena collects a room's packets as they came, and is sorted only when a part
// is composed. A mixer's rooms are far larger than its caches, so putting each
// packet in its place on arrival costs several misses of them, every time.
//
// Packets are decoded where they lie, in the blocks of package leftover. Each block is pinned for two turns of the arena.
// The arena turns once the feed has passed the time of its last turn, which is after each part unless the feed is behind.
// All the older packets have then been due, so only stragglers are copied out.
type arena struct {
	runs         []heldRun // not sorted yet
	unsorted     int       // the bytes of those
	turnedAt     clock.Time
	bytes        int // that have come in this turn
	filling      *leftover.Block
	fresh, older []*leftover.Block
}

// A heldRun is what the mix needs of a [trunk.Run].
type heldRun struct {
	records []byte
	stream  trunk.Stream
	speaker room.Speaker
	encoder bool
}

func (t *arena) put(run *leftover.Copy) {
	if run.Block != nil && run.Block != t.filling {
		run.Block.Pin()
		t.filling, t.fresh = run.Block, append(t.fresh, run.Block)
	}
	t.runs = append(t.runs, heldRun{run.Records, run.Stream, run.Speaker, run.Encoder})
	t.unsorted, t.bytes = t.unsorted+len(run.Records), t.bytes+len(run.Records)
}

// sortArena puts each packet in its track's inbox.
func (a *Aligner) sortArena() {
	runs := a.arena.runs
	if len(runs) == 0 {
		return
	}
	prefetch.Slice(runs)
	a.warm()
	var p trunk.Packet
	for i := range runs {
		if i+1 < len(runs) {
			prefetch.Slice(runs[i+1].records) // Its payloads will be read too, before the part is done.
		}
		run := &runs[i]
		from := a.speaker(run.speaker)
		s := from.stream(run.stream, a.engine, a.composition.At)
		s.encoder = s.encoder || run.encoder
		a.report.Bytes += len(run.records)
		for rest, size := run.records, p.Read(run.records); size > 0; size = p.Read(rest) {
			a.report.Packets++
			a.report.Overflowed += s.receive(from, &p, a.engine, a.composition.At)
			rest = rest[size:]
		}
	}
	clear(a.arena.runs)
	a.arena.runs, a.arena.unsorted = a.arena.runs[:0], 0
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
