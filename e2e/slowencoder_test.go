package e2e

import (
	"context"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// filmSlowly sends synthetic keyframes until ctx ends, each so long after its capture.
func (a *bareClient) filmSlowly(ctx context.Context, id room.ID, who room.Speaker, encoding time.Duration) {
	camera := synthetic.NewCamera(feed.Standard, speaker.Source(id, who))
	h := rtc.Header{SSRC: rtc.VideoSSRC, Type: rtc.SpeakerFormats.Media[rtc.Video]}
	keepCalling(ctx, 100*time.Millisecond, func() {
		captured := time.Now().Add(-encoding).UnixNano()
		camera.RequestKeyframe()
		_, payloads := camera.Capture(captured)
		a.mu.Lock()
		defer a.mu.Unlock()
		for i, payload := range payloads {
			h.Seq, h.Time, h.Marker = h.Seq+1, uint32(rtc.H264.Ticks(clock.Time(captured))), i == len(payloads)-1
			_, _ = a.conn.Write(a.cipher.SealRTP(nil, h, payload, 0))
		}
	})
}

// The encoder states no encoding time, sends no reports, answers no checks, and goes on through its mute.
//
//e2e:cores 2
func TestNothingThatASlowEncoderFilmedUnderAMuteIsSaved(t *testing.T) {
	c := startOpenCell(t)
	r, _ := c.openWholeShow()
	guest := must(c.operator.Invite(t.Context(), r.ID))
	encoder := c.connectBare(r.ID, guest.Token, true)
	go encoder.talk(t.Context(), r.ID, guest.Speaker)
	go encoder.filmSlowly(t.Context(), r.ID, guest.Speaker, 800*time.Millisecond)
	c.awaitSaved(r.ID, guest.Speaker, time.Now().Add(time.Second))

	must(c.operator.Change(t.Context(), r.ID, room.Mute, guest.Speaker))
	muted := time.Now()
	time.Sleep(2 * time.Second)
	unmuted := time.Now()
	must(c.operator.Change(t.Context(), r.ID, room.Unmute, guest.Speaker))
	c.awaitSaved(r.ID, guest.Speaker, unmuted)

	pictures := c.savedFrameTags(r.ID, guest.Speaker)[media.Video]
	if pictures[0].Index != 0 {
		t.Errorf("the track opens with picture %d", pictures[0].Index)
	}
	for _, picture := range pictures {
		if at := time.Unix(0, picture.Captured); at.After(muted) && at.Before(unmuted) {
			t.Errorf("picture %d is from %v before the unmute", picture.Index, unmuted.Sub(at))
		}
	}
}
