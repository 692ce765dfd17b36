package packetlog

import (
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The tail is a write-ahead log of the last seconds of all that speakers have sent to this relay. It covers a packet
// until that is saved, or in a segment. Only the next process reads it. See journal/packet-log.md.
//
// Audio and video have a file each, so that audio can be synced when video is too much for the disk. A file is batches, end
// to end: a size, a checksum, a time up to which the tail may lack packets, and entries. An entry is a room's name and a
// trunk message: Packets, a Tick with the head's safe time, or Copied with a source's committed offset.

const (
	// TailEvery is how often a loop hands over what it has received. The death of the process can lose that much.
	TailEvery = 20 * time.Millisecond

	tailHeader = batchHeader + 8
	// maxEntryHeader is more than a room's name and the headers of a batch and a message take.
	maxEntryHeader = 512
)

// The lanes of the tail.
const (
	audioLane = iota
	videoLane
	lanes
)

// A round is what a loop hands to the store at one time: a batch for each lane, whose header is not filled in yet.
type round struct {
	batches   [lanes][]byte
	at        clock.Time // on the loop's clock
	watermark clock.Time // covers its packets
}

func (r *round) size() int { return len(r.batches[audioLane]) + len(r.batches[videoLane]) }

// A Tail gathers one loop's packets for the store. It is not safe for concurrent use.
type Tail struct {
	round
	handed    clock.Time
	lead      time.Duration
	lastSizes [lanes]int // of the round before
}

// say appends an entry, and returns the batch.
func (t *Tail) say(lane int, id room.ID, m trunk.Message) []byte {
	b := t.batches[lane]
	if len(b) == 0 {
		b = append(b, make([]byte, tailHeader)...)
	}
	t.batches[lane] = m.Append(append(append(b, byte(len(id))), id...))
	return t.batches[lane]
}

// reserve makes room for a record. While the writer is behind, each round needs new memory, and append would get there in many small steps.
func (t *Tail) reserve(lane, bytes int) {
	if b := t.batches[lane]; cap(b)-len(b) < bytes+maxEntryHeader {
		t.batches[lane] = append(make([]byte, 0, max(2*len(b), t.lastSizes[lane]*5/4)+bytes+maxEntryHeader), b...)
	}
}

// add takes the record of a packet that has just been appended to a history.
func (t *Tail) add(now clock.Time, h *History, video bool, record []byte) {
	lane := audioLane
	if video {
		lane = videoLane
	}
	arrived := max(t.watermark+1, max(now, h.Appointed).Add(t.lead)) // as in History.Arrived
	run := trunk.Run{Speaker: h.Speaker, Stream: h.Stream, Source: h.Source, Arrived: arrived, Records: record}
	t.reserve(lane, len(record))
	b := t.say(lane, h.room, trunk.Message{Kind: trunk.Packets, Run: run})
	trunk.Shift(b[len(b)-len(record):], t.lead)
	prefetch.Slice(b[len(b):min(cap(b), len(b)+len(record))]) // The next is likely to be as long.
}

// commit notes what is saved of a room, so that the next process need not take that up.
func (t *Tail) commit(id room.ID, safe clock.Time, offset feed.Offset) {
	t.say(audioLane, id, trunk.Message{Kind: trunk.Tick, UpTo: safe})
	t.say(audioLane, id, trunk.Message{Kind: trunk.Copied, Source: offset.Source, UpTo: offset.Before})
}

// Step must be called after each step of the loop, with the watermark that the step has given. The store may be nil.
func (t *Tail) Step(now clock.Time, lead time.Duration, watermark clock.Time, store *Store) {
	t.at, t.lead, t.watermark = now, lead, watermark
	// A step that comes a little early must not put the round off by a whole step.
	// A loop that receives nothing still tells the time, so that the last packets are synced and old files are removed.
	if waited := now.Sub(t.handed); waited >= syncEvery || waited >= TailEvery*9/10 && t.size() > 0 {
		t.lastSizes = [lanes]int{len(t.batches[audioLane]), len(t.batches[videoLane])}
		t.handed, t.batches = now, store.handOver(t.round)
	}
}
