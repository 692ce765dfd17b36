# What holds up the commits of a starved ledger?

**The rule.** A member flushes its database after 2,000 writes or 5 s, and compacts 20,000 revisions to a flush. While a mixer has a commit
unanswered, it sends only full packs. A control node that is short of CPU pings every 8 s, from a stream's first late ping. A commit's compares and the stored format are as they were.

## The problem

After [the first round of work](control-under-pressure.md), `sluggish.yaml` passed, but with announcements 5.1, 5.9 and 8.9 s apart where the target is 3 s.
We had read the profile as a leader that is simply full. It has 0.3 cores and used 0.26: 31% to apply the log, 18% for gRPC calls, and 17% for the API and its pings.

So we timed every ledger call at its client. In one such run the ledger was nearly keeping up, with 1,935 of 2,000 heads a second and a median of 194 ms for a commit. The gaps came from spells of about 2 s in which a
commit took 1 s. A room whose commit is refused pays that twice, and an edge's read, which waits for the log to be applied, adds up to 1.5 s. The spells began with a compaction or a garbage collection.

A CPU profile does not show waiting. etcd acknowledges a write once it is in the WAL, and flushes its database ten times a second, and again after each 1,000 revisions that it compacts. Nothing is applied or read during a flush.
Its two fsyncs take 2 ms on an idle member, and 20 to 60 ms on one that runs for 3 ms in every 20. A compaction was about twelve flushes in a row.

## The options

Each row is one starving of all three control nodes for 15 s, with the cell and the load of `sluggish.yaml`. A run had four, with the option switched between them. Runs B and C were valid and passed.
In run A the lab was late, and we had its gaps only for the first 3 s of each fault and for the whole run.

| | run | longest gap, ms | commit p50 / worst, ms | heads a second |
|---|---|---|---|---|
| as before | C | 4,059 | 194 / 1,017 | 1,935 |
| a flush each second | C, A | 3,771, 3,604 | 228 / 938, 227 / 1,137 | 2,028, 2,029 |
| and one flush for a compaction | C, C | 2,622, 2,123 | 128 / 793, 206 / 651 | 2,054, 2,035 |
| **and only full packs while a commit is unanswered** (it was three commits) | B | 2,107 | 76 / 722 | 2,060 |
| and edges that pause for as long as their last poll took | B | 1,764 | 77 / 433 | 2,051 |
| both changes to flushes, and a window: one pack at a time from each mixer, the room that has waited longest first | B | 2,002 | 106 / 557 | 1,942 |
| and edges that pause | B | 1,683 | 73 / 412 | 2,058 |
| a flush each second, and rooms that rest after a commit for four times its latency | A | 2,854 to 3,604 | 196 / 917 | 974 |

The window and the edges' pause are in `d1e3c23`, and the rooms' rest is in `e15ef9d`. We kept none of the three, although the best row has two of them.
Each is a new rule, and cannot tell a starved ledger from a distant one. By arithmetic, a window of one pack gives a mixer with 2,000 rooms a turn of 3 s if a commit takes 150 ms,
and an edge that pauses is as much later after an election. The rest halved the writes and left the latency as it was, because edges then find more rooms overdue, and read more.

## The leader may have most of the streams

We then ran `sluggish.yaml` itself with the row in bold, but with 5,000 revisions to a flush. **It passed with a gap of 4,081 ms**, which began in the fault's first 3 s.
The first fault had sent the old leader's speakers to the new one, which had 3,826 signaling streams and not 2,000. A ping costs about 33 µs, so at one a second they take two fifths of 0.3 cores.
A stream's interval doubled with each late ping, which takes 7 s to reach 8 s, and fell back to 1 s with any ping that was on time.

So we went back to 20,000 revisions, and a stream now goes straight to 8 s and stays there while its node is short of CPU. We measured that on a virtual machine, with 330 rooms and one control node of one core, which had all the streams.
The lab was too late there for a valid run.

| | longest gap in each fault, ms |
|---|---|
| pings that double | 3,795, 3,390, 2,928 |
| 8 s whenever the node is short of CPU | 2,857, 2,853, 2,607 |
| and the window, and edges that pause | 2,102, 3,189 |
| **the final rule**, which also waits for a stream's first late ping | 3,549, 2,607, 3,208, 1,782 |

The last row was also the only one with 20,000 revisions to a flush. The rows overlap, so **this gain is not shown**, and the rule rests on the arithmetic. With three control nodes and 260 rooms,
that machine's noise was larger still. At full size the final rule then gave 2.1 to 2.9 s in three runs, and 3.9 to 5.9 s in three [later ones](runs/README.md). So the target is not reliably met.

## What it costs

- Larger flushes are longer pauses. In `e2e/rehearsal` with 4,000 rooms on 8 virtual cores, a commit's p99 rose from 88 to 130 ms to 188 to 212 ms, and a seat change's from 78 to 205 ms to about 300 ms.
  With 5,000 revisions to a flush they were 172 and 355 ms. We did not find out why. The members' CPU is unchanged, and they spend half as long writing.
- A part may wait for one commit more before it is packed, which shows only on a distant ledger.
- A speaker whose starved control node then falls silent waits 9.5 s, not 2.5, before turning to another. That took three late pings before, and now takes one.

## Wrong guesses, and what is left

We expected to need commits that coalesce, and a queue in the mixers. Most of the gain came from three of etcd's settings. Four threads for Go on one starved core took a commit's median to 812 ms, from 514, in one trial.

A commit is no cheaper for each room. Each garbage collection still takes a starved leader's commits to 400 to 700 ms for a second or two. The read that precedes each seat change is a nested transaction, so etcd
sends it through its log; as a plain read it would save half of the API's proposals. That was [done later](cost-of-control.md), and `TestStarvedControlNodesAnnounceEvery3s` still had a gap of 7.9 s, in one run.
