package leftover

import (
	"math"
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

// These stand for the number of a part in which a packet was settled or saved.
const (
	open      = math.MaxInt64 // in none yet
	inherited = -1            // in one that will not be cut again
)

type packet struct {
	trunk.Packet
	origin
	settledIn, savedIn int64
	seen               clock.Time // by when we had it
	asked              uint32     // how many questions the keeper had asked by then; see [Question]
	mixed              bool
	// overtaken says that it is video from a far relay's replay, or a straggler. The flow may
	// have forgotten what the unsaved frames among those need to decode. It takes that in again.
	overtaken bool
	// unproven says that it was refused only for want of a slack, which another relay's copy lacks. Its original may yet come.
	// Or it had no bounds, and its relay may send it again as a straggler. One that an offset has passed may have been refused too.
	unproven bool
}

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

	gone      []seqRange // settled, and forgotten
	inherited seqRange   // settled by another mixer, as is the rest of the frame that the last one opens
}

func (f *flow) search(seq int64) (int, bool) {
	i := len(f.packets)
	if i > 0 && f.packets[i-1].Seq >= seq {
		i = sort.Search(i, func(i int) bool { return f.packets[i].Seq >= seq })
	}
	return i, i < len(f.packets) && f.packets[i].Seq == seq
}

// add keeps p unless it is a duplicate. One that brings the slack which the first lacked still counts as evidence.
func (f *flow) add(p packet, from *blocks) {
	i, found := f.search(p.Seq)
	if f.seen = p.seen; p.overtaken {
		f.overtakenAt = p.seen
	}
	if found {
		held := &f.packets[i]
		dates := p.Straggler && held.Unbounded && (held.unproven || held.settledIn == open && !held.mixed)
		if !dates && (held.Slack != 0 || p.Slack.Earliest(&p.Packet) == 0) {
			return
		}
		if !dates && !held.unproven {
			held.Slack = p.Slack.Plus(held.Capture.Sub(p.Capture))
			return
		}
		from.release(held.block)
		p.block.users++
		*held, f.settled = p, min(f.settled, i)
		return
	}
	if slices.ContainsFunc(f.gone, func(r seqRange) bool { return r.has(p.Seq) }) {
		if p.settledIn = inherited; !p.overtaken {
			return
		}
	}
	f.sender.estimator.Observe(p.Codec().Kind(), p.Bounds)
	if p.Key {
		at, _ := slices.BinarySearch(f.keys, p.Seq)
		f.keys = slices.Insert(f.keys, at, p.Seq)
	}
	if p.Key && f.Layer != trunk.OnlyLayer {
		size := rtc.FrameSize(p.Codec(), p.Payload)
		f.area = size.X * size.Y
	}
	if f.inherited.has(p.Seq) || i > 0 && f.continuesInherited(&f.packets[i-1], &p) {
		p.settledIn = inherited
	}
	p.block.users++
	f.packets, f.settled = slices.Insert(f.packets, i, p), min(f.settled, i)
}

// continuesInherited reports whether p follows a packet of the last frame that another mixer mixed, and is of that frame too.
func (f *flow) continuesInherited(before, p *packet) bool {
	if !f.Video || before.settledIn != inherited || f.inherited == (seqRange{}) {
		return false
	}
	last, found := f.search(f.inherited.end - 1)
	return found && f.packets[last].Time == p.Time
}

// frameAt returns what has come of the frame that a packet opens.
func (f *flow) frameAt(seq int64) []packet {
	first, found := f.search(seq)
	if !found {
		return nil
	}
	end := first + 1
	for ; f.Video && end < min(len(f.packets), first+maxFrame) && !f.packets[end-1].Marker; end++ {
		if p := &f.packets[end]; p.Time != f.packets[first].Time && len(p.Payload) > 0 {
			break
		}
	}
	return f.packets[first:end]
}

// chain returns the index of the last keyframe's first packet up to packet i, and whether none is missing
// from there on. If no keyframe is held, it returns i.
func (f *flow) chain(i int) (key int, intact bool) {
	after, _ := slices.BinarySearch(f.keys, f.packets[i].Seq+1)
	if after == 0 {
		return i, false
	}
	key, _ = f.search(f.keys[after-1])
	for first := max(0, key-maxPreamble); key > first && f.packets[key-1].Time == f.packets[key].Time; {
		key--
	}
	return key, f.packets[i].Seq-f.packets[key].Seq == int64(i-key)
}

// Len and At make a flow a [track.Sequence].
func (f *flow) Len() int               { return len(f.packets) }
func (f *flow) At(i int) *trunk.Packet { return &f.packets[i].Packet }

// bounds returns the bounds that its relay put on packet i. Their upper one is never too early.
func (f *flow) bounds(i int) capture.Bounds {
	return track.Bounds(f, i, f.packets[i].seen.Sub(f.packets[i].Capture))
}

// place returns the best bounds on packet i, by all that has come from its speaker. They are those that the mix would use.
func (f *flow) place(i int) (capture.Bounds, room.Evidence) {
	return track.Place(f.At(i), f.bounds(i), f.At(f.Len()-1), &f.sender.estimator)
}

// unsettled returns the packets from the first that is open.
func (f *flow) unsettled() []packet {
	for f.settled < len(f.packets) && f.packets[f.settled].settledIn != open {
		f.settled++
	}
	return f.packets[f.settled:]
}

// reopen has the packets that were settled in a part, or later, settled anew.
func (f *flow) reopen(part int64) {
	for i := range f.packets {
		if p := &f.packets[i]; p.settledIn >= part {
			p.settledIn, p.mixed, p.unproven, f.settled = open, false, false, min(f.settled, i)
		}
	}
}

// rewind undoes what the parts from a number on did.
func (f *flow) rewind(part int64) {
	f.reopen(part)
	for i := range f.packets {
		if p := &f.packets[i]; p.savedIn >= part {
			p.savedIn = open
		}
	}
}

// beforeGap returns the index of the packet before the first gap, up to packet i, that may still be filled. With none it returns i.
func (f *flow) beforeGap(i int) int {
	if f.packets[i].Seq-f.packets[0].Seq == int64(i) {
		return i
	}
	for j := range i {
		if next := &f.packets[j+1]; next.Seq != f.packets[j].Seq+1 && f.seen.Sub(next.seen).Abs() <= maxRepair {
			return j
		}
	}
	return i
}

// forget drops the first packets, if they were settled before a part. Unless the flow
// is idle, it keeps those that a later frame may need, which are those from a keyframe on.
func (f *flow) forget(part int64, idle bool, from *blocks) {
	fromLastKeyframe := f.Video && !idle && len(f.keys) == 1 && f.packets[0].Key
	if fromLastKeyframe && f.seen.Sub(f.packets[0].seen).Abs() <= maxContext {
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
		if key, _ := f.chain(f.beforeGap(min(n, len(f.packets)-1))); f.seen.Sub(f.packets[key].seen).Abs() <= maxContext {
			n = key
		}
	}
	for i := range f.packets[:n] {
		p := &f.packets[i]
		switch last := len(f.gone) - 1; {
		case p.unproven: // Its original is no duplicate.
		case last >= 0 && f.gone[last].end == p.Seq:
			f.gone[last].end++
		default:
			f.gone = append(f.gone[max(0, len(f.gone)+1-maxRanges):], seqRange{p.Seq, p.Seq + 1})
		}
		if from.release(p.block); p.Key {
			f.keys = f.keys[1:]
		}
	}
	f.packets, f.settled = slices.Delete(f.packets, 0, n), max(0, f.settled-n)
}
