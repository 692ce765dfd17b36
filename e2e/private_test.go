package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func (c *cell) admitViewer(id room.ID, seconds int64) api.ViewerToken {
	return await(c.t, "a viewer's token", func() (api.ViewerToken, error) {
		return c.operator.AdmitViewer(c.t.Context(), id, api.ViewerRequest{TTLS: seconds})
	})
}

// followParts fetches some parts of the feed in a folder, each after its blocking reload, until ctx ends.
func followParts(ctx context.Context, folder string, from, to feed.Part) {
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	get := func(file string) {
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			if res, err := client.Do(must(http.NewRequestWithContext(ctx, http.MethodGet, folder+file, nil))); err == nil {
				_, err = io.Copy(io.Discard, res.Body)
				if res.Body.Close(); err == nil && res.StatusCode == http.StatusOK {
					return
				}
			}
		}
	}
	for part := from; part < to && ctx.Err() == nil; part++ {
		get(fmt.Sprintf("index.m3u8?_HLS_msn=%d&_HLS_part=%d", part.Segment(), part.Index()))
		get(fmt.Sprintf("%d.%d.m4s", part.Segment(), part.Index()))
	}
}

// nextPart returns the first part after the whole segments of the feed in a folder.
func nextPart(t *testing.T, folder string) feed.Part {
	return feed.FirstPart(uint64(bytes.Count(download(t, folder+"replay.m3u8"), []byte("#EXTINF"))))
}

// expectRefused checks that a server gives none of some files for any of some tokens.
func expectRefused(t *testing.T, server string, id room.ID, files []string, tokens ...string) {
	t.Helper()
	for _, file := range files {
		for _, text := range tokens {
			var status int
			var body []byte
			eventually(t, "an answer", func() bool {
				status, body = request(t, http.MethodGet, api.FeedURL(server, text, id)+file, "", "")
				return status != http.StatusServiceUnavailable
			})
			if status != http.StatusUnauthorized || !bytes.Contains(body, []byte(`"code":"unauthorized"`)) {
				t.Errorf("%s answers %s under the token %q with %d: %.100q", server, file, text, status, body)
			}
		}
	}
}

// awaitViewers waits until the API, and the feed in a folder, both count so many.
func (c *cell) awaitViewers(id room.ID, folder string, least, most int) {
	c.t.Helper()
	await(c.t, fmt.Sprint(least, " viewers"), func() (int, error) {
		r, err := c.operator.Room(c.t.Context(), id)
		page, _ := tryDownload(folder + "viewers.json")
		if err == nil && (r.Viewers < least || r.Viewers > most || string(page) != fmt.Sprintf("{\"viewers\":%d}\n", r.Viewers)) {
			err = fmt.Errorf("the API counts %d, and the edge says %s", r.Viewers, page)
		}
		return r.Viewers, err
	})
}

func (c *manualCell) servedByEdges() (total int) {
	for _, n := range c.ofRole(ledger.Edge) {
		metrics := download(c.t, "http://"+n.debugAddr()+"/metrics")
		total += must(strconv.Atoi(string(regexp.MustCompile(`\nkiteline_edge_served_total (\d+)`).FindSubmatch(metrics)[1])))
	}
	return total
}

