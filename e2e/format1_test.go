package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

// reviveOldCell starts today's build on the folders in an archive, with its wall clocks at the time when that cell stopped.
func reviveOldCell(t *testing.T, archive string) (*manualCell, testimony) {
	c, old := planOldCell(t), testimony{}
	runTar(t, "-xzf", archive, "-C", c.dir)
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(c.dir, "testimony"))), &old))
	seams := node.Seams{WallSkewMS: time.Until(old.Stopped).Milliseconds()}
	check(os.WriteFile(filepath.Join(c.dir, "seams"), must(json.Marshal(seams)), 0o600))
	c.AdminToken, c.operator = old.Operator, api.NewClient(c.API, old.Operator, nil)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	return c, old
}

// Format 1 had no catalog and stored no answers, so its archive has only recordings. KITELINE_OLD makes it anew, as for upgradeFrom.
//
//e2e:shared 2
func TestWhatFormat1RecordedIsServedUnchangedAndCanBeDeleted(t *testing.T) {
	const archive = "testdata/format-1.tar.gz"
	if binary := os.Getenv("KITELINE_OLD"); binary != "" {
		recordFormat1(t, binary, archive)
	}
	c, old := reviveOldCell(t, archive)
	expectFiles := func(except room.ID) {
		t.Helper()
		for name, want := range old.Files {
			if filepath.Dir(name) != string(except) && hashOf(download(t, c.Edges[0]+"/live/"+name)) != want {
				t.Errorf("%s has changed", name)
			}
		}
	}
	expectFiles("")
	c.deleteRecording(old.Archived)
	c.awaitUnserved(old.Archived)

	stopNodes(c.nodes...)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	expectFiles(old.Archived)
	c.awaitUnserved(old.Archived)
}

func recordFormat1(t *testing.T, binary, archive string) {
	c := planOldCell(t)
	for _, n := range c.nodes {
		n.wrapper = []string{"sh", "-c", `shift; exec "$0" "$@"`, binary}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	old := testimony{Operator: c.AdminToken, Files: map[string]string{}}
	pool := must(speaker.NewPool(feed.Thin, 2))
	for _, seconds := range []int{10, 2} { // The first is long enough for an index page.
		var r api.CreatedRoom
		eventually(t, "a room", func() bool {
			var err error
			r, err = c.openWithoutID()
			return err == nil
		})
		must(c.operator.As(r.HostToken).Change(t.Context(), r.ID, room.Join, room.Host))
		config := speaker.Config{Control: slices.Clone(c.API), Token: r.HostToken, Room: r.ID, Speaker: room.Host, Profile: feed.Thin, Talking: 1}
		go pool.Speak(t.Context(), config) //nolint:errcheck // It fails when the room ends.
		eventually(t, "the room's first segment", func() bool { _, ok := tryDownload(c.file(r.ID, "0.m4s")); return ok })
		c.letRun(r.ID, seconds)
		names := []string{"init.mp4", "replay.m3u8", "recording.mp4"}
		for n := range c.end(r.ID) {
			names = append(names, fmt.Sprint(n, ".m4s"))
		}
		for _, name := range names {
			old.Files[string(r.ID)+"/"+name] = hashOf(download(t, c.file(r.ID, name)))
		}
		old.Archived = r.ID
	}
	stopNodes(c.nodes...)
	old.Stopped = time.Now()
	check(os.WriteFile(filepath.Join(c.dir, "testimony"), must(json.MarshalIndent(old, "", "\t")), 0o600))
	runTar(t, "-czf", archive, "--owner=0", "--group=0", "--exclude=tls", "--exclude=*.tmp", "--exclude=*.log", "--exclude=cluster.json",
		"-C", c.dir, ".")
}
