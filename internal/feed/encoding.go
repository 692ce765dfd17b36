package feed

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"kiteline.dev/kiteline/internal/clock"
)

// A head is rewritten twice a second, and the ledger pays for every byte, so it
// is binary. Each Ref is written as a step from the one before, which nearly
// always has the same writer and a nearby pack.
const headVersion = 1

// Encode returns the form in which the ledger keeps h.
func (h *Head) Encode() []byte {
	e := encoder{buf: make([]byte, 0, 96+12*(len(h.Recent)+len(h.Index))+len(h.Cursors))}
	e.number(headVersion)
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
	if h.EndedAt != 0 {
		e.number(uint64(h.EndedAt))
	}
	return e.buf
}

// DecodeHead is the inverse of Encode. The head shares memory with data.
func DecodeHead(data []byte) (Head, error) {
	d := decoder{buf: data}
	if d.number() != headVersion {
		return Head{}, errors.New("the head has an unknown version; upgrade this node")
	}
	h := Head{Profile: Profile(d.bytes()), Epoch: d.number(), Next: Part(d.number()), Ended: d.flag()}
	for range d.count() {
		h.Anchors = append(h.Anchors, Anchor{Segment: d.number(), At: clock.Time(d.number())})
	}
	h.Init, h.Index, h.Recent, h.Cursors = d.ref(), d.refs(), d.refs(), d.bytes()
	if h.Ended && len(d.buf) > 0 {
		h.EndedAt = clock.Time(d.number())
	}
	if !d.done() || !h.wellFormed() {
		return Head{}, errors.New("the head is malformed")
	}
	return h, nil
}

// wellFormed checks what Locate and CapturedAt rely on.
func (h *Head) wellFormed() bool {
	recent := Part(len(h.Recent))
	return recent <= h.Next && (h.Next-recent)%pageParts == 0 &&
		len(h.Index) == bits.OnesCount64(h.pages()) &&
		(h.Next == 0 || len(h.Anchors) > 0)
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

func (e *encoder) ref(r Ref) {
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

func (d *decoder) ref() Ref {
	d.last = PackID{Writer: d.last.Writer ^ d.number(), Seq: d.last.Seq + d.number()}
	r := Ref{Pack: d.last, Offset: uint32(d.number()), Size: uint32(d.number())}
	if len(d.buf) < 4 {
		d.fail()
		return Ref{}
	}
	r.CRC, d.buf = binary.BigEndian.Uint32(d.buf), d.buf[4:]
	return r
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
