# A control node's clock that was ahead put revocations in the future

**The rule.** A change is dated by the control node's room clock, unless that is over 200 ms ahead of all of the room's relays. It is then dated by the furthest of their clocks.
Control works those out from their last heartbeats and its monotonic clock, so the rule holds however long the relays have been silent.

**Found by** the simulation of commit logs, in one seed of 100,000. The checker then excused it.

## Cause

A node whose clock was 7.6 s ahead took the relays' fresh positions for outdated, and estimated the revocation's position by its own clock.
A mixer keeps a speaker up to that position, or up to when it hears of the revocation if that is earlier. So a mixer that heard late kept the speaker past the acknowledgement.

There was a second way, which showed once the first was closed. The time at which a seat's video was turned off came from the same clock.
A mixer shows the picture up to that time, and works that out anew at each later change of the seats. So a muted picture came back for a moment, seconds after its mute.

## Could real nodes leak?

By the code, only if a relay also went on forwarding the speaker. A real acknowledgement waits for each relay that still has the room, and such a relay forwards nothing more.
That leaves a relay that is cut off from control, has lost the room, and still feeds the mixer, in the second or so before a wrong room clock is stepped back. We did not bring that about on real nodes.
The feed should not rest on the relays alone, so we removed the cause.

## Options

| option | why not |
|---|---|
| The mixer bounds the position by the time of its confirmation. | A successor does not know that time, and it does nothing for the video's date. |
| Control refuses a revocation while its clock disagrees with the relays'. | No revocation may be refused. |
| Control judges a position's age by when its heartbeat arrived. | A node that wakes from a pause reads old heartbeats, and would erase all that was said since. So the estimate adds each heartbeat's delay, which the health monitor knows. |

## What is left

A control node that has never heard any of a room's relays has only its own clock. It has set that from the other nodes as it started.

**Test.** `TestARevocationBindsTheFeedThoughControlsClocksAreAhead` in internal/sim puts all control nodes 7.6 s ahead, and stalls the watches of the relays and the mixers.
Four of its first six seeds leak without the rule, and none does with it. The simulation's checker now counts absence from the acknowledgement, with no excuse.

**Role.** Control.
