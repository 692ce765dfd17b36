package e2e

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// quarantineOf returns the files in a room's quarantine by name, as the operator downloads them.
func (c *cell) quarantineOf(id room.ID) map[string][]byte {
	c.t.Helper()
	files := map[string][]byte{}
	for _, f := range await(c.t, "the quarantine", func() ([]api.Track, error) { return c.operator.Quarantine(c.t.Context(), id) }) {
		body := must(c.operator.OpenQuarantined(c.t.Context(), id, f.Name))
		files[f.Name] = must(io.ReadAll(body))
		check(body.Close())
	}
	return files
}

//e2e:shared 2
func TestAQuarantineOnDisksLastsAsLongAsItsRecording(t *testing.T) {
	t.Parallel()
	c := startOpenManualCell(t)
	followQuarantine(c, c.onDisks, func() (string, error) { return c.recover() })
}

//e2e:shared 2
func TestAQuarantineInS3LastsAsLongAsItsRecording(t *testing.T) {
	bucket := startMemoryBucket(t)
	c := startManualCell(t, "--s3", bucket.URL)
	followQuarantine(c, bucket.holds, func() (string, error) {
		return runRecover(t, "--secret-file", c.secretFile(), "--join", strings.Join(c.join, ","), "--s3", bucket.URL)
	})
}

// followQuarantine has a guest go on sending video after a video_off, in a room with a quarantine and in one without.
// Only the first room keeps the frames at the edge of that pause. They outlast the ledger, and go with the recording.
func followQuarantine(c *manualCell, stored func([]byte) bool, recoverCell func() (string, error)) {
	t, ctx := c.t, c.t.Context()
	var rooms []room.ID
	for _, keeps := range []bool{true, false} {
		r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin, Speakers: 2, WholeTracks: true, Quarantine: &keeps})
		guest := c.seatNewGuest(r.ID)
		c.talkAs(r.ID, guest)
		c.awaitSaved(r.ID, guest.Speaker, time.Now())
		must(c.operator.As(guest.Token).Change(ctx, r.ID, room.VideoOff, room.Nobody))
		rooms = append(rooms, r.ID)
	}
	id := rooms[0]
	eventually(t, "a live room's quarantine", func() bool { return len(c.quarantineOf(id)) > 0 })
	for _, id := range rooms {
		c.letRun(id, 2)
		c.end(id)
	}
	if files := c.quarantineOf(rooms[1]); len(files) > 0 {
		t.Errorf("a room with no quarantine has %d files in it", len(files))
	}

	var frames []track.Frame
	for _, file := range c.quarantineOf(id) {
		frames = append(frames, must(track.Parse(bytes.NewReader(file)))...)
	}
	if len(frames) == 0 {
		t.Fatal("the quarantine has no frame")
	}
	controls := c.ofRole(ledger.Control)
	wipeNodes(controls...)
	startNodes(controls...)
	must(recoverCell())
	awaitReady(c.nodes...)
	recovered := c.quarantineOf(id)
	for _, f := range frames {
		found := false
		for _, file := range recovered {
			found = found || bytes.Contains(file, f.Data)
		}
		if !found {
			t.Fatalf("the %v frame at %v is not in the quarantine after a recovery", f.Codec, f.At)
		}
	}

	// A frame is stored as RTP payloads. The first NAL unit of a synthetic delta frame lies within one, and begins with the frame's tag.
	delta := frames[slices.IndexFunc(frames, func(f track.Frame) bool { return !f.Key })]
	sample := delta.Data[4:][:min(binary.BigEndian.Uint32(delta.Data), 64)]
	if !stored(sample) {
		t.Fatal("the test cannot find a quarantined frame where it is stored")
	}
	for _, id := range rooms {
		c.deleteRecording(id)
	}
	if _, err := c.operator.Quarantine(ctx, id); api.CodeOf(err) != api.NotFound {
		t.Errorf("after the deletion, the quarantine's list gives %v", err)
	}
	eventually(t, "the quarantine to be erased", func() bool { return !stored(sample) })
}
