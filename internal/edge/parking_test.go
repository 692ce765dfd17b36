package edge

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/poll"
	"kiteline.dev/kiteline/internal/wire/bans"
)

// A memorySocket is the edge's end of a connection, as a poll.Conn in virtual time.
type memorySocket struct {
	poll.Conn // The lane needs none of its other methods.
	answers   net.Conn

	mu      sync.Mutex
	unread  []byte
	waiter  poll.Waiter
	relaxed bool
	closed  bool
	space   int // how many bytes a write that may not wait can take
	unsent  chan []byte
}

type wakeFunc func()

func (f wakeFunc) Wake() { f() }
func (wakeFunc) Warm()   {}

// change alters the socket, and wakes its waiter.
func (s *memorySocket) change(f func()) {
	s.mu.Lock()
	f()
	w := s.waiter
	s.waiter = nil
	s.mu.Unlock()
	if w != nil {
		w.Wake()
	}
}

func (s *memorySocket) TryRead(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := copy(b, s.unread)
	switch s.unread = s.unread[n:]; {
	case s.closed:
		return 0, net.ErrClosed
	case n == 0:
		return 0, poll.ErrWouldBlock
	}
	return n, nil
}

func (s *memorySocket) WhenReadable(w poll.Waiter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unread) > 0 || s.closed {
		go w.Wake()
	} else {
		s.waiter = w
	}
}

func (s *memorySocket) Read(b []byte) (int, error) {
	woken := make(chan struct{})
	s.WhenReadable(wakeFunc(func() { close(woken) }))
	<-woken
	return s.TryRead(b)
}

func (s *memorySocket) Write(b []byte) (int, error) { s.unsent <- bytes.Clone(b); return len(b), nil }

func (s *memorySocket) WriteBuffers(b *net.Buffers) error {
	time.Sleep(time.Millisecond) // Others use the scratch space meanwhile.
	_, err := b.WriteTo(s)
	return err
}

func (s *memorySocket) TryWriteBuffers(b *net.Buffers) error {
	_, _ = io.CopyN(s, b, int64(s.space))
	if len(*b) > 0 {
		return poll.ErrWouldBlock
	}
	return nil
}

func (s *memorySocket) Relax(relaxed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.relaxed = relaxed
}

func (s *memorySocket) Close() error {
	s.change(func() { s.closed = true })
	return s.answers.Close()
}

func (*memorySocket) SetDeadline(time.Time) error { return nil }
func (*memorySocket) Warm()                       {}

// isParked reports whether the poller, and no goroutine, waits for the next request.
func (s *memorySocket) isParked() bool {
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	_, parked := s.waiter.(*player)
	return parked && s.relaxed
}

// A watcher is a viewer whose connection is in the lane.
type watcher struct {
	*origin
	socket  *memorySocket
	answers *bufio.Reader
	folder  string
	header  string
}

func (o *origin) watcher(s *hls, space int) *watcher {
	ours, theirs := net.Pipe()
	socket := &memorySocket{answers: theirs, space: space, unsent: make(chan []byte, 1000)}
	go func() {
		for {
			select {
			case b := <-socket.unsent:
				_, _ = theirs.Write(b)
			case <-o.t.Context().Done():
				return
			}
		}
	}()
	context.AfterFunc(o.t.Context(), func() { socket.Close() })
	go lane{s}.serve(nil, &laneConn{Conn: socket}, request{room: "r", file: clockName})
	w := &watcher{origin: o, socket: socket, answers: bufio.NewReader(ours), folder: "/live/r/"}
	w.answer()
	return w
}

func (w *watcher) ask(files ...string) {
	w.socket.change(func() {
		for _, file := range files {
			w.socket.unread = fmt.Appendf(w.socket.unread, "GET %s%s HTTP/1.1\r\nHost: e\r\n%s\r\n", w.folder, file, w.header)
		}
	})
}

// answer returns the status, the Cache-Control and the body of the next answer.
func (w *watcher) answer() string {
	response, err := http.ReadResponse(w.answers, nil)
	if err != nil {
		return err.Error()
	}
	body, _ := io.ReadAll(response.Body)
	if zipped, err := gzip.NewReader(bytes.NewReader(body)); err == nil && response.Header.Get("Content-Encoding") == "gzip" {
		body, _ = io.ReadAll(zipped)
		body = append(body, "unzipped"...)
	}
	return fmt.Sprint(response.StatusCode, " ", response.Header.Get("Cache-Control"), " ", string(body))
}

