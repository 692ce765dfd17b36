package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/bucket/s3test"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A haltable is a ledger that takes 100 ms to answer, until a recovery halts it.
type haltable struct {
	ledger.KV
	halted atomic.Bool
}

func (h *haltable) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if time.Sleep(100 * time.Millisecond); h.halted.Load() {
		return ledger.Result{}, errors.New("halted")
	}
	return h.KV.Do(ctx, t)
}

func TestAnUploadThatIsPausedThroughARecoveryIsNotFinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv := &haltable{KV: memory.New()}
		lease := newWriteLease(kv)
		hold := func() error { return lease.hold(t.Context()) }
		for i := range 100 {
			began := time.Now()
			if err := hold(); err != nil || i > 0 && time.Since(began) > 0 {
				t.Fatalf("write %d of a busy mixer waits %v for its lease: %v", i, time.Since(began), err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		body := leasedBody{bytes.NewReader(make([]byte, 1000)), hold}
		if _, err := body.Read(make([]byte, 999)); err != nil {
			t.Fatal(err)
		}
		kv.halted.Store(true)
		time.Sleep(WriteLease)
		if rest, err := io.ReadAll(body); len(rest) > 0 || err == nil {
			t.Errorf("the last %d bytes are sent: %v", len(rest), err)
		}
	})
}

func TestAWriterWhoseClockStoodStillThroughARecoveryOpensNoWindow(t *testing.T) {
	s3, err := OpenS3(s3test.Start(t).Node())
	if err != nil {
		t.Fatal(err)
	}
	kv := &haltable{KV: memory.New()}
	s3.WriteUnder(kv)
	s3.holdLease = func(context.Context) error { return nil } // It never runs out.
	write := func(seq uint64) error {
		b := pack.NewBuilder(feed.PackID{Writer: 1, Seq: seq})
		b.Add(pack.Label{Room: "live", Kind: pack.Proposal}, []byte("head"))
		return s3.Write(t.Context(), b.Finish())
	}
	if err := write(0); err != nil {
		t.Fatal(err)
	}
	kv.halted.Store(true)
	if _, err := s3.Fence(t.Context()); err != nil {
		t.Fatal(err)
	}
	if within, beyond := write(1), write(windowSize); !errors.Is(within, ErrFenced) || beyond == nil {
		t.Errorf("a pack in the fenced window gets %v, and one beyond it %v", within, beyond)
	}
}
