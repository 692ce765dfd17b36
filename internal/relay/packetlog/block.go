package packetlog

import (
	"iter"
	"slices"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// blockSize closes a block early, and is about the most that is read for one replay at a time.
const blockSize = 1 << 20

// A block is the unit in which the store keeps packets: some runs of one source in one room. The store's lock guards it.
type block struct {
	summary
	room   *roomLog
	serial uint64
	// born is when the first of the block's unsaved packets came into this process's histories, or 0 if they were never in one.
	born clock.Time
	// fetchedFrom is the source of the relay from which this process fetched the block, or 0.
	fetchedFrom uint64
	// original says that this process got the packets from their speakers, so the block is no copy.
	original bool
	// context is the capture time from which the source's packets are needed to decode the block, or 0 if that is not known.
	context clock.Time
	// tailed is a time on the loop's clock since which all the block's packets have been written to the tail, or 0 if some have not been.
	tailed clock.Time

	blockData      // if it is in memory
	audioOnly bool // the block's video has been dropped

	segment *segment // nil until it is on disk
	extent

	handedIn, released bool
	// skipped says that a replay has gone on without the block, when its source's offset was skippedAt. So a later offset does
	// not prove the block to be saved.
	skipped   bool
	skippedAt clock.Time
}

// A summary is what is known of a block without reading it.
type summary struct {
	Source      uint64
	First, Last clock.Time // bound the packets' capture times; First also bounds their arrivals
	Arrived     clock.Time // the latest Arrived of the block's runs
}

// quarantined reports whether the block has only packets of quarantined streams. No part needs those, as media or as context, so the
// block's Last is 0 and a feed may skip its time. The block is owed like any other.
func (s *summary) quarantined() bool { return s.Last == 0 }

// cover widens the summary to some packets of a stream, which were captured between two times.
func (s *summary) cover(stream trunk.Stream, first, last, arrived clock.Time) {
	if s.First, s.Arrived = min(s.First, first, arrived), max(s.Arrived, arrived); !stream.Quarantined() {
		s.Last = max(s.Last, last)
	}
}

// A draft is a block that is being made. Its fields are the block's.
type draft struct {
	summary
	blockData
	born, context, tailed clock.Time
	fetchedFrom           uint64
	original              bool
}

// add appends a copy of a run whose capture times are on the room clock.
func (d *draft) add(run trunk.Run) {
	if len(d.data) == 0 {
		d.summary = summary{Source: run.Source, First: never}
	}
	if need := len(d.data) + maxEntryHeader + len(run.Records); need > cap(d.data) {
		d.data = slices.Grow(d.data, need) // append would get there in many small steps
	}
	d.data = appendRun(d.data, run)
	for p := range run.Packets() {
		d.cover(run.Stream, p.Capture, p.Capture, run.Arrived)
	}
}

func (d *draft) full() bool { return d.size() >= blockSize }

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

// runs yields the runs in a block's data. It clears the slack of runs that another process dated, because nothing says how far
// ahead that process's clock was.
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

// savedUpTo returns the arrival time up to which the offsets prove the block's packets to be saved.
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
func withoutVideo(data []byte) []byte {
	return filterRuns(data, func(_ trunk.Run, p *trunk.Packet) bool { return !p.Video })
}

// filterRuns returns the data of a block with only some of its packets.
func filterRuns(data []byte, keep func(trunk.Run, *trunk.Packet) bool) (kept []byte) {
	for run := range runsOf(data) {
		if some := run.Filter(func(p *trunk.Packet) bool { return keep(run, p) }); some.Records != nil {
			kept = appendRun(kept, some)
		}
	}
	return slices.Clone(kept) // It then takes no more memory than it is charged.
}
