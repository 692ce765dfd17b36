# Can 12,000 speakers with no standby be back in 3 s?

**The rule.** Of two relays, one that drains stays every room's standby until its own last room has left. Speakers with no relay are paced by a quarter of the idle cores that a lone new relay shares,
if that is more than its even share. **With no warning at all, the last speakers are still late.**

## `exposed.yaml` was not what we took it for

It drains one of two relays, and kills the other 8 s after the first should be back. Speakers were silent for 6.2 to 7.2 s, and we had blamed the pace of standbys at the relay that returns.
But it never returned. A drain hands over 37 rooms a second, so it was still going on at the death, and its first act had been to drop the standby of every room on the other relay.
So a routine drain left a whole cell exposed for half a minute. That needed no speed, only the right order. The scenario now tests a warm failover to a relay that is draining.

## With no standby at all

`extra/unwarned.yaml` is the case that was meant. We ran 700 of its rooms on 12 cores, lab included, once for each design. A gap includes the wait for a keyframe.

| design | longest gap, ms | speakers under 95% | requests for 4,200 speakers |
|---|---|---|---|
| an even share of the cores, here one (in `exposed.yaml`, before its fix) | 5,956 | | 3,882 |
| **a quarter of the idle cores** | 4,328 | 131 | 4,201 |
| and a standby named as soon as the primary is overdue (commit e00ac1bb) | 4,705 | 457 | 5,386 |
| that, with a third of the idle cores | 4,441, and the lab lagged | 286 | 5,762 |

All four broke `speaker_delay`. In the second, the last speakers were heard again about 3.5 s after the death: 0.95 s for the verdict, six turns of 0.33 s, and 0.55 s of round trips.

We expected the early standby to win back half a second. It made things worse, and a third more requests were made. We suspect that the second round of placements and signals, in the same second, slowed the offers
until clients hedged them, and did not show it.

## The roofline

A connection costs control 0.55 ms and the relay 0.7 by their profiles, and the lab's speaker [about 1](cold-failover.md#what-a-connection-costs). No function has over a third of either. So 12,000 take 27 s of a core, and must fit between 0.95 s
and about 2.4 s after the death. That is 19 cores, beside the media that is coming back. On a machine that also runs the speakers, only a cheaper connection can do it.

## Full size

One run each, on a quiet virtual EPYC of 32 cores, of which the lab and the cell used about 23.

| scenario | seed | verdict | longest gap: speakers, announcements | stall |
|---|---|---|---|---|
| `exposed`, before the fix, with up to 54% steal | 102 | **failed** | 7,226 and 2,606 ms | 1,183 ms |
| `exposed` | 204 | passed | 1,571 and 1,734 ms | 0 |
| `storm` | 205 | **failed** `live` and `hold` from the mixer's death, and `speaker_delay` for the bystanders at the relay's (98.8% of their video) | 3,612 and 11,202 ms | 5,844 ms at the mixer's death, and none at the relay's |
| `cold` | 206 | **failed** `hold`, for 15 viewers | 5,637 and 3,223 ms | 2,371 ms |
| `extra/unwell`, on three cores of another machine | 17 | passed | | |

In that run of `cold` the idle cores counted for its two relays too, which made their turns a fifth shorter. Its machine was full, so that was taken back, and the scenario was not run again.

## The mixer's death in `storm.yaml`

We took its 11 s for a regression, and ran that death alone, once each, with seed 205 on one such machine. A profile costs CPU too.

| build | announcements apart | stall | cores used while catching up: all, and the mixers |
|---|---|---|---|
| bb0b5e4, profiled; the lab lagged 55 ms | 30,441 ms | 7,604 ms | 28.3, 2.8 |
| c7ebe59, profiled | 20,126 ms | 6,007 ms | 27.4, 4.4 |
| c7ebe59, with `GOGC=100` for relays and mixers | 7,378 ms | 5,183 ms | 26.7, 4.9 |

So the older build is no better there. The mixers need 3.8 cores to keep up and get little more, as the relays and the lab run at a higher priority on a machine of which about 26 cores are usable.
Most rooms are back soon: in the last run 1% of a successor's parts were cut over 3 s late. We suspect that those wait for their replay, which one goroutine reads for all of a mixer's rooms, and did not show it.
Nor do these runs show whether collecting less often helps.

In the last run the relays also logged three times that a block of the packet log had a wrong checksum. By our reading those are blocks of ended rooms, which are overwritten with zeros and listed again after a restart. That is not confirmed.
