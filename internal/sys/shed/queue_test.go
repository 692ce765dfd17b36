package shed

import (
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestUrgentWorkStartsFirstAndAbandonedWorkNever(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round, perRound = 100 * time.Millisecond, 4
		q := &Queue{awaitRound: func() { time.Sleep(round) }, perRound: perRound, credit: perRound}
		for range perRound {
			if err := q.Wait(t.Context(), Background); err != nil {
				t.Fatal(err)
			}
		}
		impatient, cancel := context.WithTimeout(t.Context(), round/2)
		defer cancel()
		began := time.Now()
		var waiters sync.WaitGroup
		for _, class := range slices.Repeat([]Class{Background, Standby, Speaker}, perRound) {
			waiters.Go(func() {
				if err := q.Wait(t.Context(), class); err != nil || time.Since(began) != round*time.Duration(1+class) {
					t.Errorf("%v work started after %v, with %v", class, time.Since(began), err)
				}
			})
			waiters.Go(func() {
				if err := q.Wait(impatient, class); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("abandoned work got %v", err)
				}
			})
		}
		waiters.Wait()
		time.Sleep(2 * round) // The last round ends.
	})
}

// On one core, a flood that bypassed the queue would run whole before the poller woke anything else.
func TestAFloodDoesNotDelayTheNetwork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const flood, hops = 2000, 10
	q, peer := NewQueue(RequestsPerRound), newRounds()
	var served atomic.Int32
	var arrived, finished sync.WaitGroup
	arrived.Add(flood)
	for range flood {
		finished.Go(func() {
			arrived.Done()
			if q.Wait(t.Context(), Speaker) == nil {
				served.Add(1)
			}
		})
	}
	arrived.Wait()
	for range hops {
		peer.await()
	}
	if n := served.Load(); n > flood/4 {
		t.Errorf("%d requests were served during %d network hops of other work", n, hops)
	}
	if finished.Wait(); served.Load() != flood {
		t.Errorf("%d of %d requests were served in the end", served.Load(), flood)
	}
}

func TestAConnectionThatWasGivenUpInTheBacklogIsNotAccepted(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells of a hang-up behind unread data")
	}
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	var clients [2]net.Conn
	for i := range clients {
		if clients[i], err = net.Dial("tcp", port.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer clients[i].Close()
		_, _ = clients[i].Write([]byte("GET / HTTP/1.1\r\n"))
	}
	clients[0].Close()
	conn, err := Listener(port).Accept()
	if err != nil || conn.RemoteAddr().String() != clients[1].LocalAddr().String() {
		t.Fatalf("accepted %v with %v, want the client that still waits", conn, err)
	}
	conn.Close()
}
