package synthetic

import (
	"bytes"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// The Reader's parser was chosen for its speed. Whatever damage it lets pass, a second one must read alike.
func TestTwoParsersAgreeOnEveryDamagedHeader(t *testing.T) {
	part := NewEngine(feed.Thin).NewEncoder().Encode(nil, &media.Composition{Frames: make([][]media.Tile, 3)})
	if _, err := new(Reader).Read(part); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * (bytes.Index(part, []byte("mdat")) + 4) {
		damaged := slices.Clone(part)
		damaged[bit/8] ^= 1 << (bit % 8)
		ours, err := new(Reader).Read(damaged)
		if err != nil {
			continue
		}
		var theirs fmp4.Parts
		if err := theirs.Unmarshal(damaged); err != nil || len(theirs) != 1 || len(theirs[0].Tracks) != 2 {
			t.Errorf("with bit %d of byte %d flipped, only the second parser refuses the part: %v", bit%8, bit/8, err)
			continue
		}
		for _, track := range theirs[0].Tracks {
			want := Interval{track.BaseTime, track.BaseTime}
			for _, s := range track.Samples {
				want.End += uint64(s.Duration)
			}
			if got := map[int]Interval{media.VideoTrack: ours.Video, media.AudioTrack: ours.Audio}[track.ID]; got != want {
				t.Errorf("with bit %d of byte %d flipped, track %d spans %v, and %v by the second parser", bit%8, bit/8, track.ID, got, want)
			}
		}
	}
}
