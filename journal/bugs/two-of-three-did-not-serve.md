# Two of three control nodes ran on sound disks, and the ledger stayed down

**Found by** a tester of the ledger, and by a review of the fault tests.

**How it showed.** One control node was dead and another restarted, or the leader died just after another's restart. Nothing was announced until the third was back.

**Cause.** A member [never resumes](../members-never-resume.md), and a cold start waited for every member.

**Fix.** A majority may start without the rest once they have proved two things. As before, any minority of the disks may be empty or old, and nobody knows which.

*The freshest log has all that its own etcd cluster committed.*

1. The leader removes a member that has gone: at once if its port is closed, after 5 s if it is silent, and only if no other voter reaches it and the cell has stores.
2. The key `voters` names every incarnation that may vote. One is entered before its promotion. It is struck off only after its removal has been applied and a further entry
   has been committed, so that it can no longer be elected under the old configuration.
3. Take the first committed entry that the freshest log lacks. Everything committed before it is in that log, so the voters who committed it are in that log's `voters`.
4. So it is enough that each possible quorum of `voters` includes someone present whose disk is not old. A process that has written its log itself is one.
   Of the restarted, all but a minority of the list are. With two voters of three members, that is one that kept running, or both.

*No later cluster has served.* Each cold start begins a new era of terms.

1. Before its log counts, every member that takes part pledges on its disk to take part in no other start of that era or an earlier one.
2. A start that lacks a member is refused by whoever has pledged to an era later than its log's.
3. Two majorities of three may share only the old disk. So a start that lacks a member also needs the pledge of a majority of the stores, and no two such starts follow one era.
   That also keeps apart two starts at once, on either side of a broken link.
4. The exception is a new try by the very same members. A new era's `voters` are those who took part, and nobody else is promoted until a majority of those vote.
   So if the earlier try had served, one of them would have its log.

No clock enters either proof. The stores' [vouching](../../docs/design/ledger.md#verification) comes after it, as after any cold start.

The simpler rule was to start from any majority, and to rely on the stores' stamps. A stamp is up to a second old, so one disk that had lost its last second would have lost announced parts.

## What cannot be had

Let A, B and C all vote. In one history B and C commit a write that has not reached A, both stop, and B comes back on a copy from just before it. In another
that write was never made, and B comes back on its own disk. A and B see exactly the same in both. To serve in the second is to lose the write in the first, unless every commit
waits for a witness outside the members. So when two voters stop before either has lost its vote, we keep the safety and wait. That is in the known issues.

Since then changes have got [such witnesses](a-short-rollback-undid-a-kick.md), and commits are [finished from their packs](a-short-rollback-changed-a-part.md). So we looked again at a start from any majority that the stores
vouch for. With one old disk, it would lose no acknowledged change and no announced part. It is still not safe, since other writes of the last second have effects that no witness waits for:

- A change is told to speakers, to the webhook and to relays as soon as it is committed, before any witness has it. If it is lost, its version is given to another, and two followers have two orders of the seats.
- A store deleted a pack as soon as it read that the pack was void. If that was lost, a mixer's repeated commit succeeded, and announced parts that were gone. It now [waits for the witnesses](a-void-pack-was-deleted-after-its-adoption.md).
- The stores are asked only once the new era has begun. If they then object, the one sound log is of an earlier era, and its member is refused when it returns. Today the cell would have gone on by itself, with nothing lost.

The third could be mended by asking before the pledge. The first needs every watch and every read to wait for the witnesses, which is a second round of consensus for each write, and stops the ledger whenever the stores
and their stand-ins are away. The cell survives the rollback of all its control disks only as a mistake that is caught as far as may be. One old disk is a fault that it promises to survive with no wrong answer. So the rule stays.

## What went wrong on the way

At first there was no such exception, and a tester of the ledger showed that one interrupted start then left two sound members waiting.
The same tester found that one slow disk failed every start by all three, whose pledge now waits a second for it and no longer.
Pausing members at random in a cold start found two hangs. A member that was admitted, and then paused before it had joined, lost an ID that it went on offering; it now takes a new one.
And one that joined a cluster just as that was replaced believed the new leader's invitation, which named the same ID; it now compares the cluster too.

**Cost.** A member that was silent for over 5 s takes a new copy of the database when it returns. If a second fails before that one is back, the ledger goes on by a cold start and not by
an election: the feed stood still for 1.9 s, against 0.7, and on an overloaded machine for 3.4 s, which is in the known issues. The survivor now waits half a second for an election, and not a whole one, if the absent members' ports are closed. Over eight failovers each way, that took the hold from 1.7 to 2.2 s down to 1.1 to 1.7. What is left is mostly the start itself, whose copies grow with the ledger.
A cold start syncs one more small file on each member, and a return takes up to three more writes.

**Test.** `TestTwoControlNodesServeWhileTheThirdIsDead` and `TestADeathJustAfterARestartHoldsNoFeedForLong` in a whole cell. `TestAnOldDiskIsNoQuorumWhileTheThirdIsAway` sets a trap for each step
of the argument, and `TestNoAcknowledgedWriteIsLostWhileMembersStayAway` draws faults at random. `TestOneOfTwoControlNodesThatStoppedTogetherComesBack` is expected to fail.
`TestForceQuorumRestoresServiceAndAStoreIsRemovedOnceItsPacksAreSafe` had relied on the old outage. It now kills its two members at once, and checks all that it did.

**Role.** Ledger.
