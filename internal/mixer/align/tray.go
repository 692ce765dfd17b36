package align

import (
	"slices"

	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// maxTray is what a tray takes before it is sorted, part or no part. It is two
	// seconds of a full room.
	maxTray = 768 << 10
	// roomyTray is a tray worth shrinking, once a replay has passed through it.
	roomyTray = 384 << 10
)

// A tray collects a room's packets as they came, and is sorted only when a part
// is composed. A mixer's rooms are far larger than its caches, so putting each
// packet in its place on arrival costs several misses of them, every time.
//
// Packets are decoded where they lie in the tray. Nearly all are done with by the
// part after next, so two buffers take turns, and only stragglers are copied out.
type tray struct {
	runs         []trunk.Run // not sorted yet
	fresh, older []byte
}

// put reports whether the tray is full.
func (t *tray) put(run trunk.Run) bool {
	t.fresh = append(t.fresh, run.Records...)
	run.Records = t.fresh[len(t.fresh)-len(run.Records):]
	t.runs = append(t.runs, run)
	return len(t.fresh) >= maxTray
}

// sortTray puts each packet in its track's inbox.
func (a *Aligner) sortTray() {
	for _, run := range a.tray.runs {
		s := a.speaker(run.Speaker).stream(run.Stream, a.engine)
		for p := range run.Packets() {
			a.report.Overflowed += s.receive(&p)
		}
	}
	clear(a.tray.runs)
	a.tray.runs = a.tray.runs[:0]
}

// turnTray makes the older buffer of a sorted tray the next to be filled.
func (a *Aligner) turnTray() {
	for _, speaker := range a.speakers {
		for _, s := range speaker.streams {
			s.audio.age()
			s.video.age()
		}
	}
	t := &a.tray
	if cap(t.older) > max(roomyTray, 4*len(t.older)) {
		t.older = nil
	}
	t.fresh, t.older = t.older[:0], t.fresh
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
	home home
}

// age follows a turn of the tray.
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
