package packetlog

import (
	"iter"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// blockSize closes a block early, and is about the most that is read for one replay at a time.
const blockSize = 1 << 20

// A block is some runs of one source in one room, as trunk messages end to end. The store's lock guards it.
type block struct {
	summary
	room   *roomLog
	serial uint64
	// born is when the first of its unsaved packets came into this process's histories, or 0 if they never did.
	born clock.Time
	// fetchedFrom is the source that the room's other relay was when this process fetched the block from it, or 0.
	fetchedFrom uint64
	// original says that this process got the packets from their speakers, so the block is no copy.
	original bool

	data      []byte // nil unless it is in memory; never written to
	audioOnly bool   // data has lost its video

	segment *segment // nil until it is on disk
	extent

	handedIn, released bool
	// skipped says that a replay has gone on without it, when its source's offset was skippedAt. No later offset speaks for it.
	skipped   bool
	skippedAt clock.Time
}

// A summary is what is known of a block without reading it.
type summary struct {
	Source      uint64
	First, Last clock.Time // bound its packets' capture times, and First their arrival too; see quarantined for Last
	Arrived     clock.Time // the latest of its runs'
}

// quarantined reports whether the block has only packets of quarantined streams. Such a block has no Last, since no part
// needs it as media or as context, and so it keeps no feed from skipping its time. It is owed like any other.
func (s *summary) quarantined() bool { return s.Last == 0 }

// A draft is a block that is being made.
type draft struct {
	summary
	born        clock.Time
	fetchedFrom uint64
	original    bool
	data        []byte
}

// drafts keeps the memory in which blocks are made, so that each is allocated once, at its size.
var drafts = sync.Pool{New: func() any { return new(draft) }}

// add appends a run, and moves its capture times on by lead.
func (d *draft) add(run trunk.Run, lead time.Duration) {
	if len(d.data) == 0 {
		d.summary, d.born = summary{Source: run.Source, First: never}, never
	}
	d.data = appendRun(d.data, run)
	run.Records = d.data[len(d.data)-len(run.Records):]
	trunk.Shift(run.Records, lead)
	d.First, d.Arrived = min(d.First, run.Arrived), max(d.Arrived, run.Arrived)
	for p := range run.Packets() {
		if d.First = min(d.First, p.Capture); !run.Stream.Quarantined() {
			d.Last = max(d.Last, p.Capture)
		}
	}
}

func (d *draft) full() bool { return len(d.data) >= blockSize }

// appendRun leaves out the flags that only concern one subscription.
func appendRun(data []byte, r trunk.Run) []byte {
	run := trunk.Run{Speaker: r.Speaker, Stream: r.Stream, Source: r.Source, Arrived: r.Arrived, Slack: r.Slack, Records: r.Records}
	return trunk.Message{Kind: trunk.Packets, Run: run}.Append(data)
}

func runsOf(data []byte) iter.Seq[trunk.Run] {
	return func(yield func(trunk.Run) bool) {
		var m trunk.Message
		for rest := data; ; {
			size, _ := m.Read(rest) // It is 0 with any error.
			if size == 0 || !yield(m.Run) {
				return
			}
			rest = rest[size:]
		}
	}
}

// runs yields those of the block's data. They keep their slack only if this process has dated them, since nothing
// says how far ahead another's clock was.
func (b *block) runs(data []byte) iter.Seq[trunk.Run] {
	return func(yield func(trunk.Run) bool) {
		for run := range runsOf(data) {
			if b.born == 0 {
				run.Slack = 0
			}
			if !yield(run) {
				return
			}
		}
	}
}

// savedUpTo returns the arrival up to which some offsets show the block's packets to be saved.
func (b *block) savedUpTo(offsets feed.Offsets) clock.Time {
	switch {
	case b.mayMendLoss(offsets):
		return 0
	case b.skipped:
		return b.skippedAt
	}
	return offsets.Of(b.Source)
}

// mayMendLoss reports whether the block is a copy of packets that their source may have dropped before any mixer had them.
func (b *block) mayMendLoss(offsets feed.Offsets) bool {
	lost := offsets.Of(feed.LossOf(b.Source))
	return lost != 0 && b.First <= lost && !b.original
}

// withoutVideo returns the data of a block with only its audio.
func withoutVideo(data []byte) (audio []byte) {
	for run := range runsOf(data) {
		if run = run.Filter(func(p *trunk.Packet) bool { return !p.Video }); run.Records != nil {
			audio = appendRun(audio, run)
		}
	}
	return slices.Clone(audio) // It then takes no more memory than it is charged.
}
