package feed

import (
	"errors"
	"fmt"
)

// A TrackKind says what one track of a part holds. Readers pass over kinds that they do not know.
type TrackKind uint8

// The kinds of track.
const (
	// Rendition is an fMP4 fragment of the merged feed. Its ID is its place in the ladder, with 0 the best.
	Rendition TrackKind = iota + 1
	// SpeakerMedia is a speaker's own packets, which viewers never get. Its ID is the speaker's number.
	SpeakerMedia
	// TrackSummary describes the SpeakerMedia of many earlier parts, which spares a reader their tables. Its ID is 0.
	TrackSummary
	// Thumbnail is a JPEG of one of the part's frames. Its ID is 0.
	Thumbnail
	// Metadata is what the feed tells a page about the part's frames. Its ID is 0.
	Metadata
	// Attestation, in an addendum, is a relay's record of who was on air. Its ID is 0.
	Attestation
	// Undecided, in an addendum, is packets of which nothing shows yet whether they were on air. Nobody gets those.
	// Its Note names it, and its ID stands for the attestations by which it was judged.
	Undecided
	// Rejudged has no bytes. It says that the Undecided track with its Note has been judged by the attestations that its ID stands for.
	Rejudged
	// Quarantine is a speaker's packets that could be shown neither to be on air nor to be off air, in the form of SpeakerMedia.
	// Only the operator gets those. Its ID is the speaker's number.
	Quarantine
)

// A Track is one row of a Bundle.
type Track struct {
	Kind TrackKind
	ID   uint32
	Ref  Ref
	Note string // a few bytes that describe the track, in a form that its kind decides
}

// A Bundle is the table of a part's tracks. They lie end to end in a pack, directly before it, and the head keeps one
// Ref to it, so they share a commit, a fence, a deletion and a recovery.
// A part that has only its best rendition needs no table: the head points straight at that.
type Bundle []Track

// Add appends the row of a track that is in no pack yet.
func (b *Bundle) Add(kind TrackKind, id uint32, note string, data []byte) {
	*b = append(*b, Track{kind, id, Ref{Size: uint32(len(data)), CRC: Checksum(data)}, note})
}

// Encode returns the form in which a pack keeps b. It does not say where the tracks are, so a
// bundled part, like any other, has the same checksum in whichever pack it is saved.
func (b Bundle) Encode() []byte {
	var e encoder
	e.number(uint64(len(b)))
	for _, t := range b {
		for _, n := range [...]uint32{uint32(t.Kind), t.ID, t.Ref.Size, t.Ref.CRC} {
			e.number(uint64(n))
		}
		e.bytes([]byte(t.Note))
	}
	return e.buf
}

// DecodeBundle is the inverse of Encode, for the table that is saved at a place.
func DecodeBundle(at Ref, data []byte) (Bundle, error) {
	d := decoder{buf: data}
	b := make(Bundle, d.count())
	var size uint64
	for i := range b {
		t := Track{Kind: TrackKind(d.number()), ID: uint32(d.number())}
		t.Ref = Ref{Pack: at.Pack, Offset: uint32(size), Size: uint32(d.number()), CRC: uint32(d.number())}
		t.Note = string(d.bytes())
		b[i], size = t, size+uint64(t.Ref.Size)
	}
	for len(d.buf) > 0 {
		d.field() // A later build's.
	}
	if !d.done() || size > uint64(at.Offset) {
		return nil, errors.New("the table of a part's tracks is malformed")
	}
	for i := range b {
		b[i].Ref.Offset += at.Offset - uint32(size)
	}
	return b, nil
}

// Find returns where a track is, if b has it.
func (b Bundle) Find(kind TrackKind, id uint32) (Ref, bool) {
	for _, t := range b {
		if t.Kind == kind && t.ID == id {
			return t.Ref, true
		}
	}
	return Ref{}, false
}

// Tracks returns the tracks of the part at ref, as Locate gave it. It calls read only if the part has a table.
func Tracks(ref Ref, read func(Ref) ([]byte, error)) (Bundle, error) {
	if !ref.Bundled {
		return Bundle{{Kind: Rendition, Ref: ref}}, nil
	}
	table, err := read(ref)
	if err != nil {
		return nil, fmt.Errorf("read the table of a part's tracks: %w", err)
	}
	return DecodeBundle(ref, table)
}

// Mix returns where the best rendition of the part at ref is.
func Mix(ref Ref, read func(Ref) ([]byte, error)) (Ref, error) { return RenditionOf(ref, 0, read) }

// RenditionOf returns where one rendition of the part at ref is, by its place among the head's Variants.
func RenditionOf(ref Ref, id int, read func(Ref) ([]byte, error)) (Ref, error) {
	if !ref.Bundled && id == 0 {
		return ref, nil
	}
	tracks, err := Tracks(ref, read)
	found, ok := tracks.Find(Rendition, uint32(id))
	if err == nil && !ok {
		err = fmt.Errorf("the table of a part's tracks has no rendition %d", id)
	}
	return found, err
}

// LocateMix is [Locate] and then [Mix].
func LocateMix(h *Head, part Part, read func(Ref) ([]byte, error)) (Ref, error) {
	ref, err := Locate(h, part, read)
	if err != nil {
		return Ref{}, err
	}
	return Mix(ref, read)
}