func (w *watcher) expectAnswer(file string, wants ...string) {
	w.t.Helper()
	w.ask(file)
	got := w.answer()
	for _, want := range wants {
		if !strings.Contains(got, want) {
			w.t.Errorf("%s: want %q, got %q", file, want, got)
		}
	}
}

func reloadOf(part feed.Part) string {
	return fmt.Sprintf("index.m3u8?_HLS_msn=%d&_HLS_part=%d", part.Segment(), part.Index())
}

func nameOf(part feed.Part) string { return fmt.Sprintf("%d.%d.m4s", part.Segment(), part.Index()) }

// followParked has watchers follow the next parts as they are mixed.
func (o *origin) followParked(parts feed.Part, watchers ...*watcher) {
	var following sync.WaitGroup
	first := o.head.Next
	for i, w := range watchers {
		following.Go(func() {
			for part := first; part < first+parts; part++ {
				last := nameOf(part+1) + "\"\n"
				if w.header != "" {
					last += "unzipped"
				}
				w.expectAnswer(reloadOf(part), "200 "+briefly, last)
				time.Sleep(time.Duration(i%3) * 10 * time.Millisecond) // Some find the part at hand.
				w.expectAnswer(nameOf(part), "200 public", fmt.Sprintf(" <%d>", part))
			}
		})
	}
	o.mix(int(parts))
	following.Wait()
	time.Sleep(10 * time.Millisecond)
}

func TestAParkedCrowdGetsEveryPartAndIsCounted(t *testing.T) {
	withOrigin(t, func(o *origin) {
		const parts, size = 20, 2*fanOut + 9
		o.mix(2)
		s := o.start(nil)
		var crowd []*watcher
		for i := range size {
			// Some sockets fill up within the head, and some within the body.
			w := o.watcher(s, []int{math.MaxInt32, math.MaxInt32, 0, 30, 300}[i%5])
			if crowd = append(crowd, w); i%7 < 2 {
				w.header = "Accept-Encoding: gzip\r\n"
			}
		}
		o.followParked(parts, crowd...)
		for i, w := range crowd {
			if !w.socket.isParked() {
				t.Fatalf("watcher %d is not parked", i)
			}
		}
		if served := s.served.Load(); served != size*(1+2*parts) || s.blocked.Load() != 0 || o.fetches.Load() > parts+mostAhead {
			t.Errorf("%d answers took %d fetches, and %d requests still wait", served, o.fetches.Load(), s.blocked.Load())
		}
		for _, fetched := range s.tally.Report(func(room.ID) bool { return true })["r"].Behind {
			if fetched != size {
				t.Errorf("a segment's viewers were counted as %d", fetched)
			}
		}
	})
}

func TestAParkedPlayerMayAskForAnythingElse(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		w := o.watcher(o.start(nil), math.MaxInt32)
		o.followParked(poll.StreakLength/2, w)
		if w.ask("0.0.m4s", "0.1.m4s"); !strings.HasSuffix(w.answer(), "<0>") || !strings.HasSuffix(w.answer(), "<1>") {
			t.Error("two requests that came together were not answered in turn")
		}
		w.expectAnswer("99.0.m4s", "404")
		w.expectAnswer("index.m3u8?_HLS_msn=99", "400")
		if time.Sleep(time.Second); !w.socket.isParked() {
			t.Error("it is not parked")
		}
		if w.expectAnswer(initName, "200", "init"); w.socket.isParked() || w.socket.relaxed {
			t.Error("it is still relaxed after it has asked for what a new viewer does")
		}
	})
}

