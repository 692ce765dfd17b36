# Hand-overs overbooked a full cell

**Found by** an independent test of the fixes to admission.

**How it showed.** A guest who was refused got in once they were made the host, 200 times of 200. That booked the relays to 3.9 times their limit.

**Cause.** Admission never refused the present host, though the former one still sat in the seat that was kept for them.

**Fix.** A successor is exempt only if the room grows no larger than it has been. Exempting only the first host would have locked out a successor who had lost their seat for a moment.

**Cost.** In a full cell, a successor who never had a seat gets `at_capacity` until somebody leaves. They can remove anyone without one.

**Test.** `TestHandOversAddNoSeatsInAFullCell`.

**A gap in that fix,** found by reading it. A room that had once been large could be refilled to that size, though the capacity had gone to others. A hand-over back to the first host was exempt too.
The seats now note that a host got the role with no seat, from one who kept theirs, until any seat is freed. Such a host is admitted as a guest is, and any other is exempt.
That is one optional field, and a node that drops it errs toward seating the host. `TestHandOversRefillNoSeatsThatARoomHasGivenUp` shows it.

**Role.** Control.
