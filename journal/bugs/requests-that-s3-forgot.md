# Requests that S3 never answered stretched an outage, and speech was lost

**Found by** a tester of the clients.

**How it showed.** A gateway hung for 2 s, and feeds went on 29 s later. After a hang of 33 s, 20 s of every speaker were missing from the recordings.

**Cause.** A write made two tries within a second, and then waited 30 s for them. Later packs must commit after it.

**Fix.** A read or a write that has moved no byte for a second is sent again as soon as a later request has been served. In an outage a node repeats one request a second to find that out, so a service that is slow for all gets little more work.

**Cost.** At most one more request a second from each node while S3 is slow.

**Test.** `TestRequestsThatS3ForgotAreAnsweredSoonAfterItIsBack`, `TestAnS3ThatIsSlowForAllGetsLittleMoreWork`, and e2e `TestAnOutageOfS3CostsNoMoreThanItsLength`.

The first form of this fix went by the time since the request was sent. A second tester of the stores showed that on a link of 10 Mbit/s it repeated uploads that were still
under way, so that a backlog never drained. Progress is now read from the kernel, on Linux, and a request that has not all arrived gets 8 s. One run in nine still choked on overloaded cores, so nothing is sent again while any slow upload is moving. `TestABacklogDrainsOverANarrowLinkToS3` covers that.

**Role.** Store.
