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

// dropUnaired returns the steps that leave no recording of a room, if it has ended without going live.
// It has no part to erase, so the head of a deleted recording is all that it needs.
func dropUnaired(id room.ID, seats *room.Seats) []Op {
	if seats.Rehearsal && seats.Ended {
		return []Op{Put(HeadKey(id), nil)}
	}
	return nil
}
