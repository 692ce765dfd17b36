package e2e

import (
	"bytes"
	"io"
	"testing"
	"time"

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

//e2e:cores 2
func TestAQuarantineOnDisksLastsAsLongAsItsRecording(t *testing.T) {
	t.Parallel()
	c := startManualCell(t, "--admission=off")
	followQuarantine(c, c.onDisks)
}

//e2e:cores 2
func TestAQuarantineInS3LastsAsLongAsItsRecording(t *testing.T) {
	bucket := startMemoryBucket(t)
	followQuarantine(startManualCell(t, "--admission=off", "--s3", bucket.URL), bucket.holds)
}

// followQuarantine has a guest go on sending video after a video_off, in a room with a quarantine and in one without.
// Only the first room keeps the frames at the edge of that pause. They outlast the ledger, and go with the recording.
func followQuarantine(c *manualCell, stored func([]byte) bool) {
	t, ctx := c.t, c.t.Context()
	var rooms []room.ID
	for _, keeps := range []bool{true, false} {
		r := c.createRoom(api.NewRoom{Engine: room.Synthetic, Speakers: 2, WholeTracks: true, Quarantine: &keeps})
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
	tail := func(f track.Frame) []byte { return f.Data[max(0, len(f.Data)-32):] } // A frame is stored in packets.
	c.recoverOnEmptyDisks()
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

	sample := tail(frames[0])
	if !stored(sample) {
		t.Fatal("the test cannot find a quarantined frame where it is stored")
	}
	for _, id := range rooms { // Two synthetic cameras may send the same bytes.
		c.deleteRecording(id)
	}
	if _, err := c.operator.Quarantine(ctx, id); api.CodeOf(err) != api.NotFound {
		t.Errorf("after the deletion, the quarantine's list gives %v", err)
	}
	eventually(t, "the quarantine to be erased", func() bool { return !stored(sample) })
}
