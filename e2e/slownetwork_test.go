package e2e

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A slowLink carries a browser's TCP connections to the control nodes, once slow is set.
type slowLink struct {
	oneWay  time.Duration
	upKbits int // 0 for no limit
	slow    atomic.Bool
	sent    atomic.Int64

	mu   sync.Mutex
	free time.Time
}

func (l *slowLink) before(t *testing.T, url string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", strings.TrimPrefix(url, "http://")); err == nil {
				go l.carry(near, far, true)
				go l.carry(far, near, false)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

func (l *slowLink) carry(from, to net.Conn, up bool) {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 1000)
	defer close(packets)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
	}()
	for {
		b := make([]byte, 1400)
		n, err := from.Read(b)
		if err != nil {
			return
		}
		if !l.slow.Load() {
			packets <- packet{data: b[:n]}
			continue
		}
		if up {
			l.sent.Add(int64(n))
		}
		if up && l.upKbits > 0 {
			l.mu.Lock()
			l.free = time.Now().Add(max(0, time.Until(l.free)) + time.Duration(8*n)*time.Millisecond/time.Duration(l.upKbits))
			free := l.free
			l.mu.Unlock()
			time.Sleep(time.Until(free))
		}
		packets <- packet{b[:n], time.Now().Add(l.oneWay)}
	}
}

func changeToSlowNetwork(t *testing.T, link *slowLink) {
	fromTheStart := link.slow.Load()
	if !inOwnNetwork(t) {
		return
	}
	c, id, heard := startRoamingRoom(t)
	b, far := openUsersBrowser(c), &cell{t: t}
	far.Edges = c.Edges
	for _, url := range c.API {
		far.API = append(far.API, link.before(t, url))
	}
	began := time.Now()
	far.joinWith(b, must(c.operator.Invite(t.Context(), id)).Token)
	eventually(t, "the browser to be heard", heard)
	if t.Logf("first heard after %v, %d bytes sent", time.Since(began), link.sent.Load()); fromTheStart {
		return
	}
	time.Sleep(4 * time.Second)

	shell(t, "ip link del eth1")
	link.slow.Store(true)
	addInterface(t, 2)
	changed := time.Now()
	time.Sleep(500 * time.Millisecond)
	heard() // That came by the old network.
	back := within(70*time.Second, heard)
	if t.Logf("after %.1f s, %d bytes were sent", time.Since(changed).Seconds(), link.sent.Load()); !back {
		t.Error("the speaker never came back")
	}
}

// The next network's uplink has 200 kbit/s, and an RTT of 300 ms.
//
//e2e:cores 3
func TestABrowserIsBackAfterAChangeToANarrowNetwork(t *testing.T) {
	changeToSlowNetwork(t, &slowLink{oneWay: 150 * time.Millisecond, upKbits: 200})
}

// An offer takes 2 s, which is within the client's patience.
//
//e2e:cores 3
func TestABrowserIsBackThoughItsOffersAreSlow(t *testing.T) {
	changeToSlowNetwork(t, &slowLink{oneWay: 950 * time.Millisecond})
}

// The uplink has 150 kbit/s from the start, and nothing changes.
//
//e2e:cores 3
func TestABrowserJoinsOverANarrowUplink(t *testing.T) {
	link := &slowLink{oneWay: 150 * time.Millisecond, upKbits: 150}
	link.slow.Store(true)
	changeToSlowNetwork(t, link)
}
