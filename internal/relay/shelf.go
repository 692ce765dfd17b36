package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// No mixer need tell a relay that holds no post what is committed, as one that keeps up asks only those that do.
// So the relay reads the heads of the rooms that it has lost, and of those that it has on its disk.

// releaseEvery is how often it reads the first, and eraseEvery the second.
const (
	releaseEvery = time.Second
	eraseEvery   = 2 * time.Second
)

func (p *posting) isShelved() bool { return p.shelved }
func (p *posting) isLost() bool    { return p.expires != never }

func (r *relay) roomsThat(are func(*posting) bool) (ids []room.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, p := range r.rooms {
		if are(p) {
			ids = append(ids, id)
		}
	}
	return ids
}

// shelveSaved takes up the rooms that an earlier process has left on the disk. No mixer may be answered before that.
func (r *relay) shelveSaved() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, id := range r.archives.disk.Rooms() {
		state, _ := r.node.Mirror.Room(id)
		p := &posting{loop: r.loops[i%len(r.loops)], shelved: true, told: toldSeats{mixer: state.Placement.Mixer, layout: layoutOf(&state.Seats)}}
		_, p.expires, _ = r.archives.disk.Span(id, 0)
		r.rooms[id] = p
		p.loop.post(func(now clock.Time) {
			p.loop.core.carry(now, assignment{room: id, opened: state.Placement.Booking.At, shelved: true})
		})
	}
}

// committedTo returns up to when a feed needs no packets, which is never once it has ended or gone.
func committedTo(head ledger.Head) clock.Time {
	if head.Ended || head.Rev == 0 {
		return never
	}
	return head.End()
}

// releaseArchives drops each shelved room once its feed is committed past our last packet.
func (r *relay) releaseArchives() {
	for clock.Sleep(r.ctx, releaseEvery) {
		ids := r.roomsThat((*posting).isLost)
		heads, _ := ledger.Heads(r.ctx, r.node.Ledger, ids) // Without the ledger we keep them all.
		r.mu.Lock()
		for i, head := range heads {
			switch id, p, committed := ids[i], r.rooms[ids[i]], committedTo(head); {
			case p == nil || !p.isLost():
			case p.shelved && committed > p.expires.Add(tidyEvery):
				p.loop.post(func(clock.Time) { p.loop.core.drop(id) })
				delete(r.rooms, id)
			default:
				p.loop.post(func(now clock.Time) { p.loop.core.noteCommit(now, id, committed) })
			}
		}
		r.mu.Unlock()
	}
}

// noteCommit takes the ledger's word that a room is mixed up to a time on the room clock.
func (c *core) noteCommit(now clock.Time, id room.ID, to clock.Time) {
	if s := c.stagesByRoom[id]; s != nil {
		s.archive.mixed = max(s.archive.mixed, min(to, now.Add(c.lead)).Add(-c.lead))
	}
}

// eraseSaved erases from the disk what no mixer can need, and so all of a room that has been deleted.
func (r *relay) eraseSaved() {
	for clock.Sleep(r.ctx, eraseEvery) {
		ids := r.archives.disk.Rooms()
		heads, _ := ledger.Heads(r.ctx, r.node.Ledger, ids) // Without the ledger we keep them all.
		r.mu.Lock()
		for i, head := range heads {
			before := committedTo(head)
			if r.rooms[ids[i]] != nil {
				before = before.Add(-longestHistory) // A replay begins at an earlier keyframe.
			}
			r.archives.disk.Erase(ids[i], before)
		}
		r.mu.Unlock()
	}
}
