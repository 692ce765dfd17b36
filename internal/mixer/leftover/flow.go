package leftover

import (
	"slices"
	"sort"
	"time"

	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// maxContext is for how long a flow keeps the settled packets that lead from its last keyframe.
	// Without them a frame is still saved, but it does not decode.
	maxContext = memory / 2
	// maxRepair is for how long after the next packet a missing one may still come. Its frame needs the context before it.
	maxRepair = 5 * time.Second
	// A keyframe may open with up to maxPreamble packets, such as a delimiter, before the one that marks it. No frame has over maxFrame.
	maxPreamble, maxFrame = 4, 1024
	// maxRanges bounds what a flow remembers of the packets that it has forgotten. One that comes again after that is saved twice.
	maxRanges = 64
)

// A sender is what the flows of one speaker share, from one join to the next.
type sender struct {
	id        room.Speaker
	estimator capture.Estimator
	encoder   bool // see trunk.Run
}

// A seqRange is the sequence numbers from first up to end.
type seqRange struct{ first, end int64 }

func (r seqRange) has(seq int64) bool { return r.first <= seq && seq < r.end }

// A flow holds the packets of a stream's audio, or of one layer of its video, in the order of their numbers.
type flow struct {
	Flow
	sender  *sender // nil until a packet comes
	packets []packet
	// settled is how many of the first packets are known to be settled. Most are, and have long left the cache.
	settled     int
	keys        []int64    // the numbers of those that mark a keyframe, in order
	seen        clock.Time // when the last one came
	overtakenAt clock.Time // when the last overtaken one came
	area        int        // of its last keyframe, in pixels, if it is a simulcast layer

	gone       []seqRange // settled, and forgotten
	goneBefore int64      // no range of gone ends later
	inherited  seqRange   // settled by another mixer, as is the rest of the frame that the last one opens
}

func (f *flow) search(seq int64) (int, bool) {
	i := len(f.packets)
	if i == 0 || f.packets[i-1].seq < seq {
		return i, false
	}
	// Unless a later packet is missing, its number says where it is.
	if back := f.packets[i-1].seq - seq; uint64(back) < uint64(i) && f.packets[i-1-int(back)].seq == seq {
		return i - 1 - int(back), true
	}
	i = sort.Search(i, func(i int) bool { return f.packets[i].seq >= seq })
	return i, i < len(f.packets) && f.packets[i].seq == seq
}

// add keeps the entry p of a packet that has come, unless that is a duplicate.
//
// overtaken says that it is video from a far relay's replay, or a straggler. The flow may have forgotten what the
// unsaved frames among those need to decode. It takes that in again.
func (f *flow) add(p *packet, whole *trunk.Packet, overtaken bool, from *blocks) {
	i, found := f.search(p.seq)
	if f.seen = p.seen; overtaken {
		f.overtakenAt = p.seen
	}
	if found {
		f.addDuplicate(i, p, whole, from)
		return
	}
	if p.seq < f.goneBefore && slices.ContainsFunc(f.gone, func(r seqRange) bool { return r.has(p.seq) }) {
		if p.settledIn = inherited; !overtaken {
			return
		}
	}
	f.sender.estimator.Observe(whole.Codec().Kind(), whole.Bounds)
	if p.key {
		at, _ := slices.BinarySearch(f.keys, p.seq)
		f.keys = slices.Insert(f.keys, at, p.seq)
	}
	if p.key && f.Layer != trunk.OnlyLayer {
		size := rtc.FrameSize(whole.Codec(), whole.Payload)
		f.area = size.X * size.Y
	}
	if f.inherited.has(p.seq) || i > 0 && f.continuesInherited(&f.packets[i-1], p) {
		p.settledIn = inherited
	}
	p.block.users++
	if f.packets, f.settled = append(f.packets, *p), min(f.settled, i); i < len(f.packets)-1 {
		copy(f.packets[i+1:], f.packets[i:])
		f.packets[i] = *p
	}
}

// addDuplicate takes another copy of packet i. One that brings the slack which the first lacked still counts as evidence.
func (f *flow) addDuplicate(i int, p *packet, whole *trunk.Packet, from *blocks) {
	held := &f.packets[i]
	dates := whole.Straggler && (f.At(i).Unbounded || held.mayBeFresh) && (held.unproven || held.settledIn == open && !held.mixed)
	if !dates && (held.slack != 0 || p.slack.Earliest(whole) == 0) {
		return
	}
	if !dates && !held.unproven {
		held.slack = p.slack.Plus(f.At(i).Capture.Sub(whole.Capture))
		return
	}
	from.release(held.block)
	p.block.users++
	*held, f.settled = *p, min(f.settled, i)
}

// continuesInherited reports whether p follows a packet of the last frame that another mixer mixed, and is of that frame too.
func (f *flow) continuesInherited(before, p *packet) bool {
	if !f.Video || before.settledIn != inherited || f.inherited == (seqRange{}) {
		return false
	}
	last, found := f.search(f.inherited.end - 1)
	return found && f.packets[last].time == p.time
}

// frameAt returns what has come of the frame that a packet opens.
func (f *flow) frameAt(seq int64) []packet {
	first, found := f.search(seq)
	if !found {
		return nil
	}
	end := first + 1
	for ; f.Video && end < min(len(f.packets), first+maxFrame) && !f.packets[end-1].marker; end++ {
		if p := &f.packets[end]; p.time != f.packets[first].time && !p.padding {
			break
		}
	}
	return f.packets[first:end]
}

