package poll

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/nettest"
	"golang.org/x/sys/unix"
)

func listen(t *testing.T) net.Listener {
	l, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func connect(t *testing.T, l net.Listener, relaxed bool) (ours Conn, theirs net.Conn) {
	theirs, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close(); theirs.Close() })
	accepted.(Conn).Relax(relaxed)
	return accepted.(Conn), theirs
}

func TestAConnBehavesAsAnyOther(t *testing.T) {
	for name, relaxed := range map[string]bool{"prompt": false, "relaxed": true} {
		t.Run(name, func(t *testing.T) {
			nettest.TestConn(t, func() (_, _ net.Conn, stop func(), _ error) {
				ours, theirs := connect(t, listen(t), relaxed)
				return ours, theirs, func() { ours.Close(); theirs.Close() }, nil
			})
		})
	}
}

func TestAConnHasItsAddressesAndTheUsualOptions(t *testing.T) {
	l := listen(t)
	ours, theirs := connect(t, l, false)
	if ours.RemoteAddr().String() != theirs.LocalAddr().String() || ours.LocalAddr().String() != l.Addr().String() {
		t.Errorf("it joins %v and %v", ours.LocalAddr(), ours.RemoteAddr())
	}
	raw, _ := ours.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		noDelay, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NODELAY)
		keepAlive, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
		idle, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
		if noDelay == 0 || keepAlive == 0 || idle != keepAliveSeconds {
			t.Errorf("TCP_NODELAY is %d, SO_KEEPALIVE %d and TCP_KEEPIDLE %d", noDelay, keepAlive, idle)
		}
	})
	time.AfterFunc(Period, func() { l.Close() })
	if _, err := l.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a listener that is closed returns %v", err)
	}
}

// The last bytes and the end may come as one event, after which a short read must not pass for an empty socket.
func TestTheEndOfAStreamIsSeenBehindItsLastBytes(t *testing.T) {
	ours, theirs := connect(t, listen(t), true)
	_, _ = theirs.Write([]byte("last"))
	theirs.Close()
	time.Sleep(4 * Period)
	if got, err := io.ReadAll(ours); string(got) != "last" || err != nil {
		t.Errorf("read %q and %v", got, err)
	}
}

// An echo answers without a goroutine, and reports why it has stopped.
type echo struct {
	Conn
	stopped chan<- error
}

func (e echo) Wake() {
	buffer := make([]byte, 64)
	n, err := e.TryRead(buffer)
	if err == nil {
		err = e.TryWriteBuffers(&net.Buffers{nil, buffer[:n/2], buffer[n/2 : n], nil})
	}
	if err == nil || errors.Is(err, ErrWouldBlock) {
		e.WhenReadable(e)
	} else {
		e.stopped <- err
	}
}

func TestNoWaiterIsForgottenInACrowdThatChangesItsPace(t *testing.T) {
	const crowd, rounds = 3 * batchSize, 20
	l, stopped := listen(t), make(chan error, crowd)
	var clients sync.WaitGroup
	for i := range crowd {
		ours, theirs := connect(t, l, true)
		ours.WhenReadable(echo{ours, stopped})
		clients.Go(func() {
			defer theirs.Close()
			for round := range rounds {
				want, got := bytes.Repeat([]byte{byte(round)}, 1+i%100), make([]byte, 1+i%100)
				_, _ = theirs.Write(want)
				ours.Relax((i+round)%3 != 0)
				if _, err := io.ReadFull(theirs, got); err != nil || !bytes.Equal(got, want) {
					t.Errorf("client %d got %v and %v", i, got, err)
					return
				}
			}
		})
	}
	clients.Wait()
	for range crowd {
		if err := <-stopped; !errors.Is(err, io.EOF) {
			t.Errorf("a waiter stopped for %v", err)
		}
	}
}

func TestAWaiterIsWokenByADeadlineThatWasPutOffAndByClose(t *testing.T) {
	l, stopped := listen(t), make(chan error)
	ours, _ := connect(t, l, true)
	deadline := time.Now().Add(20 * Period)
	_ = ours.SetDeadline(time.Now().Add(10 * Period))
	_ = ours.SetDeadline(deadline)
	ours.WhenReadable(echo{ours, stopped})
	if err := <-stopped; !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(deadline) {
		t.Errorf("it stopped for %v, %v before its deadline", err, time.Until(deadline))
	}
	_ = ours.SetDeadline(time.Time{})
	ours.WhenReadable(echo{ours, stopped})
	time.AfterFunc(2*Period, func() { ours.Close() })
	if err := <-stopped; !errors.Is(err, net.ErrClosed) {
		t.Errorf("it stopped for %v", err)
	}
}

func TestAWriteThatWouldBlockCanBeFinishedLater(t *testing.T) {
	ours, theirs := connect(t, listen(t), true)
	want := bytes.Repeat([]byte("0123456"), 4<<20)
	rest := net.Buffers{want[:3], want[3:]}
	if err := ours.TryWriteBuffers(&rest); !errors.Is(err, ErrWouldBlock) {
		t.Fatalf("28 MB that nobody reads were written with %v", err)
	}
	go func() { _ = ours.WriteBuffers(&rest); _ = ours.CloseWrite() }()
	if got, err := io.ReadAll(theirs); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d of %d bytes came, with %v", len(got), len(want), err)
	}
}
