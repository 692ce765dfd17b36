package sim

import (
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/recording/recovery"
	"kiteline.dev/kiteline/internal/room"
)

// committedHeads returns what a viewer could get of each open room at this instant. Its packs must be durable.
func (c *cell) committedHeads() []commitlog.Found {
	ids := make([]room.ID, len(c.opened))
	for i, s := range c.opened {
		ids[i] = s.id
	}
	return must(c.trial.announcer.Heads(ctx, c.etcd.Ledger, ids))
}

// witnessFeeds announces all that the ledger has committed.
func (c *cell) witnessFeeds() {
	for i, h := range c.committedHeads() {
		s := c.opened[i]
		switch s.witnessTenure(h.Tenure); {
		case h.Deleted:
			s.witnessDeletion()
		case s.deleted && s.deletedIn == len(c.trial.timelines):
			c.breach(Saved, "room %s: its deleted recording is back", s.id)
		case h.Err != nil:
			c.breach(Saved, "room %s: its head is committed, but %v", s.id, h.Err)
		case s.deleted || h.Next != s.head.Next || h.Epoch != s.head.Epoch || h.Ended != s.head.Ended || h.Rehearsal != s.head.Rehearsal ||
			!slices.Equal(h.Recent, s.head.Recent):
			if h.Ended && !s.head.Ended {
				c.count(EndedFeeds)
			}
			if s.deleted { // A cold start has undone that, before any store had erased a part.
				s.deleted, s.head = false, s.beforeDeletion
				s.head.Epoch = 0
			}
			s.witnessHead(h.Head.Head)
		}
	}
}

func (s *show) witnessDeletion() {
	c := s.cell
	switch {
	case s.deleted:
		s.deletedIn = len(c.trial.timelines)
		return
	case !s.deleting:
		s.witnessNoRecording()
		return
	case !s.head.Ended:
		c.count(DeletionsOfOpenFeeds)
	}
	c.note("%s is deleted", s.id)
	c.count(Deletions)
	s.deleted, s.deletedIn, s.beforeDeletion, s.head = true, len(c.trial.timelines), s.head, feed.Head{Ended: true}
}

// witnessTenure counts a room's claims and releases.
func (s *show) witnessTenure(next ledger.Tenure) {
	c, old := s.cell, s.tenure
	switch s.tenure = next; {
	case next == old:
		return
	case next == ledger.Tenure{}:
		c.count(Releases)
		c.note("%s is released by log %s", s.id, old.Log)
		return
	case next.Log.Writer == old.Log.Writer:
		c.count(Reclaims)
	case len(s.parts) > 0 && s.parts[len(s.parts)-1].ref.Pack.Writer == next.Log.Writer && next.Log.Term == 1 && c.trial.logsFrom != 0:
		c.count(UpgradedRooms)
	}
	c.note("%s is claimed by log %s", s.id, next.Log)
	callOnce(&c.trial.afterClaim)
}

func callOnce(hook *func()) {
	if call := *hook; call != nil {
		*hook = nil
		call()
	}
}

// witnessLogs checks that no log commits once it is closed, and counts what the logs do.
func (c *cell) witnessLogs() {
	t, now := c.trial, map[ledger.LogID]ledger.Log{}
	for _, l := range must(ledger.ReadLogs(ctx, c.etcd.Ledger)).Logs {
		old, known := t.logs[l.ID]
		switch now[l.ID] = l; {
		case !known || c.etcd.process.dead:
		case !old.IsOpen() && l.StateRev != old.StateRev:
			c.breach(Ownership, "log %s has committed after it was closed", l.ID)
		case old.IsOpen() && !l.IsOpen():
			c.note("log %s of %s is closed", l.ID, old.Holder.Node)
			c.count(Closes)
			callOnce(&t.afterClose)
		case l.Commits != old.Commits:
			c.count(Commits)
			if n := len(old.Directories); n > 0 && slices.ContainsFunc(l.Directories, func(d feed.Ref) bool {
				return d.Pack.Seq < old.Directories[n-1].Pack.Seq && !slices.Contains(old.Directories, d)
			}) {
				c.count(OvertakenPacks)
			}
		}
	}
	for id := range t.logs {
		if _, left := now[id]; !left && !c.etcd.process.dead {
			c.count(ForgottenLogs)
		}
	}
	t.logs = now
}

// witnessPack checks a log's pack as its first copy is saved. A cold start or a recovery may announce it, whether or not it is committed.
func (c *cell) witnessPack(id feed.PackID, data []byte) {
	if c.trial.checkedPacks[id] {
		return
	}
	c.trial.checkedPacks[id] = true
	entries := must(pack.Contents(id, data))
	directory := entries[len(entries)-1]
	if directory.Kind != pack.Directory {
		return
	}
	if l := c.trial.logs[commitlog.LogOf(directory)]; !l.IsOpen() {
		c.count(ZombiePacks)
	}
	rows, _ := feed.Varints(pack.Slice(data, directory.Ref))
	for row := range slices.Chunk(rows, 5) {
		if row[1] != id.Seq {
			c.count(CarriedRows)
		}
	}
	for _, e := range entries {
		if e.Kind == pack.Part && e.Ref.Size == handleSize {
			c.shows[e.Room].checkAbsence(lookUp(c.cuts, pack.Slice(data, e.Ref)), "is proposed")
		}
	}
}

