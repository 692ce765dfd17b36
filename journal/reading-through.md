# What did a second reading of the tree find?

We followed a packet and a kick as [the architecture](../docs/design/architecture.md) has them, read the roles and the packages between them,
and went through a report of every run of six lines that stands twice. The lab's checkers, the simulation and most of `rtc` came
later, and are below. Neither walk doubles back, and no package had to move.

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

## The checkers, the simulation and rtc

These were read last, every file, and the checkers beside the definitions. That found [two checks that were missing](corrections-to-the-lab.md#laxer-than-the-text-from-the-start),
and no bug in `rtc`. The rest was for the reader:

| what misled | now |
|---|---|
| `rtc/offer.go` held the speaker's end of SDP, while `Offer` was the relay's, in `sdp.go` | `sdp_speaker.go`, `sdp_relay.go`, and what they share |
| `mix` and `absent` in parity, `announce` for a node's registration and `feeds` for a relay's streams in the simulation | those words mean only what the promises mean by them |
| `check/delivery.go` had three jobs, and named paths by strings | `flow.go`, `delivery.go`, `comeback.go`, and a type for paths |
| The checkers counted inside their conditions, and `signaling`, `holds` and `spells` each did several things | apart |
| The names of the two kinds, three times | `Kind.String` |

To show that nothing else changed, we compared before and after: the whole report of each of the checkers' planted cases, the digests of
100 seeds of the simulation, and the bytes and trips for each packet in the 24 cases of the relay's `BenchmarkLoop`. All were the same.
One case of that, timed four times in turn on a busy machine, took 2.65 to 2.99 µs a packet before, and 2.48 to 2.93 after.
