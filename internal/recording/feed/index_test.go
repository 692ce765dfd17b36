package feed

import (
	"errors"
	"math/bits"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func refOf(part Part) Ref {
	return Ref{
		Pack: PackID{Writer: 0xfeed<<40 + uint64(part/500), Seq: uint64(part%500) * 5}, Offset: 2_000_000, Size: 50_000, CRC: uint32(part),
	}
}

// grow returns the head of a feed of that many parts, and its pages.
func grow(parts Part) (Head, map[Ref][]byte) {
	h := Head{Profile: Standard, Epoch: 3, Anchors: []Anchor{{At: 1e18}}, Init: refOf(0), Cursors: []byte("cursors")}
	pages := map[Ref][]byte{}
	for ; h.Next < parts; h.Next++ {
		if page := h.NextPage(); page != nil {
			ref := refOf(h.Next)
			ref.Offset = 0
			pages[ref] = page
			h.Fold(ref)
		}
		h.Recent = append(h.Recent, refOf(h.Next))
	}
	return h, pages
}

func TestEveryPartIsAFewReadsAway(t *testing.T) {
	for _, parts := range []Part{1, 16, 17, 25, 73, 1000, 4104} {
		h, pages := grow(parts)
		for part := range parts {
			reads := 0
			got, err := Locate(&h, part, func(r Ref) ([]byte, error) { reads++; return pages[r], nil })
			if err != nil || got != refOf(part) {
				t.Fatalf("part %d of %d is at %v, %v; want %v", part, parts, got, err, refOf(part))
			}
			if reads > bits.Len(uint(len(pages))) || reads > 0 && part+keptParts >= parts {
				t.Fatalf("part %d of %d took %d reads", part, parts, reads)
			}
		}
		if _, err := Locate(&h, parts, nil); !errors.Is(err, ErrNotSaved) {
			t.Errorf("the part after the last of %d gives %v", parts, err)
		}
	}
}

func TestADayLongHeadStaysSmall(t *testing.T) {
	h, _ := grow(FirstPart(24 * 3600))
	data := h.Encode()
	if len(data) > 500 {
		t.Errorf("the head takes %d bytes", len(data))
	}
	got, err := DecodeHead(data)
	if diff := cmp.Diff(h, got); err != nil || diff != "" {
		t.Errorf("the head came back changed: %v\n%s", err, diff)
	}
	for cut := range data {
		if _, err := DecodeHead(data[:cut]); err == nil {
			t.Fatalf("the first %d bytes pass for a head", cut)
		}
	}
}

func FuzzHead(f *testing.F) {
	h, pages := grow(60)
	f.Add(h.Encode(), pages[h.Index[0]], uint64(3))
	f.Fuzz(func(_ *testing.T, head, page []byte, part uint64) {
		if h, err := DecodeHead(head); err == nil {
			if _, err := Locate(&h, Part(part), func(Ref) ([]byte, error) { return page, nil }); err == nil {
				h.CapturedAt(Part(part))
			}
			if h.NextPage() != nil {
				h.Fold(Ref{})
			}
		}
	})
}
