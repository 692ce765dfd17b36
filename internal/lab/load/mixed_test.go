package load

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

func TestOnlyWholeFramesInFlawlessPartsCountAsMixedLate(t *testing.T) {
	frame := func(n uint32) record.Input { return record.Input{Speaker: room.Host, Frame: n} }
	whole := uint16(synthetic.PacketSamples(feed.Standard))
	saved := &record.SavedTracks{Speakers: map[room.Speaker]*record.SavedTrack{}}
	addMixed(saved, feed.Standard, []record.Part{
		{Pictures: []record.Input{frame(1)}, Sounds: []record.Sound{{Input: frame(1), To: whole}, {Input: frame(2), To: whole - 1}}},
		{Pictures: []record.Input{frame(3)}, Sounds: []record.Sound{{Input: frame(3), To: whole}}, Flaw: "it does not decode"},
	})
	for kind := range rtc.Kinds {
		if got := saved.Of(room.Host).Mixed[kind]; !slices.Equal(got, record.Numbers{{First: 1, Last: 1}}) {
			t.Errorf("frames %v of kind %d count as mixed, want only the first", got, kind)
		}
	}
}
