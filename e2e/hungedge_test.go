package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

//e2e:cores 2
func TestAHungEdgeDoesNotStopTheFeedBehindNginx(t *testing.T) {
	c := startCell(t)
	feeds, _ := c.nginx()
	followPastAHungEdge(c, feeds)
}

// No viewer's request has found the edge hung before.
//
//e2e:cores 1
func TestAHungEdgeDoesNotHoldADownloadBehindNginx(t *testing.T) {
	c := startOpenManualCell(t, ledger.Edge)
	feeds, _ := c.nginx()
	id, _ := c.recordShow(1)
	want := download(t, c.file(id, "recording.mp4?from=0&to=1"))
	signalNodes(syscall.SIGSTOP, c.node("edge-0"))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for range 2 * len(c.Edges) {
		got, err := fetch.Get(ctx, http.DefaultClient, fmt.Sprintf("%s/live/%s/recording.mp4?from=0&to=1", feeds, id))
		if err != nil || !bytes.Equal(got, want) {
			t.Fatalf("it has %d bytes of %d: %v", len(got), len(want), err)
		}
	}
}

//e2e:cores 2
func TestAHungEdgeDoesNotStopTheFeedBehindVarnish(t *testing.T) {
	c := startCell(t)
	feeds, _ := c.varnish()
	followPastAHungEdge(c, feeds)
}

//e2e:cores 2
func TestAnEdgeThatHangsAfterTheOthersRestartDoesNotStopTheFeedBehindNginx(t *testing.T) {
	c := startCell(t)
	feeds, _ := c.nginx()
	c.letRun(c.demo, 1)
	c.kill("edge-1")
	for range 4 { // nginx finds it dead.
		download(t, fmt.Sprintf("%s/live/%s/index.m3u8", feeds, c.demo))
	}
	eventually(t, "the edge to be back", func() bool { _, ok := tryDownload(c.Edges[1] + "/readyz"); return ok })
	followPastAHungEdge(c, feeds)
}

//e2e:cores 2
func TestAnEdgeThatIsCutOffDoesNotSlowTheFeedBehindNginx(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startOpenManualCell(t, ledger.Edge)
	feeds, _ := c.nginx()
	id := c.openShow(1)
	followPastAFault(c.cell, feeds, id, func() { c.cutFromLedger("edge-0") })
	refused := func() (count int) {
		_, rest, _ := strings.Cut(string(download(t, "http://"+c.node("edge-0").debugAddr()+"/metrics")), "\nkiteline_edge_refused_total ")
		must(fmt.Sscan(rest, &count))
		return count
	}
	before := refused()
	for range 40 {
		download(t, fmt.Sprintf("%s/live/%s/index.m3u8", feeds, id))
	}
	if asked := refused() - before; asked > 1 {
		t.Errorf("%v of 40 requests went to the edge that is cut off", asked)
	}
}

func followPastAHungEdge(c *cell, cache string) {
	edge := c.pid("edge-0")
	defer func() { check(syscall.Kill(edge, syscall.SIGCONT)) }()
	followPastAFault(c, cache, c.demo, func() { check(syscall.Kill(edge, syscall.SIGSTOP)) })
}

// followPastAFault fetches each part through a cache as a player does, and has a fault strike meanwhile.
func followPastAFault(c *cell, cache string, id room.ID, fault func()) {
	const parts, longestHold, mostBehind = 20, 3 * time.Second, 4 * time.Second
	c.letRun(id, 3)
	first, _ := c.segments(id)
	client, began := http.Client{Timeout: 2 * longestHold}, time.Now()
	for n := range parts {
		if n == 2 {
			struck := time.Now()
			fault()
			skipped := time.Since(struck).Truncate(time.Second) // Making a cut can take seconds, and the viewer goes on from the live end.
			first, began = first+int(skipped.Seconds()), began.Add(skipped)
		}
		asked := time.Now()
		for _, file := range []string{"index.m3u8?_HLS_msn=%d&_HLS_part=%d", "%d.%d.m4s"} {
			res, err := client.Get(fmt.Sprintf("%s/live/%s/"+file, cache, id, first+n/2, n%2))
			if err != nil || res.Body.Close() != nil || res.StatusCode != http.StatusOK || time.Since(asked) > longestHold {
				c.t.Fatalf("part %d, after %v: %v, %v", n, time.Since(asked), res, err)
			}
		}
	}
	if behind := time.Since(began) - parts*time.Second/2; behind > mostBehind {
		c.t.Errorf("the viewer has fallen %v behind", behind)
	}
}
