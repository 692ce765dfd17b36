# A request that was forwarded to a paused node ran again when it resumed

**Found by** a tester of control.

**How it showed.** A cell forwarded `DELETE .../whip` to another cell's paused control node, and then to the next. The hosts took seats
again, and lost them when the first node resumed. An unmute did the same after a minute. By the code, a forwarded `DELETE` whose first node
died after the write also got 409 from the second.

**Cause.** The request waited unread in a socket, so its deadline had not begun. The WHIP routes ignored the key that the forwarding node
gives each request, and [answers were forgotten](a-resumed-node-repeated-an-unmute.md).

**Fix.** All changes of a WHIP request have keys that follow from the request's, and answers last. For what no room remembers, such as a
cell's drain, an offer, or a refused opening, a node notices that it was paused for over a second. For the next second it refuses every
change that comes by HTTP/2, whose hang-up it cannot see in time.

**Cost.** After a pause, a node refuses other cells' changes for a second. They go to its peers.

**Test.** `TestAForwardedEndOfASessionDoesNotEndTheNext` and `TestAForwardedUnmuteDoesNotUndoALaterMute` in e2e.
`TestACopyOfAWHIPRequestHasTheSameAnswerAndChangesNothing` and `TestANodeThatHasJustResumedTakesNoChangeOverHTTP2`.
The e2e tests at first demanded 200 from a single try, and one failed on a busy machine, where a node rightly shed requests with 503. Their clients
now ask again after `unavailable`. What they demand of the rooms afterwards is unchanged.

**Role.** Control.