// chain returns the index of the last keyframe's first packet up to packet i, and whether none is missing
// from there on. If no keyframe is held, it returns i.
func (f *flow) chain(i int) (key int, intact bool) {
	after, _ := slices.BinarySearch(f.keys, f.packets[i].seq+1)
	if after == 0 {
		return i, false
	}
	key, _ = f.search(f.keys[after-1])
	for first := max(0, key-maxPreamble); key > first && f.packets[key-1].time == f.packets[key].time; {
		key--
	}
	return key, f.packets[i].seq-f.packets[key].seq == int64(i-key)
}

// Len and At make a flow a [track.sequence].
func (f *flow) Len() int               { return len(f.packets) }
func (f *flow) At(i int) *trunk.Packet { return f.packets[i].read() }

// bounds returns the bounds that its relay put on packet i. Their upper one is never too early.
func (f *flow) bounds(i int) capture.Bounds {
	p := f.At(i)
	if !p.MayBeFresh {
		return p.Bounds
	}
	return track.Bounds(f, i, f.packets[i].seen.Sub(p.Capture))
}

// latest returns the upper one of those bounds.
func (f *flow) latest(i int) clock.Time {
	if p := &f.packets[i]; !p.mayBeFresh {
		return p.latest
	}
	return f.bounds(i).Latest()
}

// place returns the best bounds on packet i, by all that has come from its speaker. They are those that the mix would use.
func (f *flow) place(i int) (capture.Bounds, room.Evidence) {
	return track.Place(f.At(i), f.bounds(i), f.At(f.Len()-1), &f.sender.estimator)
}

// awaitsReport reports whether only its sender's next report can place packet i. Either its timestamps may have stood still,
// or it came on a new connection, where nothing has yet told how long it was on its way.
func (f *flow) awaitsReport(i int) bool {
	p, newest := f.At(i), f.At(f.Len()-1)
	if p.MayBeFresh {
		return track.Decider(f, i) == nil
	}
	return p.Unbounded && !p.Straggler && !f.packets[i].mixed && newest.Unbounded && newest.Sender == 0
}

// unsettled returns the packets from the first that is open.
func (f *flow) unsettled() []packet {
	for f.settled < len(f.packets) && f.packets[f.settled].settledIn != open {
		f.settled++
	}
	return f.packets[f.settled:]
}

// reopen has the packets that were settled in a part, or later, settled anew.
func (f *flow) reopen(part partNumber) {
	for i := range f.packets {
		if p := &f.packets[i]; p.settledIn >= part {
			p.settledIn, p.mixed, p.unproven, f.settled = open, false, false, min(f.settled, i)
		}
	}
}

// rewind undoes what the parts from a number on did.
func (f *flow) rewind(part partNumber) {
	f.reopen(part)
	for i := range f.packets {
		if p := &f.packets[i]; p.savedIn >= part {
			p.savedIn = open
		}
	}
}

// beforeGap returns the index of the packet before the first gap, up to packet i, that may still be filled. With none it returns i.
func (f *flow) beforeGap(i int) int {
	if f.packets[i].seq-f.packets[0].seq == int64(i) {
		return i
	}
	for j := range i {
		if next := &f.packets[j+1]; next.seq != f.packets[j].seq+1 && f.seen.Sub(next.seen).Abs() <= maxRepair {
			return j
		}
	}
	return i
}

// settledToSecondKeyframe reports whether the last packet before the flow's second keyframe was settled before a part.
// That spares forget a look at all those before it, which have left the cache.
func (f *flow) settledToSecondKeyframe(part partNumber) bool {
	if len(f.keys) < 2 {
		return false
	}
	second, _ := f.search(f.keys[1])
	return f.packets[second-1].settledIn < part
}

// forget drops the first packets, if they were settled before a part. Unless the flow
// is idle, it keeps those that a later frame may need, which are those from a keyframe on.
func (f *flow) forget(part partNumber, idle bool, from *blocks) {
	needsFirstKeyframe := f.Video && !idle && len(f.keys) > 0 && f.packets[0].key && !f.settledToSecondKeyframe(part)
	if needsFirstKeyframe && f.seen.Sub(f.packets[0].seen).Abs() <= maxContext {
		return
	}
	if !idle && f.overtakenAt != 0 && f.seen.Sub(f.overtakenAt).Abs() <= 2*maxRepair {
		return // The replay is paced, and may not be over.
	}
	n := 0
	for n < len(f.packets) && f.packets[n].settledIn < part && (f.packets[n].savedIn < part || f.packets[n].savedIn == open) {
		n++
	}
	if f.Video && !idle && n > 0 {
		// If the context of a gap is too old to keep, that of the frames after the gap may not be.
		next := min(n, len(f.packets)-1)
		for _, i := range [...]int{f.beforeGap(next), next} {
			if key, _ := f.chain(i); f.seen.Sub(f.packets[key].seen).Abs() <= maxContext {
				n = key
				break
			}
		}
	}
	for i := range f.packets[:n] {
		p := &f.packets[i]
		switch last := len(f.gone) - 1; {
		case p.unproven: // Its original is no duplicate.
		case last >= 0 && f.gone[last].end == p.seq:
			f.gone[last].end++
		default:
			f.gone = append(f.gone[max(0, len(f.gone)+1-maxRanges):], seqRange{p.seq, p.seq + 1})
		}
		f.goneBefore = max(f.goneBefore, p.seq+1)
		if from.release(p.block); p.key {
			f.keys = f.keys[1:]
		}
	}
	f.packets, f.settled = slices.Delete(f.packets, 0, n), max(0, f.settled-n)
}
