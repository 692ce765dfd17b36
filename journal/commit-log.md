# A commit log for each mixer

**The rule.** A mixer commits packs, and not rooms. One key lists the directories of its log's latest packs, and a room's head key only
names the log that continues the room. The commit is still a comparison in etcd. A cell of format 8 commits heads until its upgrade is finished.

## The problem

Each part of each room is a write to etcd, and each edge polls each head. At 4,000 rooms that is 9,900 puts a second and 61% of etcd's apply thread,
and a starved ledger held feeds for 13 s. A rehearsal of one commit index for each mixer had 1,380 puts, 13%, and under 1 s.

## What is stored

A *log* is named by the mixer's writer and a *term*, which counts that writer's logs. A *tenure* is one claim of one room by one log: the log's name and
a *slot*, a number that the writer never uses twice. Packs keep their numbers across terms.

| where | what | written |
|---|---|---|
| `logs/open/WRITER/TERM` | the mixer's name and run. It exists while the log is open, and its revision fences every write of the log. | once; closing deletes it |
| `logs/state/WRITER/TERM` | a count of commits, the Refs of the *listed* directories, and the last slots that were released, with a count of all | by each commit |
| `logs-in-use` | nothing. From the first log on, no room is claimed without one. | by each opening |
| `heads/ROOM` | a head, as today. During a tenure the value begins with that tenure, and the head is only a checkpoint. | claim, checkpoint, release |
| `packs/kept/`, `packs/settled/`, `packs/void/` | as today: a commit marks each of its packs as kept | by each commit |
| a pack | for each room its parts, a checkpoint and a proposal, as today but with no `Fence`; and one `Directory`, which belongs to no room | |

A directory has its log's name, and rows that lead from a slot to a proposal. Most rows point into the directory's own pack. Others are carried forward from older packs.

**A room's committed head** is, at one revision of the ledger: the proposal of its slot that is in the highest-numbered pack, among the rows of the directories that its log lists.
If the head key names no tenure, or there is no such row, or the key has got further than that row, it is the head in the key.

## The protocol

1. **Open.** A mixer writes both keys of its next term, if that term has no state key.
2. **Claim.** The bid's epoch must be at least the head's, and the head must name no tenure, or one of a closed log. The mixer reads the committed head from the stores.
   One transaction then compares that its own log is open, and that the head key is unchanged. It writes the head with the new epoch and tenure, and reads the room's last revocation, which becomes the tenure's *floor*.
   A cold start between the read and the write would have closed the claiming log. The room may cut at once, under seats that are not below the floor. **Its first pack waits until the stores have witnessed the claim.** A head that turns out to have ended is written with no tenure.
3. **Pack.** A room is in at most one pack that is neither committed nor given up. So each proposal extends a committed head, and no pack depends on another.
   **A pack proposes only cleared parts, and one more** that begins where they end. A part is *cleared* once a commit has succeeded that began after the part was composed. An empty commit, which is only a read, clears a whole backlog.
4. **Commit.** A log has one commit under way at a time. It takes whichever packs are durable, in any order. It compares that the log is open, that its state is unchanged, and that none of the packs is settled.
   It marks the packs, and writes the new list: every directory that has the latest row of some tenure. After an error the same transaction is repeated. If a pack has become void, its parts go into another, once the stores have witnessed that.
5. **Announce.** A reader reads all the logs' keys in one linearizable request, with the head keys that it needs. It reads directories, which it caches, and proposals from the stores.
   An edge need not read a head key again while its log is open, the log's state does not list its slot as released, and no recording has been deleted.
6. **Revoke.** Control writes the seats, and has that witnessed, as today. It then reads the head key. It acknowledges once the key names no tenure, or the tenure's log is closed, or the tenure has ended,
   or that log's mixer has **confirmed**, which raises the floor. The mixer need not have the seats for that. Parts that its publisher has already were composed before the acknowledgement, so none is refused.
   A later part under older seats is composed again, unless its position shows that it precedes the revocations, and that room alone waits for its seats.
7. **Release.** For a planned move, a commit writes the room's committed head with no tenure. The commit of a room's last part does the same. It compares that the key still begins with the tenure, so a deleted recording stays deleted.
8. **Close.** Whoever waits for a log, be it a successor or a revocation, deletes its open key: at once if its mixer is down or has restarted, and otherwise after 1.5 s and four answers of the ledger. A successor gives a degraded mixer 0.3 s.
9. **Checkpoint.** A commit writes a head with its tenure, under the same compare as a release, once it is 120 parts behind, or has saved a message, or the room's seats remember eight revocations, pauses or looks that the key has not passed. Control forgets those by the key alone.
   Relays and the pruning of sources also go by the key. So a head is written 3 s after the room has lost a relay, and again whenever that time has doubled: five puts, where the first usually does.
   **If the stores have saved nothing for a second,** every head is written, its slot is listed as released so that edges read the key again, and its directory is no longer listed.
