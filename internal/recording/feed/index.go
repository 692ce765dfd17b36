package feed

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// A head must stay small however long its room lives, so its older Refs are
// folded into pages, which are saved in packs like the parts themselves.
//
// Pages are numbered from 1 and linked like a binary counter. Page n leads to
// the last lowBit(n) pages up to itself, and a head with n pages links to one
// page for each set bit of n. So a new page is made from the head alone, which
// spares a successor any read, and a part of a day-long feed is at most 15
// reads away.
const (
	pageParts = 8
	// keptParts stay in the head after a fold. They cover the 4 s that a viewer
	// may be behind, so that serving a live feed reads no page.
	keptParts = 8
)

// ErrNotSaved says that a head does not reach as far as a part.
var ErrNotSaved = errors.New("that part is not saved")

func lowBit(n uint64) uint64 { return n & -n }

// pages returns how many pages have been folded out of h.
func (h *Head) pages() uint64 { return (uint64(h.Next) - uint64(len(h.Recent))) / pageParts }

// linksKept returns how many of h's links stay in it at the next fold. The
// others move into the new page.
func (h *Head) linksKept() int { return len(h.Index) - bits.TrailingZeros64(h.pages()+1) }

// NextPage returns the page that h should fold next, or nil if h is small enough.
// Adding parts to h does not change that page.
func (h *Head) NextPage() []byte {
	if len(h.Recent) < pageParts+keptParts {
		return nil
	}
	var e encoder
	e.refs(h.Recent[:pageParts])
	e.refs(h.Index[h.linksKept():])
	return e.buf
}

// The tagged fields after a page's links. With them, a recording's MP4 is indexed without reading any of its parts.
const (
	fieldSampleTables = iota + 1 // the media.SampleTable of each part's mix
	fieldMixes                   // the MixPlace of each part
)

// A MixPlace says where a bundled part's mix is, in whichever pack the part is saved. It is zero if that is not known.
type MixPlace struct {
	Before    uint32 // how many bytes before the part's table it begins
	Size, CRC uint32
}

// MixPlace returns the place of the first track, which in a part is its mix.
func (b Bundle) MixPlace() (p MixPlace) {
	for _, t := range slices.Backward(b) {
		p = MixPlace{p.Before + t.Ref.Size, t.Ref.Size, t.Ref.CRC}
	}
	return p
}

// WithMixes adds the places of its parts' mixes to what NextPage returned, if any of those parts is bundled.
func (h *Head) WithMixes(page []byte, placeOf func(Part) MixPlace) []byte {
	if !slices.ContainsFunc(h.Recent[:pageParts], func(r Ref) bool { return r.Bundled }) {
		return page
	}
	e := encoder{buf: page}
	e.field(fieldMixes, func(e *encoder) {
		for i := range Part(pageParts) {
			p := placeOf(h.Next - Part(len(h.Recent)) + i)
			for _, n := range [...]uint32{p.Before, p.Size, p.CRC} {
				e.number(uint64(n))
			}
		}
	})
	return e.buf
}

// WithSampleTables adds its parts' sample tables to what NextPage returned. tableOf returns nil for one that is not known.
func (h *Head) WithSampleTables(page []byte, tableOf func(Part) []byte) []byte {
	e := encoder{buf: page}
	e.field(fieldSampleTables, func(e *encoder) {
		for i := range Part(pageParts) {
			e.bytes(tableOf(h.Next - Part(len(h.Recent)) + i))
		}
	})
	return e.buf
}

// pageFields reads the tagged fields that end a page, and returns what they say of one of its parts.
func (d *decoder) pageFields(part Part) (table []byte, mix MixPlace) {
	for len(d.buf) > 0 {
		tag, value := d.field()
		for range part%pageParts + 1 {
			switch tag {
			case fieldSampleTables:
				table = value.bytes()
			case fieldMixes:
				mix = MixPlace{uint32(value.number()), uint32(value.number()), uint32(value.number())}
			}
		}
	}
	return table, mix
}

// Fold replaces what NextPage returned by a Ref to it. It writes to no memory
// that h shares with its copies.
func (h *Head) Fold(page Ref) {
	h.Index = append(slices.Clip(h.Index[:h.linksKept()]), page)
	h.Recent = h.Recent[pageParts:]
}

// Locate returns where a part is. For one that is older than h.Recent it calls
// read for a few pages, which never change and are worth caching.
func Locate(h *Head, part Part, read func(Ref) ([]byte, error)) (Ref, error) {
	e, err := locate(h, part, read)
	return e.ref, err
}

// LocateSamples is [LocateMix], and also returns the mix's sample table if the part's page has that.
func LocateSamples(h *Head, part Part, read func(Ref) ([]byte, error)) (Ref, []byte, error) {
	e, err := locate(h, part, read)
	if err != nil {
		return Ref{}, nil, err
	}
	if e.ref.Bundled && e.mix.Size > 0 && e.mix.Before <= e.ref.Offset {
		return Ref{Pack: e.ref.Pack, Offset: e.ref.Offset - e.mix.Before, Size: e.mix.Size, CRC: e.mix.CRC}, e.samples, nil
	}
	mix, err := Mix(e.ref, read)
	return mix, e.samples, err
}

// An indexEntry is all that the index has of a part.
type indexEntry struct {
	ref     Ref
	samples []byte
	mix     MixPlace
}

// A Detour says that the parts from From up to To are located through an earlier head of their feed, which is saved in a pack.
type Detour struct {
	From, To   Part
	Checkpoint Ref
}

// Locate is [Locate] through d.
func (d Detour) Locate(part Part, read func(Ref) ([]byte, error)) (Ref, error) {
	e, err := d.locate(part, read)
	return e.ref, err
}

func (d Detour) locate(part Part, read func(Ref) ([]byte, error)) (indexEntry, error) {
	data, err := read(d.Checkpoint)
	if err != nil {
		return indexEntry{}, fmt.Errorf("read a checkpoint: %w", err)
	}
	earlier, err := DecodeHead(data)
	if err != nil {
		return indexEntry{}, err
	}
	return locate(&earlier, part, read)
}

func locate(h *Head, part Part, read func(Ref) ([]byte, error)) (indexEntry, error) {
	if part >= h.Next {
		return indexEntry{}, ErrNotSaved
	}
	if first := h.Next - Part(len(h.Recent)); part >= first {
		return indexEntry{ref: h.Recent[part-first]}, nil
	}
	for _, d := range h.Detours {
		if d.From <= part && part < d.To {
			return d.locate(part, read)
		}
	}
	want := uint64(part)/pageParts + 1
	for n, links := h.pages(), h.Index; ; n-- {
		for n-lowBit(n) >= want {
			n, links = n-lowBit(n), links[:len(links)-1]
		}
		page, err := read(links[len(links)-1])
		if err != nil {
			return indexEntry{}, fmt.Errorf("read index page %d: %w", n, err)
		}
		d := decoder{buf: page}
		parts := d.refs()
		links = d.refs()
		table, mix := d.pageFields(part)
		if !d.done() || len(parts) != pageParts || len(links) != bits.TrailingZeros64(n) {
			return indexEntry{}, fmt.Errorf("index page %d is malformed", n)
		}
		if n == want {
			return indexEntry{parts[part%pageParts], table, mix}, nil
		}
	}
}
