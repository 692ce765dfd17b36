package relay

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/addendum"
)

// A mixer tells the relays to which it subscribes what it has committed. A relay reads the heads itself for the rooms that it has lost, and
// for the rooms in its packet log that no mixer reports on. It uploads to a store node any packets that a feed has passed without saving.

const (
	// headsEvery is how often the relay reads those heads, looks for packets to upload, and reads the air logs of rooms with unsaved media.
	headsEvery = time.Second
	// uploadTimeout is how long a store may take over an upload before another is tried.
	uploadTimeout = 10 * time.Second
)

func (p *heldRoom) isLogOnly() bool { return p.logOnly }
func (p *heldRoom) isLost() bool    { return p.expires != never }

func (r *relay) roomsThat(are func(*heldRoom) bool) (ids []room.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, p := range r.rooms {
		if are(p) {
			ids = append(ids, id)
		}
	}
	return ids
}

// adoptStoredLogs takes up the rooms that an earlier process has left in the packet log. It must finish before any mixer is answered.
func (r *relay) adoptStoredLogs() {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.store.Rooms()
	for i, id := range slices.Sorted(maps.Keys(last)) {
		state, _ := r.node.Mirror.Room(id)
		p := &heldRoom{loop: r.loops[i%len(r.loops)], logOnly: true, expires: last[id]}
		p.told, r.rooms[id] = toldSeats{mixer: state.Placement.Mixer, layout: layoutOf(&state.Seats)}, p
		p.loop.news.put(adoptionTopic, id, func(now clock.Time) {
			p.loop.core.carry(now, roomSpec{room: id, opened: state.Placement.Booking.At, logOnly: true})
			p.loop.core.roomsByID[id].coverEarlierRuns(r.node.Name, state.Placement.Sources)
		})
	}
}

func (r *relay) followHeads() {
	for clock.Sleep(r.ctx, headsEvery) {
		ids := slices.Compact(slices.Sorted(slices.Values(append(r.roomsThat((*heldRoom).isLost), r.store.Unheard()...))))
		heads, _ := ledger.Heads(r.ctx, r.node.Ledger, ids) // Without the ledger we keep all.
		for i := range heads {
			r.followHead(ids[i], &heads[i])
		}
	}
}

// followHead tells a room's log what is committed, and drops a logOnly room once it is finished and its feed has passed our last packet.
func (r *relay) followHead(id room.ID, head *ledger.Head) {
	r.mu.Lock()
	defer r.mu.Unlock()
	over, p := head.Ended || head.Rev == 0, r.rooms[id]
	finished := p != nil && p.logOnly && p.loop.hasFinished(id)
	if finished && (over || p.rehearses && head.Rehearsal || head.End() > p.expires.Add(tidyEvery)) {
		l := p.loop
		l.news.put(dropTopic, id, func(now clock.Time) { l.core.drop(now, id) })
		delete(r.rooms, id)
		p = nil
	}
	safe := head.End().Add(-feed.SegmentDuration)
	switch {
	case over:
		r.store.End(id, head.Offsets)
	case p == nil: // No mixer can ask us for context any more.
		r.store.Commit(id, head.End().Add(packetlog.Reach), head.Offsets)
	case p.isLost():
		p.loop.news.put(commitTopic, id, func(clock.Time) {
			if s := p.loop.core.roomsByID[id]; s != nil {
				s.log.Commit(head.Epoch, safe, head.Offsets, p.loop.core.lead)
			}
		})
	default:
		r.store.Commit(id, safe, head.Offsets)
	}
}

// attest reads from the ledger the air logs of the rooms whose commits are late. The mirror would not do, since
// nothing says how far behind it is.
func (r *relay) attest() {
	for clock.Sleep(r.ctx, headsEvery) {
		// If the ledger is out of reach, the air logs that we last read stay.
		logs, _ := ledger.ReadAirLogs(r.ctx, r.node.Ledger, r.store.Owing(), r.node.Clock.Now())
		r.store.Attest(logs)
	}
}

// handIn uploads late packets to the store nodes, one upload at a time. After each it rests for as long as the upload took.
func (r *relay) handIn() {
	warn := rate.Sometimes{Interval: retry.LogInterval}
	for rest, rooms := headsEvery, addendum.MaxRooms; clock.Sleep(r.ctx, rest); {
		began, upload := time.Now(), r.store.Late(rooms)
		if rest = tidyEvery; upload == nil {
			continue
		}
		if err := r.upload(upload.Logs); err != nil {
			warn.Do(func() { r.node.Log.Warn("media that its feed has passed is not saved yet", "err", err) })
			rest, rooms = headsEvery, max(1, len(upload.Logs)/2) // One room may be at fault.
			continue
		}
		r.store.HandedIn(upload)
		rest, rooms = time.Since(began), min(2*rooms, addendum.MaxRooms)
	}
}

func (r *relay) upload(logs []addendum.Log) error {
	stores := slices.DeleteFunc(slices.Clone(r.node.Mirror.Nodes(ledger.Store)), func(n ledger.Node) bool { return n.State == ledger.Down })
	switch {
	case len(logs) == 0:
		return nil
	case len(stores) == 0:
		return errors.New("no store is up")
	}
	if now := r.node.Clock.Now(); !r.node.Clock.WasSetBack() {
		for i := range logs {
			logs[i].Sent = now
		}
	}
	ctx, cancel := context.WithTimeout(r.ctx, uploadTimeout)
	defer cancel()
	return addendum.Upload(ctx, r.uploader(), stores[rand.IntN(len(stores))].Addr, logs)
}
