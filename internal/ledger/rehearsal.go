package ledger

import "kiteline.dev/kiteline/internal/room"

// An edge knows a room only by its head, so the head of a rehearsal says that it is one. No mixer
// claims that head. It changes once, in the transaction that ends the rehearsal or the room.

// goLive adds to a transaction what the head needs if the amendment starts the feed.
func (a *Amendment) goLive(t *Txn) {
	if !a.rehearsed || a.Seats.Rehearsal {
		return
	}
	if head := headOf(a.head); head.Rehearsal {
		head.Rehearsal = false
		t.If, t.Then = append(t.If, Unchanged(HeadKey(a.ID), head.Rev)), append(t.Then, Put(HeadKey(a.ID), head.Encode()))
	}
}

// deleteUnaired returns the steps that begin to delete the recording of a room, if it has ended without going live.
// The empty head hides it at once. The stores then save its tombstone and erase its images, as for any deletion that has begun.
func deleteUnaired(id room.ID, seats *room.Seats) []Op {
	if seats.Rehearsal && seats.Ended {
		return []Op{Put(HeadKey(id), nil), beginDeletion(id)}
	}
	return nil
}
