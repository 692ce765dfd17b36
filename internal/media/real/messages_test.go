package real

import (
	"bytes"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
)

// Every rendition carries every message, and the one with only audio has the least room for them.
func TestASegmentWithABurstOfMessagesStaysWithinItsPeak(t *testing.T) {
	bug := knownbug.Expect(t, "A burst of timed messages takes a segment over its BANDWIDTH")
	openings := media.Openings(newShowWith(smallLadder).Engine)
	audioOnly := len(openings) - 1
	kilobitsWith := func(messages int) float64 {
		s, c := newShowWith(smallLadder), media.Composition{}
		c.Frames = make([][]media.Tile, profile.Ticks(1, s.encoder.FrameRate()))
		for i := range messages {
			m := room.Message{Version: uint64(i + 1), Data: bytes.Repeat([]byte("x"), room.MaxMessage)}
			c.Messages = append(c.Messages, media.Message{Message: m})
		}
		s.encode(&c)
		s.next++
		s.run(1)
		segment := (*s.rendition(audioOnly))[len(openings[audioOnly].Section):]
		if got := bytes.Count(segment, []byte(`"type":"message"`)); got != messages {
			t.Errorf("the segment has %d of %d messages", got, messages)
		}
		return float64(8*len(segment)) / 1000
	}
	peak := float64(openings[audioOnly].Peak) / 1000
	if got := kilobitsWith(5); got > peak {
		t.Errorf("with five messages the segment has %.0f kbit, and %.0f are declared", got, peak)
	}
	const kilobitsEach = 10
	bug.Measure("a segment of audio, in kbit", kilobitsWith(room.MaxUnsavedMessages), peak, peak+room.MaxUnsavedMessages*kilobitsEach)
}
