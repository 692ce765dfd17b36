# A webhook's id

**The rule.** A post carries one event, and its id is the room and that event's version. Any try by any node therefore has the same id and the same event.
The ledger keeps each event in [an outbox](bugs/a-burst-dropped-webhook-events.md) until it is accepted, so no node skips one.

**The problem.** A post held all the events that had not been accepted, under the id of the newest. If an answer was lost and another event came, the retry
had a new id and the old event. Standard Webhooks has receivers deduplicate by id, and such a receiver acted twice. This was found by reading the standard.

| option | why not |
|---|---|
| Keep a failed post in memory, and repeat it | Another node takes over after a death, or beside a node that is cut off, and would group the events otherwise. |
| Write each post's range to the ledger first | A second write for every post. |
| **One event a post** | Kept: it needs no state. It costs a post for each event of a burst, in turn. At first a receiver that fell 64 behind got the state instead. We guessed that only one which had been away would, but any burst did it. |

None was timed. One write still records all the posts of a burst. A state stands in only for events that a node without `--webhook` has written. It has its own version in its id: under a fixed id, a
receiver that had taken the older state would skip the newer.

**The receiver's answers.** The timeout went from 5 s to the standard's 15, and so the other nodes step in after 19 s and not 10. `Retry-After` and 429 hold back all
rooms, but only at the node that was told. For 410 the standard disables the endpoint. We try that room every 5 minutes, since the URL is a flag that only the operator
can change, and dropped events could not be told again.

Tests: `TestARetriedWebhookKeepsItsID`, `TestTheWebhookWaitsAsItsReceiverAsks`, and the audit's receiver, which refuses one post in twenty.
