package main

import (
	"context"
	"sync"
)

// A crew is clients that are stopped together.
type crew struct {
	sync.WaitGroup
	ctx    context.Context
	cancel func()
}

func newCrew(ctx context.Context) *crew {
	c := &crew{}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

func (c *crew) stop() {
	c.cancel()
	c.Wait()
}

// measureLag notes how late the audit's own timers fire.
func (c *cell) measureLag(ctx context.Context) {
	for due := now() + packetLength; sleep(ctx, packetLength); due = now() + packetLength {
		note(&c.rec.Lag, now()-due)
	}
}

// attend gives a room its newcomers, two followers of signaling and two viewers.
func (c *crew) attend(r *room) {
	c.Go(func() { r.dropIn(c.ctx) })
	for j := range 2 {
		c.Go(func() { r.follow(c.ctx, &r.log.Told[j]) })
		c.Go(func() { r.watch(c.ctx, &r.log.Watched[j]) })
	}
}
