package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// A head is rewritten twice a second, and the ledger pays for every byte, so it
// is binary. Each Ref is written as a step from the one before, which nearly
// always has the same writer and a nearby pack.
//
// After the fixed fields come tagged ones, each a number and its bytes. A new field takes a new number, and needs no new version.
const (
	untaggedHead = 1 // formats 1 to 5
	headVersion  = 2
	// policyHead is headVersion with a [Policy]. A build that skipped that would show a private
	// feed to all, or delete a recording early. It refuses a head of this version instead.
	policyHead = 3
)

// The tagged fields of a head.
const (
	fieldPartsPerSegment = iota + 1
	fieldEndedAt
	fieldOffsets
	fieldAddenda
	fieldAirLog
	fieldSettled
	fieldBytes
	fieldVariants
	fieldMessaged
	fieldPolicy
	fieldRehearsal
	fieldDetours
	fieldOverdraft
	fieldGapped
)

// bundledBit marks a Ref as Bundled, in its encoded size. No pack is that large.
const bundledBit = 1 << 27

// Encode returns the form in which the ledger keeps h.
func (h *Head) Encode() []byte {
	e := encoder{buf: make([]byte, 0, 128+12*(len(h.Recent)+len(h.Index))+len(h.Cursors))}
	if h.Policy == (Policy{}) {
		e.number(headVersion)
	} else {
		e.number(policyHead)
	}
	e.bytes([]byte(h.Profile))
	e.number(h.Epoch)
	e.number(uint64(h.Next))
	e.flag(h.Ended)
	e.number(uint64(len(h.Anchors)))
	for _, a := range h.Anchors {
		e.number(a.Segment)
		e.number(uint64(a.At))
	}
	e.ref(h.Init)
	e.refs(h.Index)
	e.refs(h.Recent)
	e.bytes(h.Cursors)
	e.bytes(h.encodeFields())
	return e.buf
}

func (h *Head) encodeFields() []byte {
	e := encoder{buf: make([]byte, 0, 48)}
	e.field(fieldPartsPerSegment, func(e *encoder) { e.number(PartsPerSegment) })
	if h.EndedAt != 0 {
		e.field(fieldEndedAt, func(e *encoder) { e.number(uint64(h.EndedAt)) })
	}
	if len(h.Offsets) > 0 {
		e.field(fieldOffsets, func(e *encoder) {
			for _, o := range h.Offsets {
				e.number(o.Source)
				e.number(uint64(o.Before))
			}
		})
	}
	if len(h.Addenda) > 0 {
		e.field(fieldAddenda, func(e *encoder) { e.refs(h.Addenda) })
	}
	if h.AirLog != (Ref{}) {
		e.field(fieldAirLog, func(e *encoder) { e.ref(h.AirLog) })
	}
	if len(h.Detours) > 0 {
		e.field(fieldDetours, func(e *encoder) {
			for _, d := range h.Detours {
				e.number(uint64(d.From))
				e.number(uint64(d.To))
				e.ref(d.Checkpoint)
			}
		})
	}
	if len(h.Settled) > 0 {
		e.field(fieldSettled, func(e *encoder) { e.bytes(h.Settled) })
	}
	if h.Bytes != 0 {
		e.field(fieldBytes, func(e *encoder) { e.number(h.Bytes) })
	}
	if len(h.Variants) > 0 {
		e.field(fieldVariants, func(e *encoder) {
			for _, v := range h.Variants {
				e.variant(v)
			}
		})
	}
	if h.Messaged != 0 {
		e.field(fieldMessaged, func(e *encoder) { e.number(h.Messaged) })
	}
	if h.Policy != (Policy{}) {
		e.field(fieldPolicy, func(e *encoder) {
			e.flag(h.Private)
			e.number(uint64(h.Retention / time.Second))
			if h.NoQuarantine {
				e.flag(true)
			}
		})
	}
	if h.Rehearsal {
		e.field(fieldRehearsal, func(e *encoder) { e.flag(true) })
	}
	if len(h.Overdraft) > 0 {
		e.field(fieldOverdraft, func(e *encoder) {
			for _, size := range h.Overdraft {
				e.number(uint64(size))
			}
		})
	}
	if h.Gapped {
		e.field(fieldGapped, func(e *encoder) { e.flag(true) })
	}
	return append(e.buf, h.Unknown...)
}

