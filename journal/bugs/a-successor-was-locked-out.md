# A successor was locked out

**Found by** independent tests of the clients and of the studio.

**How it showed.** A guest who had streamed by RTMP, and was then handed the room, was `unauthorized` for good. A guest whose page was reloading during the hand-over got in only after the seat's timeout.
The copied link of a guest who had stepped out expired. In another browser, the new host's link offered controls that were all refused.

**Cause.** Any request with a token that named no maker counted as proof that the guest had a token of their own, and an edge signs itself such a token. The studio forgot its client's name at each load.

**Fix.** A guest has a token of their own only once a claim or the operator has given them one. A hand-over to a guest whom nothing tells from the host is refused, with the way on, so the room keeps its host. The studio keeps its secrets, and its lobby says when a link lacks the role. See [the decision](../hand-over.md).

**Cost.** The lobby makes one more request for a host or a moderator.

**Test.** `TestAGuestWhoHasStreamedByRTMPGetsTheRoleFromTheirSeat`, `TestAHandOverInTheStudioOutlastsAReloadAndSparesTheLinksOfGuests` and `TestAHandOverInTheStudioKeepsEverySeatAndSaysWhatStops` in e2e.

**Role.** Control.
