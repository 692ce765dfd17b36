// Package leftover decides what each part saves in the speakers' own tracks.
//
// It holds a copy of each packet that a room receives, until a part settles it in one of four ways. The mix has a receipt
// for it. Or it is dropped: it is from off air, it is padding, or another simulcast layer has its picture. Or it is on air, and is
// saved in its speaker's track, video together with the frames back to its keyframe. Or else it is unverified, and goes to the
// room's quarantine. So this package need not know why the mix passes over a frame, and a new reason loses nothing.
//
// A source's offset never passes a packet that is not settled, and the relays keep all that is past the offset.
//
// A Keeper is a state machine with no clock, and is not safe for concurrent use.
package leftover

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// MaxPartBytes bounds the tracks of one part. It is twice what nine speakers at 5 Mbit/s need. The rest waits for the next.
	MaxPartBytes = 6 << 20
	// maxHeld bounds a room's copies, in bytes. Past it they are all dropped, and the relays are asked for them again.
	maxHeld = 256 << 20
	// The packets of a part are kept until its commit, in case it is refused. In an outage that
	// holds only for the last recentParts, once the room has more than spareBytes.
	recentParts, spareBytes = 6, 2 << 20
	// memory is how long a flow, a pause of a camera, or a stream that no seat explains, is remembered after its time.
	memory = time.Minute
)

// A Flow is the packets that share a numbering: a stream's audio, or one layer of its video.
type Flow struct {
	Stream trunk.Stream
	Layer  trunk.Layer
	Video  bool
}

// A Receipt names a packet of audio, or the first packet of a frame of video.
type Receipt struct {
	Flow
	Seq int64
}

// A Keeper keeps one room's packets.
type Keeper struct {
	// Whole has it save the packets that are mixed too.
	Whole bool
	// Policy is the room's, and says whether it has a quarantine.
	Policy feed.Policy

	arrivals
	air    air
	recall recall
	flows  []*flow

	offsets    feed.Offsets // of the last part that was cut
	unfinished []Receipt    // likewise

	committed feed.Part
	// forgotten is the first part that can still be cut again without a replay.
	forgotten feed.Part
}

// arrivals is all of a keeper's state that taking in a run uses.
type arrivals struct {
	blocks     blocks
	now        clock.Time // as last told, or the arrival of a later run
	watermarks feed.Offsets
	overflowed bool
	// firstWatermarks is where the watermarks lie while they are few, which spares each batch a trip to memory.
	firstWatermarks [3]feed.Offset
}

// Touches returns the memory that Watermark and Receive use each time.
func (k *Keeper) Touches() prefetch.Opaque { return prefetch.Behind(&k.arrivals) }

// Seat takes the room's seats, which were learned just now.
func (k *Keeper) Seat(now clock.Time, seats *room.Seats) {
	k.now = now
	k.air.update(now, seats)
}

// Watermark takes the word that each packet past a source's offset has been received, if it reached that relay before a time.
func (k *Keeper) Watermark(source uint64, upTo clock.Time) {
	i := slices.IndexFunc(k.watermarks, func(o feed.Offset) bool { return o.Source == source })
	switch {
	case i >= 0:
		k.watermarks[i].Before = max(k.watermarks[i].Before, upTo)
	case source != 0 && upTo != 0 && !k.overflowed:
		latest := append(k.watermarks, feed.Offset{Source: source, Before: upTo}).Latest(room.MaxSources)
		k.watermarks = append(k.firstWatermarks[:0], latest...)
	}
}

// Receive keeps a copy of a run, and shares it. The run has at most [trunk.MaxRun] bytes.
func (k *Keeper) Receive(run trunk.Run) Copy {
	if k.blocks.bytes > maxHeld {
		k.sort() // That drops the duplicates, and a long replay may have each packet four times.
	}
	if k.blocks.bytes > maxHeld {
		k.clear()
		k.overflowed = true
	}
	if k.overflowed {
		run.Records = slices.Clone(run.Records)
		return Copy{Run: run}
	}
	header, records, block := k.blocks.put(run.Records)
	*header = runHeader{
		source: run.Source, after: k.watermarks.Of(run.Source), arrived: run.Arrived, stream: run.Stream, speaker: run.Speaker,
		size: uint32(len(records)), slack: run.Slack, encoder: run.Encoder, saved: run.Saved, farReplay: run.Far && run.Replay,
	}
	run.Records, k.now = records, max(k.now, run.Arrived)
	return Copy{run, block}
}

