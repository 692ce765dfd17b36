# A relay that was cut from another region kept its rooms

**Found by** an independent test of the operator's tools.

**How it showed.** A room's primary, at home or far, lost its links to the other region's relays and kept all others. Host and guest heard nothing of each other for 39.9 s of a 40 s cut, while every node was listed as up.

**Cause.** Only mixers reported silent trunks.

**Fix.** A relay reports the relays of other regions whose ticks have stopped for 700 ms. One is degraded if a neighbour in its region has kept the link that it has lost, and if the other end has no more cuts than it has.
Blaming both ends would move every room at home for one far relay's fault. The neighbour must have had its link for 3 s, since links that are cut together come back up to 1.5 s apart.

The same cuts now cost 1.2 to 1.4 s of the conversation, in one run of each.

**Cost.** In a cell with far relays, a walk over the relays at each heartbeat. A relay with no better neighbour stays listed as up.

**Test.** `TestARelayThatAloneIsCutFromAnotherRegionIsDegraded` and `TestACutBetweenWholeRegionsDegradesNobodyHoweverItHeals` in health, and `TestAFarTrunkIsReportedOnlyWhileItsTicksHaveStopped` in relay.

## Still open

An independent test of the fix found a WHIP encoder unheard in the other region for the whole of a 20 s cut, in four runs of four. It has no second connection, and a region takes a stream only from the relay that has its speaker.
Hanging up would silence OBS and FFmpeg everywhere, as they do not post again. The other relay of the pair would have to pass its copies on, which was not tried.
`TestAnEncoderIsNotLeftOnARelayThatAnotherRegionCannotHear` in placement shows the cause, and is expected to fail.

**Role.** Control.
