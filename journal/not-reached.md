# What was tried and not fixed, and what was not reached

[The known issues](../docs/known-issues.md) have each open bug that has a test. This page says how far the work on them came, and lists the reports that have no test yet.

## Tried, and still open

| bug | what was tried |
|---|---|
| A relay with under a tenth of its CPU loses speech | [Shedding at once, and reading before sending,](falling-behind.md) ended the loss at 90% of a core stolen, and not at 95%. |
| Timestamps that fall behind and catch up leak | [Two witnesses](two-witnesses.md) ended every other leak by a sender's clock that had been shown. This one is the twin of an honest backlog. |
| Speech that is resent at a first visit to a relay stays in the quarantine | The rule that dates a repair by its predecessor brought this in. To date it by the other relay's last packet [ended it, and leaked](two-witnesses.md#what-it-costs). A safe fix needs a new message between relays. |
| A relay that dies just after missing an unmute loses up to 3 s | Saving that speech at once would put the start of every mute on disk. |
| The webhook's last second of events is lost with the ledger | [Events are saved twice a second,](bugs/a-recovery-lost-what-only-the-ledger-had.md) and no change waits for that. |

## Shown by a test, and not yet tried

These are the bugs of [encoders, players and proxies](../docs/known-issues.md#encoders-players-and-proxies), the mixer that grows beside a full disk, the status and the alert that miss outages,
Firefox's stale picture, and the second device that is dated by the first.

## Reported, with no test yet

- **Cells of different builds.** A request with a field that another cell's older build does not know gets that cell's 400, and not `unavailable`. No field is new since 0.8.0, so this shows only beside a cell of 0.7.0.
- **Relays.** A cut-off relay quarantines all that was sent in a room where nobody was ever on air. A drain does not end beside an unreadable block.
- **Control.** If a cell's last speaker vanishes without closing a stream, their room stays open until someone else comes. The status is well while the bucket fails, if no room is live. Admission takes too many small rooms that fill later.
- **Recovery.** It can say that the other stores have every pack while a zone is absent and one more store is on an old copy. A recording with gaps answered 503 for its thumbnail. A drained node on a hung disk does not exit.
- **Encoders.** RTMP at five pictures a second with B-frames had no picture in the feed. A listener gets no video from a sender that never sets the marker bit. Datagrams of over 1,500 bytes are dropped, and the problem blames keyframes.
- **Pages.** Without MediaSource, the watch page shows LIVE over a frozen picture. A second tap on "Back 10 seconds" can land on "Back to live". A replaced device says ON AIR for some seconds, and the studio's choice "as a moderator" stays set.
- **Clients.** With all API nodes silent, a join took 5 to 9 s. `Service.room()` drops `transport`. A Go speaker that restarts before its claim loses its secret.

## Not measured

The latest fixes of the relay, the stores and control have not been timed on `main.yaml` or `storm.yaml`. `stalls.yaml` has had [five seeds](runs/returns-within-stalls.md#8ceb9bea) with them, and not ten.