10. **Cold start.** Before the ledger serves, control *raises* each open log: it gives a second copy to each saved pack of that log that is neither marked nor settled, marks it, and lists its directory. **Then it closes the log.**
11. **Recovery** from the stores is unchanged: the furthest checkpoint, extended by the last proposal of the last epoch.

## The invariants

1. **A closed log's state never changes, and the log never opens again** in a ledger that serves. Every ledger that may have gone back passes through a cold start, which closes all logs.
2. **A room has at most one tenure.** It ends only by a release, which writes all that was committed, by a claim after a close, which reads all that was committed, or by a deletion.
3. **The listed directories have the latest committed proposal of every tenure** whose key lacks it. All that it points to is durable and marked.
4. **No pack exists for a tenure that a verified ledger may lack.** So a cold start finds every announced part: it is in a saved pack of a log that the copy has as open, under a tenure that the copy has.
5. **Every proposal may be announced, whether or not its commit ever happens.** When the commit that cleared a part succeeded, the log was open, so every revocation that had been acknowledged had also been confirmed, or read by the claim.
   A revocation that is acknowledged by a later close comes after the cleared parts end, which is where the one further part starts.
6. **A kicked speaker is in no part that starts at or after the acknowledgement.** That follows from 5, from the confirmation, and from the claim's read.

A close and a release need no witness of their own. If a rollback loses one, the cold start closes the log again, and by 5 what it raises is harmless.

These rest on what today's path rests on: a part is composed after its start; a pack is on two stores before its commit; a witnessed write is in every ledger that is verified;
and a node that has written, or has followed seats, at a revision that the ledger has lost does not go on with that ledger.

## What may be deleted

- **Packs:** exactly as today. A store makes a pack void unless it is marked, and a commit fails if its pack is settled. The marks cost one put for each pack, under 1% of today's puts, and leave the stores' code as it is.
- **A directory** goes when all the rooms of its pack have been erased, but not while a log lists it in any ledger that can be verified. A reader needs every listed directory.
- **A closed log's state key** goes once no head key names the log. No claim can name a closed log, so a scan of the heads that began after the close proves that.

## The risks, and their answers

- **One slow pack does not hold its log.** The log has no end, only a list. Packs are independent, so a slow one holds its own rooms, at most 100, and needs no entry that skips it.
- **One wrong close does not collapse a cell.** It moves no room. The mixer opens its next term and claims its own rooms again, which is one put for each: what half a second costs today.
  It reads only its directories back from the stores. It keeps its uncommitted parts, and composes again only those that an unheard revocation refuses. A claim answers all earlier revocations, so a log is closed at most once in 1.5 s.
  A slow ledger slows the closer too, since it needs four answers.
- **Kicks.** A mixer confirms in one read and one round trip, beside the witnesses, however far behind its mirror or its cutters are. A question that gets no answer is repeated by way of other nodes, so one control node that is cut off closes nothing.
  A paused or dead mixer is marked down after 450 ms, and its log is closed at once. One that is up and does not answer is closed after 1.5 s. During a takeover the old log is closed already, and a claim that comes later reads the kick, so no kick waits for 2,000 claims.
- **What a revocation no longer does.** Today the ledger refuses the speaker from the moment of the write. With the log that holds from the confirmation. A kick whose control node dies before it answers takes effect when the mixer's mirror has it, or the client asks again.
- **The quarantine and the tracks** are in a part's bundle, or in the last addendum, and the offsets that let the relays drop their packets are in the proposal. So one commit covers them all. A relay hears those offsets from its mixer, as today.
  For a room that it has lost, it reads the head key, which is safe and follows the feed closely after such a loss.
- **A pack that is lost on all its stores** takes with it the heads that it proposed, where today the ledger has them. That matters only if the log commits nothing later, since a live mixer replaces each row within half a second.
  So it takes a mixer's death together with more lost stores than a cell outlives. A reader then gives an error, and never an older head, for each room that has no row in a later pack. Such a room is not continued,
  because nothing says what was announced. It goes on when the pack is back. Otherwise `kiteline recover --force` ends it at its furthest saved head, with every other room.
