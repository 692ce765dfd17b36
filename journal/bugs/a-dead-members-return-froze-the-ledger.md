# The return of a silently dead control machine froze every feed

**Found by** a tester of the ledger.

**How it showed.** A control machine lost power, and came back or was taken off the list within 15 s. The playlist stood still for 3.8 to 10 s, though the other two were well.

**Cause.** The leader's stream to the dead machine had filled its send buffer, so its writer was blocked for up to 5 s. etcd removes a peer in its apply loop,
waits there for that writer, and holds the lock that every Raft message needs.

**Fix.** The leader resets a dead member's streams before it removes the member, and every member resets those whose reader has been removed.
A reader's new stream resets its old one too, which could block the writer in the same way.

**Cost.** None known.

**Test.** `TestTheEndOfASilentlyDeadMemberHoldsNoFeed` gives each control node a network namespace, and cuts its power. Without the fix it held for 4.9, 5.1 and 3.8 s.

**Role.** Ledger.
