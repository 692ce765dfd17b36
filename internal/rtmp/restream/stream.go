package restream

import (
	"context"
	"errors"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// cushion is how long a part waits that has come as early as any. It hides that much of the others' lateness.
	cushion = 200 * time.Millisecond
	// catchUp is how many times faster than it plays a stream is sent while it is late.
	catchUp = 2
	// maxBehind is how far a stream may be behind the committed feed. Past that it skips to the feed's end.
	maxBehind = 10 * time.Second
	// handOverGrace is how much further behind a hand-over may leave a stream.
	handOverGrace = 10 * time.Second
	// handOverLimit is how long a connection may last once its edge is to stop. Every successor must start within handOverGrace,
	// and that may be the edge's next process, which waits for the slowest destination.
	handOverLimit = handOverGrace - 2500*time.Millisecond
	// lastDelivery is how long a destination has to read the end of a feed. No successor waits for that.
	lastDelivery = 30 * time.Second
)

// nextSegment returns the first part from one on that opens a segment, and so with a keyframe.
func nextSegment(from feed.Part) feed.Part {
	return feed.FirstPart((from + feed.PartsPerSegment - 1).Segment())
}

// backlog returns for how long the committed feed plays from a part on.
func backlog(head *feed.Head, from feed.Part) time.Duration {
	return head.Profile.Start(head.Next) - head.Profile.Start(from)
}

func (s *sender) tooFarBehind(head *feed.Head, part feed.Part) bool {
	return backlog(head, part) > maxBehind+time.Duration(s.grace.Load())
}

// startOf returns the part with which a connection opens. If resume is nil, any part of the head may have been sent already.
func (s *sender) startOf(head *feed.Head) feed.Part {
	if s.resume != nil && !s.tooFarBehind(head, *s.resume) {
		return *s.resume
	}
	return nextSegment(head.Next)
}

// A batch is one part, ready to be sent.
type batch struct {
	part    feed.Part
	packets []rtmp.Packet
	// epoch is when the feed's timestamp 0 would have been at hand, going by the newest part when this one was read.
	epoch time.Time
	// skipped says that parts before this one were left out.
	skipped bool
}

// stream sends the feed on a connection, and returns why it has stopped. One goroutine reads a part ahead, and that is the only queue.
func (s *sender) stream(conn *rtmp.Conn, key string) error {
	ctx, stop := context.WithCancelCause(s.ctx)
	defer stop(nil)
	context.AfterFunc(ctx, conn.Close)
	go func() { stop(streamFailure(conn.Wait())) }()
	defer context.AfterFunc(s.serving, func() {
		if clock.Sleep(ctx, handOverLimit) {
			stop(errHandOver)
		}
	})()

	head, err := s.head(ctx)
	if err != nil {
		return err
	}
	first := s.startOf(head)
	s.resume = &first
	format, err := insist(ctx, func(ctx context.Context) (*format, error) {
		section, err := s.service.Feeds.Init(ctx, s.Room, head, s.Rendition)
		if err != nil {
			return nil, err
		}
		return formatOf(section, head.Variants[s.Rendition])
	})
	if err != nil {
		return err
	}
	batches, readErr := make(chan batch), error(nil)
	go func() {
		defer close(batches)
		readErr = s.readParts(ctx, format, first, batches)
	}()
	if err := s.writeParts(ctx, conn, format, batches); errors.Is(err, errHandOver) {
		deliver(ctx, conn, handOverLimit)
		return err
	} else if err != nil {
		stop(err)
		return context.Cause(ctx)
	}
	if errors.Is(readErr, errEnded) && conn.Unpublish(key) == nil {
		deliver(ctx, conn, lastDelivery)
	}
	return readErr
}

// deliver waits for the destination to read all that was written. It then hangs up, which ends ctx.
func deliver(ctx context.Context, conn *rtmp.Conn, limit time.Duration) {
	go conn.CloseWrite() // With TLS that is a write, which may wait.
	clock.Sleep(ctx, limit)
}

func (s *sender) readParts(ctx context.Context, format *format, part feed.Part, batches chan<- batch) error {
	for skipped := false; ; {
		head, err := s.await(ctx, part)
		if err != nil {
			return err
		}
		if s.tooFarBehind(head, part) {
			part, skipped = nextSegment(head.Next), true
			continue
		}
		s.grace.Store(min(s.grace.Load(), int64(backlog(head, part+1))))
		b := batch{part: part, skipped: skipped}
		b.packets, err = insist(ctx, func(ctx context.Context) ([]rtmp.Packet, error) {
			data, err := s.service.Feeds.Part(ctx, s.Room, head, s.Rendition, part)
			if err != nil {
				return nil, err
			}
			return format.packets(data)
		})
		if err != nil {
			return err
		}
		b.epoch = time.Now().Add(-head.Profile.Start(head.Next - 1))
		select {
		case batches <- b:
			part, skipped = part+1, false
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// writeParts returns nil when there are no more.
func (s *sender) writeParts(ctx context.Context, conn *rtmp.Conn, format *format, batches <-chan batch) error {
	var pace pacer
	for b := range batches {
		if b.part.Index() == 0 && s.serving.Err() != nil {
			return errHandOver
		}
		// A feed that was held up and then came all at once is skipped too, and that is not the destination's fault.
		if b.skipped && pace.blocked > maxBehind/2 {
			s.resume = &b.part
			return errSlow
		}
		if pace.epoch.IsZero() {
			if err := format.open(conn, b.packets[0].DTS); err != nil {
				return streamFailure(err)
			}
		}
		pace.observe(b.epoch)
		s.resume = new(nextSegment(b.part + 1))
		for _, p := range b.packets {
			if wait := pace.wait(time.Now(), p.DTS); wait > 0 && !clock.Sleep(ctx, wait) {
				return context.Cause(ctx)
			}
			if err := s.holdLease(ctx); err != nil {
				return err
			}
			began := time.Now()
			if err := conn.Write(p); err != nil {
				return streamFailure(err)
			}
			pace.blocked += time.Since(began)
			s.service.Sent.Add(int64(len(p.Data)))
		}
	}
	return nil
}

// A pacer spreads a part's frames over the time that they play for, as an encoder would send them.
type pacer struct {
	epoch   time.Time // when timestamp 0 is due
	last    time.Time // when the last packet was due
	lastDTS time.Duration
	// blocked is how long the destination has kept writes waiting since the stream was last on time.
	blocked time.Duration
}

// observe takes a batch's epoch. The earliest counts, so a feed that was late at first is not held back for good.
func (p *pacer) observe(epoch time.Time) {
	if epoch = epoch.Add(cushion); p.epoch.IsZero() || epoch.Before(p.epoch) {
		p.epoch = epoch
	}
}

// wait returns how long to hold the next packet.
func (p *pacer) wait(now time.Time, dts time.Duration) time.Duration {
	due := p.epoch.Add(dts)
	if due.After(now) {
		p.blocked = 0
	}
	if soonest := p.last.Add(min(dts-p.lastDTS, cushion) / catchUp); due.Before(soonest) {
		due = soonest
	}
	// Only a little lost time may be made up in a burst.
	if oldest := now.Add(-cushion); due.Before(oldest) {
		due = oldest
	}
	p.last, p.lastDTS = due, dts
	return due.Sub(now)
}
