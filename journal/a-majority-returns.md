# How soon do feeds move once control has its majority again?

**The rule.** A member's etcd stops at once. Voters that have just found each other again get 2 s for an election before any stops for a cold start, and a member that sees that no election
is possible waits for one round only. Every backlogged room then gets a segment announced, and then 3 s more, before any room drains the rest.

## The problem

One control node is paused for 24 s, and loses its vote. A second is cut off for the last 15 s of that, and a relay dies. Both return together. Feeds went on 5 s later, and in about one run of three 15 s later.
With 15 rooms, 3298f5c had announcements 18,997, 19,044 and 19,613 ms apart, for an outage of 15,000.

We had each member dump its goroutines if its stop took over 1.5 s. Three runs of six did.

| cause | change | alone, before and after |
|---|---|---|
| gRPC's stop waits for every client that is in its TLS handshake. A paused member wakes to many, whose clients have gone. | Close the connections first. | A stop took 10.06 s. The whole test now takes 1.3 s. |
| etcd's stop waits for a leader's request for each peer's version. | Those requests end with the stop. | 5.45 s. The whole test now takes 2.3 s. |
| When the removed member showed as waiting, a voter stopped for a cold start. Its wait for an election had run out during the cut. | That wait starts again when enough voters answer. | With the removed member back 0.7 s early: a cold start, and 1.5 s until a change. Now there is no cold start. |
| After two members had restarted, the third waited 1 s for an election that could not come. | It waits half as long. | `BenchmarkPause/two-restarted`, 8 trials: 1,817 ms at the median and 1,939 at worst, and now 1,325 and 1,451. |
| Rooms drained their backlogs in turn, so the last stood still for up to 5 s more. | A short first turn for each. | Not measured alone. Without it or the above, six runs of six rooms had 17,861 to 19,097 ms. |

## A wrong guess

We took the usual 5 s for the ledger's too. In the logs that we read of such runs, the ledger was back without a cold start, and the time was the mixers' own [pacing](outages.md).

| for the pacing | |
|---|---|
| None | It made speakers late, which is why it exists. |
| All rooms share the 5 s evenly. | Every room is then live only at the end. |
| **One share of a pack each, and then whole turns** | The pace is the same. A viewer who plays on has 4 s to play while the others drain. One who jumps to the live end may jump twice, and the first room is live up to 1.3 s later. |

## A member that answers early

`TestTheLedgerServesSoonAfterARemovedMemberReturnsFirst` later failed once, with a cold start. Both voters had stopped 0.3 s before their cut healed. The woken member usually takes about a second to answer them, and this time took 0.4.
Each voter then had a majority with it, and its wait for an election had run out long before. A voter now waits one election more for a member that answers again and still runs. That can delay such a cold start by 1 s.

We first guessed that the voters usually wait because the woken member still believes that it leads. But the old code also passed with a follower paused, three times of three.
A trace of each poll showed the late answer in seven runs of eight. In the other it came early, and only the new wait kept both voters from stopping. The test is unchanged.

## Result

Ten seeds drawn at random, at db1fa24, with 15 rooms, two runs at a time on four cores, and the disks in memory, since other work was stalling the machine's disk. The runs of 3298f5c above were on that disk.
All ten passed. Announcements were at most 16,432, 16,522, 16,624, 16,735, 16,771, 16,830, 16,892, 17,001, 17,088 and 17,158 ms apart. The fourth change came after them.

With the file's 80 rooms, one run had 18,468 ms. The first round of turns took 1.3 s, which the last room in line added to its gap. So fc02df2 splits it: a segment each within 0.33 s, and then the other three.
That costs each room one more commit. On eight shared cores, with two seeds, it had 16,543 and 16,285 ms, against 17,320 and 16,360 without it.
[Twelve more seeds](runs/format-6.md#outages-and-failovers) had 16,385 to 16,867, where 3298f5c had 18,983 to 20,001. The longest hold of a viewer is no shorter than it was.

## Tests

`TestAClientInItsHandshakeHoldsUpNoStop` and `TestASilentPeerHoldsUpNoStop` in `internal/ledger/member`, `TestTheLedgerServesSoonAfterARemovedMemberReturnsFirst` in `e2e`, and `TestBacklogsDrainInTurnAndHoldUpNoLiveRoom`.