// checkAbsence checks that a part has no speaker, and no picture, whose revocation was acknowledged before the part starts.
// A mixer's clock may be ahead, so a part starts no later than it was composed.
func (s *show) checkAbsence(k *cut, what string) {
	acknowledged := s.acknowledged(min(k.At, k.composed))
	check := func(f *frame, seat int) {
		who := f.speaker.id
		onAir := func(v version) bool { // The other families judge where exactly a time on air begins.
			return v.Seat[seat].Speaker == who && v.Seat[seat].Live() && f.captured.Add(maxMixError) >= s.versions[v.Seat[seat].Since].at
		}
		muted := func(v version) bool { return f.kind == media.Video && slices.Contains(v.VideoMuted, who) }
		sinceCapture := s.versions[min(s.versionAt(f.captured), acknowledged+1) : acknowledged+1]
		if !slices.ContainsFunc(s.versions[acknowledged:k.seats+1], onAir) || slices.ContainsFunc(sinceCapture, muted) {
			s.cell.breach(Absent, "room %s: part %d %s with speaker %d's %s of %v, although version %d was acknowledged before it starts",
				s.id, k.Part, what, who, f.kind, f.captured.Sub(startTime), acknowledged)
		}
	}
	for _, tiles := range k.Frames {
		for _, t := range tiles {
			check(t.Picture.(*frame), t.Seat)
		}
	}
	for _, span := range k.Spans {
		check(span.Sound.Origin.(*frame), span.Seat)
	}
}

// checkRecovery runs the real recovery on the disks as they are now, as if the ledger were lost. It must give back every announced part,
// and any further part must be one that may be announced.
func (c *cell) checkRecovery() {
	disks := c.verifiers()
	if disks == nil {
		return
	}
	c.count(Recoveries)
	findings, err := recovery.Survey(ctx, c.sources(disks))
	if err != nil {
		c.breach(Saved, "a recovery fails: %v", err)
	}
	for _, s := range c.opened {
		if finding, found := findings[s.id]; found || !s.deleting {
			s.checkRecovered(&finding.Head, finding.Rivals)
		}
	}
}

// checkRecovered judges a recovery's head. With rivals the recovery stops, and the head is what --force would give.
func (s *show) checkRecovered(head *feed.Head, rivals bool) {
	c := s.cell
	if rivals && !s.lostClaim {
		c.breach(Saved, "room %s: a recovery finds two versions of part %d, though no claim was lost", s.id, head.Next)
	}
	isLast := func(p savedPart) bool { return p.ref == head.Recent[len(head.Recent)-1] }
	if s.lostClaim && head.Epoch > s.head.Epoch && head.Next > 0 && !slices.ContainsFunc(s.parts, isLast) {
		return // It may have followed a late pack of a lost claim whose epoch nobody has had since: see docs/limits.md.
	}
	if int(head.Next) < len(s.parts) && !s.deleting && !rivals {
		c.breach(Saved, "room %s: a recovery finds %d of %d announced parts", s.id, head.Next, len(s.parts))
	}
	for n := range head.Next {
		ref, err := feed.LocateMix(head, n, c.readAny)
		var data []byte
		if err == nil {
			data, err = c.readAny(ref)
		}
		switch {
		case err != nil && s.deleting: // The stores that were read lack its tombstone, and others have begun to erase it.
		case err != nil:
			c.breach(Saved, "room %s: a recovery loses part %d: %v", s.id, n, err)
		case int(n) >= len(s.parts):
			c.count(RecoveredParts)
			s.checkAbsence(lookUp(c.cuts, data), "is recovered")
		case lookUp(c.cuts, data) != s.parts[n].cut:
			c.breach(Saved, "room %s: a recovery changes part %d", s.id, n)
		}
	}
}

// witnessKey counts the checkpoints among the writes of a room's head key.
func (s *show) witnessKey() {
	if tenure, _, _ := ledger.ReadTenure(ctx, s.cell.etcd.Ledger, s.id); tenure == s.tenure && tenure != (ledger.Tenure{}) {
		s.cell.count(Checkpoints)
	}
}

// keepsPaceOnFullMixer reports whether the feed goes on, on a mixer that moveRoom has left with no time to catch up.
func (s *show) keepsPaceOnFullMixer() bool {
	c, rooms := s.cell, 0
	for _, other := range c.opened {
		if other.placement.Mixer.Node == s.placement.Mixer.Node && !other.seats().Ended {
			rooms++
		}
	}
	full := c.trial != nil && c.workTakesTime && float64(rooms)*fullLoad >= float64(c.nodeRooms)
	return full && len(s.parts) > 0 && c.now.Sub(s.parts[len(s.parts)-1].composed) < maxBehind
}