// Overflowed reports whether the keeper has dropped its packets since it was last asked. No
// offset has moved meanwhile. The caller must subscribe anew, so that the relays send them again.
func (k *Keeper) Overflowed() bool {
	overflowed := k.overflowed
	k.overflowed = false
	return overflowed
}

func (k *Keeper) clear() {
	k.blocks, k.flows, k.watermarks = blocks{}, nil, nil
}

// sort puts each packet that has come in its flow. As in package align, that is cheaper for a part's packets at once.
func (k *Keeper) sort() { k.blocks.sort(k.sortRun) }

// warm asks for the memory that a Cut will use, which has left the cache since the last.
func (k *Keeper) warm() {
	const partPackets = 20 // as many as one flow usually has in a part
	prefetch.Slice(k.air.Revocations)
	for _, f := range k.flows {
		prefetch.Of(f)
	}
	for _, f := range k.flows {
		prefetch.Of(f.sender)
		prefetch.Slice(f.keys)
		prefetch.Slice(f.gone)
		if len(f.packets) > 0 {
			prefetch.Of(&f.packets[0])
			prefetch.Tail(f.packets, min(partPackets, len(f.packets)-f.settled+1), partPackets)
		}
	}
}

// sortRun sorts the packets of the run at an offset of a block.
func (k *Keeper) sortRun(b *Block, at int) {
	run, records := b.header(at), b.records(at)
	settledIn := open
	if run.saved {
		settledIn = inherited
	}
	var f *flow
	var whole trunk.Packet
	for record := 0; ; {
		size := whole.Read(records[record:])
		if size == 0 {
			return
		}
		if id := (Flow{Stream: run.stream, Layer: whole.Layer, Video: whole.Video}); f == nil || f.Flow != id {
			f = k.flow(id)
			k.introduce(f, run.speaker)
			f.sender.encoder = f.sender.encoder || run.encoder
		}
		f.add(&packet{
			seq: whole.Seq, time: whole.Time, latest: whole.Latest(), seen: k.now, block: b, run: uint16(at), record: uint16(record),
			settledIn: settledIn, savedIn: open, asked: k.recall.asked, slack: run.slack,
			key: whole.Key, marker: whole.Marker, padding: len(whole.Payload) == 0, mayBeFresh: whole.MayBeFresh,
			unproven: run.saved && (whole.Unbounded || whole.MayBeFresh) && !whole.Straggler,
		}, &whole, whole.Video && (whole.Straggler || run.farReplay), &k.blocks)
		record += size
	}
}

func (k *Keeper) find(id Flow) *flow {
	for _, f := range k.flows {
		if f.Flow == id {
			return f
		}
	}
	return nil
}

func (k *Keeper) flow(id Flow) *flow {
	f := k.find(id)
	if f == nil {
		f = &flow{Flow: id}
		k.flows = append(k.flows, f)
	}
	return f
}

// introduce gives a flow its speaker, and the estimator that it shares with their client's other flows since they joined.
// Another client or join may be on another device, whose clock says nothing of this one's.
func (k *Keeper) introduce(f *flow, speaker room.Speaker) {
	if f.sender != nil {
		return
	}
	f.sender = &sender{id: speaker}
	for _, other := range k.flows {
		sameClient := other.sender != nil && other.sender.id == speaker && f.Stream.SameClient(other.Stream)
		if sameClient && k.air.sameJoin(speaker, f.Stream, other.Stream) {
			f.sender = other.sender
		}
	}
}

// A Cut is a part that the mix has just composed.
type Cut struct {
	Part feed.Part
	Now  clock.Time
	// Passed is the time of capture before which no later part can mix anything.
	Passed clock.Time
	// Mixed is what the part has of the speakers, and Marks where the feed stands after it.
	Mixed, Marks []Receipt
	// Unfinished are the packets of audio of which it has only the beginning. They stay open for the next part.
	Unfinished []Receipt
	// Unshown are the speakers whose video the encoder of the part before could not show after all.
	Unshown []room.Speaker
	// Unheard says that it could not encode any audio.
	Unheard bool
	// Last says that the feed ends here, with no mix. Every packet is then settled, as far as MaxPartBytes and the air log allow.
	// Any others hold their offsets back, and the relays hand them in.
	Last bool
}

