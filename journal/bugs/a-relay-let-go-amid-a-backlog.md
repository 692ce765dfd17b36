# A relay let a room go in the midst of a backlog

**Found by** [traced runs](../runs/traced-overloads.md#kept), in which speech that reached a relay 2 s after it had lost the room was saved nowhere.

**How it showed.** In the simulated cell, a stall of 12 s ended 0.7 s after the loss, and drained in 4 s. The last 2.8 s of speech and video were lost. A traced relay also let rooms go 27 ms after a late packet.

**Cause.** [A lost room lingered](a-relay-left-a-stalled-speaker.md) only after a second of silence since the loss. A stall that ended sooner, or just before the loss, never counted, however long its backlog took.

**Fix** (`takesBacklog`). The room also lingers while late media comes. It obeys mutes meanwhile, and has the same limit of 30 s.

**Cost.** A drain waits for the backlog and half a second. A speaker whose every packet is late, and who is not told of the move, can stay for those 30 s.

**Test.** `TestARelayThatLosesARoomTakesTheRestOfABacklogAndNothingFromUnderAMute`.

## What that left open

[One rule](../lost-rooms.md) has since replaced this fix, and closed the following.

A speaker who has not been told may stall later, and turn to the former relay. With a stall of 5 s, the simulated cell lost this much:

| the stall begins after the loss by | 0.2 s | 0.7 s | 1.2 s | 1.8 s |
|---|---|---|---|---|
| at a former standby | 0 | 3.9 s | 4.4 s | 4.8 s |
| at a former primary | 0 | 0 | 4.4 s | 5.1 s |

`TestWhatASpeakerWhoWasNotToldSendsToAFormerRelayIsSaved` showed it.

| weighed | why not |
|---|---|
| Count 0.5 s of silence, and believe in a move only after 1.5 s | We built it. At a standby it saved the stalls at 0.7 and 1.2 s, and not that at 1.8 s. Copies that are half a second late would look like stalls, and we did not measure what that does to drains. |
| Linger while any media comes | A speaker who is not told would be unheard for 30 s, where the relay's silence now moves them after 2 s. |
| Linger until each speaker hangs up | A client that never does would hold every drain for 30 s. |

A whole fix would log without answering for 30 s, on a relay that may be waiting to exit.

## Runs

These had the links of `stalls.yaml`, no mutes, and three drains among four relays, on shared cores.

| build | rooms | the lab's lag at p99 | `kept` broken |
|---|---|---|---|
| old | 40 | 4 ms | 2 |
| old, two runs at once | 72 | 1.1 and 1.8 s | 13 and 55, in stretches of up to 18 s |
| new | 40 | 28 ms | 0 |
| new, the same two in turn | 72 | 42 and 14 ms | 0 and 0 |

The long losses were mostly sent to relays that drained. We did not trace them one by one. The new build met far less overload, so its runs do not show that they are gone.

**Role.** Relay.
