package recovery

import (
	"context"
	"errors"
	"slices"

	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// These steps keep a lost initialization section from taking a whole recording with it. Any entry with the same size and checksum
// will do: a spare, or the section of another feed that is encoded alike.

// keptSections is how many copies of each section are remembered, in case some cannot be read.
const keptSections = 8

// A sectionID stands for the bytes of an initialization section.
type sectionID struct{ size, crc uint32 }

func sectionAt(ref feed.Ref) sectionID { return sectionID{ref.Size, ref.CRC} }

// noteSection is called with the inventory locked.
func (inv *inventory) noteSection(ref feed.Ref) {
	if id := sectionAt(ref); len(inv.sections[id]) < keptSections {
		inv.sections[id] = append(inv.sections[id], ref)
	}
}

// sectionsOf returns where a head keeps the Ref of each of its initialization sections. It first gives the head its own variants.
func sectionsOf(h *feed.Head) []*feed.Ref {
	refs := []*feed.Ref{&h.Init}
	h.Variants = slices.Clone(h.Variants)
	for i := range h.Variants {
		refs = append(refs, &h.Variants[i].Init)
	}
	return refs
}

// findSections finds the bytes of those of a recording's initialization sections that cannot be read where its head points.
func (inv *inventory) findSections(ctx context.Context, r *recording) error {
	read := inv.cachedReader(ctx)
	for _, ref := range sectionsOf(&r.head) {
		if ref.Size == 0 || r.erased {
			continue
		}
		section, err := read(*ref)
		lost := errors.Is(err, errUnreadable)
		for copies := inv.sections[sectionAt(*ref)]; errors.Is(err, errUnreadable) && len(copies) > 0; copies = copies[1:] {
			section, err = read(copies[0])
		}
		switch {
		case errors.Is(err, errUnreadable):
			r.unplayable = true
		case err != nil:
			return err
		case lost && r.sections == nil:
			r.sections = map[feed.Ref][]byte{*ref: section}
		case lost:
			r.sections[*ref] = section
		}
	}
	return nil
}

// saveSections gives each recording its own copy of the sections that it had lost, which no other room's deletion takes away.
func saveSections(ctx context.Context, recordings []*recording, save catalog.Saver) error {
	return saveEach(ctx, recordings, save, func(r *recording) bool { return r.sections != nil }, func(r *recording, b *pack.Builder) {
		saved := map[feed.Ref]feed.Ref{}
		for _, ref := range sectionsOf(&r.head) {
			if section := r.sections[*ref]; section != nil {
				if _, done := saved[*ref]; !done {
					saved[*ref] = b.Add(pack.Label{Room: r.room, Kind: pack.Init}, section)
				}
				*ref = saved[*ref]
			}
		}
	})
}
