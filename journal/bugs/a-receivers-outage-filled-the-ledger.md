# A receiver's outage filled the ledger

**Found by** an independent test of the core, in the fix for [dropped events](a-burst-dropped-webhook-events.md).

**How it showed.** The receiver answered 503, while eight hosts changed their rooms' metadata within every limit. With disks of 256 MB, no member voted after 90 s. Every feed stopped, and stayed so when the receiver was back.

**Cause.** Each change added to the webhook's outbox, and nothing bounded that.

**Fix.** A room's tally counts the bytes that wait, in spans which go once the receiver has accepted their last version. Beyond the room's share a change is `rate_limited`, and its key stays open. Asks are refused first, and joins and unmutes last, so that an audience cannot stop a show. What takes someone off the air is never refused, and is bounded by the changes that it undoes. The share shrinks with the number of rooms, and to almost nothing once the ledger's disks have closed admission.

Dropping the oldest events and posting `state` for them would refuse nothing, but is the loss that the outbox was made to end. One count for the whole cell would make every room's writes conflict, and let one room's backlog stop the others. Neither was built.

With the fix, the same test's database stays at 38 MB from 15 s on, and the uninvolved feed holds for 0.6 s at most until that empty room times out.

**Cost.** Availability: a room whose receiver is some 5,000 ordinary events behind takes no more invitations or layouts, and at 10,000 no more joins. A burst of the largest metadata is refused after about 45 changes, even if the receiver is well.
Each room of a round takes one more read. `BenchmarkTheOutbox`, alternately on three cores of a busy machine, in µs for a change:

| | before | after | allocations |
|---|---|---|---|
| no webhook | 224, 259, 250 | 253, 235, 229 | 440, then 444 |
| a webhook | 334, 324, 352 | 260, 340, 315 | 459, then 471 |

**Test.** In control, `TestChangesWaitForAReceiverThatIsTooFarBehindButTheShowGoesOn` and `TestAnOutboxStaysSmallWhileTheLedgersDisksAreNearlyFull`.

**Role.** Control.
