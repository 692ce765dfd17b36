package e2e

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:cores 4
func TestASyntheticSpeakerIsSeenAndHeardInARealRoom(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	r := c.createRoom(api.NewRoom{Engine: room.Real})
	must(c.operator.Change(t.Context(), r.ID, room.Join, room.Host))
	pool := must(speaker.NewPool(feed.Standard, 1))
	defer pool.Close()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go pool.Speak(ctx, speaker.Config{ //nolint:errcheck // the feed shows whether it spoke
		Control: c.API, Token: r.HostToken, Room: r.ID, Speaker: room.Host, Profile: feed.Standard, Talking: 1,
	})

	eventually(t, "a face and a voice in the feed", func() bool {
		n, _ := c.segments(r.ID)
		data := slices.Concat(download(t, c.file(r.ID, "init.mp4")), download(t, c.file(r.ID, fmt.Sprint(n-1, ".m4s"))))
		grey := ffmpegFrom(t, data, "-i", "-", "-s", "64x36", "-pix_fmt", "gray", "-f", "rawvideo")
		sound := ffmpegFrom(t, data, "-i", "-", "-f", "s16le")
		moves := !bytes.Equal(grey[:64*36], grey[len(grey)-64*36:])
		return moves && slices.Max(grey) > 100 && slices.Max(sound) > 0 // an empty stage is dark and silent
	})
}
