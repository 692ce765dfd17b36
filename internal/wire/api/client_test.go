package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/room"
)

// nodes plays control nodes by host name, and records who was asked what.
type nodes struct {
	answer func(*http.Request) (int, io.Reader)
	start  time.Time

	mu   sync.Mutex
	log  []string
	keys map[string]bool
}

func (n *nodes) RoundTrip(r *http.Request) (*http.Response, error) {
	n.mu.Lock()
	n.log = append(n.log, strings.TrimSpace(fmt.Sprint(time.Since(n.start), " ", r.Host, " ", r.Header.Get("Last-Event-Id"))))
	n.keys[r.Header.Get(KeyHeader)] = true
	n.mu.Unlock()
	status, body := n.answer(r)
	if body == nil {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(body)}, nil
}

func play(answer func(*http.Request) (int, io.Reader)) (*nodes, *Client) {
	n := &nodes{answer: answer, start: time.Now(), keys: map[string]bool{}}
	return n, NewClient([]string{"http://a", "http://b", "http://c"}, "token", &http.Client{Transport: n}).Via(0)
}

func TestAChangeGoesFromNodeToNodeUnderOneKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, client := play(func(r *http.Request) (int, io.Reader) {
			switch r.Host {
			case "b":
				return 503, strings.NewReader("still joining")
			case "c":
				return 409, strings.NewReader(`{"code":"full","reason":"no seat"}`)
			}
			return 0, nil
		})
		for range 2 {
			if _, err := client.Change(t.Context(), "r", room.Join, 2); CodeOf(err) != Full {
				t.Errorf("got %v, want the refusal of c", err)
			}
		}
		if diff := cmp.Diff([]string{"0s a", "400ms b", "400ms c", "400ms c"}, n.log); diff != "" || len(n.keys) != 2 {
			t.Errorf("two changes used %d keys; requests (-want +got):\n%s", len(n.keys), diff)
		}
	})
}

func TestAnOfferGoesToTheNextNodeOnlyWhileOneIsSilent(t *testing.T) {
	for name, test := range map[string]struct {
		answers map[string]int
		want    []string // the requests for two offers
	}{
		"one is silent":  {map[string]int{"b": 200}, []string{"0s a", "600ms b", "600ms b"}},
		"all are busy":   {map[string]int{"a": 503, "b": 503}, []string{"0s a", "0s b"}},
		"all are silent": {nil, []string{"0s a", "600ms b", "1.2s c", "5s a", "5.6s b", "6.2s c"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, client := play(func(r *http.Request) (int, io.Reader) {
					if status, ok := test.answers[r.Host]; ok {
						return status, strings.NewReader("{}")
					}
					return 0, nil
				})
				for range 2 {
					if _, err := client.Offer(t.Context(), "r", "relay-0", "v=0"); (err == nil) != (test.answers["b"] == 200) {
						t.Errorf("got the error %v", err)
					}
				}
				synctest.Wait()
				if diff := cmp.Diff(test.want, n.log); diff != "" || len(n.keys) != 2 {
					t.Errorf("two offers used %d keys; requests (-want +got):\n%s", len(n.keys), diff)
				}
			})
		})
	}
}

func TestSilenceLeavesTheOutcomeUnknown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, client := play(func(*http.Request) (int, io.Reader) { return 0, nil })
		_, err := client.Invite(t.Context(), "r")
		if synctest.Wait(); CodeOf(err) != Unavailable || len(n.log) > int(room.AnswerLife/2/time.Second) {
			t.Errorf("got %v after %d requests", err, len(n.log))
		}
	})
}

// silentAfter is a stream whose node dies without a word.
type silentAfter struct{ context.Context }

func (s silentAfter) Read([]byte) (int, error) {
	<-s.Done()
	return 0, s.Err()
}

func TestASilentStreamIsResumedElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := func(version uint64) string {
			return string(AppendSignal(nil, Signal{Relays: &Relays{Version: version}}))
		}
		n, client := play(func(r *http.Request) (int, io.Reader) {
			if r.Host == "a" {
				seats := AppendSignal(nil, Signal{Seats: &room.Seats{Version: 7}})
				return 200, io.MultiReader(strings.NewReader(string(seats)+relays(3)), silentAfter{r.Context()})
			}
			end := AppendSignal(nil, Signal{Event: &room.Event{Version: 8, Op: room.End}})
			return 200, strings.NewReader(relays(2) + string(end) + Farewell + "\n")
		})
		var heard int
		if err := client.Follow(t.Context(), "r", func(Signal) { heard++ }); err != nil || heard != 3 {
			t.Errorf("heard %d signals and %v, want the seats, the newer relays and the end", heard, err)
		}
		if took := time.Since(n.start); len(n.log) != 2 || !strings.HasSuffix(n.log[1], " b 7") || took > silence+400*time.Millisecond {
			t.Errorf("the requests were %q", n.log)
		}
	})
}

