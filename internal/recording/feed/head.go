package feed

import (
	"fmt"
	"hash/crc32"
	"slices"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A PackID names one immutable pack: the Seq-th that one run of a mixer wrote.
type PackID struct {
	Writer uint64
	Seq    uint64
}

func (id PackID) String() string { return fmt.Sprintf("%x-%d", id.Writer, id.Seq) }

// A Ref points at saved bytes, and proves them. The zero Ref points at nothing.
type Ref struct {
	Pack   PackID
	Offset uint32
	Size   uint32
	CRC    uint32 // CRC-32C
	// Bundled says that the bytes are a part's [Bundle], and not its only track. See [Tracks].
	Bundled bool `json:",omitempty"`
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC that a Ref to data carries.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Proves reports whether data is what r points at.
func (r Ref) Proves(data []byte) bool { return len(data) == int(r.Size) && Checksum(data) == r.CRC }

// An Anchor ties media time to the room clock, from one segment on.
type Anchor struct {
	Segment uint64
	At      clock.Time // when the segment's first frame was captured
}

// A Head is a feed's last commit: everything before Next is saved and may be
// announced. It holds all that a successor needs to continue.
type Head struct {
	Policy
	Profile Profile
	Epoch   uint64 // of the only mixer that may commit
	Next    Part   // the first part that is not saved yet
	Ended   bool   // no part will follow; Next opens a segment, unless format 2 cut the feed short
	// EndedAt is when the mixer heard of the room's end, by the wall clocks if those were ahead. That may be long after its last part.
	// It is 0 until Ended, and before format 4.
	EndedAt clock.Time

	// Rehearsal says that the room has not gone live, so no part is due.
	Rehearsal bool

	// Anchors are in order, the first for segment 0. Another is added only after
	// an outage too long to fill.
	Anchors []Anchor

	Init   Ref   // the fMP4 initialization section, saved with the first part, or by a recovery that found it lost
	Recent []Ref // the last parts, ending with Next-1
	Index  []Ref // the index pages that lead to all the parts before Recent
	// Detours lead round the index pages that a recovery found lost.
	Detours []Detour
	// Gapped says that the last recovery found some of the parts lost.
	Gapped bool

	// Variants describe the renditions of a feed that has a [Ladder], best first, from its first part on. Every part has them all.
	// Any other feed has one rendition, of H.264 and FLAC at its profile's frame rate.
	Variants []Variant

	// Cursors says what was last mixed of each speaker. Only mixers read it.
	Cursors []byte
	// Messaged is the version of the last of the application's messages that is in a saved part, or 0.
	Messaged uint64
	// Overdraft is of the last part. Only mixers read it.
	Overdraft Overdraft
	// Offsets say how much of each source's packet log the saved parts have dealt with.
	Offsets Offsets
	// Settled says which of the packets past the offsets need no saving. Only mixers read it.
	Settled []byte
	// Bytes is the size of all the parts, with all their tracks. It is 0 if they are all from before format 6. See Size.
	Bytes uint64

	// Addenda are bundles of the speakers' media that came too late for any part. AirLog says who was on air when, which decides
	// what a further addendum may hold. Until the room has been retired, both are in the ledger beside the head.
	Addenda []Ref
	AirLog  Ref

	// Unknown holds the encoded fields of a later build, which this one passes on as they are.
	Unknown []byte
}

// An Overdraft says for each rung of a ladder by how many bytes a segment's first part has exceeded its share of the declared peak.
// The second part must make up for that, whoever encodes it. A part that ends its segment has none.
type Overdraft []uint32

// An Offset is a place in the packet log of one of a room's sources. Each packet
// before it is in a saved part, mixed or in its speaker's track, or is not to be saved.
type Offset struct {
	Source uint64     // the epoch of the relay's appointment
	Before clock.Time // a time of arrival, on that relay's clock
}

// Offsets has at most one Offset for each source, and one for its [LossOf].
type Offsets []Offset

// Of returns the offset of a source, which is 0 until some of its log is saved.
func (o Offsets) Of(source uint64) clock.Time {
	for _, offset := range o {
		if offset.Source == source {
			return offset.Before
		}
	}
	return 0
}

// AddAddenda lists those of some addenda that h lacks. It writes to no memory that h shares with its copies.
func (h *Head) AddAddenda(addenda ...Ref) {
	h.Addenda = slices.Clip(h.Addenda)
	for _, ref := range addenda {
		if !slices.Contains(h.Addenda, ref) {
			h.Addenda = append(h.Addenda, ref)
		}
	}
}

// End returns when the saved parts end on the room clock, or 0 if there are none.
func (h *Head) End() clock.Time {
	if h.Next == 0 {
		return 0
	}
	return h.CapturedAt(h.Next)
}

// Unaired reports whether the room has ended in its rehearsal, and so has no recording. Only a recovery makes such a head.
// It must not delete the room instead, since other stores, or late media from a relay, may yet show that the room went live.
func (h *Head) Unaired() bool { return h.Ended && h.Rehearsal && h.Next == 0 && len(h.Addenda) == 0 }

// BeforeFormat6 reports whether all of the feed's parts were saved by formats 1 to 5.
func (h *Head) BeforeFormat6() bool { return h.Bytes == 0 }

// Size returns Bytes, or an estimate for a feed of an older format, whose last parts stand for all.
func (h *Head) Size() uint64 {
	if h.Bytes != 0 {
		return h.Bytes
	}
	var size uint64
	for _, ref := range h.Recent {
		size += uint64(ref.Size) * uint64(h.Next) / uint64(len(h.Recent))
	}
	return size
}

// RetainedFrom returns the time from which an ended feed's retention counts.
func (h *Head) RetainedFrom() clock.Time { return max(h.End(), h.EndedAt) }

// CapturedAt returns the time on the room clock of a part's first frame. The
// head must have an anchor.
func (h *Head) CapturedAt(part Part) clock.Time {
	anchor := h.Anchors[0]
	for _, a := range slices.Backward(h.Anchors) {
		if a.Segment <= part.Segment() {
			anchor = a
			break
		}
	}
	return anchor.At.Add(h.Profile.Start(part) - h.Profile.Start(FirstPart(anchor.Segment)))
}
