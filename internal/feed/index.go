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

// fieldSampleTables is a tagged field after a page's links. It holds the media.SampleTable of each part's mix.
const fieldSampleTables = iota + 1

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

// sampleTable reads the tagged fields that end a page, and returns the sample table of one of its parts, or nil.
func (d *decoder) sampleTable(part Part) (table []byte) {
	for len(d.buf) > 0 {
		if tag, tables := d.field(); tag == fieldSampleTables {
			for range part%pageParts + 1 {
				table = tables.bytes()
			}
		}
	}
	return table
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
	ref, _, err := LocateSamples(h, part, read)
	return ref, err
}

// LocateSamples is Locate, and also returns the part's sample table if its page has that.
func LocateSamples(h *Head, part Part, read func(Ref) ([]byte, error)) (Ref, []byte, error) {
	if part >= h.Next {
		return Ref{}, nil, ErrNotSaved
	}
	if first := h.Next - Part(len(h.Recent)); part >= first {
		return h.Recent[part-first], nil, nil
	}
	want := uint64(part)/pageParts + 1
	for n, links := h.pages(), h.Index; ; n-- {
		for n-lowBit(n) >= want {
			n, links = n-lowBit(n), links[:len(links)-1]
		}
		page, err := read(links[len(links)-1])
		if err != nil {
			return Ref{}, nil, fmt.Errorf("read index page %d: %w", n, err)
		}
		d := decoder{buf: page}
		parts := d.refs()
		links = d.refs()
		table := d.sampleTable(part)
		if !d.done() || len(parts) != pageParts || len(links) != bits.TrailingZeros64(n) {
			return Ref{}, nil, fmt.Errorf("index page %d is malformed", n)
		}
		if n == want {
			return parts[part%pageParts], table, nil
		}
	}
}
