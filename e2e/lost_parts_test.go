package e2e

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// loseParts deletes the packs that have some parts of a room.
func (b *memoryBucket) loseParts(id room.ID, parts ...feed.Part) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.objects, func(key string, data []byte) bool {
		var name feed.PackID
		_, _ = fmt.Sscanf(key, "%x/%d", &name.Writer, &name.Seq) // What is no pack has no entries.
		entries, _ := pack.Contents(name, data)
		return slices.ContainsFunc(entries, func(e pack.Entry) bool {
			return e.Room == id && e.Kind == pack.Part && slices.Contains(parts, e.Part)
		})
	})
}

//e2e:shared 3
func TestARecordingPlaysToItsEndWithoutItsFirstPart(t *testing.T) {
	c, s3 := startOnS3(t)
	id, announced := c.recordShow(12)
	s3.loseParts(id, 0, 13)
	c.loseLedger()
	must(c.recoverOnBucket(s3.URL, "--force"))
	awaitReady(c.nodes...)
	c.awaitEnded(id)
	if replay := string(download(t, c.file(id, "replay.m3u8"))); !strings.Contains(replay, "#EXT-X-GAP\n#EXTINF:1.000,\n0.m4s") {
		t.Errorf("the replay does not mark its first segment as a gap:\n%s", replay)
	}
	download(t, c.file(id, "recording.mp4"))

	b := openBrowser(t, c.Edges[0]+"/watch/"+string(id))
	b.until("feed.ended && feed.currentTime > %d", len(announced)-1)
}
