package restream

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// The wait after a failed connection doubles from minBackoff to maxBackoff. A connection that lasts for maxBackoff resets it.
	minBackoff, maxBackoff = 500 * time.Millisecond, 15 * time.Second
	// patience is how long a sender goes without the ledger or the stores. It then hangs up, so that another can connect.
	patience = 5 * time.Second
	// lease is for how long a read of the record lets a sender write. No successor is live as soon after its edge has stalled.
	lease = time.Second
)

// These end a sender. After any other error it connects again.
var (
	errLost       = errors.New("the restream was removed, or another edge has it")
	errEnded      = errors.New("the feed has ended")
	errHandOver   = errors.New("this edge is stopping")
	errUnreadable = &failure{"unavailable", "the edge could not read the feed; it goes on as soon as any edge can"}
)

// A sender keeps one destination connected, for as long as its record names this edge.
type sender struct {
	service *Service
	ledger.Restream
	key string

	ctx     context.Context
	stop    context.CancelCauseFunc
	serving context.Context // It ends when the sender is to hand over.
	// resume is what the record's Resume is to be while no connection is live.
	resume *feed.Part
	// grace is how many nanoseconds beyond maxBehind the stream may be. A hand-over sets it, and it shrinks as the stream catches up.
	grace atomic.Int64
	// verified is when the last read began that found this edge in the record.
	verified atomic.Pointer[time.Time]
}

func newSender(work, serving context.Context, service *Service, r ledger.Restream) *sender {
	s := &sender{service: service, Restream: r, key: r.Key(), serving: serving}
	s.ctx, s.stop = context.WithCancelCause(work)
	return s
}

// run takes the record, sends, and gives the record back. It returns why it has.
func (s *sender) run() error {
	defer s.stop(nil)
	// Only a live connection has reason to go on for a moment when the edge stops.
	idle, cancel := context.WithCancelCause(s.ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.serving, func() { cancel(errHandOver) })()

	err := s.claim(idle)
	if err == nil {
		err = s.awaitFeed(idle)
	}
	if err == nil {
		err = s.keepConnected(idle)
	}
	if errors.Is(err, errLost) {
		return err
	}
	_ = s.update(s.ctx, func(r *ledger.Restream) { // If this fails, the record still names this edge, which starts another sender.
		r.Edge, r.Run, r.State, r.Resume = "", 0, "", s.resume
		if errors.Is(err, errEnded) {
			r.State = api.RestreamEnded
		} else if errors.Is(err, errUnreadable) {
			s.note(r, errUnreadable)
		}
	})
	return err
}

func (s *sender) claim(ctx context.Context) error {
	return s.rewrite(ctx, func(r *ledger.Restream) bool {
		if r.State == api.RestreamEnded || r.Run != s.service.Run() && HasSender(r, s.service.Nodes) {
			return false
		}
		if handedOver := r.State == "" && r.Resume != nil; handedOver {
			s.grace.Store(int64(handOverGrace))
		}
		r.Edge, r.Run, r.State, s.resume = s.service.Edge, s.service.recordRun(), api.RestreamConnecting, r.Resume
		return true
	})
}

// awaitFeed returns once the feed has a part. A destination would drop a connection that is idle for as long as a rehearsal.
func (s *sender) awaitFeed(ctx context.Context) error {
	head, err := s.head(ctx)
	if err != nil || head.Next > 0 {
		return err
	}
	s.resume = new(feed.Part(0))
	err = s.update(ctx, func(r *ledger.Restream) { r.State, r.Resume = api.RestreamWaiting, s.resume })
	if err == nil {
		_, err = s.await(ctx, 0)
	}
	if err != nil {
		return err
	}
	return s.update(ctx, func(r *ledger.Restream) { r.State = api.RestreamConnecting })
}

func (s *sender) keepConnected(ctx context.Context) error {
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		began := time.Now()
		err := s.connectAndSend(ctx)
		why, failed := errors.AsType[*failure](err)
		if !failed || why == errUnreadable {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if s.State == api.RestreamLive && time.Since(began) > maxBackoff {
			backoff = minBackoff
		}
		s.service.failures.WithLabelValues(why.code).Inc()
		if s.State != api.RestreamRetrying || s.Failure.Reason != why.reason {
			slog.Warn("a restream has failed", "room", s.Room, "restream", s.ID, "server", s.Server, "reason", why.reason)
			if err := s.update(ctx, func(r *ledger.Restream) { s.note(r, why) }); err != nil {
				return err
			}
		}
		if !clock.Sleep(ctx, backoff/2+rand.N(backoff/2)) {
			return context.Cause(ctx)
		}
	}
}