// DecodeHead is the inverse of Encode. The head shares memory with data.
func DecodeHead(data []byte) (Head, error) {
	d := decoder{buf: data}
	version := d.number()
	if version < untaggedHead || version > policyHead {
		return Head{}, errors.New("the head has an unknown version; upgrade this node")
	}
	h := Head{Profile: Profile(d.bytes()), Epoch: d.number(), Next: Part(d.number()), Ended: d.flag()}
	for range d.count() {
		h.Anchors = append(h.Anchors, Anchor{Segment: d.number(), At: clock.Time(d.number())})
	}
	h.Init, h.Index, h.Recent, h.Cursors = d.ref(), d.refs(), d.refs(), d.bytes()
	if version != untaggedHead {
		if err := h.decodeFields(decoder{buf: d.bytes()}); err != nil {
			return Head{}, err
		}
	} else if h.Ended && len(d.buf) > 0 {
		h.EndedAt = clock.Time(d.number())
	}
	if !d.done() || !h.wellFormed() || (version == policyHead) != (h.Policy != Policy{}) {
		return Head{}, errMalformedHead
	}
	return h, nil
}

var errMalformedHead = errors.New("the head is malformed")

// decodeFields reads the tagged fields that end a head.
func (h *Head) decodeFields(d decoder) error {
	for len(d.buf) > 0 {
		rest := d.buf
		tag, value := d.field()
		switch tag {
		case fieldPartsPerSegment:
			if n := value.number(); n != PartsPerSegment {
				return fmt.Errorf("the feed has %d parts to a segment, and this binary knows only %d; upgrade this node", n, PartsPerSegment)
			}
		case fieldPolicy:
			h.Policy = Policy{Private: value.flag(), Retention: time.Duration(uint32(value.number())) * time.Second}
			h.NoQuarantine = len(value.buf) > 0 && value.flag()
		case fieldMessaged:
			h.Messaged = value.number()
		case fieldRehearsal:
			h.Rehearsal = value.flag()
		case fieldGapped:
			h.Gapped = value.flag()
		case fieldEndedAt:
			h.EndedAt = clock.Time(value.number())
		case fieldOffsets:
			for len(value.buf) > 0 {
				h.Offsets = append(h.Offsets, Offset{Source: value.number(), Before: clock.Time(value.number())})
			}
		case fieldAddenda:
			h.Addenda = value.refs()
		case fieldAirLog:
			h.AirLog = value.ref()
		case fieldDetours:
			for len(value.buf) > 0 {
				h.Detours = append(h.Detours, Detour{Part(value.number()), Part(value.number()), value.ref()})
			}
		case fieldOverdraft:
			for len(value.buf) > 0 {
				h.Overdraft = append(h.Overdraft, uint32(value.number()))
			}
		case fieldSettled:
			h.Settled = value.bytes()
		case fieldBytes:
			h.Bytes = value.number()
		case fieldVariants:
			for len(value.buf) > 0 {
				h.Variants = append(h.Variants, value.variant())
			}
		default:
			h.Unknown = append(h.Unknown, rest[:len(rest)-len(d.buf)]...)
		}
		if d.short || value.short {
			return errMalformedHead
		}
	}
	return nil
}

// wellFormed checks what Locate and CapturedAt rely on.
func (h *Head) wellFormed() bool {
	recent := Part(len(h.Recent))
	wholePages := recent <= h.Next && (h.Next-recent)%pageParts == 0
	anchored := h.Next == 0 || len(h.Anchors) > 0
	return wholePages && len(h.Index) == bits.OnesCount64(h.pages()) && anchored
}

