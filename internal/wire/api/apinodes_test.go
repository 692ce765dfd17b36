package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A stagedCell is three members and some API nodes, as their clients see them. A dead node is silent.
type stagedCell struct {
	named ControlNodes

	mu       sync.Mutex
	dead     map[string]bool
	streams  map[string]int // that are open, by URL
	requests int
	urging   bool // The members ask their clients to move, as real ones do.
}

func newStagedCell(t *testing.T, apiNodes int) *stagedCell {
	// The race detector's runtime aborts if two threads run a bubble's timers at once, which so many clients would make them do.
	threads := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(threads) })
	c := &stagedCell{dead: map[string]bool{}, streams: map[string]int{}}
	c.named.Fallback = []string{"http://m0", "http://m1", "http://m2"}
	for i := range apiNodes {
		c.named.Control = append(c.named.Control, fmt.Sprint("http://a", i))
	}
	return c
}

func (c *stagedCell) locked(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
}

func (c *stagedCell) set(dead, urging bool, urls ...string) {
	c.locked(func() {
		for _, url := range urls {
			c.dead[url] = dead
		}
		c.urging = urging
	})
}

func (c *stagedCell) RoundTrip(r *http.Request) (*http.Response, error) {
	url, dead := r.URL.Scheme+"://"+r.URL.Host, false
	c.locked(func() { c.requests, dead = c.requests+1, c.dead[url] })
	if dead {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	body, w := io.Pipe()
	context.AfterFunc(r.Context(), func() { w.Close() })
	go c.ping(url, w)
	header := http.Header{ControlHeader: c.named.Control, FallbackHeader: c.named.Fallback}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: body}, nil
}

func (c *stagedCell) ping(url string, w io.Writer) {
	c.locked(func() { c.streams[url]++ })
	defer c.locked(func() { c.streams[url]-- })
	move, _ := json.Marshal(c.named)
	for pings, askAt := 0, 4; ; time.Sleep(PingInterval) {
		var dead, urging bool
		c.locked(func() { dead, urging = c.dead[url], c.urging && slices.Contains(c.named.Fallback, url) })
		if dead {
			return
		}
		line := ":"
		if urging {
			if pings++; pings == askAt {
				line, askAt = MoveComment+string(move), 2*askAt
			}
		}
		if _, err := fmt.Fprint(w, line, "\n\n"); err != nil {
			return
		}
	}
}

// follow starts clients that are given some URLs, and returns what stops them.
func (c *stagedCell) follow(t *testing.T, clients int, urls, fallback []string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	for range clients {
		client := NewClient(urls, "token", &http.Client{Transport: c}).WithFallback(fallback)
		go client.Follow(ctx, "room", func(Signal) {}) //nolint:errcheck // It ends with ctx.
	}
	return func() { cancel(); time.Sleep(2 * PingInterval) }
}

// expect waits, and then demands that some nodes have all the streams, in about equal parts.
func (c *stagedCell) expect(t *testing.T, wait time.Duration, total int, urls []string) {
	t.Helper()
	time.Sleep(wait)
	var streams map[string]int
	c.locked(func() { streams = maps.Clone(c.streams) })
	sum, even := 0, true
	for _, url := range urls {
		sum, even = sum+streams[url], even && streams[url] > total/len(urls)/2
	}
	if sum != total || !even {
		t.Fatalf("the streams are %v, but %d should be spread over %v", streams, total, urls)
	}
}

func TestClientsUseTheMembersOnlyWhileNoAPINodeAnswers(t *testing.T) {
	for _, apiNodes := range []int{2, 3, 13} {
		synctest.Test(t, func(t *testing.T) {
			const clients, promised = 1300, 5 * time.Second
			c := newStagedCell(t, apiNodes)
			api := c.named.Control
			defer c.follow(t, clients, api, nil)()
			c.expect(t, time.Second, clients, api)
			c.set(true, false, api[0])
			var displaced, before int
			c.locked(func() { displaced, before = c.streams[api[0]], c.requests })
			c.expect(t, promised, clients, api[1:])
			c.locked(func() {
				if c.requests-before != displaced {
					t.Errorf("%d displaced clients made %d requests", displaced, c.requests-before)
				}
			})
			c.set(true, false, api...)
			c.expect(t, promised, clients, c.named.Fallback)
			c.set(false, true, api...)
			c.expect(t, 6*time.Second, clients, api)
		})
	}
}

func TestAClientWithAFallbackStartsThoughEveryAPINodeIsDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newStagedCell(t, 13)
		c.set(true, false, c.named.Control...)
		defer c.follow(t, 300, c.named.Control, c.named.Fallback)()
		c.expect(t, 1500*time.Millisecond, 300, c.named.Fallback)
	})
}

func TestAClientThatCannotReachTheAPINodesTriesThemEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newStagedCell(t, 2)
		c.set(true, true, c.named.Control...)
		defer c.follow(t, 1, c.named.Fallback, nil)()
		time.Sleep(10 * time.Minute)
		c.locked(func() {
			if c.requests < 10 || c.requests > 30 {
				t.Errorf("it made %d requests in ten minutes", c.requests)
			}
		})
	})
}

func TestATokenGoesToNamedNodesOnlyFromANodeOfTheCell(t *testing.T) {
	named := ControlNodes{[]string{"http://a0", "https://a1", "file://a2"}, []string{"https://m0", "http://m1"}}
	for given, want := range map[string]string{
		"https://proxy": "https://proxy",
		"https://m0":    "https://a1 https://m0",
		"http://m1":     "http://a0 http://m1 https://a1 https://m0",
	} {
		c := NewClient([]string{given}, "token", nil)
		c.learn("room", given, named)
		if got := strings.Join(slices.Sorted(slices.Values(c.toward("room").urls)), " "); got != want {
			t.Errorf("a client of %s would ask %s, want %s", given, got, want)
		}
	}
}