func (s *sender) note(r *ledger.Restream, why *failure) {
	r.State, r.Resume = api.RestreamRetrying, s.resume
	r.Failure = ledger.RestreamFailure{Code: why.code, Reason: why.reason, At: s.service.Now()}
}

// connectAndSend makes one connection, and returns why it has ended.
func (s *sender) connectAndSend(ctx context.Context) error {
	head, err := s.head(ctx)
	if err != nil {
		return err
	}
	if head.Ended && s.startOf(head) >= head.Next {
		return errEnded
	}
	if err := s.verify(ctx); err != nil { // A second connection could cost the successor its own.
		return err
	}
	to, err := unseal(s.service.Secret, s.Room, s.Sealed)
	if err != nil {
		return errSealed
	}
	conn, err := s.service.dial(ctx, to)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := s.update(ctx, func(r *ledger.Restream) { r.State, r.Resume = api.RestreamLive, nil }); err != nil {
		return err
	}
	slog.Info("a restream is live", "room", s.Room, "restream", s.ID, "server", s.Server)
	return s.stream(conn, to.key)
}

func (s *sender) head(ctx context.Context) (*feed.Head, error) {
	return insist(ctx, func(ctx context.Context) (*feed.Head, error) { return s.service.Feeds.Head(ctx, s.Room) })
}

// await returns a head that has a part, and whose parts were all committed while the record named this edge.
func (s *sender) await(ctx context.Context, part feed.Part) (*feed.Head, error) {
	for {
		head, err := insist(ctx, func(ctx context.Context) (*feed.Head, error) {
			head, err := s.service.Feeds.Await(ctx, s.Room, part)
			if errors.Is(err, ErrStill) {
				return nil, nil
			}
			return head, err
		})
		if err == nil {
			err = s.verify(ctx)
		}
		switch {
		case err != nil:
			return nil, err
		case head == nil:
		case head.Next <= part:
			return nil, errEnded
		default:
			return head, nil
		}
	}
}

// verify returns errLost unless the record names this edge.
func (s *sender) verify(ctx context.Context) error {
	asked := time.Now()
	e, err := insist(ctx, func(ctx context.Context) (ledger.Entry, error) { return s.service.read(ctx, s.key) })
	if err != nil {
		return err
	}
	r, _ := ledger.Decode[ledger.Restream](e)
	if !s.service.owns(&r) {
		return errLost
	}
	if r.Run != s.service.Run() { // The edge has registered again. If this fails, the next call repeats it.
		r.Run = s.service.recordRun()
		s.swap(ctx, e.Rev, r)
	}
	s.verified.Store(&asked)
	return nil
}

// swap replaces the record if that still has a revision, and reports whether it is known to have.
func (s *sender) swap(ctx context.Context, rev int64, r ledger.Restream) bool {
	swap := ledger.Txn{If: []ledger.Compare{ledger.Unchanged(s.key, rev)}, Then: []ledger.Op{ledger.PutJSON(s.key, r)}}
	res, err := s.service.Ledger.Do(ctx, swap)
	return err == nil && res.OK
}

// holdLease returns once the sender may write. After a pause, the parts in its hands may be older than what a successor has sent.
func (s *sender) holdLease(ctx context.Context) (err error) {
	for err == nil && time.Since(*s.verified.Load()) > lease {
		err = s.verify(ctx)
	}
	return err
}

// update changes the record, or returns errLost if that no longer names this edge.
func (s *sender) update(ctx context.Context, change func(*ledger.Restream)) error {
	return s.rewrite(ctx, func(r *ledger.Restream) bool {
		ours := s.service.owns(r)
		change(r)
		return ours
	})
}

// rewrite changes the record by a compare-and-swap. It returns errLost if there is none, or if change reports false.
func (s *sender) rewrite(ctx context.Context, change func(*ledger.Restream) bool) error {
	written, err := insist(ctx, func(ctx context.Context) (bool, error) {
		e, err := s.service.read(ctx, s.key)
		r, _ := ledger.Decode[ledger.Restream](e)
		if err != nil || r.ID == 0 || !change(&r) {
			return false, err
		}
		r.Changed = s.service.Now()
		if !s.swap(ctx, e.Rev, r) {
			return false, errNoLedger
		}
		s.State, s.Failure = r.State, r.Failure
		return true, nil
	})
	if err == nil && !written {
		return errLost
	}
	return err
}

// insist repeats a call until it succeeds. It returns errUnreadable when its patience is over, or the cause with which ctx has ended.
func insist[T any](ctx context.Context, call func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, patience, errUnreadable)
	defer cancel()
	for {
		result, err := call(ctx)
		if err == nil {
			return result, nil
		}
		if !clock.Sleep(ctx, tick) {
			return result, context.Cause(ctx)
		}
	}
}
