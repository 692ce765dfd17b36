# The allowance of timed messages

**The rule.** Timed messages use up nothing that another change needs. The operator and the host may each send 384 a minute, for as long as a show lasts. A room keeps the answers to its latest 4,096 or more, and a trace of each earlier one.

## The problem

An application sends a message for each gift, so its audience sets the pace. Messages were charged like any change. At 20 a second they spent the operator's 384 changes in 21 s, and invitations, layouts and unmutes were then `rate_limited`. At 5 a second, the 32,768 changes of a room's life were gone in under two hours.

## What 144,000 messages reach

That is 5 a second for eight hours.

| bound | what happened | now |
|---|---|---|
| 384 changes a minute | Shared with all other changes | A budget for the operator's messages, and one for the host's |
| 4 requests a second from a host, at each node | Below 5, and shared | A bucket of 10 a second for messages. The operator has one too, so that a flood does not fill the batcher's queue. |
| 32,768 answers in a room's life | Reached after 109 minutes | Two generations of answers, and traces, as for viewers |
| 16 unsaved messages | 3.2 s at that pace, which a failover or an encoder's delay passes | 32 |
| The webhook's outbox | Messages could fill the half at which invitations wait | Messages wait at an eighth |
| The budget for large changes | Shared with the caller's layouts | It goes by class, so messages have their own fair share |
| The air log's 10,000 versions | Messages pushed a mute out of the log in 33 minutes | The log is no longer trimmed by version |
| The last 64 events | 13 s at that pace | Unchanged. A client that is away for longer gets the seats afresh, and a kicked one is refused, as documented. |
| The player's cues | Dropped by age | Unchanged |

## Options for the answers

| option | verdict |
|---|---|
| Keep them all | 144,000 keys for each busy room, which is about 30 MB by an estimate of 200 bytes each. |
| Forget them by age | A copy of a request may wait for any time, and would then put a gift into the feed twice. |
| Put them among the viewers' | Nodes of format 8 would find them, but a crowd of viewers could push out the operator's answers, and the reverse. |
| **A side of their own, with traces** | Chosen. After 144,000 messages a room has under 12,400 keys and 4 MB, which the test requires. |

While a cell has nodes of format 8, which would not look there, the answers stay among the caller's others and count toward the 32,768. The budgets for a minute are apart at every new node.

## Cost

Each change of a speaker or the operator reads two more keys, 17 in place of 15, so that a message's key is `key_reused` for any other change. Each message rewrites one shard of traces, of 280 bytes on average after eight hours.

## Tests

internal/control/messages_test.go sends the 144,000 in virtual time, or 36,000 under the race detector, and floods a node and an outbox.
