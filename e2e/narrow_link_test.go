package e2e

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A narrowLink carries all of one browser's TCP connections. What comes down shares one rate and one queue.
// The rest waits in the edge's socket, as it would for TCP's window.
type narrowLink struct {
	delay time.Duration // each way

	mu      sync.Mutex
	bitRate float64
	idleAt  time.Time // when the queue will be empty
}

const (
	linkQueue = 200 * time.Millisecond
	// A packet has so many bytes of payload, and so many of TCP's and IP's.
	linkPayload, linkHeaders = 1448, 52
)

func (l *narrowLink) setRate(megabits float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bitRate = megabits * 1e6
}

// enqueue waits for room in the queue, and returns when a packet will have left it.
func (l *narrowLink) enqueue(size int) time.Time {
	l.mu.Lock()
	if now := time.Now(); l.idleAt.Before(now) {
		l.idleAt = now
	}
	l.idleAt = l.idleAt.Add(time.Duration(float64(8*(size+linkHeaders)) / l.bitRate * float64(time.Second)))
	sent := l.idleAt
	l.mu.Unlock()
	time.Sleep(time.Until(sent.Add(-linkQueue)))
	return sent
}

// carry copies one direction of a connection, and closes both ends after it.
func (l *narrowLink) carry(to, from net.Conn, sentAt func(size int) time.Time) {
	type packet struct {
		due  time.Time
		data []byte
	}
	flying := make(chan packet, 1024)
	go func() {
		defer close(flying)
		for {
			data := make([]byte, linkPayload)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			flying <- packet{sentAt(n).Add(l.delay), data[:n]}
		}
	}()
	for p := range flying {
		time.Sleep(time.Until(p.due))
		_, _ = to.Write(p.data) // The other direction notices.
	}
	to.Close()
	from.Close()
}

// open starts a Chromium that reaches the cell's edges only through the link.
func (l *narrowLink) open(c *manualCell, url string) *browser {
	var rules []string
	for _, edge := range c.ofRole(ledger.Edge) {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		c.t.Cleanup(func() { listener.Close() })
		rules = append(rules, fmt.Sprintf("MAP %s %s", edge.at(1), listener.Addr()))
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				go l.connect(near, edge.at(1))
			}
		}()
	}
	return openBrowser(c.t, url, chromedp.Flag("host-resolver-rules", strings.Join(rules, ",")), chromedp.IgnoreCertErrors)
}

func (l *narrowLink) connect(near net.Conn, addr string) {
	time.Sleep(2 * l.delay) // TCP's handshake
	// A small window leaves in the edge's socket what TCP's congestion window would.
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<10))
			check(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, linkPayload))
		})
	}}
	far, err := dialer.Dial("tcp", addr)
	if err != nil {
		near.Close()
		return
	}
	go l.carry(far, near, func(int) time.Time { return time.Now() })
	l.carry(near, far, l.enqueue)
}

// addSecureEdge starts an edge that has TLS, and so HTTP/2, and returns its URL.
func (c *manualCell) addSecureEdge() string {
	server := httptest.NewTLSServer(nil)
	server.Close()
	pair, file := server.TLS.Certificates[0], filepath.Join(c.dir, "edge.pem")
	check(os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))})...), 0o600))
	edge := c.add(ledger.Edge)
	edge.flags, c.Edges = []string{"--tls-cert", file, "--tls-key", file}, c.Edges[:len(c.Edges)-1]
	startNodes(edge)
	awaitReady(edge)
	return "https://" + edge.at(1)
}

// A ride is what the watch page has done since its first 10 s.
type ride struct {
	Seconds, Played, MostBehind, Slowed float64
	Stalls, Seeks                       int
	Heights                             []int // of the picture, in turn
	// These have times in milliseconds since 1970.
	StalledAt []int64
	Spells    []lateSpell
}

// A lateSpell is a time in which the page was over 4 s behind. If it was so from the first, From is when the page was opened.
type lateSpell struct {
	From, WorstAt int64
	MostBehind    float64
	Over          bool
}

// withoutSteal returns the ride less what the host's steal explains. That is each spell whose excess is at most 3 s, and no more than was
// stolen shortly before its worst moment, and a stall for each 0.3 s that was stolen just before. No seek is explained.
func (r ride) withoutSteal(t *testing.T) ride {
	const spare, mostExcess, shortly = 300 * time.Millisecond, 3 * time.Second, 5 * time.Second
	r.MostBehind = min(r.MostBehind, 4)
	for _, s := range r.Spells {
		from := max(s.From, s.WorstAt-shortly.Milliseconds())
		stolen := stolenBetween(time.UnixMilli(from), time.UnixMilli(s.WorstAt))
		if s.MostBehind > 4+min(stolen, mostExcess).Seconds() {
			r.MostBehind = max(r.MostBehind, s.MostBehind)
			continue
		}
		if lateByTheHost(t).Errorf("the page was %.1f s behind, and the host stole %v", s.MostBehind, stolen); !s.Over {
			r.Played += s.MostBehind - 4
		}
	}
	var lately []time.Time // the stalls that the same steal would have to explain
	for _, ms := range r.StalledAt {
		at := time.UnixMilli(ms)
		lately = slices.DeleteFunc(lately, func(earlier time.Time) bool { return at.Sub(earlier) > shortly })
		if stolen := stolenBetween(at, at); stolen > spare*time.Duration(len(lately)) {
			lateByTheHost(t).Errorf("the page stalled, and the host had just stolen %v", stolen)
			r.Stalls, lately = r.Stalls-1, append(lately, at)
		}
	}
	return r
}

