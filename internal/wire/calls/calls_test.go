package calls

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A peer repeats each question twice, after as many milliseconds as its first byte says.
type peer struct {
	Client
	dials, writes atomic.Int32
	deaf, refuses atomic.Bool
}

type counted struct {
	net.Conn
	writes *atomic.Int32
}

func (c counted) Write(b []byte) (int, error) { c.writes.Add(1); return c.Conn.Write(b) }

var errRefused = errors.New("refused")

func newPeer(t *testing.T) *peer {
	p := new(peer)
	p.Dial = func(context.Context) (net.Conn, error) {
		if p.dials.Add(1); p.refuses.Load() {
			return nil, errRefused
		}
		time.Sleep(time.Millisecond)
		ours, theirs := net.Pipe()
		if !p.deaf.Load() {
			go Serve(theirs, func(_ context.Context, question []byte, reply Reply) {
				time.AfterFunc(time.Duration(question[0])*time.Millisecond, func() { reply(question, question) })
			})
		}
		return counted{ours, &p.writes}, nil
	}
	t.Cleanup(func() { p.HangUp(); time.Sleep(time.Second) })
	return p
}

func TestEachCallGetsItsOwnAnswerInItsOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := newPeer(t), time.Now()
		var callers sync.WaitGroup
		for i := range 200 {
			callers.Go(func() {
				question := bytes.Repeat([]byte{byte(200 - i)}, 1+i*i)
				answer, err := p.Call(time.Second, question)
				if took := time.Since(began); err != nil || !bytes.Equal(answer, bytes.Repeat(question, 2)) || took.Milliseconds() != int64(201-i) {
					t.Errorf("call %d got %d bytes and %v after %v", i, len(answer), err, took)
				}
			})
		}
		if callers.Wait(); p.dials.Load() != 1 || p.writes.Load() != 1 {
			t.Errorf("the questions took %d dials and %d writes", p.dials.Load(), p.writes.Load())
		}
	})
}

func TestALateAnswerGoesToNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(t)
		if _, err := p.Call(10*time.Millisecond, []byte{20}); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a slow call ended with %v", err)
		}
		if answer, err := p.Call(time.Second, []byte{50}); err != nil || !bytes.Equal(answer, []byte{50, 50}) || len(p.waiting) > 0 {
			t.Errorf("the next got %v and %v, and %d calls are remembered", answer, err, len(p.waiting))
		}
	})
}

func TestAStreamThatFailsIsDialedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(t)
		p.refuses.Store(true)
		if _, err := p.Call(time.Second, []byte{1}); !errors.Is(err, errRefused) {
			t.Errorf("a call to a closed port ended with %v", err)
		}
		p.refuses.Store(false)
		p.deaf.Store(true)
		time.AfterFunc(time.Second, p.HangUp)
		if _, err := p.Call(time.Minute, []byte{1}); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a call that was hung up on ended with %v", err)
		}
		var err error
		for range 4 { // The first is being written.
			if _, err = p.Call(time.Second, make([]byte, MaxSize/2)); errors.Is(err, errBacklog) {
				break
			}
		}
		if !errors.Is(err, errBacklog) {
			t.Errorf("calls to a peer that does not read ended with %v", err)
		}
		p.deaf.Store(false)
		if _, err := p.Call(time.Second, []byte{1}); err != nil {
			t.Errorf("a call to a peer that is back ended with %v", err)
		}
	})
}
