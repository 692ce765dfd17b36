package bucket

import (
	"bytes"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"kiteline.dev/kiteline/internal/ledger"
)

// WriteLease is how long a node may finish writes to S3 after it began a read that its own ledger answered.
// A recovery halts the ledger, and waits that long before it reads the packs.
const WriteLease = 3 * time.Second

// A writeLease keeps a node that has slept through a recovery from saving a pack, which the next recovery would
// append to a recording that has ended. A store refuses such a pack by its recovery generation. S3 takes any, so the writer must check.
type writeLease struct {
	kv       ledger.KV // bound to the node's recovery generation, so that no other ledger answers
	began    atomic.Pointer[time.Time]
	renewals singleflight.Group
}

func newWriteLease(kv ledger.KV) *writeLease {
	l := &writeLease{kv: kv}
	l.began.Store(new(time.Time))
	return l
}

// hold returns nil once the lease is valid. It renews one that is a third over in the background, so a busy writer never waits.
func (l *writeLease) hold(ctx context.Context) error {
	for time.Since(*l.began.Load()) > WriteLease/3 {
		renewal := l.renewals.DoChan("", func() (any, error) { return nil, l.renew() })
		if time.Since(*l.began.Load()) < WriteLease {
			break
		}
		select {
		case r := <-renewal:
			if r.Err != nil {
				return r.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (l *writeLease) renew() error {
	ctx, cancel := context.WithTimeout(context.Background(), WriteLease)
	defer cancel()
	began := time.Now()
	if _, err := ledger.ReadIdentity(ctx, l.kv); err != nil {
		return fmt.Errorf("this node's ledger does not answer, and a recovery may have replaced it: %w", err)
	}
	l.began.Store(&began)
	return nil
}

// A leasedBody gives its last bytes only under the lease. S3 drops an upload that is cut short.
type leasedBody struct {
	rest *bytes.Reader
	hold func() error
}

func (b leasedBody) Read(p []byte) (int, error) {
	if last := b.rest.Len() > 0 && b.rest.Len() <= len(p); last {
		if err := b.hold(); err != nil {
			return 0, err
		}
	}
	return b.rest.Read(p)
}
