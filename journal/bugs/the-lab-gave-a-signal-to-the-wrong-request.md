# The lab gave a signal to the wrong request

**Found by** [a storm that collapsed](../runs/against-0.8.0.md), and then by reading the checker.

**How it showed.** For two rooms the lab said "no order explains the invite (done as version 4), after 1 requests that can be explained". That would be a wrong answer of control's.

**Cause.** `history.settle` gives a change that is known only from a signal to the earliest unanswered request that could have made it. But that request may have made an earlier version, of which nobody was told, since a stream that opens late begins with a snapshot.
This history is sound, and the checker refused it at the same request, version and length as in the storm:

| request | answer | really made |
|---|---|---|
| the host's join | version 1 | 1 |
| an invitation | none in 30 s | 2, in the host's first snapshot |
| an invitation | version 3 | 3 |
| that guest's join | no capacity | nothing |
| an invitation | none, but the host is told of version 4 | 4 |

Version 4 is the lowest for which that can happen, and both rooms had it. The storm had 2,479 breaches of `capacity`, and both rooms were 35 s old at the request, so still filling.

**What is not shown.** The storm's record is gone, so we cannot prove that these were its histories. One invitation that was made three times, once by each control node, would give the same words. We looked for a way to that, and for the earlier guess of a refusal whose twin commits, and found none:

| way | why not |
|---|---|
| Two nodes decide the same key. | The answers are read at one revision with the room's tally, and every write compares the tally. |
| A large round's reads are split. | A member answers the lists as one read. |
| `at_capacity` at one node, success at another. | It is recorded under the key like a change. |
| `rate_limited`, or a refused token, at one node. | The client reports `unavailable` while any other try may have taken effect. |
| A refusal that is not recorded. | Each holds for good: the room has ended, the caller is gone, or a quota is spent. |

**Fix.** The search chooses the request. Every unanswered request stays open, a signal demands only that its version existed by then, and whatever makes that version must make the very event that was told.
To give the signal to the latest request instead was weighed. It would date mutes and unmutes later for `absent` and `kept`, which must keep the earliest.
A breach now lists the requests around it, so that a report is enough to trace the next one.

**Still open.** A seat that a timeout freed, and of which no speaker was told, is still taken for a breach.

**Test.** `TestASignalMayTellOfAnyOfTheUnansweredRequests` in internal/lab/check. It also plants six wrong histories, among them one request that made two versions.

**Role.** Tests.
