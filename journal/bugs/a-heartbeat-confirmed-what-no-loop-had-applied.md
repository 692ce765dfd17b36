# A heartbeat confirmed a change that no loop had applied

**Found by** an independent review of the design, by reading.

**How it showed.** It was not seen in a run. A loop that stood still, with a full mailbox, stopped the changes of seats in all of its relay's rooms. Control acknowledged those changes all the same, so a kicked speaker could still be forwarded, and a demoted listener could still hear backstage.

**Cause.** There were two.

- Control takes a heartbeat's revision for a confirmation, and a relay reported its mirror's revision. The mirror is ahead of the loops.
- The relay posted each room's new state to the mailbox of that room's loop, under the relay's one lock. A full mailbox kept that lock for good.

**Fix.** The ledger's news reaches a loop by a box of its own, which never makes the sender wait. Later news of a room replaces earlier news, as it does in the mirror, so the box is bounded by the loop's rooms. The revision follows the news through that box. A relay reports the least revision that its loops have applied.

**Weighed.** A follower of the mirror for each loop would have kept the one mailbox, but the loops share the table of rooms and its lock. A mailbox without a bound would grow for as long as the loop stands still.

**Cost.** A heartbeat's revision is up to one step later, which is 45 ms for a loop with no room. While one loop is stuck, the relay's heartbeats confirm nothing new. The other loops' changes are then confirmed by the seats that control sends directly, as they nearly always are.

**Test.** `TestAHeartbeatHasNoRevisionThatALoopHasYetToApply` and `TestAStuckLoopHoldsUpNoOtherLoopsChanges`.

**Role.** Relay.