func TestADeadNodeDoesNotHoldUpTheFirstStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, client := play(func(r *http.Request) (int, io.Reader) {
			if r.Host == "a" {
				return 0, nil
			}
			return 200, strings.NewReader(Farewell + "\n")
		})
		err := client.Follow(t.Context(), "r", func(Signal) {})
		if diff := cmp.Diff([]string{"0s a", "400ms b"}, n.log); diff != "" || err != nil || client.node.Load() != 1 {
			t.Errorf("got %v, and offers would go to node %d; requests (-want +got):\n%s", err, client.node.Load(), diff)
		}
	})
}

func FuzzSignals(f *testing.F) {
	f.Add(string(AppendSignal(nil, Signal{Notice: &Notice{Speaker: 2, Late: true}})))
	f.Fuzz(func(t *testing.T, stream string) {
		_, client := play(func(*http.Request) (int, io.Reader) { return 200, strings.NewReader(stream) })
		_, _ = (&follower{client: client, hear: func(Signal) {}}).listen(t.Context())
	})
}

func TestARefusedChangeWaitsAsItIsAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int32
		overloaded := race[int]{hedgeAfter: HedgeAfter, try: func(context.Context, int32) (int, error) {
			tries.Add(1)
			return 0, &Error{Code: Unavailable, RetryAfter: 5 * time.Second}
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second-time.Millisecond)
		defer cancel()
		_, client := play(nil)
		if r := overloaded.run(ctx, client); CodeOf(r.err) != Unavailable || tries.Load() != 3 {
			t.Errorf("got %v after %d tries, want one at each node", r.err, tries.Load())
		}
	})
}

func TestHedgesStopWhenNothingSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const offers = 100
		n, client := play(func(*http.Request) (int, io.Reader) { return 0, nil })
		var calls sync.WaitGroup
		for range offers {
			calls.Go(func() { _, _ = client.Offer(t.Context(), "r", "relay-0", "v=0") })
		}
		calls.Wait()
		if synctest.Wait(); len(n.log) > offers+2*hedgeReserve {
			t.Errorf("%d offers to silent nodes took %d requests", offers, len(n.log))
		}
	})
}

func TestABusyNodeMayPingLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, client := play(func(r *http.Request) (int, io.Reader) {
			return 200, io.MultiReader(strings.NewReader(BusyPing+"4\n\n"), silentAfter{r.Context()})
		})
		if _, _ = (&follower{client: client}).listen(t.Context()); time.Since(n.start) != silence+3*PingInterval {
			t.Errorf("the stream was given up after %v", time.Since(n.start))
		}
	})
}

func TestALostCellCostsARequestOneHedge(t *testing.T) {
	for cells := 2; cells <= 5; cells++ {
		var urls []string
		for i := range 3 * cells {
			urls = append(urls, fmt.Sprint("http://", i))
		}
		c, visited := NewClient(urls, "token", nil), map[int32]bool{}
		for node := int32(0); !visited[node]; node = c.after(node) {
			if visited[node] = true; node/3 == c.after(node)/3 {
				t.Errorf("with %d cells, node %d is followed by %d, of the same cell", cells, node, c.after(node))
			}
		}
		if len(visited) != len(urls) {
			t.Errorf("with %d cells, only %d nodes are asked", cells, len(visited))
		}
	}
}

// A proxy may refuse one try while another is applied, or give up on a try that it has passed on.
func TestAProxysRefusalLeavesTheOutcomeUnknown(t *testing.T) {
	for status, body := range map[int]string{404: "no route", 408: "", 429: `{"code":"Throttled","message":"slow down"}`} {
		synctest.Test(t, func(t *testing.T) {
			_, client := play(func(r *http.Request) (int, io.Reader) {
				if r.Host == "a" {
					return status, strings.NewReader(body)
				}
				return 200, strings.NewReader("{}")
			})
			if _, err := client.Change(t.Context(), "r", room.Kick, 2); err != nil {
				t.Errorf("after a proxy's %d the change is %s", status, CodeOf(err))
			}
		})
	}
}

func TestADeadNodesClientsSpreadOverTheOthers(t *testing.T) {
	for _, nodes := range []int{3, 4, 5, 6, 7, 9} {
		urls, next := make([]string, nodes), map[int32]int{}
		for range 1000 {
			next[NewClient(urls, "token", nil).after(0)]++
		}
		for node, clients := range next {
			if clients > 650 {
				t.Errorf("of %d nodes, number %d gets %d of 1,000 clients", nodes, node, clients)
			}
		}
	}
}
