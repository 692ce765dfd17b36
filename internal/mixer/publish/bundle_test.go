package publish

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestABacklogOfTheLargestBundlesFitsItsPacksAndMovesTheOffsets(t *testing.T) {
	w, m := started(t)
	part, speech := m.next["red"], make([]byte, leftover.MaxPartBytes)
	for i, mix := range []string{"a", "b", "c", "d"} {
		part.Number, part.Anchor, part.Table, part.Data = feed.Part(i), clock.Time(max(0, 1-i)), nil, []byte(mix)
		if part.Offsets = (feed.Offsets{{Source: 1, Before: clock.Time(i)}}); mix != "d" {
			part.Table.Add(feed.Rendition, 0, "", part.Data)
			part.Table.Add(feed.SpeakerMedia, 1, "", speech)
			part.Data = append(part.Data, speech...)
		}
		m.Add(part)
	}
	sum := m.feeds["red"].parts[0].checksum()
	m.settle()
	h := w.wantFeed("red", "^abcd")
	if !h.Recent[0].Bundled || h.Recent[3].Bundled || h.Recent[0].CRC != sum {
		t.Errorf("the parts are at %+v, and the publisher would know the first by %d", h.Recent, sum)
	}
	if size := int(h.Size()) - 3*len(speech); size < 4 || size > 200 || !slices.Equal(h.Offsets, part.Offsets) {
		t.Errorf("the head has the size %d and the offsets %v", h.Size(), h.Offsets)
	}
	for id, data := range w.packs {
		if err := pack.Verify(id, data); err != nil || len(data) > pack.MaxSize {
			t.Errorf("pack %s has %d bytes: %v", id, len(data), err)
		}
	}
	m.Add(Part{Room: "red", Turn: part.Turn, Number: 4, Last: true, Offsets: feed.Offsets{{Source: 1, Before: 9}}})
	if m.settle(); w.wantFeed("red", "^abcd").Offsets.Of(1) != 9 {
		t.Error("the end did not move the offset")
	}
}

// A part may have all the speech that it can carry, and a ladder of four renditions at 8 Mbit/s.
func TestTheLargestPartsMakeNoPackThatTheStoresRefuse(t *testing.T) {
	w, m := started(t)
	part := m.next["red"]
	for i, renditions := range []int{1900 << 10, 2400 << 10, 1900 << 10, 2400 << 10} {
		part.Number, part.Anchor, part.Data = feed.Part(i), clock.Time(max(0, 1-i)), make([]byte, leftover.MaxPartBytes+renditions)
		m.Add(part)
	}
	m.settle()
	for id, data := range w.packs {
		if len(data) > pack.MaxSize {
			t.Errorf("pack %s has %d bytes", id, len(data))
		}
	}
}

func TestTheTracksThatEndAFeedAreCommittedAsItsAddendum(t *testing.T) {
	w, m := started(t)
	part := m.next["red"]
	for i, mix := range []string{"a", "b"} {
		part.Number, part.Anchor, part.Data = feed.Part(i), clock.Time(1-i), []byte(mix)
		m.Add(part)
	}
	last := Part{Room: "red", Turn: part.Turn, Number: 2, Last: true, Data: []byte("goodbye"), Offsets: feed.Offsets{{Source: 1, Before: 9}}}
	last.Table.Add(feed.SpeakerMedia, 1, "", last.Data)
	m.Add(last)
	m.settle()
	h := w.wantFeed("red", "^ab")
	if !h.Ended || h.Next != 2 || len(h.Addenda) != 1 || h.Offsets.Of(1) != 9 {
		t.Fatalf("the head is %+v", h)
	}
	read := func(ref feed.Ref) ([]byte, error) { return w.packs[ref.Pack][ref.Offset:][:ref.Size], nil }
	if tracks, err := feed.Tracks(h.Addenda[0], read); err != nil || len(tracks) != 1 || !tracks[0].Ref.Proves([]byte("goodbye")) {
		t.Errorf("the addendum has %+v: %v", tracks, err)
	}
}
