# An older relay handed in withdrawals as packets

**The rule in force.** An interim record without a payload opens, in the tail, with a size that no packet has. A relay of format 8 then skips it. That relay takes any other interim record for a packet, and in a cell of format 8 each of those is a whole packet that has been shown to be on air.

**Found by** reading what e6d77022 does with each new record, and confirmed by having its code open tails that the new build had written.

**Cause.** [Interim records](waiting-packets-died-with-their-relay.md) go to the other relay only from format 9 on, but to the tail at any format. A drain removes the tail, so no drill of the upgrade met them.
A relay that dies and is then started on the old build does. That build ignores the two bits of a record's kind.

After a stall of 20 s that a mute overtook, it handed in up to 3,272 empty packets in a quarantine's stream, and up to 1,184 in the speaker's own. No media from off air was among them. They could do two kinds of harm, and we saw neither come about:

- A new store or mixer takes a quarantine's stream as proof that the cell has format 9. It would then save a quarantine that the old nodes do not know.
- Of two copies of a packet, a track has the first. In all 64 tails the whole copy came first. But a tail may begin between a packet's statement and its redating.

| weighed | result |
|---|---|
| Write no interim records until the upgrade is finished | Any relay's death would lose its waiting packets for as long as one old node runs. |
| Hide all interim records from the old build | Tried. The old build then loses the waiting packets, which it can save. |
| **Hide those without a payload** | Chosen. The old build hands in no empty packet from 32 such tails. It keeps a packet's first date, which may be late by as much as the link had yet to drain. |

**Test.** `TestAnOlderRelayFindsOnlyWholePacketsAmongTheInterimRecords`.

**Role.** Relay.