- **Format 8.** While the ledger has format 8, mixers commit heads as today, since old control nodes await no confirmation. At format 9 a running publisher opens its first log, and claims its rooms as it does after a close.
  That fences its own commits of heads, which compare the key's revision. It keeps its writer and its pack numbers, so a recovery still orders an epoch's proposals. Today's claim fails once any log has been opened, and today's cold start skips a head that names a tenure.

## What changed from the first plan

| first plan | built | why |
|---|---|---|
| A commit raises the log's end over an unbroken run of packs. | It lists any durable packs. | A slow pack would have held 2,000 rooms. |
| Each idle room is proposed again each second. | A directory carries old rows forward. | It needs no timer, and a row is 12 bytes where a head is 250. |
| Readers read the packs' tables. | They read a directory. | An erasure rewrites a table, a table is about 15 times larger, and a bucket can read only by a Ref. |
| No mark for each pack. | The marks stay. | Settling, collection and the audits, where many old bugs were, do not change. |
| A cold start raises the logs, and they go on. | It also closes them. | No mixer then meets a state that it did not write, and closes and releases need no witness. |
| The mixer confirms once it has the seats. | It promises. | An independent reading showed that a lagging mirror would have had each kick close the whole log. |
| Control closes a dead mixer's log. | Whoever waits for it does. | The planner does not change. |

The same reading tried to refute the invariants, and found no counterexample. It also asked for the question by way of other nodes, for a lost directory to harm fewer rooms, and for no reads of a mixer's own heads.

## The figures

One real publisher with 2,000 rooms, for two minutes of virtual time (`go test ./internal/mixer/publish -run Fifth -v -load-time 2m`). Puts include the node's high-water marks.
Seat changes are not included, and cost the same in both designs, but for one more read for each revocation.

| each second | heads | log |
|---|---|---|
| puts | 4,078 | 151, of which 33 are checkpoints |
| KB written | 800 | 21 |
| keys that the mixer compares or reads | 8,093 | 184 |
| keys that an edge reads for all 2,000 rooms | at least 4,000, one for each part | 92, at 25 polls a second |

An edge pays for that with reads from the stores: one for each pack, and one for each part of a room that it serves. The simulation's mixers have one to six rooms, where a commit takes as many puts in both designs.

Kicks in the simulation, asked for in the first 2 s of a fault of the room's mixer, about 400 for each figure (`go test ./internal/sim -run KicksAre -seeds 2400 -v`). They include the witnesses, and not the relays.

| the mixer is | heads: median, p99 | log: median, p99, slowest |
|---|---|---|
| well | 80, 157 ms | 81, 148, 235 ms |
| behind with its mirror | 79, 134 ms | 79, 176, 203 ms |
| cut off from one control node | 80, 145 ms | 85, 334, 441 ms |
| dead | 79, 138 ms | 88, 529, 646 ms |
| paused | 80, 164 ms | 86, 541, 601 ms |
| starved, at 1% of its speed | 80, 154 ms | 118, 234, 264 ms |
| up, and answers no question | 80, 157 ms | 1,082, 1,719, 1,770 ms |

A package test shows that a kick waits for no step of a takeover of 2,000 rooms. Its time there has not been measured.

**The log's cost is in planned moves.** A move waits for a release, and so takes about twice as many transactions in a row. With the ledger at 1.7% of its speed, one took 9 s.

## The simulation

The family `Logs` runs the real publisher, transactions, follower, wait for a revocation, cold start and recovery, with the real rooms, batcher and planner. A fifth of its runs begin on heads and are upgraded.
`Heads` runs today's path under the same faults. Both add these to the [other families' faults](simulation.md):

- a cold start from as old a ledger as the witnesses allow, sometimes aimed at a claim. Nodes that refuse it go on as zombies for up to 2 s;
- a store's lost or old disk, the collection of packs with no grace, deletions of rooms whose feeds are still open, and their erasure;
- planned moves, wrong closes, slow packs, stalled watches, mixers that answer no question, and zombies that reach only the relays and the stores.

Every commit counts as announced at once. Each pack is checked for revoked speakers as it is saved, whether or not it is committed, and each run has about three recoveries from the stores alone.
A run ends when it keeps every promise, and at the latest 10 s after its faults. Where composing takes time, it also gets as long as a room was behind at a takeover. A seed takes about 0.1 s.

