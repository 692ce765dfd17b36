package publish

import (
	"bytes"
	"testing"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

func TestIndexPagesHoldTheSampleTablesOfTheirMixersParts(t *testing.T) {
	fragment := func(part feed.Part) []byte {
		return media.AppendFragmentHeader(nil, 1, media.Run{Track: media.VideoTrack, Samples: []media.Sample{{Size: uint32(part)}}})
	}
	w, whole := newWorld(t), "^"
	for epoch := uint64(1); epoch <= 2; epoch++ {
		m := w.mixer(epoch, epoch, "a")
		m.settle()
		part := m.next["a"]
		for range 30 {
			if part.Data, part.Anchor = fragment(part.Number), 0; part.Number == 0 {
				part.Anchor = 1
			}
			whole += string(part.Data)
			m.Add(part)
			m.settle()
			part.Number++
		}
	}
	head := w.wantFeed("a", whole)
	for part := range feed.Part(48) {
		want := media.AppendSampleTable(nil, fragment(part))
		if foldedBySuccessor := 16 <= part && part < 30; foldedBySuccessor {
			want = nil
		}
		_, got, err := feed.LocateSamples(&head.Head, part, func(ref feed.Ref) ([]byte, error) { return w.Read(t.Context(), ref) })
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("part %d has the table %v, want %v: %v", part, got, want, err)
		}
	}
}
