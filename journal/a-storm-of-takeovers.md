# What slows the takeover of 2,000 rooms?

**Replaced** by three later rules: [a late commit causes no copy](late-commits.md), [replays get a share of each loop](replay-share.md), and [one deadline](one-deadline.md) orders the work.

## The problem

A player stalls once announcements are about 2.25 s apart. Up to 0.6 s of that is the last part's length and 0.45 s the
verdict, which leaves about a second for 2,000 rooms to be placed, claimed, replayed, mixed, saved and announced. The first
valid run at full size had announcements 3.9 s apart, and one speaker's picture missing for 2.1 s.

We counted, in each of the successor's rounds, how many rooms had reached each stage, and profiled that one second.

## What we found

| what was wrong | now | commit |
|---|---|---|
| A relay built each step's replays in one growing slice. For 636 rooms its loops spent 0.65 s waiting for fresh pages, more than on all else in the takeover. | Replays leave in batches of 128 KB, which are used again. | `063e993` |
| A mixer's round waited for all its cutters. One that lost its core held up every room, and a mixer with 2,000 fell behind on a machine with idle cores. | Nobody waits for a cutter. Each round replaces the orders not yet begun. | `063e993` |
| Three planners each wrote all the moves, in the same order. | Each begins at its own third, and stops where another has been. All 2,000 are placed in 140 to 230 ms. | `063e993` |
| Replays were served in order of asking. | Those that reach furthest back go first. We could not see a gain: the gap was 2.30 s before and 2.37 after. | `5a29b62` |
| A room that catches up put its parts in successive packs, and a commit must follow its rooms' earlier ones. So all packs formed one chain, and parts waited 0.8 s after they were mixed. | A room's further parts wait up to 300 ms for its last pack, and then go together. | `d6efd65` |
| An edge read 2,000 heads in twenty requests, and told nobody until the last. | It tells viewers after each. | `d6efd65` |
| After a relay's death, new standbys came at 720 handshakes a second, since each relay counted all the shared cores as its own. At 750 rooms on ten cores, that broke a run 6 s after the fault. | Nodes that share cores share the pace: about 440 a second. | `e4a7ea2` |

The first three together took the longest gap between announcements, at 636 rooms, from 1,786 ms to 1,488.

## The one speaker in a storm

Gaps of 2.0 to 2.7 s came about once in a storm, each between one speaker and one listener, while the rest of the room had
the picture at once. In the one whose record we kept, the listener played nothing until the speaker's next keyframe. A
listener cannot know that a slot had a packet before the first that came, so it guessed, and asked for it only once, with one pair of requests.
At 2% loss the packet and then both requests or both resends are lost 1.6 times in 100,000, and a storm opens 60,000 slots. That
fits the rate, though we did not catch the packets. A listener that sees that its first packet opens no keyframe now asks
until it comes (`2f9d461`). Since then the longest gap in a valid run has been 1,465 ms, but for two runs with the
priorities that [we gave up](one-machine.md).

## What is left

- **Announcements are still 2.4 to 3.1 s apart** at the mixer's death, and 2.0 to 2.3 s at the relay's. We could not show that the
  two changes of `d6efd65` helped: they are no better than the run before them, on a host that was as quiet.
- **A starved mixer can be taken for one that limps.** Its beats are slow and its feeds are late, while it uses few of the
  cores that it counts as its own. In three runs on a machine that was too full, control moved nearly all of its 2,000 rooms
  before the fault, which made things worse. We think that this is why.
- **Over half of a successor's CPU is the profile's fixed work**, in decoding from the last keyframe and mixing the missed time.
