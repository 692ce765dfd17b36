package speaker

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
)

// The microphone opens after the camera, and the app counts its samples from 0.
func TestSoundThatStartsLateComesIntoStep(t *testing.T) {
	const late = 2 * time.Second
	var last [rtc.Kinds]sent
	for _, s := range broadcast(pausing(0, late), steadySource, clearLink, 50*ms) {
		last[s.Kind] = s
	}
	audio, video := last[rtc.Audio], last[rtc.Video]
	if apart := ((audio.sender - audio.captured) - (video.sender - video.captured)).Abs(); apart > maxSkew {
		t.Errorf("at the show's end the sound is %v from its picture", apart)
	}
}
