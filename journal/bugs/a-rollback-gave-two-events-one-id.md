# After a short rollback, one id named two events

**Found by** reading, and then reproduced on a real cell.

**How it showed.** The stores were killed, the control disks copied, and a change made, which was answered `unavailable`. On the copies, another change got its version.
The webhook's receiver had been posted the first, and skipped the second. A follower resumed after that version, and never heard of the second.

**Cause.** Only answers waited for the stores to witness a change.

**Fix.** Webhooks wait too, with one round for all the rooms that are due. Signals cannot, since speakers must hear of a kick while the stores are down.
So a stream gives a bookmark, which is the ledger's timeline and revision, and a client resumes with it. The ledger knows where each timeline ended. A client whose bookmark is past that gets the seats afresh.

| option for signals | why not |
|---|---|
| Wait for the stores, except for kicks and mutes | Those could still be undone, and every node would ask the stores at each change. |
| Send the seats after any resume in a room that is older than the last cold start | It was written, and needs nothing of clients. But the seats are promised only after a gap, and every plain restart would break that. |
| Put the bookmark in the event's id | The id is documented as the version, and older nodes refuse anything else. |

**Cost.** A post comes one round of the stores later, and none while two stores are down. The node that posts makes up to ten more rounds a second for each hundred rooms that are due. That was not timed.
A stream has about 45 more bytes for each change.

**Test.** `TestFollowersAndTheWebhookEndUpWithTheChangeThatOutlastsARollback` in e2e, and `TestABookmarkIsUndoneOnlyPastTheEndOfItsTimeline`.

**A regression,** found by an independent test of the fix. Nodes of 0.6.0 do not allow a page that header, so in an upgrade it could not resume at them. Bookmarks now begin when the cell's upgrade is finished: `TestClientsGetNoBookmarkThatAnOlderNodeWouldRefuse`.
A page still passes over the nodes of another cell that is not upgraded.

**Clients with no bookmark.** The ledger cannot tell a restore from a plain restart, and such a client sends the same request in both. After the restart it is promised its events, so the seats cannot take their place.
They now follow the events, which is true in both cases. A room notes the timeline in which it was opened, and only a room of another timeline, or of an unknown one, sends them. That costs one message for each such resume.
A room's age by the clock was not used, since a cold start may set the room clock afresh. The audit allows the seats of just the version that a follower has reached.
`TestAResumeWithNoBookmarkGetsTheSeatsOnlyAfterAColdStart` in internal/control tests it, as does the end of the test above.

**Role.** Control.
