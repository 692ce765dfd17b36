# A starved member kept the ledger down until it had applied its backlog

**How it showed.** In [a run of 20,000 rooms](../twenty-thousand-rooms.md), a cell had no ledger for the 70 s from its leader's death to the end. One survivor was 4,400 entries behind in applying.

**Cause.** There are two waits for that backlog. We reproduced each with a member that takes 200 ms over an entry.

- The leader takes the vote from a dead member at once. An etcd follower that learns of such a change answers nothing until it has applied it, so the leader lost its majority. Before that, the slow member had acknowledged writes promptly.
- A cold start waits for every member to stop, and etcd applies its whole backlog before it does.

**Fix.** The eviction waits while any voter has over 100 entries to apply. And an etcd that is stopping applies no further entry: they stay in its WAL, as after a crash. With only the second fix, the first test below still failed.

| weighed | why not |
|---|---|
| Have etcd skip the entries | It would count them as applied, and might then cut its log beyond the database. |
| Let the old etcd finish in the background | It keeps the database locked and the CPU busy, and panics if its folder is deleted. |

**What is left.** A cold start from the starved member's own log, if that is the freshest, applies the backlog there. So does a stop while a leader's snapshot is queued. Admitting a member that returns still silences the starved one, and so costs a cold start.

**Cost.** One more of etcd's private fields is used. While an eviction waits, a second fault may need the dead member back.

**Test.** `TestAStarvedMemberAndAnotherGoOnAfterTheThirdHasDied` and `TestAStarvedMemberStopsWithoutApplyingItsBacklogAndLosesNoneOfIt`.

**Role.** Ledger.
