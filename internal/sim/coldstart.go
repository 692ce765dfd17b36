package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/recovery"
)

// coldStart kills the ledger. It comes back from an old copy, as far back as the stores' verification lets it.
//
// The copy has every write of control's batchers. Those are witnessed within milliseconds, and the seats' checkers follow one history.
func coldStart(c *cell, _ *host) func() {
	if c.etcd.process.dead {
		return func() {}
	}
	c.note("the ledger stops")
	c.etcd.process.kill()
	return c.verifyLedger
}

// coldStartAfterClaim aims a short coldStart at the first packs of a tenure.
func coldStartAfterClaim(c *cell, h *host) func() {
	c.trial.afterClaim = func() {
		c.after(c.between(0, time.Second), func() {
			if !c.healed {
				c.after(c.between(0, time.Second/2), coldStart(c, h))
			}
		})
	}
	return moveRoom(c, h)
}

// verifiers returns the stores that verify a starting ledger or serve a recovery, or nil if too few are up.
// One may be left out, unless a disk has been lost: no quorum outlives both.
func (c *cell) verifiers() []*disk {
	up := slices.DeleteFunc(slices.Clone(c.disks), func(d *disk) bool { return d.process.dead || d.process.paused })
	if len(up) == len(c.disks) && !c.trial.lostDisk && c.chance(0.5) {
		i := c.IntN(len(up))
		up = slices.Delete(up, i, i+1)
	}
	if len(up) < len(c.disks) && c.trial.lostDisk || len(up) < len(c.disks)-1 {
		return nil
	}
	return up
}

// verifyLedger starts the ledger as soon as enough stores are up. The real finisher runs before it serves.
func (c *cell) verifyLedger() {
	e, t, disks := c.etcd, c.trial, c.verifiers()
	if disks == nil {
		c.after(100*time.Millisecond, c.verifyLedger)
		return
	}
	oldest := e.decided
	for _, d := range disks {
		oldest = max(oldest, d.witnessed)
	}
	from := pick(c.world, []int64{oldest, oldest, oldest + c.Int64N(e.rev-oldest+1), e.rev})
	c.note("the ledger starts from revision %d of %d, verified by %d stores", from, e.rev, len(disks))
	c.count(ColdStarts)
	e.Ledger, e.rev, t.timelines = e.CopyAt(from), from, append(t.timelines, from)
	for _, d := range c.disks {
		d.witnessed = min(d.witnessed, from) // One that was away may have a later mark, and its node is then restarted.
	}
	if c.noteLostClaims(); c.lacksAnnouncedParts() {
		c.count(LostAnnouncements)
	}
	if err := recovery.FinishCommits(ctx, e.Ledger, c.sources(disks)); err != nil {
		c.breach(Progress, "the ledger cannot start: %v", err)
	}
	lostColdStart, lift := from < t.coldStart, []ledger.Op{ledger.Put("timeline", fmt.Append(nil, len(t.timelines))), ledger.NoteColdStart()}
	e.rev = must(e.Do(ctx, ledger.Txn{Then: lift})).Rev
	t.coldStart = e.rev
	c.witnessColdStart(lostColdStart)

	watches := e.watches
	e.watches = nil
	c.newProcess(e.host)
	for _, w := range watches {
		if !w.to.dead && !c.refusesLedger(w.to) {
			e.watch(w.to, w.prefix, w.apply)
		}
	}
	c.restartRefusers()
}

// restartRefusers has the operator restart, in the next seconds, each node that refuses the ledger or comes to.
func (c *cell) restartRefusers() {
	for _, h := range c.hosts {
		p := h.process
		var look func()
		look = func() {
			if p.paused && !p.dead { // The answer to a lost write may be waiting for it.
				c.after(time.Second/2, look)
			} else if !p.dead && c.refusesLedger(p) {
				c.note("%s refuses the ledger", h.name)
				crash(c, h)()
			}
		}
		c.after(c.between(ledgerTimeout, 2*time.Second), look)
		c.after(etcdTimeout, look)
	}
}

// witnessColdStart takes the checkers to a ledger that has gone back and been finished. It must have all that was announced.
func (c *cell) witnessColdStart(lostColdStart bool) {
	snapshot := c.etcd.Since(ledger.StatePrefix, 0)
	c.state = ledger.NewMirror()
	c.state.Apply(snapshot)
	clear(c.nodes)
	for _, n := range must(ledger.Nodes(ctx, c.etcd.Ledger)) {
		c.nodes[n.Name] = n
	}
	announced := c.result.Parts
	for _, id := range slices.Sorted(maps.Keys(c.shows)) {
		s := c.shows[id]
		state, _ := c.state.Room(id)
		s.placement, s.head.Epoch, s.tenure = state.Placement, 0, ledger.Tenure{} // A claim may be lost that has announced nothing.
		if lostColdStart {
			s.forgetLostSources()
		}
	}
	c.witnessLogs()
	c.witnessFeeds()
	c.result.Paths[RaisedParts] += c.result.Parts - announced
}

// lacksAnnouncedParts reports whether some feed is shorter in the ledger than viewers have had it.
func (c *cell) lacksAnnouncedParts() bool {
	for i, h := range c.committedHeads() {
		if h.Next < c.opened[i].head.Next {
			return true
		}
	}
	return false
}

// noteLostClaims marks the rooms whose claim the ledger lacks, if that was made without a log.
func (c *cell) noteLostClaims() {
	for i, h := range c.committedHeads() {
		s := c.opened[i]
		s.lostClaim = s.lostClaim || h.Epoch < s.head.Epoch && s.tenure == ledger.Tenure{}
	}
}
