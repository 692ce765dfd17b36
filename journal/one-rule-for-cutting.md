# A list of sources, and one rule for when to cut

**The rule in force** is in [the manual](../docs/design/mixer.md#waiting-for-the-relays). Control lists each relay that has had a room. The mixer reads those, and `cut.Awaited` decides from their watermarks.

## The problem

The ledger named only a room's two present relays, so the mixer guessed who else had its packets. It kept six classes of subscription under nine timers. A feed that was far behind asked every relay of the cell,
and counted the silent ones to choose between waits of 4 s, a minute and for ever. Two relays that had been drained before a room opened [held its feed for that minute](bugs/a-feed-waited-for-relays-that-had-nothing.md).
The simulation modelled all this by one timeout, so it tested none of it.

## Decisions

| question | chosen | against |
|---|---|---|
| What names a source? | An id of its own, for one run of a relay. A relay that is appointed again while listed stays one source. | The post's epoch, as first planned. A room's first primary and standby share theirs. |
| How does a mixer get a silent relay's packets? | A second subscription at the other relay, for its copies alone, while a source cannot speak for itself. | Switching one subscription's scope, as before: each switch replayed the relay's own speakers, and each takeover brought both copies. Always sending both: twice the mixer's input (not built). |
| What does a relay say of its copy? | Two times. *Copied* is exact, and may move an offset. *Covered* adds the times when everyone sent to this relay, and only lets a part be cut. | One. Speakers take 300 ms to leave a paused primary. The feed must pass that moment, and the offset must not, or the primary would drop it on waking. |
| Who knows that nobody sent to the other relay? | The relay, from its connections. | The mixer, from its input (not built). It would have to look past the part, to tell a guest's short outage from a move. |
| How many graces? | Four: live, encoder, replay and restart. | Two, as first planned. See below. |
| Who prunes? | The first control node, from the heads, in sweeps with nothing else to do. No version changes, so speakers hear nothing of it. | |
| A room of format 5? | Its first move lists the relays in its posts. If it has ever changed its primary, the others are listed too, up to the bound. | Keeping the search for them. |

A relay in another region can be one more entry with no post. The rule needs only its watermark, and knows no standby: there is the primary, and there are the others. `ListSources` would have to be told of it.

**Why two graces were too few.** One live grace of 1.1 s would add as much to every failover, so a dismissed relay that is silent gets none. An encoder has no other relay, and keeps its 2.2 s.
One grace of a minute for catching up would hold a feed for that long whenever a relay's machine stays away after a power cut, where the old code waited 4 s.
So the minute is only for a relay that has said it holds the part, or whose partner has not answered either.

## The old tests against the new rule

The tests of waiting were first put on the new code with their expectations as they were. Eight failed in the mixer, and two in the relay.

| what differed | outcome |
|---|---|
| A new mixer waited 1.1 s for a dismissed relay's replay, and not 0.6 | The rule was corrected. |
| A primary answered for a second that a guest had spent on a cut-off standby | The rule was corrected. |
| The primary is asked for copies of any standby that is behind | Kept. That replay is empty if nobody uses the standby. |
| No wait where there was one of 2 or 4 s: another relay has the part, or the relay does not know the room | Kept. |
| A standby's queued replay gets 1.1 s, and not 2; a dead standby in a catch-up 4 s, and not 10 | Kept. |
| A dead relay that had offered the part gets a minute, and not for ever | Kept: it hands its log in when it returns. |
| The only relays that can have a part get a minute, and not 10 s | Kept. That was a known issue, and its marked test now passes. |
| A relay that is dismissed before it is found silent gets those 300 ms | Kept. Control takes longer than that to dismiss one. |

The rest came from the test rig, whose relays now have to say what they cover.

## Figures

Named durations: `mixer` with `cut` went from 22 to 19, of which those of waiting from nine to six. Two went from the relay.

3298f5c and dddd5e6 ran side by side on the same four cores, with their disks in memory, once each. The second has other changes too. Figures are the longest hold and the longest gap between announcements, in ms.

| scenario | 3298f5c | dddd5e6 | |
|---|---|---|---|
| stalled-standby | 1,921 and 4,200; fails | 0 and 1,557 | |
| small-failover | 0 and 2,039 | 0 and 1,744 | |
| small-zombies | 4,771 and 6,020 | 3,957 and 5,960 | |
| small-outage | 14,208 and 16,323 | 27,827 and 14,303 | The ledger needed a cold start, and its outage ran into the stores'. 178243f had 13,970 and 13,725. |
| together | 600 and 1,385 | 666 and 1,954 | On disk, 3298f5c had 667 and 1,643, and 178243f 600 and 1,674. |
| standby | 534 and 1,984 | 534 and 1,499 | |
| relay-restarts | 2,200 and 1,884 | 2,200 and 1,843 | |
| degraded | 1,133 and 2,284 | 302 and 2,363 | |
| out-of-reach | 80,667 and 803 | 80,533 and 847 | 3298f5c ran earlier, on disk. |
| dominoes | 534 and 2,242 | 1,467 and 2,049; fails | See below. |
| lossy-relay, four seeds | 0 to 1,199, and 1,602 to 3,163 | 600 to 1,222, and 1,516 to 2,682 | |

In that run of `dominoes` one room lost both relays at once, and speakers were silent for 1.6 s. Five openings took over 1 s, before any fault. And `kept` missed two frames. The one that it names was captured 2 ms after the
lab had noted its relay's death, and was still forwarded, so the note was early.

So the gain is in the cases that were bugs, and in fewer states. Ordinary failovers are as they were, within the noise of one run. A takeover's replay no longer comes twice; we have not measured that at scale.

## Wrong guesses

- We took the 7 s hold under 8% loss for a demoted primary's, and bounded only that. Five runs at that loss did not show it on 3298f5c. Stalling a standby's trunks outright did, for 4.2 s, so any standby is now bounded.
- The first rule counted a long wait against a relay after it came back, and could cut between its first tick and its replay.
- The first runs were on a shared disk. `small-failover` failed badly there, with etcd's syncs at 20 to 34 ms on average where they had been at 1.
- With the real rule the simulation's seeds tell other stories. One found that its model of a relay let a frame on air by its estimated capture time, where a real relay leaves a margin and asks again for a keyframe. The model now does both.