type encoder struct {
	buf  []byte
	last PackID
}

func (e *encoder) number(n uint64) { e.buf = binary.AppendUvarint(e.buf, n) }

func (e *encoder) flag(set bool) {
	if set {
		e.number(1)
	} else {
		e.number(0)
	}
}

func (e *encoder) bytes(b []byte) {
	e.number(uint64(len(b)))
	e.buf = append(e.buf, b...)
}

// field writes a tagged field. Its Refs depend on none outside it, so a reader can skip it.
func (e *encoder) field(tag uint64, write func(*encoder)) {
	var value encoder
	write(&value)
	e.number(tag)
	e.bytes(value.buf)
}

func (e *encoder) ref(r Ref) {
	if r.Bundled {
		r.Size |= bundledBit
	}
	e.number(r.Pack.Writer ^ e.last.Writer)
	e.number(r.Pack.Seq - e.last.Seq)
	e.number(uint64(r.Offset))
	e.number(uint64(r.Size))
	e.buf = binary.BigEndian.AppendUint32(e.buf, r.CRC)
	e.last = r.Pack
}

func (e *encoder) refs(refs []Ref) {
	e.number(uint64(len(refs)))
	for _, r := range refs {
		e.ref(r)
	}
}

func (e *encoder) variant(v Variant) {
	for _, n := range [...]int{v.Width, v.Height, v.FrameRate, v.Peak, v.Average} {
		e.number(uint64(n))
	}
	e.bytes([]byte(v.Codecs))
	e.ref(v.Init)
}

// A decoder that has run out of bytes yields zeros, and is never done.
type decoder struct {
	buf   []byte
	last  PackID
	short bool
}

func (d *decoder) done() bool { return !d.short && len(d.buf) == 0 }

func (d *decoder) fail() { d.buf, d.short = nil, true }

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.buf)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.buf = d.buf[size:]
	return n
}

func (d *decoder) flag() bool { return d.number() != 0 }

// count reads the length of a list, whose items take at least a byte each.
func (d *decoder) count() int {
	n := d.number()
	if n > uint64(len(d.buf)) {
		d.fail()
		return 0
	}
	return int(n)
}

func (d *decoder) bytes() []byte {
	n := d.count()
	if n == 0 {
		return nil
	}
	b := d.buf[:n:n]
	d.buf = d.buf[n:]
	return b
}

func (d *decoder) field() (tag uint64, value decoder) {
	return d.number(), decoder{buf: d.bytes()}
}

func (d *decoder) ref() Ref {
	d.last = PackID{Writer: d.last.Writer ^ d.number(), Seq: d.last.Seq + d.number()}
	r := Ref{Pack: d.last, Offset: uint32(d.number()), Size: uint32(d.number())}
	r.Bundled, r.Size = r.Size&bundledBit != 0, r.Size&^bundledBit
	if len(d.buf) < 4 {
		d.fail()
		return Ref{}
	}
	r.CRC, d.buf = binary.BigEndian.Uint32(d.buf), d.buf[4:]
	return r
}

func (d *decoder) variant() (v Variant) {
	for _, n := range [...]*int{&v.Width, &v.Height, &v.FrameRate, &v.Peak, &v.Average} {
		*n = int(d.number())
	}
	v.Codecs, v.Init = string(d.bytes()), d.ref()
	return v
}

func (d *decoder) refs() []Ref {
	n := d.count()
	if n == 0 {
		return nil
	}
	refs := make([]Ref, n)
	for i := range refs {
		refs[i] = d.ref()
	}
	return refs
}

// Varints returns the numbers that lie end to end in data, and reports whether it holds nothing else.
func Varints(data []byte) (numbers []uint64, ok bool) {
	d := decoder{buf: data}
	for len(d.buf) > 0 {
		numbers = append(numbers, d.number())
	}
	return numbers, d.done()
}