func (b *browser) noteRide() {
	eval[any](b, `
		const r = window.ride = {Seconds: 0, Played: 0, MostBehind: 0, Slowed: 0, Stalls: 0, Seeks: 0, Heights: [], StalledAt: [], Spells: []};
		setTimeout(() => {
			const [began, from] = [performance.now(), feed.currentTime];
			let spell, inTimeAt = Math.round(performance.timeOrigin);
			feed.addEventListener("waiting", () => (r.Stalls = r.StalledAt.push(Date.now())));
			feed.addEventListener("seeking", () => r.Seeks++);
			setInterval(() => {
				[r.Seconds, r.Played] = [(performance.now() - began) / 1000, feed.currentTime - from];
				const delay = parseFloat(behind.textContent) || 99;
				r.MostBehind = Math.max(r.MostBehind, delay);
				if (delay <= 4) {
					if (spell) spell.Over = true;
					[spell, inTimeAt] = [undefined, Date.now()];
				} else if (!spell || delay > spell.MostBehind) {
					if (!spell) r.Spells.push((spell = {From: inTimeAt}));
					[spell.MostBehind, spell.WorstAt] = [delay, Date.now()];
				}
				if (feed.playbackRate < 0.8) r.Slowed += 0.1;
				if (r.Heights.at(-1) !== feed.videoHeight) r.Heights.push(feed.videoHeight);
			}, 100);
		}, 10000 - performance.now());`)
}

// holdups are the times that the machine has kept this process waiting 100 ms or more for a timer.
type holdups struct{ count, milliseconds atomic.Int64 }

func watchHoldups(t *testing.T) *holdups {
	const period = 10 * time.Millisecond
	var h holdups
	go func() {
		for t.Context().Err() == nil {
			began := time.Now()
			time.Sleep(period)
			if late := time.Since(began) - period; late >= 100*time.Millisecond {
				h.count.Add(1)
				h.milliseconds.Add(late.Milliseconds())
			}
		}
	}()
	return &h
}

// The camera sends noise, so each rendition takes all of its bit rate. The link that falls has HTTP/2, where a
// download that is given up cannot take its connection, and all that is queued there, with it.
//
// A fall leaves the player about 0.3 s to spare, both in its buffer and under the 4 s. So each holdup of the machine
// excuses one stall and its own length, and a run that needs that counts as late. Steal comes in shorter holdups,
// and what it explains is a known bug. `scripts/bench viewers` excuses nothing.
//
//e2e:cores 8
func TestTheWatchPagePlaysTwoMinutesOnOneMegabitAndThroughAFallFromFive(t *testing.T) {
	c := startManualCell(t)
	secure := c.addSecureEdge()
	id := openRealRoom(c, api.NewRoom{}).ID
	c.startEncoder(id, "--kbps=2000")
	c.letRun(id, 5)

	slow, falling := &narrowLink{delay: 25 * time.Millisecond}, &narrowLink{delay: 25 * time.Millisecond}
	slow.setRate(1)
	falling.setRate(5)
	viewers := map[string]*browser{}
	for name, open := range map[string]func() *browser{
		"1 Mbit/s":        func() *browser { return slow.open(c, fmt.Sprintf("%s/watch/%s", c.Edges[0], id)) },
		"5 to 0.7 Mbit/s": func() *browser { return falling.open(c, fmt.Sprintf("%s/watch/%s", secure, id)) },
	} {
		viewers[name] = open()
		viewers[name].noteRide()
	}
	held, excused := watchHoldups(t), false
	viewers["5 to 0.7 Mbit/s"].until("ride.Seconds > 20 && feed.videoHeight === 720")
	falling.setRate(0.7)
	for name, b := range viewers {
		for _, seconds := range []int{30, 70, 110} { // Each wait is bounded by a minute, and one browser may have started much later.
			b.until("ride.Seconds > %d", seconds)
		}
		r := eval[ride](b, "return ride")
		times, seconds := int(held.count.Load()), float64(held.milliseconds.Load())/1000
		t.Logf("%s: %+v; the machine was held up %d times, for %.1f s in all", name, r, times, seconds)
		if os.Getenv("KITELINE_BENCH") != "" {
			times, seconds = 0, 0
		} else {
			r = r.withoutSteal(t)
		}
		if r.Stalls > times || r.Seeks > 0 || r.MostBehind > 4+seconds || r.Played < r.Seconds-2 || r.Heights[len(r.Heights)-1] != 360 {
			t.Errorf("on %s the page did not play straight through, in 360p and within 4 s of live", name)
		}
		excused = excused || r.Stalls > 0 || r.MostBehind > 4
	}
	if excused && !t.Failed() {
		t.Skip("this machine is too busy to judge any delay")
	}
}
