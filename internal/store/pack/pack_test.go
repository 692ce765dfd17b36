package pack

import (
	"bytes"
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/feed"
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
