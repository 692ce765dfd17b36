package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/wire/api"
)

// VP8 cannot say its colour, so Chromium says it in a header extension. The samples below are RGB 40, 200, 40 in each colour.
//
//e2e:cores 3
func TestABrowsersColourReachesTheFeed(t *testing.T) {
	t.Parallel()
	c := startCell(t, "control=--admission=off")
	id := c.createRoom(api.NewRoom{}).ID
	b := openBrowser(t, c.API[0]+"/openapi.json")
	for _, camera := range []string{
		`[149, 74, 64], {matrix: "bt709", fullRange: false}`, `[134, 75, 61], {matrix: "smpte170m", fullRange: true}`,
	} {
		eval[any](b, `
			const {Control, Speaker} = await import(%q), [[y, u, v], space] = [%s], area = 320 * 180;
			const track = new MediaStreamTrackGenerator({kind: "video"}), writer = track.writable.getWriter();
			const samples = new Uint8Array(1.5 * area).fill(y).fill(u, area).fill(v, 1.25 * area);
			const shape = {format: "I420", codedWidth: 320, codedHeight: 180, colorSpace: {primaries: "bt709", transfer: "bt709", ...space}};
			setInterval(() => writer.write(new VideoFrame(samples, {...shape, timestamp: 1000 * performance.now()})), 66);
			await new Speaker(new Control(%s, %q), new MediaStream([track])).join();`,
			c.Edges[0]+"/static/client/kiteline.js", camera, must(json.Marshal(c.API)), must(c.operator.Invite(t.Context(), id)).Token)
	}
	c.letRun(id, 1)
	var got []byte
	defer func() { t.Log("the feed shows", got) }()
	eventually(t, "both cameras in their colour", func() bool {
		n, _ := c.segments(id)
		data := slices.Concat(download(t, c.file(id, "init.mp4")), download(t, c.file(id, fmt.Sprint(n-1, ".m4s"))))
		got = ffmpegFrom(t, data, "-i", "-", "-frames", "1", "-vf", "format=rgb24,scale=2:1:flags=neighbor+full_chroma_inp", "-f", "rawvideo")
		return slices.EqualFunc(got, []byte{40, 200, 40, 40, 200, 40}, func(a, b byte) bool { return max(a, b)-min(a, b) <= 5 })
	})
}
