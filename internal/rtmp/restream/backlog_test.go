package restream

import (
	"errors"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/rtmp"
)

// A queued connection has a send queue, which is lost if it is closed.
type queued struct {
	net.Conn
	queue chan []byte // nil is its end
}

func (w *world) newQueued(conn net.Conn) queued {
	q := queued{conn, make(chan []byte, 1000)}
	go func() {
		defer conn.Close()
		for {
			select {
			case <-w.Context().Done():
				return
			case data := <-q.queue:
				if data != nil {
					_, _ = conn.Write(data)
				} else if !w.ignoresEnd.Load() {
					return
				}
			}
		}
	}()
	return q
}

func (q queued) Write(p []byte) (int, error) { q.queue <- slices.Clone(p); return len(p), nil }
func (q queued) CloseWrite() error           { q.queue <- nil; return nil }

func TestADestinationThatIsBehindGetsEveryFrameAtAHandOverAndAtTheEnd(t *testing.T) {
	inWorld(t, func(w *world) {
		w.queueing.Store(true)
		sender := w.goLive()
		inPause := func(event func()) {
			w.readTime.Store(int64(8 * time.Second))
			time.Sleep(time.Second)
			w.readTime.Store(0)
			event()
			time.Sleep(30 * time.Second)
		}
		inPause(func() { sender.mark(ledger.Draining); sender.stop() })
		w.expectLive(2)
		inPause(func() { w.ended.Store(true) })
		if all, step := w.frames(); step > frameTime || w.saved()-slices.Max(all) > frameTime+time.Millisecond {
			w.Errorf("the stream jumps by %v, and ends at %v of %v", step, slices.Max(all), w.saved())
		}
	})
}

func TestASocketHidesLittleOfADestinationsLagAndDeliversNothingOnceClosed(t *testing.T) {
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("the socket's options are Linux's")
	}
	const size, total, mostQueued = 16 << 10, 2 << 20, 512 << 10
	var written atomic.Int64
	ended := make(chan error)
	port := listen(t, func(conn net.Conn) {
		_ = conn.(*net.TCPConn).SetReadBuffer(64 << 10)
		c, _, err := rtmp.Accept(conn)
		if err == nil {
			err = c.Admit()
		}
		for read := int64(0); err == nil; read += size {
			time.Sleep(time.Millisecond)
			if _, err = c.Read(); written.Load()-read > mostQueued {
				err = errors.New("too much is queued")
			}
		}
		conn.Close()
		ended <- err
	})
	s := &Service{Config: Config{RestreamAllow: prefixes("127.0.0.1/32")}, Hosts: func() []string { return nil }}
	conn := must(s.connect(t.Context(), must(ParseDestination("rtmp://127.0.0.1:"+port+"/app", "key"))))
	go conn.Wait() //nolint:errcheck // It reads the destination's messages, which would reset the connection by themselves.
	for written.Load() < total && conn.Write(rtmp.Packet{Video: true, Data: make([]byte, size)}) == nil {
		written.Add(size)
	}
	conn.Close()
	if err := <-ended; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the destination's stream ends with %q, and no reset", err)
	}
}

func TestADestinationThatNeverHangsUpLosesNoFrameAtAHandOver(t *testing.T) {
	inWorld(t, func(w *world) {
		w.queueing.Store(true)
		w.ignoresEnd.Store(true)
		sender := w.goLive()
		sender.mark(ledger.Draining)
		sender.stop()
		time.Sleep(30 * time.Second)
		if _, step := w.frames(); step > frameTime {
			w.Errorf("the stream jumps by %v", step)
		}
		w.expectLive(2)
	})
}

func TestABlockedDestinationCostsTheOthersNoFrameWhenTheOnlyEdgeRestarts(t *testing.T) {
	inWorld(t, func(w *world) {
		w.edges["edge-1"].mark(ledger.Down)
		w.edges["edge-1"].stop()
		only := w.goLive()
		w.add(2)
		time.Sleep(5 * time.Second)
		w.mu.Lock()
		w.received[1].blocked, w.received = true, w.received[:1]
		w.mu.Unlock()
		time.Sleep(2 * frameTime)
		only.stop()
		<-only.exited
		must(w.kv.Do(w.Context(), ledger.Txn{Then: []ledger.Op{ledger.Delete(new(w.record(2)).Key())}}))
		time.Sleep(time.Second) // A supervisor takes that long.
		w.startEdge("edge-0")
		time.Sleep(30 * time.Second)
		if _, step := w.frames(); step > frameTime {
			w.Errorf("the stream jumps by %v", step)
		}
		w.expectLive(2)
	})
}

func TestAStreamThatIsBehindLosesNoFrameToTheLongestRestartOfTheOnlyEdge(t *testing.T) {
	for _, behind := range []time.Duration{3 * time.Second, 9 * time.Second} {
		inWorld(t, func(w *world) {
			w.restartOnlyEdge(behind, handOverLimit+time.Second)
			time.Sleep(30 * time.Second)
			if _, step := w.frames(); step > frameTime {
				w.Errorf("a stream that was %v behind jumps by %v", behind, step)
			}
			w.expectLive(2)
			// Once it has caught up, the usual bound holds again.
			w.readTime.Store(int64(2 * frameTime))
			if time.Sleep(25 * time.Second); w.record(1).Failure.Code != "slow" {
				w.Errorf("at half speed, the record is %+v", w.record(1))
			}
		})
	}
}

func TestAStreamSkipsALongAbsenceOfTheOnlyEdge(t *testing.T) {
	inWorld(t, func(w *world) {
		w.restartOnlyEdge(0, 25*time.Second)
		time.Sleep(3 * time.Second)
		w.expectLive(2)
	})
}

// restartOnlyEdge stops a lone edge whose stream is behind, and starts it again some time after that signal.
func (w *world) restartOnlyEdge(behind, after time.Duration) {
	w.edges["edge-1"].mark(ledger.Down)
	w.edges["edge-1"].stop()
	only := w.goLive()
	w.held.Store(true)
	time.Sleep(behind)
	w.held.Store(false)
	only.stop()
	time.Sleep(after)
	<-only.exited
	w.startEdge("edge-0")
}
