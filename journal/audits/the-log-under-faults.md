# The commit log's claims and kicks, under faults

**The verdict.** No announced part was lost or changed, no number was skipped, and no kicked speaker was in a feed. A reading found one waste, which is mended.

## The runs

The first three rows have 40 thin rooms and about 80 seat changes a second, with many kicks and mutes. The lab's own scenarios were cut to 30 rooms and 150 viewers. Each row is one run, and the lab passed all seven.

| faults | files saved | numbers | absences |
|---|---|---|---|
| Mixers paused for less and for more than the patience; cut from control, one way too, and from the stores; killed while all stores are paused; drained while the leader is paused; paused through a cold start; two killed 0.6 s apart | 12,614 | 8,448 | 40,880 |
| The same, on another seed and a later build | 12,646 | 8,467 | 40,680 |
| A mixer's death beside a slow disk, two dead stores and a wiped one; power lost in all stores, and in all of control too; a cold start while a mixer is cut from control | 12,630 | 8,452 | 40,264 |
| `zombies.yaml` | 13,287 | 8,868 | 18,894 |
| `disks.yaml` | 14,194 | 9,488 | 1,754 |
| `outage.yaml` | 9,684 | 6,466 | 2,239 |
| `quorum.yaml` | 6,168 | 4,122 | 713 |

[The audit's rounds](../../audit/README.md) ran once, with seed 6401, three stages and eight races, on a starved machine. Every check of safety held, among them 15,229 of `saved` and 51,627 of `absent`.
`live`, `hold` and `calm` failed, but the audit's own lag made its times invalid. So that run says nothing of delays.

In `disks.yaml`, on busy cores, announcements were once 2.0 s apart after a store's wipe. Three more wipes gave 0.6 to 0.8 s, beside 0.7 s with heads. We did not find the cause.

## The reading

While the stores are out, a mixer lists a room's slot as released although its tenure goes on. A slot stays in that list until 64 others follow, and a follower looked at the whole list.
An edge would so have read that room's key at every other poll. It now looks only at the slots that are new to it.