func TestEachParkedPlayerWaitsItsOwnTimeForAFeedThatStandsStill(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		s := o.start(nil)
		watchers := []*watcher{o.watcher(s, math.MaxInt32), o.watcher(s, math.MaxInt32)}
		o.followParked(poll.StreakLength, watchers...)
		var waiting sync.WaitGroup
		for _, w := range watchers {
			waiting.Go(func() {
				asked := time.Now()
				if w.expectAnswer(reloadOf(o.head.Next), "503", errStalled.Error()); (time.Since(asked) - blockLimit).Abs() > pollTick {
					t.Errorf("it was refused after %v", time.Since(asked))
				}
			})
			time.Sleep(time.Second)
		}
		waiting.Wait()
	})
}

func TestAParkedPlayerGetsNothingOfADeletedFeed(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		w := o.watcher(o.start(nil), math.MaxInt32)
		o.followParked(poll.StreakLength, w)
		o.head.Ended = true
		o.commit()
		w.expectAnswer(reloadOf(o.head.Next), "200", endTag)
		_ = ledger.DeleteRecordings(t.Context(), o.ledger, feed.PackID{}, "r")
		for deleted := time.Now(); time.Since(deleted) <= ledger.HeadLease; time.Sleep(time.Second / 4) {
			w.ask(nameOf(o.head.Next - 1)) // That keeps the part in the cache.
			w.answer()
		}
		w.expectAnswer(nameOf(o.head.Next-1), "404")
	})
}

func TestParkedPlayersOfAPrivateFeedAreEachHeldToTheirOwnToken(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.head.Private = true
		o.mix(2)
		write := func(op ledger.Op) { _, _ = o.ledger.Do(t.Context(), ledger.Txn{Then: []ledger.Op{op}}) }
		write(ledger.PutJSON(ledger.PlaceKey("r"), room.Placement{Booking: room.Booking{Policy: o.head.Policy}}))
		write(ledger.PutJSON(ledger.SeatsKey("r"), room.Seats{}))
		s := o.start(nil)
		s.keys = viewerKeys
		watchers := map[string]*watcher{}
		for user, life := range map[string]time.Duration{"fan": time.Hour, "troll": time.Hour, "thief": time.Hour, "guest": 12 * time.Second} {
			watchers[user] = o.watcher(s, math.MaxInt32)
			watchers[user].folder = "/t/" + viewerKeys.SignFor(user, "r", time.Now().Add(life)) + "/live/r/"
		}
		o.followParked(poll.StreakLength, slices.Collect(maps.Values(watchers))...)

		watchers["thief"].folder = "/live/r/"
		for _, w := range watchers {
			w.ask(nameOf(o.head.Next))
		}
		o.mix(1)
		for user, want := range map[string]string{"fan": "max-age=10 <14>", "guest": "max-age=4 <14>", "thief": "401"} {
			if got := watchers[user].answer(); !strings.Contains(got, want) {
				t.Errorf("the %s got %q", user, got)
			}
		}
		watchers["troll"].answer()

		write(ledger.PutJSON(ledger.SeatsKey("r"), room.Seats{Identities: room.Identities{Bans: []room.Ban{{Key: room.KeyOf("troll")}}}}))
		o.followParked(feed.Part(max(bans.LookupLife, 7*time.Second)/feed.PartLength), watchers["fan"])
		for user, want := range map[string]string{"fan": "200", "guest": "401", "troll": "401"} {
			if !watchers[user].socket.isParked() {
				t.Errorf("the %s is not parked", user)
			}
			watchers[user].expectAnswer(nameOf(o.head.Next-1), want)
		}
	})
}

func TestNoPlayerJoinsASlowFetchOfAFeedThatHasBeenDeletedSince(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.mix(2)
		s := o.start(nil)
		early, late := o.watcher(s, math.MaxInt32), o.watcher(s, math.MaxInt32)
		o.followParked(poll.StreakLength, early, late)
		o.head.Ended = true
		o.commit()
		early.expectAnswer(reloadOf(o.head.Next), "200", endTag)
		_ = ledger.DeleteRecordings(t.Context(), o.ledger, feed.PackID{}, "r")
		o.storeDelay.Store(int64(time.Second))
		time.Sleep(ledger.HeadLease - time.Second/2)
		early.ask(nameOf(0))
		time.Sleep(time.Second * 3 / 4)
		if late.expectAnswer(nameOf(0), "404"); !strings.HasSuffix(early.answer(), "<0>") {
			t.Error("the fetch that began under the lease has failed")
		}
	})
}
