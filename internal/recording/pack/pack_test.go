package pack

import (
	"bytes"
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

var id = feed.PackID{Writer: 7, Seq: 42}

func sample() ([]byte, []Entry) {
	b := NewBuilder(id)
	var entries []Entry
	for _, label := range []Label{{Room: "red", Kind: Init}, {Room: "red", Kind: Part, Part: 9}, {Room: "green", Kind: IndexPage}} {
		entries = append(entries, Entry{label, b.Add(label, []byte("bytes of "+label.Room))})
	}
	return bytes.Join(b.Finish().Chunks, nil), entries
}

func TestContents(t *testing.T) {
	data, want := sample()
	got, err := Contents(id, data)
	if diff := cmp.Diff(want, got); err != nil || diff != "" {
		t.Fatalf("Contents: %v\n%s", err, diff)
	}
	if err := Verify(id, data); err != nil {
		t.Error(err)
	}
	if err := Verify(feed.PackID{Writer: 7, Seq: 43}, data); !errors.Is(err, ErrDamaged) {
		t.Errorf("a pack under another's name gives %v", err)
	}
}

func TestEveryFlipAndCutIsNoticed(t *testing.T) {
	data, _ := sample()
	for i := range data {
		if Verify(id, flipped(data, i)) == nil || Verify(id, data[:i]) == nil {
			t.Fatalf("damage at byte %d passes", i)
		}
	}
}

func flipped(data []byte, at int) []byte {
	data = bytes.Clone(data)
	data[at] ^= 0x10
	return data
}

func TestTwoDamagedCopiesMakeASoundOne(t *testing.T) {
	data, entries := sample()
	first, second, table := 0, int(entries[1].Ref.Offset), len(data)-trailerSize-1
	for name, copies := range map[string][2][]byte{
		"different entries":    {flipped(data, first), flipped(data, second)},
		"a table and an entry": {flipped(data, table), flipped(data, second)},
		"an entry and a table": {flipped(data, first), flipped(data, table)},
		"one cut short":        {bytes.Clone(data[:second]), flipped(data, first)},
		"one missing":          {bytes.Clone(data), nil},
	} {
		if !bytes.Equal(Mend(id, copies[0], copies[1]), data) {
			t.Errorf("%s: not mended", name)
		}
	}
}

func TestErasingOneRoomLeavesTheOthersWhereTheyWere(t *testing.T) {
	data, entries := sample()
	data, left, err := Erase(id, data, func(r room.ID) bool { return r == "red" })
	if err != nil || !left || Verify(id, data) != nil || bytes.Contains(data, []byte("red")) {
		t.Fatalf("Erase gives %q, %v, %v", data, left, err)
	}
	green := entries[2].Ref
	if !green.Proves(Slice(data, green)) {
		t.Error("the other room's entry has changed")
	}
	if diff := cmp.Diff([]feed.Ref{{Pack: id, Size: green.Offset}}, Holes(id, data)); diff != "" {
		t.Error(diff)
	}
	if _, _, err := Erase(id, flipped(data, int(green.Offset)), func(room.ID) bool { return false }); !errors.Is(err, ErrDamaged) {
		t.Errorf("erasing from a damaged pack gives %v", err)
	}
	if data, left, err = Erase(id, data, func(room.ID) bool { return true }); err != nil || left || Verify(id, data) != nil {
		t.Errorf("erasing the last room gives %q, %v, %v", data, left, err)
	}
}

func FuzzPack(f *testing.F) {
	data, _ := sample()
	f.Add(data, flipped(data, 0))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		sound := Verify(id, a) == nil
		if err := Verify(id, Mend(id, bytes.Clone(a), b)); sound && err != nil {
			t.Errorf("mending spoiled a sound copy: %v", err)
		}
	})
}
