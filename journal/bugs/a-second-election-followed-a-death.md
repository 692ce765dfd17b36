# A dead control node's clients all went to one survivor, and a second election followed

**Found by** [a run of 4,000 rooms](../twenty-thousand-rooms.md#a-second-election-after-the-leaders-death). An independent review of the design named the causes.

**How it showed.** One survivor got all 8,000 streams. About 7 s later it gave up the lead, and the feeds held.

**Cause.** Every client tried the next node in its list. And with one member gone, Raft's leader steps down when the other is silent for 200 to 400 ms, which a compaction or a collection can take.
That is our inference for the large run. With real members it shows each time: after a pause of the last follower, the leader stepped down in 239, 277 and 348 ms.

**Fix.** Each client, in Go and in JavaScript, draws the direction in which it goes through the nodes. A shuffle would spread as well, but would lose the order that leaves a dead cell in one step.
While the leader answers and no other could be elected without it, Raft's clock runs at its slowest pace, so a pause has 800 ms. A follower whose leader is the one that is missing keeps the quick pace.

| option | why not |
|---|---|
| Close a lagging node's streams gradually | Its speakers would hear of a kick late. |
| Forbid a slow leader to hand over while a member is missing | The other member does less as a follower, so that can still help. It was not tried. |

**Cost.** With a member missing, a leader that loses its last follower knows so up to 1.2 s later. It can commit nothing in either case.
**In [four later runs of 4,000 rooms](../runs/separate-machines.md#4000-rooms)** no player stalled at the leader's death. Three had one election, and in the other a slow new leader handed over on purpose.

**Test.** `TestADeadNodesClientsSpreadOverTheOthers` in api, a case in `web/test/service.js`, and `TestTheLastTwoMembersKeepTheirLeaderThroughAPause` in the ledger's member.

**With signaling streams.** `e2e/rehearsal -rooms 4000 -streams 4` had one election in each of five runs on 32 cores, and commits were at most 436 to 689 ms late. A sixth run was cut off by a time limit, with no output.
That is still no proof: it has 16,000 streams where the large run had 24,000, its leader is frozen and not killed, and no build from before the fix was run so.

**With 24,000 streams** the rehearsal had one election, both [with API nodes and without](../api-nodes.md#measurements). With them, the leader has no streams to lose.

**Role.** Ledger.
