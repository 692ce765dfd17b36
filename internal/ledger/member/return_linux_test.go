package member

import (
	"io"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// A door leads to a member. While it is shut, all that is sent to it vanishes, as at
// a machine without power.
type door struct {
	*net.TCPListener
	cell *cell

	mu    sync.Mutex
	conns [][2]net.Conn // to the client, and to the member
}

func (c *cell) doorTo(member int) *door {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	c.must(err)
	c.Cleanup(func() { l.Close() })
	d := &door{TCPListener: l, cell: c}
	go func() {
		for outer, err := l.Accept(); err == nil; outer, err = l.Accept() {
			if inner, err := net.Dial("tcp", c.endpoints[member]); err == nil {
				d.mu.Lock()
				d.conns = append(d.conns, [2]net.Conn{outer, inner})
				d.mu.Unlock()
				go io.Copy(outer, inner) //nolint:errcheck // it ends with the member
				go io.Copy(inner, outer) //nolint:errcheck // it ends with the client
			}
		}
	}()
	return d
}

func (d *door) control(socket syscall.Conn, do func(fd int) error) {
	raw, err := socket.SyscallConn()
	d.cell.must(err)
	d.cell.must(raw.Control(func(fd uintptr) { d.cell.must(do(int(fd))) }))
}

func (d *door) shutFor(outage time.Duration) {
	deafen := func(fd int) error {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	}
	d.control(d, deafen)
	d.mu.Lock()
	for _, pair := range d.conns {
		d.control(pair[0].(syscall.Conn), deafen)
		pair[1].Close()
	}
	d.mu.Unlock()
	time.Sleep(outage)
	d.control(d, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
}

// A relay has 1 s from a kick's acknowledgement to stop forwarding, even if the kick
// is the first thing that the ledger does after an outage.
func TestAWatchResumesSoonAfterASilentOutage(t *testing.T) {
	c := newCell(t)
	leader, _, _ := c.roles()
	door, mirror := c.doorTo(leader), ledger.NewMirror()
	go mirror.Follow(t.Context(), c.dial(door.Addr().String()))
	expectPromptNews(c, door, mirror, ledger.Put(ledger.StatePrefix+"news", nil))
}

func expectPromptNews(c *cell, door *door, mirror *ledger.Mirror, news ledger.Op) {
	t := c.TB
	c.must(mirror.WaitFor(t.Context(), 1))
	for outage := 800 * time.Millisecond; outage < 2*time.Second; outage += 270 * time.Millisecond {
		door.shutFor(outage)
		var res ledger.Result
		c.eventually("the ledger takes a write", func() bool {
			var err error
			res, err = c.client.Do(t.Context(), ledger.Txn{Then: []ledger.Op{news}})
			return err == nil
		})
		acknowledged := time.Now()
		c.must(mirror.WaitFor(t.Context(), res.Rev))
		late := time.Since(acknowledged)
		if t.Logf("after an outage of %v, the mirror was %v late", outage, late); late > 600*time.Millisecond {
			t.Fail()
		}
	}
}

// The same holds for a relay that follows its share alone.
func TestAShareResumesSoonAfterASilentOutage(t *testing.T) {
	c := newCell(t)
	leader, _, _ := c.roles()
	door, mirror := c.doorTo(leader), ledger.NewMirror()
	go mirror.FollowShare(t.Context(), c.dial(door.Addr().String()), "relay-0")
	expectPromptNews(c, door, mirror, ledger.PutJSON(ledger.PlaceKey("a"), room.Placement{Relay: room.Assignment{Node: "relay-0"}}))
}
