# The JavaScript client waited 3 s for each dead control node

**Found by** a review of the fault tests.

**How it showed.** With a silent cell first in its list, a join took over 9 s, and an offer failed.

**Cause.** Unlike the Go client, it asked one node at a time, in order.

**Fix.** It asks the next node too after 600 ms, under the same key, and alternates between the halves of a long list.

**Cost.** A request that takes over 600 ms is sent twice.

**Test.** `TestABrowserJoinsPromptlyPastADeadCell` in e2e.

**Role.** Clients.
