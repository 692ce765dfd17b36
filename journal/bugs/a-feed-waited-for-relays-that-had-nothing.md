# A feed waited for relays that had nothing

**How it showed.**

1. Two relays were drained, and a room opened later. After a restart of the cell, its feed stood still for a minute.
2. One room's feed stood still for 7 s while a relay's links lost 8%.
3. Mixers dialed each removed relay ten times a second, for ever.

**Cause.**

1. The mixer did not know which relays had had the room, and waited for any two that were silent.
2. Probably this: the feed waited without limit for a silent standby that control heard, and control keeps a standby while anyone sends to it. Loss alone did not bring it about in five runs.
   `scenarios/extra/stalled-standby.yaml` stalls the trunks outright, and on 3298f5c announcements were 4.2 s apart.
3. The search for archives needed to remember that a relay had been removed, so its trunk was never closed.

**Fix.** [A list of sources](../one-rule-for-cutting.md). The first feed now goes on 2.9 s after the nodes are ready. In the second case announcements are at most 1.6 s apart. After 20 removals a mixer has one trunk to the relay that is left at that address.

**Cost.** A guest on a standby that is cut off for over 1.1 s is in their own track for that time, and not in the feed.

**Test.** `TestAFeedWaitsForNoRelayThatNeverHadItsRoom` in e2e. In the mixer: `TestAGuestOnAStandbyThatIsCutOffDoesNotHoldTheOthers`, `TestAFeedDoesNotStandStillForARelayThatControlHasDemoted` and `TestARelayThatHasBeenRemovedIsDialedNoMore`.

**Role.** Mixer.
