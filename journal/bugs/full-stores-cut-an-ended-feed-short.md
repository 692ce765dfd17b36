# A room that ended while the stores were full lost its last seconds

**Found by** the audit.

**How it showed.** A room ended 5 s after the stores had filled, and space came back some seconds later. The recording lacked its last 5 to 6 s, though the mixer had them.

**Cause.** Ten seconds after the end, control closed the feed at its last saved part, so that players would stop.

**Fix.** Control no longer closes a feed. Full stores are an outage like any other, and the feed ends when its parts are saved. The operator can still delete the recording meanwhile.

**Cost.** Viewers of such a room see the feed stand still until there is space, as those of the live rooms do.

**Test.** `TestAnOperatorEmptiesFullStores` in e2e demanded that the feed end without its parts. It now demands that the recording has them.
`TestAnEndedRoomsFeedWaitsForSpaceInTheStores` takes the place of `TestOnlyFullStoresCutAnEndedRoomsFeedShort`, for the same reason.

**Role.** Control.
