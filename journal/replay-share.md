# Replays get a share of each loop's time

**The rule.** Each loop has one queue of replays for all its trunks. Replays come last in a step, and take at most a quarter of the loop's time, or 10 ms of one step.
A late loop gives them nothing, and one that stays late 10 ms in every 200. The order is: another relay's listeners, rooms that are on time, the first part of each late room, and then the rest.
Within each of those, the replay that reaches furthest back goes first. A relay sends nothing to a mixer whose successor has subscribed, and keeps its heap touched up to the collector's goal.

## The problem

When a mixer with 2,000 rooms died, speakers lost video for up to 3.2 s, although their path should wait for nothing. Replay was limited to 1 MiB in each step *for each trunk*, and a mixer opens a trunk for every few hundred rooms.
So a larger takeover took more of each step, and a late loop replayed as much as a punctual one. The relay also went on copying every packet for the dead mixer until each trunk had 8 MiB waiting, and all of that was fresh memory.

## A share of time

| option | verdict |
|---|---|
| a limit in bytes for the whole loop | Rejected. A byte from memory, from the disk and from a fresh page differ in cost by more than ten times. |
| only the time that is left of the 5 ms step | Rejected. A busy loop has none left, and is still punctual. |
| **a quarter of the time, saved up for at most 40 ms** | Kept. It costs two readings of the clock for each turn, and nothing for a live packet. |
| nothing at all while the loop is late | Rejected, since a relay that sheds video for minutes must still feed its mixers. |

In virtual time, with turns of 1 ms, replays take 245 to 255 ms of each second with one trunk and with ten, and 40 to 60 ms on a loop that stays late.
The share is seldom reached: in a takeover of 400 thin rooms, the turns took 0.06 core-seconds in all. So the share is a bound, and **we measured no gain from it alone.**

One limit in bytes stays. A replay waits while its trunk has 2 MiB unwritten, since the live packets of other rooms would queue behind it in TCP.

## The order

A mixer's `Since` is its head's end less a constant, and its viewers run dry at that end plus another. So the deadline needs no new field, and mixers of format 8 get the same order.
A room counts as on time if it asks for less than 1.6 s. A late room's first turn sends 1.6 s, of which one part needs about 1.2, and ends with the `Reached` that long replays already used.

Each loop orders only its own replays, but all loops share a trunk. So further parts wait while the trunk has 512 KiB unwritten, and first parts until it has 2 MiB. That was added last, and is not measured.

**Three mistakes.** A first turn stopped by capture time alone, so its watermark passed an encoder's audio that was dated after its arrival; [an independent check](audits/replays-and-succession.md) found that. A subscription dropped the simulcast layers that its mixer no longer wanted at the end of each export, which after a first turn would have left their unsaved packets out.
And the copy of a log to a new standby had its turn only in a step with a tick. On a loop that stayed late, both came every 200 ms and could miss each other for ever. That has a test.

## Ending the export to a dead mixer

| option | verdict |
|---|---|
| the highest epoch that has subscribed ends all lower ones | Rejected. A mixer that slept through a rollback of the ledger has a higher epoch than the rightful one. |
| the epoch in the relay's mirror does | Rejected. The old mixer may still commit until its successor has claimed the head, and a relay that is cut off may have missed a rollback. |
| **both together** | Kept. A mixer subscribes only after its claim, so the old one can commit nothing more. |
| tell the old mixer `Unknown` | Rejected. A mixer takes that to mean that the relay has no media, and cuts silent parts at once. |
| **let its watermark stand** | Kept. If the successor's subscription ends, the old one starts again with a replay. |

The standby of 400 rooms counted 18,114 stalled exports after the mixer's death before the change, and 8,820 after it, in one run each.

## Touching the heap

Page faults were 8% of a relay in a takeover. On a virtual machine that gives free pages back to its host, a fresh megabyte took 1 to 3 ms.

| option | verdict |
|---|---|
| a fixed heap of 896 MiB a core, with a memory limit | Rejected. A cell of five rooms would take gigabytes, and the limit would have to follow the live heap. |
| allocate a ballast, touch it and drop it | Rejected. That starts collections, and the runtime gives the pages back. |
| **`MADV_POPULATE_WRITE` on the heap's addresses, up to the collector's goal** | Kept. It changes no byte, and the heap would grow that far in any case. So `GOGC` and `GOMEMLIMIT` keep their meaning. |

In a takeover of 400 rooms, clearing memory took 0.53 core-seconds on the loops before, and under 0.01 after. The toucher took 0.50, so **the work has moved and has not shrunk.** Three relays had 1.7 to 1.8 GB resident in place of 1.4.

At first the toucher took 64 MiB in each round. In a relay's failover the goal doubles, and the touchers of two relays and the lab then took 1.2 cores for 10 s. It now has an eighth of a core.

## The whole storm

On a quiet machine of 32 cores, three valid runs of eb59752d had announcements 3.6 to 4.5 s apart at the mixer's death, against 4.2 and 4.4 s for 8443550d. **So the whole storm shows no gain in that gap,** though no bystander stalled there any more.
The last claim was done after 1.05 s. Half of the replays had been delivered after 1.1 s, nine tenths after 1.8, and the last after 2.9 to 3.8 s, on a machine that was 95% busy. We do not know whether those last waited for a loop, a trunk or the mixer's reader.
Those runs came before [short steps](short-steps.md), without which a loop often counted as late and so put its replays off.

## A fifth of the storm

`storm.yaml` at a fifth of its size ran on 8 cores whose neighbours were busy, once for each build. Their speed varied by about 15% from run to run, which is more than any one change.

| build | valid | rooms that kept every promise | video between speakers that missed 400 ms | speakers' longest gap at the mixer's death, ms | announcements apart, ms |
|---|---|---|---|---|---|
| 8443550d | yes | 343 of 440 | 0.65% | 1,198 | 2,015 |
| the queue and the epochs | no | 23 | over 1% | 1,975 | 2,035 |
| and the heap, with a slower ramp | no | 304 | 0.70% | 1,179 | 2,100 |
| and [no copy for a late commit](late-commits.md), and the mixer's deadline | yes | **440** | **0.02%** | 712 | 1,716 |

The second run fell behind at the ramp's end, before any fault. So did a fifth, with short steps and another seed, while a build ran on the same cores. It was invalid, and broke no promise at either death.
