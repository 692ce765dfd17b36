# What did a second reading of the tree find?

We followed a packet and a kick as [the architecture](../docs/architecture.md) has them, read the roles and the packages between them,
and went through a report of every run of six lines that stands twice. The lab's checkers, the simulation and most of `rtc` were not
read again. Neither walk doubles back, and no package had to move.

Of the report's 165 pairs, nearly all are lists of imports or of constants, or the `select` with which a loop begins. These were the same
logic, and most were found by reading, since they were too short or too unlike for the report:

| written | now |
|---|---|
| A sleep that ends with its context, nine times | `clock.Sleep` |
| A GET of one small document, five times, and once without a look at the status | `fetch.Get` |
| The feed's initialization section, in both engines; the video clock's rate, three times | `media` |
| Whether a node is draining, twice; the read of one key, twice; the verbs' room argument, six times | once each |

Two functions served only their tests, and the mixer had a `Config` with nothing in it. They are gone. `record.Load` stays although
nothing calls it: it is for whoever debugs from `--raw`.

We left some alike on purpose. The lab names the roles for itself, and `up` and the lab each lock a folder, since the lab should share
little with what it judges. The audit shares nothing.