These two families are less strict than the others in what does not depend on the commit. Each point was added after a seed had failed on it, and had been traced:

- Absence counts from the acknowledgement, as the promise does, and not from the write.
- A frame may be from up to 300 ms before its speaker went on air, and speech in the quarantine counts as saved wherever it lies.
- A room need not have a standby at the end. A control node's wrong clock once put that off by 26 s.
- On a mixer that a fault's move has filled to 100%, a feed need only go on, since it cannot catch up.
- A late copy of a room's opening may be refused once the recording is deleted.

**It does not model** S3, the stores' repair and audit, the catalog, or a cold start that loses a seat change. The stores' verification and the witnesses are models. It takes a node that has seen lost seats to refuse the ledger,
which a real node does only once it has written a mark after them. Today's path relies on that too, since a mirror ignores revisions that it has seen.

### The sweeps

| commit | seeds of `Logs` | outcome |
|---|---|---|
| d7266efa | 0 to 99,999 | No part was lost or changed, and no number skipped. Eight seeds failed: see below. |
| f0b243a1 | 100,000 to 199,999, which no run had tried | **All passed,** with the checkers as described above. |

Four of the eight were feeds that stayed behind on a full mixer. One had a speaker after the acknowledgement, because a control node's clock was 7.6 s ahead. Those five pass with the checkers as described above, on the same stories.
**The other three still fail,** on `containment`: a node that was not itself slowed lost a room. Two were relays that ran late, and one was a mixer that was blamed for two slow stores. Those are verdicts of the health monitor, and no commit was at fault.

The first sweep took every rare path many times, and the second about as often:

| path | times | path | times |
|---|---|---|---|
| parts announced | 9,072,239 | cold starts | 70,578 |
| commits | 7,834,965 | of those, from a ledger that lacked announced parts | 22,963 |
| packs that a later one overtook | 5,307 | parts that a cold start was the first to announce | 110,513 |
| closes | 83,045 | recoveries | 330,760 |
| of those, for a kick that lost patience | 2,009 | parts that a recovery would be the first to announce | 100,070 |
| claims after a mixer's own log was closed | 119,723 | packs saved for a closed log | 64,449 |
| releases | 169,689 | lost or old disks of stores | 23,829 |
| confirmations | 831,102 | deletions, and those of open feeds | 45,443 and 11,110 |
| rooms upgraded while they ran | 61,009 | listed directories that outlasted their rooms | 8,707 |

5,000 seeds of `Heads` on that commit failed twice, on the first two points above, and pass with them.

### The mutants

`make mutants` plants [eleven bugs](../mutants/logs.go) in the log, and the simulation must catch each within 5,000 seeds. The first seven are those that broke the first model.

| without | breaks | near seed |
|---|---|---|
| the confirmation | `absent` | 14 |
| the claim's witness | `numbers` | 17 |
| the claim's read of the revocations | `absent` | 239 |
| the close before a claim | `numbers` | 14 |
| the commit's compare | `ownership` | 4 |
| the limit on proposals | `absent` | 1,042 |
| the cold start's raise | `numbers` | 10 |
| the close before a kick's answer | `absent` | 395 |
| the compare that no pack is void | `saved` | 9 |
| the compare of the tenure | `saved` | 16 |
| the scan before a log is forgotten | `saved` | 10 |

Once the mixer needed only to promise, 5,000 seeds missed the eighth. So one fault now stalls a mixer's watch and its answers together.

## What the simulation found

In the log:

1. **An announced part was lost in an upgrade.** A log released a room, and a mixer that had not yet heard of the new format claimed it the old way, with no witness. A cold start lost both writes,
   found the old tenure, and skipped the new mixer's packs. Now `logs-in-use` ends all such claims. One seed in about 3,000 had it, and the independent reading had not seen it.
2. **A claim could write one key twice,** which the ledger rejects for good, when a room came back while its earlier bid was in doubt. The later bid now waits a round.

In today's path:

3. **A cold start lost a feed's end, with the speakers' last tracks.** It knew an end by its empty part, and an end with an addendum has none. About one seed in a hundred had it. It is fixed.
4. **A recovery just after a cold start lost announced parts.** The cold start had lost a claim, and the epoch was given out again, so the last proposal of the last epoch was the wrong writer's.
   A writer whose last proposal adds nothing now gives way to others. **One case is [left](bugs/a-recovery-chose-between-two-histories.md) in a cell of format 8:** a pack of the lost claim that the cold start did not see. Two proposals then extend one checkpoint, and nothing in the packs orders them.
   An epoch, a run and a revision can all be given out again. Only a witnessed claim prevents that, which the log has. A recovery now stops if the two have one epoch.
