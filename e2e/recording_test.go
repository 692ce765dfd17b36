package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// checkRecording has ffmpeg decode a room's download, which must be a header, its segments, and then any parts that are named.
func (c *cell) checkRecording(id room.ID, segments int, parts ...string) {
	c.t.Helper()
	var want []byte
	for n := range segments {
		want = append(want, download(c.t, c.file(id, fmt.Sprint(n, ".m4s")))...)
	}
	for _, name := range parts {
		want = append(want, download(c.t, c.file(id, name))...)
	}
	want = append(binary.BigEndian.AppendUint64([]byte("mdat"), uint64(16+len(want))), want...)
	got := download(c.t, c.file(id, "recording.mp4"))
	if !bytes.HasSuffix(got, want) {
		c.t.Errorf("the download has %d bytes, and differs from the %d of the segments", len(got), len(want))
	}
	ffmpeg(c.t, c.file(id, "recording.mp4"), "-f", "null")
}

func (c *cell) deleteRecording(id room.ID) {
	c.t.Helper()
	eventually(c.t, "the recording to be deleted", func() bool {
		_, err := c.operator.DeleteRecording(c.t.Context(), id)
		return succeeded(err)
	})
	if status, _ := request(c.t, http.MethodGet, c.file(id, "0.m4s"), "", ""); status == http.StatusOK {
		c.t.Error("a segment is served after the deletion was acknowledged")
	}
}

func (c *cell) awaitUnserved(id room.ID) {
	c.t.Helper()
	for _, name := range []string{"0.m4s", "init.mp4", "replay.m3u8", "recording.mp4"} {
		eventually(c.t, "the edge to stop serving "+name, func() bool {
			return getOnce(c.file(id, name)).status == http.StatusNotFound
		})
	}
}

// onDisks reports whether any store's pack holds some bytes.
func (c *cell) onDisks(data []byte) bool {
	for _, path := range must(filepath.Glob(filepath.Join(c.dir, "store-*", "packs", "*", "*"))) {
		if pack, _ := os.ReadFile(path); bytes.Contains(pack, data) {
			return true
		}
	}
	return false
}

// neighbours opens rooms on a room's mixer, enough that they share its packs.
func (c *cell) neighbours(of room.ID) (ids []room.ID) {
	mixer := must(c.operator.Room(c.t.Context(), of)).Mixer
	for range 5 {
		ids = append(ids, c.createRoom(api.NewRoom{Engine: room.Synthetic, Mixer: mixer}).ID)
	}
	return ids
}

//e2e:quick
//e2e:shared 4
func TestARecordingIsDownloadedAndDeleted(t *testing.T) {
	c := startCell(t)
	others := c.neighbours(c.demo)
	c.letRun(c.demo, 9) // long enough to have index pages
	if _, err := c.operator.DeleteRecording(t.Context(), c.demo); api.CodeOf(err) != api.Live {
		t.Errorf("deleting the recording of a live room gives %v", err)
	}
	segments := c.end(c.demo)
	c.checkRecording(c.demo, segments)
	part := download(t, c.file(c.demo, fmt.Sprint(segments-3, ".0.m4s")))
	if !c.onDisks(part) {
		t.Fatal("a saved part is on no disk")
	}

	c.deleteRecording(c.demo)
	c.awaitUnserved(c.demo)
	eventually(t, "the stores to erase it", func() bool { return !c.onDisks(part) && !c.onDisks([]byte(c.demo)) })
	for _, id := range others {
		c.checkRecording(id, c.end(id))
	}
}

//e2e:shared 4
func TestARecordingIsServedAndDeletedFromTheCatalog(t *testing.T) {
	c := startCell(t)
	id := c.demo
	segments := c.end(id)
	time.Sleep(room.AnswerLife) // Its head stays in the ledger until then, and moves at the next of the stores' rounds.
	entry := append([]byte(id), (&feed.Head{Profile: feed.Standard}).Encode()[:len(feed.Standard)]...)
	eventually(t, "its head to be in a pack", func() bool { return c.onDisks(entry) })
	time.Sleep(time.Second) // and out of the ledger

	c.stop()
	c.start()
	c.checkRecording(id, segments)
	c.awaitOutput("room recordings", fmt.Sprintf(`SIZE %s ended \S+ %ds `, id, segments))
	c.deleteRecording(id)
	c.awaitUnserved(id)
	eventually(t, "the stores to erase it", func() bool { return !c.onDisks([]byte(id)) })
}

//e2e:shared 4
func TestARetentionDeletesOnlyWhatHasEnded(t *testing.T) {
	c := startCell(t, "store=--retention=10s")
	live := c.neighbours(c.demo)[0]
	c.checkRecording(c.demo, c.end(c.demo))
	c.awaitUnserved(c.demo)
	eventually(t, "the stores to erase it", func() bool { return !c.onDisks([]byte(c.demo)) })
	ffmpeg(t, c.file(live, "recording.mp4"), "-f", "null")
}
