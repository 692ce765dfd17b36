# What was tried and not fixed, and what was not reached

[The known issues](../docs/known-issues.md) have each open bug that has a test. This page says how far the work on them came, and lists the reports that have no test yet.

## Tried, and still open

| bug | what was tried |
|---|---|
| A relay with under a tenth of its CPU loses speech | [Shedding at once, and reading before sending,](falling-behind.md) ended the loss at 90% of a core stolen, and not at 95%. |
| Timestamps that fall behind and catch up leak | [Two witnesses](two-witnesses.md) ended every other leak by a sender's clock that had been shown. This one is the twin of an honest backlog. |
| Speech that is resent at a first visit to a relay stays in the quarantine | The rule that dates a repair by its predecessor brought this in. To date it by the other relay's last packet [ended it, and leaked](two-witnesses.md#what-it-costs). A safe fix needs a new message between relays. |
| Random shows with stalls, wrong clocks and queues in the sender leak or lose | [Four causes are fixed,](bugs/random-shows-misdated-media.md) and the rate on fresh seeds has not fallen. |
| A browser's first packet to its standby goes to the quarantine if it is a repair | [A sender report now dates a first packet,](bugs/a-first-packet-in-a-mute-is-quarantined.md) and a browser sends its standby none. It can still break `absent` after a kick. |
| Speech before a mute stays in the quarantine if its link never drains | [It was traced.](bugs/a-backlog-that-stands-is-quarantined.md) The only other witness is the sender's clock, which would leak. |
| A full relay drops video when its host steals | [Two higher thresholds and a quicker recovery](bugs/a-host-that-stole-cost-video.md) shed far less in a model, and lost more speech. |
| A held visit to the standby lies out of place | [Placing it by its timestamps](bugs/a-held-visit-lies-out-of-place.md) works for all but browsers. That patch is not applied yet. |
| A relay that dies just after missing an unmute loses up to 3 s | Saving that speech at once would put the start of every mute on disk. |
| The webhook's last second of events is lost with the ledger | [Events are saved twice a second,](bugs/a-recovery-lost-what-only-the-ledger-had.md) and no change waits for that. |

## Shown by a test, and not yet tried

These are the bugs that are left under [encoders, players and proxies](../docs/known-issues.md#encoders-players-and-proxies),
Firefox's stale picture, muted speech from a new address while the old one still works, and the second device that is dated by the first.

## Reported, with no test yet

- **Seats.** [Two rooms' changes were not linearizable](runs/against-0.8.0.md) in a storm that collapsed. [An error of the lab's](bugs/the-lab-gave-a-signal-to-the-wrong-request.md) gives the same report, and is fixed. No record of that run is left to confirm it.
- **Cells of different builds.** A request with a field that another cell's older build does not know gets that cell's 400, and not `unavailable`. No field is new since 0.8.0, so this shows only beside a cell of 0.7.0.
- **Control.** Admission took too many small rooms that filled later. `TestRoomsThatOpenWithOneHostAndFillLaterDoNotOverfillARelay` shows the likely fix, and no valid run has. A kicked guest's repeat [got another refusal after the end](audits/a-cell-at-its-limits.md); a `join` and a `leave` did not repeat that on two control nodes with a ledger in memory.
- **Encoders.** RTMP at five pictures a second with B-frames had no picture in the feed. One more run, on busy cores, had about a third of them and the problem `late`, and no such problem without B-frames. It was not traced.
- **Relays.** [A test under load](audits/the-relays-fixes-under-load.md) left two finds that repeat: a slow relay still loses some speech while seats change, and a kicked speaker's first 0.2 s at the standby can be quarantined. [On-air speech from a new address](bugs/muted-strays-go-to-the-quarantine.md) just before a mute is quarantined too.
- **CI.** The narrowed uplink's test and the ledger's rehearsal [still fail under heavy steal](runs/soak.md#under-steal). `TestSignalingResumesAtAnotherNodeAndEndsWithAKick` once heard no notice on starved cores. Its notice is planted at one node only, so a client that had left that node for late pings would explain it, which we have not shown. Over ten other runs of end-to-end tests failed at load averages of 100 and more, mostly as their ledger had no leader, and were not traced.

## Not measured

`cold.yaml`, `blackout.yaml`, `squeeze.yaml`, `overload.yaml` and a cell that is asked for 1,200 rooms [last ran](audits/a-cell-at-its-limits.md#the-labs-scenarios) before the latest fixes, and so did `make mutants` and every run on many machines. [The soak under steal](runs/soak.md#under-steal) covered about half of the timed tests, most of them once.
`stalls.yaml` has had [three seeds](audits/the-relays-fixes-under-load.md#the-labs-scenarios) with the latest fixes, and not ten.