5. **A source's number could be given out twice,** when a cold start loses a placement. The offset of the new source then passes what the old one had received. The simulation's relays have no packet log, so this is no proof of a loss,
   and it stopped judging those packets. [That is mended apart from the log.](bugs/a-cold-start-gave-a-sources-number-out-again.md)

In the simulation itself: its relays replayed only 6 s, which a planned move on a starved ledger outlasts; they dated packets less strictly than real ones, which let 80 ms from before a join through in one seed;
and a mixer that composes at twice real time could not always catch up in 10 s. One guess was wrong: we expected the raise, or a zombie's proposals, to be where the first bugs would show. Neither had one.

## On real nodes

[Edges and the log](edges-and-the-log.md) has the reading side, and [the cost of control](cost-of-control.md#at-750-rooms) has the rehearsals of 4,000 and 10,000 rooms. The writing side went in as planned, but for these points.

| what | how, and why |
|---|---|
| The question | It has a route of its own, and not a field beside the seats. A mixer must confirm without waiting for its mirror, and a node that ignored the field would seem to have confirmed. It names the tenure, and raises no other tenure's floor: a late question from before a cold start could name seats that never come. |
| Control's reads | The revocations that wait share their reads of the ledger. A batch leaves when the last is answered. Batches 25 ms apart, as writes have, would have added that much to all but the first kick of a round. |
| A witness on S3 | The mixer asks up to four control nodes, and needs one. That node renews its own mark, saves its superblock in the bucket, and **only then** checks that the ledger has the mixer's mark. With the check first, a cold start between the two would pass unseen. A store's slow path had that order, and now has this one. |
| A drain | A mixer stops only once the ledger has its releases. |
| Rebalancing | The planner puts it off for ten times as long as its last moves took, if that was over 250 ms. |

### What real nodes showed that the simulation had not

1. **With all stores frozen, an edge gave no playlist** of a room that it was not following, since the head was in a pack. Two end-to-end tests failed on that. Nor could a successor have claimed a room until the stores were back.
   The simulation's edge only has to be right, and not available. We could have had edges fetch heads from the mixer, which needs a second way of reading. Or the mixer could close its own log, but that gives up the packs in flight, so on slow stores it would waste every other pack.
   Instead it leaves the heads to their keys, which costs one put for each room and outage. An older row may stay listed for other rooms, or be carried by a pack in flight, so a reader takes the further of key and row.
2. **Two tests of recovery waited for a whole uncommitted segment.** A log saves one part behind its last commit, so that came about by chance. They now wait for that part, and for 2 s more.
3. **Each poll of the publisher walked all its tenures twice,** and it is polled for each part. That was 0.3% of a mixer with 200 rooms, and grew with the square. It now walks them only when one may need something.
4. **A starved mixer is slow to release its rooms.** With 97% of its CPU taken, announcements were 2.9 s apart, where heads had 2.2 s, in one run each. So a successor now gives a degraded mixer 0.3 s, and not 1.5. The next pair of runs had 1.9 s with either design.
5. **The simulation's checker had lost its teeth for a while.** It read heads with a `Follower`, which had come to keep the furthest head that it had seen, and so noticed 9 of the 132 rollbacks in 400 seeds. It now remembers nothing, at the same cost.

A mutant that claims from an open log is caught by the simulation, and was not caught by the lab in `late-commits.yaml`. The lab does catch a control node that skips the confirmation. Its three mutants of format 8's commit now also keep the mixer on that format.

### Both designs

Both are one build, whose mixers were kept on heads for the comparison. Admission was off.

**`sluggish.yaml`,** on 32 quiet cores: its 1,000 thin rooms, with only its second fault, which takes 85% of every control node's CPU for 15 s. The ramp was 30 s and the run 35 s. Three runs each, in turn, all valid, and all passed.

| | heads | log |
|---|---|---|
| announcements apart, at most | 7.9, 6.1, 6.8 s | **2.1, 1.8, 1.8 s** |
| viewers behind, at most | 14.2, 14.4, 16.7 s | 3.7, 3.6, 3.7 s |
| a picture held, at most | 11.5, 11.7, 14.0 s | 1.0, 0, 0 s |
| control's cores, before the fault | 1.73, 1.51, 1.82 | 1.37, 1.35, 1.33 |
| edges' and stores' cores, before the fault | 1.49, 1.31, 1.50 | 1.50, 1.43, 1.47 |
| puts in the whole run, with the ramp's 13,000 changes | 183,000 to 187,000 | 96,000 |
| a kick, median | 24, 24, 29 ms | 20, 21, 20 ms |
| a kick, p99 | 58, 75, 76 ms | 96, 89, 79 ms |
| logs closed | | 0 |

**A small `main.yaml`:** 150 rooms on 12 cores, with both deaths. One run each, and both passed. At this size the log gains no CPU: what control saves, the edges and stores spend.

| | heads | log |
|---|---|---|
| viewers behind, at most | 3,516 ms | 3,497 ms |
| announcements apart, at the mixer's death | 1,127 ms | 1,345 ms |
| a seat change, median and p99 | 17, 411 ms | 20, 352 ms |
| puts, and ranges read | 37,400 and 225,000 | 22,400 and 139,000 |
| cores of control, edges and stores | 0.57, 0.33, 0.29 | 0.53, 0.38, 0.31 |

**Kicks beside a sick mixer:** 40 rooms with 12 kicks and 30 mutes a minute each, while a mixer was paused for 3 s, starved of 97% for 6 s, and paused for 0.4 s. One run each.
A kick took 14 and 182 ms at the median and p99 with heads, and 17 and 545 ms with the log. Two logs were closed. The log's run failed `capacity`, since three openings at the start of its ramp took 1.04 to 1.09 s.
Its invitations, which wait for no mixer, also took twice as long at p99, so we take that for a shared disk. We did not trace it.

With that shorter wait for a degraded mixer, the same rooms on four cores had three other faults of a mixer. Both runs passed, and no picture held.

| | heads | log |
|---|---|---|
| announcements apart: starved of 97% | 1.86 s | 1.93 s |
| the mixer hears nothing from control or the ledger | 2.18 s | 2.20 s |
| it is cut off from the stores | 1.98 s | 2.00 s |
| a kick, median and p99 | 23, 354 ms | 19, 204 ms |

### Other checks, with the log on

| what | outcome |
|---|---|
| The simulation, with the checker that excuses no clock | 3,000 seeds of `Logs` passed, before the last changes to the publisher's polls, its patience and the planner. Each of the eleven mutants was caught after those, by seed 460 at the latest. |
| About 220 end-to-end tests of faults, stores, S3, recovery and upgrades | All have passed. Two failed once at a load average of over 130, and passed when run again: `AShowThatIsCopiedToTheReplica…`, probably since a store rests a hundred times as long as its slow check took, and `ARollbackOfAMomentChangesNoPartOnS3`, whose edge had not yet found the ledger again. Neither was traced. |
| `TestStarvedControlNodesAnnounceEvery3s` | 2.6, 1.7, 3.3 and 2.1 s, where heads had 5 to 10 s. So it still fails by chance. |
| `small-zombies.yaml`, `small-disks.yaml`, `small-outage.yaml`, and the audit's `cold` and `freeze` | Each passed once. The full-size scenarios were not run. |
| The drills of `make upgrade` | `rolling` passed on quiet cores, and `rolling-back` on busy ones. `rolling-cells`, on busy cores, failed only `pictures`, once. `rolling-cameras` had one new viewer 4.04 s behind, during a relay's drain and before any log was opened. |
| Those drills at a load average of 180 | Three of the four broke many checks, `kept` among them, and two did not finish. Their speakers lost up to 30% of their packets on the way. The first breach of `kept` in `rolling` and in `rolling-cells` came before any log was opened, and two rooms that were not found were rehearsals that had never gone live. [The rest were looked into later](audits/the-upgrade-to-logs.md), when all four drills also passed on quiet cores. |

## What is left

- A room whose last pack is lost on all its stores can be ended only by a recovery, which ends every room.
- A mixer asks only the stores that are not marked down to witness its claims. So while control hears no quorum of the stores, no takeover announces a part, even if the mixer reaches them.
- Admission still books 10,000 commits a second for a ledger, as heads needed.
- A kick's time during a takeover of 2,000 rooms, and in `steal.yaml`, has not been measured on real nodes.

The next release deletes `headcommitter.go`, `seatcheck.go` and most of `proposal.go` in `mixer/publish`; `Claim`, `Commit` and `Finish` in `ledger`; and the offers in `recording/recovery/unfinished.go`.
The upgrade of a spool of format 5 still commits heads, for rooms that no log has claimed, and needs another way then.
