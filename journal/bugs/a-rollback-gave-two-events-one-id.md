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
A stream has about 45 more bytes for each change. A client that sends no bookmark, such as a bare `EventSource`, is mended only if it resumes before the version is used again.

**Test.** `TestFollowersAndTheWebhookEndUpWithTheChangeThatOutlastsARollback` in e2e, and `TestABookmarkIsUndoneOnlyPastTheEndOfItsTimeline`.

**A regression,** found by an independent test of the fix. Nodes of 0.6.0 do not allow a page that header, so in an upgrade it could not resume at them. Bookmarks now begin when the cell's upgrade is finished: `TestClientsGetNoBookmarkThatAnOlderNodeWouldRefuse`.
A page still passes over the nodes of another cell that is not upgraded.

**A second look at clients with no bookmark.** A room could note the version that followed a cold start, and send the seats only to those who resume within 64 events after it. That was not built.
The ledger cannot tell a restore from a plain restart, and the client sends the same request in both. After the restart it is promised its events and no seats, which the audit checks.