//e2e:cores 3
func TestViewersWithTokensOfTheirOwnShareVarnishsCopy(t *testing.T) {
	c := planCell(t)
	c.add(ledger.Edge)
	for _, n := range c.ofRole(ledger.Edge) {
		n.flags = []string{"--caches", "127.0.0.1/32", "--public-url", "http://" + c.varnishAddr()}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := c.createRoom(api.NewRoom{Engine: room.Synthetic, Speakers: 1, Private: true}).ID
	// The key that signs comes second, as in the first step of a rotation.
	key := bytes.TrimSpace(must(exec.Command(kiteline, "token", "viewer-keys", "--secret-file", c.secretFile()).Output()))
	cdn, _ := c.varnishWith("varnish-private.vcl", fmt.Sprintf("KITELINE_VIEWER_KEYS=%064d,%s", 7, key))
	good := c.admitViewer(id, 0).Token
	folder := api.FeedURL(cdn, good, id)
	eventually(t, "a segment", func() bool { _, ok := tryDownload(folder + "1.m4s"); return ok })

	const viewers, parts = 40, 8
	var folders []string
	for range viewers {
		folders = append(folders, api.FeedURL(cdn, c.admitViewer(id, 0).Token, id))
	}
	ctx, leave := context.WithTimeout(t.Context(), 3*time.Minute)
	var audience sync.WaitGroup
	watch := func(parts feed.Part) {
		from := nextPart(t, folder)
		for _, own := range folders {
			audience.Go(func() { followParts(ctx, own, from, from+parts) })
		}
	}
	before := c.servedByEdges()
	watch(parts)
	audience.Wait()
	// A part takes one reload and one fetch. A reload is kept for a second, so a viewer who lags may cause another.
	if served := c.servedByEdges() - before; served < 2*parts || served > 4*parts {
		t.Errorf("the edges answered %d of the %d requests of %d viewers", served, 2*parts*viewers, viewers)
	} else {
		t.Logf("the edges answered %d of %d requests", served, 2*parts*viewers)
	}
	watch(1 << 20)
	c.awaitViewers(id, folder, viewers, viewers+viewers/10)
	leave()
	audience.Wait()

	// All these files are in the cache by now.
	files, brief := []string{
		"init.mp4", "1.m4s", "1.0.m4s", "index.m3u8?_HLS_msn=1&_HLS_part=0", "main.m3u8", "recording.mp4",
	}, c.admitViewer(id, 8)
	for _, file := range files {
		download(t, api.FeedURL(cdn, brief.Token, id)+file)
	}
	play(t, c.admitViewer(id, 0).Feed, cdn+"/static/cell.json").watchFor(2 * time.Second)
	ffmpeg(t, c.admitViewer(id, 0).Feed, "-t", "1", "-f", "null")
	other := c.admitViewer(c.createRoom(api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin, Speakers: 1}).ID, 0).Token
	time.Sleep(time.Until(brief.Expires) + time.Second)
	for _, file := range files {
		download(t, folder+file)
	}
	expectRefused(t, cdn, id, files, "", "2"+good[1:], other, brief.Token)
}

//e2e:cores 4
func TestAPrivateRoomIsGuardedInEveryCellAndAfterARecovery(t *testing.T) {
	far, home := startService(t)
	terms := api.NewRoom{Speakers: 1, Private: true, RetentionS: 3600, Ladder: smallLadder}
	id := await(t, "a room", func() (api.CreatedRoom, error) { return home.operator.In("b").CreateRoom(t.Context(), terms) }).ID
	edges := []string{home.Edges[0], far.Edges[0]}
	files := strings.Fields(`main.m3u8 replay.m3u8 1/index.m3u8 keyframes/index.m3u8 keyframes/0.m4s init.mp4 1.m4s 1/0.1.m4s
		thumbnail.jpg recording.mp4 recording.mp4?from=1&to=2`)
	var given []string
	expectGuarded := func() {
		t.Helper()
		text := far.admitViewer(id, 0).Token
		given = append(given, text)
		for _, edge := range edges {
			for _, file := range files {
				eventually(t, file, func() bool { _, ok := tryDownload(api.FeedURL(edge, text, id) + file); return ok })
			}
			expectRefused(t, edge, id, files, "", "2"+text[1:], far.AdminToken)
		}
	}
	expectGuarded()

	ctx, leave := context.WithCancel(t.Context())
	var audience sync.WaitGroup
	for i := range 5 {
		folder := api.FeedURL(edges[i%2], given[0], id)
		from := nextPart(t, folder)
		audience.Go(func() { followParts(ctx, folder, from, 1<<20) })
	}
	far.awaitViewers(id, api.FeedURL(far.Edges[0], given[0], id), 5, 5)
	leave()
	audience.Wait()

	lost := home.ofRole(ledger.Control, ledger.Mixer, ledger.Edge)
	killNodes(lost...)
	wipeNodes(lost...)
	startNodes(lost...)
	must(home.recover())
	awaitReady(home.nodes...)
	far.awaitCells("b active, main active")
	expectGuarded()
	listed := await(t, "the recordings", func() ([]api.Recording, error) { return far.operator.Recordings(t.Context(), 10) })
	if !slices.ContainsFunc(listed, func(r api.Recording) bool { return r.ID == id && !r.Live && r.Private && r.RetentionS == 3600 }) {
		t.Errorf("the recordings are %+v", listed)
	}
	for _, n := range slices.Concat(far.nodes, home.nodes) {
		log := string(must(os.ReadFile(n.logFile())))
		if slices.ContainsFunc(given, func(text string) bool { return strings.Contains(log, text[1:]) }) {
			t.Errorf("%s has logged a viewer's token", n.name)
		}
	}
}