// A Result is what goes into a part beside the mix.
type Result struct {
	Chunks  []track.Chunk
	Offsets feed.Offsets
	Settled []byte // see feed.Head
	// Unverified counts the packets that had that verdict. They are in the Chunks if Quarantined is set, and otherwise are dropped.
	Unverified  int
	Quarantined bool

	marks     []Receipt
	beforeMix feed.Offsets // see settlement
}

// Cut settles all the packets that the part has mixed, and those that no later one can.
func (k *Keeper) Cut(c Cut) Result {
	k.now = c.Now
	k.warm()
	k.sort()
	part := numberOf(c.Part)
	for _, f := range k.flows {
		unshown := f.Video && f.sender != nil && slices.Contains(c.Unshown, f.sender.id)
		if unshown || !f.Video && c.Unheard {
			f.reopen(part - 1)
		}
	}
	var f *flow
	for _, r := range c.Mixed {
		if c.Unheard && slices.Contains(k.unfinished, r) {
			continue
		}
		if f == nil || f.Flow != r.Flow {
			f = k.flow(r.Flow)
		}
		frame := f.frameAt(r.Seq)
		for i := range frame {
			frame[i].mixed = frame[i].mixed || frame[i].settledIn == open
		}
	}
	k.unfinished = c.Unfinished
	s := settlement{Keeper: k, Cut: c, quarantines: !k.Policy.NoQuarantine}
	// Speech goes first, in case the part has no room for everything.
	for _, video := range [...]bool{false, true} {
		for _, f := range k.flows {
			if f.Video == video {
				s.settle(f)
			}
		}
	}
	k.advanceOffsets()
	result := Result{s.out.Finish(), k.offsets, k.describe(c.Marks), s.unverified, s.quarantines, c.Marks, s.beforeMix}

	if k.forgotten = max(k.forgotten, k.committed); k.blocks.bytes > spareBytes {
		k.forgotten = max(k.forgotten, feed.Part(max(0, part+1-recentParts)))
	}
	if c.Now > k.recall.keepsAllUntil || k.recall.keepsAllUntil.Sub(c.Now) > memory { // The clock may have been set back.
		k.air.forget(c.Passed.Add(-memory))
	}
	k.flows = slices.DeleteFunc(k.flows, func(f *flow) bool {
		idle := c.Now.Sub(f.seen).Abs() > memory
		f.forget(numberOf(k.forgotten), idle || f.Stream.Quarantined(), &k.blocks) // The quarantine gets no frames as context.
		return idle && len(f.packets) == 0
	})
	return result
}

func (k *Keeper) advanceOffsets() {
	next := slices.Clone(k.watermarks)
	for _, f := range k.flows {
		unsettled := f.unsettled()
		for i := range unsettled {
			if p := &unsettled[i]; p.settledIn == open {
				for j, from := 0, p.origin(); j < len(next); j++ {
					if next[j].Source == from.source {
						next[j].Before = min(next[j].Before, from.after)
					}
				}
			}
		}
	}
	for _, last := range k.offsets {
		if i := slices.IndexFunc(next, func(o feed.Offset) bool { return o.Source == last.Source }); i >= 0 {
			next[i].Before = max(next[i].Before, last.Before)
		} else {
			next = append(next, last)
		}
	}
	slices.SortFunc(next, func(a, b feed.Offset) int { return cmp.Compare(a.Source, b.Source) })
	k.offsets = next.Latest(room.MaxSources)
}

// Commit takes the word that the parts before a number are committed.
func (k *Keeper) Commit(next feed.Part) { k.committed = next }

// Resume makes the next part follow a head, whose last pending parts await their commit, and whose cursors give the marks.
// It reports whether the keeper has forgotten packets that it now needs. The caller must then subscribe anew.
func (k *Keeper) Resume(now clock.Time, head *feed.Head, pending int, marks []Receipt) (resubscribe bool) {
	ours := head.Next
	if head.Next-feed.Part(pending) > k.committed { // Parts that it has gained without our being told may not be the ones that we cut last.
		ours = k.committed
	}
	if resubscribe = ours < k.forgotten; resubscribe {
		k.clear()
		k.forgotten = 0
	}
	for _, f := range k.flows {
		f.rewind(numberOf(ours))
	}
	k.committed, k.offsets = head.Next-feed.Part(pending), head.Offsets
	k.inherit(now, head, marks)
	return resubscribe
}
