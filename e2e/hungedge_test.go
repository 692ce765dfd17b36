package e2e

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"
	"time"
)

//e2e:cores 2
func TestAHungEdgeDoesNotStopTheFeedBehindNginx(t *testing.T) {
	c := startCell(t)
	feeds, _ := c.nginx()
	followPastAHungEdge(c, feeds)
}

//e2e:cores 2
func TestAHungEdgeDoesNotStopTheFeedBehindVarnish(t *testing.T) {
	c := startCell(t)
	feeds, _ := c.varnish()
	followPastAHungEdge(c, feeds)
}

// followPastAHungEdge fetches each part through a cache as a player does, and pauses an edge meanwhile.
func followPastAHungEdge(c *cell, cache string) {
	const parts, longestHold, mostBehind = 20, 3 * time.Second, 4 * time.Second
	c.letRun(c.demo, 3)
	first, _ := c.segments(c.demo)
	client, began := http.Client{Timeout: 2 * longestHold}, time.Now()
	edge := c.pid("edge-0")
	defer func() { check(syscall.Kill(edge, syscall.SIGCONT)) }()
	for n := range parts {
		if n == 2 {
			check(syscall.Kill(edge, syscall.SIGSTOP))
		}
		asked := time.Now()
		for _, file := range []string{"index.m3u8?_HLS_msn=%d&_HLS_part=%d", "%d.%d.m4s"} {
			res, err := client.Get(fmt.Sprintf("%s/live/%s/"+file, cache, c.demo, first+n/2, n%2))
			if err != nil || res.Body.Close() != nil || res.StatusCode != http.StatusOK || time.Since(asked) > longestHold {
				c.t.Fatalf("part %d, after %v: %v, %v", n, time.Since(asked), res, err)
			}
		}
	}
	if behind := time.Since(began) - parts*time.Second/2; behind > mostBehind {
		c.t.Errorf("the viewer has fallen %v behind", behind)
	}
}
