package media

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

func TestAFragmentListsVideoFirstWhereverItsSamplesLie(t *testing.T) {
	fragment := AppendFragmentHeader(nil, 1,
		Run{Track: AudioTrack, Start: 48000, Samples: []Sample{{Size: 5}}},
		Run{Track: VideoTrack, Start: 90000, Samples: []Sample{{Size: 3}, {Size: 5}}})
	var parts fmp4.Parts
	if err := parts.Unmarshal(append(fragment, "soundkeydelta"...)); err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, track := range parts[0].Tracks {
		for _, sample := range track.Samples {
			got = append(got, fmt.Sprintf("%d %d %s", track.ID, track.BaseTime, sample.Payload))
		}
	}
	if want := []string{"1 90000 key", "1 90000 delta", "2 48000 sound"}; !slices.Equal(got, want) {
		t.Errorf("the samples are %q, want %q", got, want)
	}
}
