# Run 14, on 03ce295

Each is `go run ./audit --drill NAME --seed SEED --duration TIME`, three at a time on eight cores. From `encoders` on, the audit is that of fc5cda6 as it was being written, with its new drills and `slots`.

- `full`: eight holes of 0.5 to 1 s, while the audit filled the stores' disks beside two other cells and lagged by up to 411 ms. In each, the other speakers got the same packets up to 0.6 to 1.1 s after their capture,
  so they were late before they came to a mixer. That is load. The same seed has no hole at all on quiet cores, in run 17, though on a later commit.
- `cells-chaos` (5101): a mixer's drain was acknowledged while its process was starting, and was forgotten. That was [a new bug](../bugs/a-drain-missed-a-starting-node.md).
- `own-s3`: the audit's mistake. It waited for a count of packs that a store on S3 does not keep.
- `outage-relays-alone` and `outage-longer` were written to show known bugs, and do: [an unmute that no relay heard](../bugs/an-unmute-that-no-relay-heard.md), a kicked guest who is forwarded on, and
  [the 40 s](../bugs/only-40-s-of-an-outage-were-recorded.md). Both pass at the same seed in run 17.
- The rounds broke no check, but exited 1 because they were starved.
- What `cells` and `cells-chaos` once showed at seed 5101, with a lag of over 300 ms, did not come again. Those records are gone, so it stays untraced.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | **broken** | `three_copies` in `own-s3` |  |
| P2 | Nor changed | held | 1661244 cases |  |
| P3 | Numbers are contiguous | held | 81336 cases |  |
| P4 | Timestamps run on | held | 48695 cases |  |
| P5 | The replay and the download are whole | held | 43634 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `full`, `kept` in `outage-longer`, `kept` in `outage-relays-alone` |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 53265 cases |  |
| P9 | A store refills itself | **broken** | `three_copies` in `own-s3` |  |
| P10 | Acknowledged changes survive | held | 14714 cases |  |
| P11 | An old or empty disk catches up first | held | 14307 cases | another cell's disk |
| P12 | A deletion is for good | held | 892 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 3838 cases |  |
| P14 | Nothing else is deleted | held | 730 cases |  |
| P15 | An ended room's recording is served | held | 45600 cases |  |
| P16 | A full disk loses nothing | **broken** | `kept` in `full` |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 56028 cases |  |
| P19 | Followers are told the order | held | 50448 cases |  |
| P20 | A kicked or muted speaker is absent | held | 399853 cases |  |
| P21 | Their earlier words are kept | **broken** | `kept` in `outage-longer`, `kept` in `outage-relays-alone` |  |
| P22 | Relays stop forwarding them | **broken** | `unforwarded` in `outage-relays-alone` |  |
| P23 | One key, one answer | held | 25412 cases |  |
| P24 | Refusals have a code, and change nothing | held | 60681 cases |  |
| P25 | A key opens one room | held | 10330 cases |  |
| P26 | An ended room stays ended | held | 18839 cases |  |
| P27 | A kick is for good | held | 2 cases |  |
| P28 | Nine seats | held | 52679 cases |  |
| P29 | The lists tell the truth | held | 7174 cases |  |
| P30 | Changes are quick | held | 4394 cases | the 4 s of every request |
| P31 | Outages free no seat | held | 3 cases | a lost uplink |
| P32 | Webhooks | held | 51363 cases |  |
| P33 | The queue of asks | held | 17 cases | the shares of addresses |
| P34 | Any cell answers for any room | held | 45272 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 4824 cases | cells that are added or removed |
| P36 | Within 4 s of live | held | 29330 cases |  |
| P37 | Holds of 3 s at most | held | 20264 cases |  |
| P38 | Never backward | held | 198606 cases |  |
| P39 | No stale playlist, no denial | held | 336896 cases |  |
| P40 | The feed decodes, and is on time | held | 144592 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 146 cases |  |
| P42 | A lossy speaker delays nobody | held | 882 cases |  |
| P43 | Feeds start and end | held | 1820 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 1655 cases |  |
| P45 | Any edge serves any cell | held | 200390 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 95154 cases |  |
| P48 | A relay's death is short | held | 92867 cases | the half second |
| P49 | No storm | held | 98 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 147 cases |  |
| P51 | Other addresses, transports and codecs | held | 17459 cases | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | held | 204244 cases | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 339 cases |  |
| P55 | A full cell survives a loss | held | 95336 cases | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | held | 20 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | held | 28 cases | keys and asks |
| P61 | Strangers get nothing | held | 106132 cases | more connections than a node has files |
| P62 | Hostile media harms nobody | held | 13893 cases | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | **broken** | `drains` in `cells-chaos` |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | held | 102 cases | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 1 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | held | 30 cases | memory, the ledger and the queues |
| P74 | Timeouts do fire | held | 3 cases |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | held | 3071 cases |  |
| P78 | Slots run on | held | 4088 cases |  |
| P79 | Offers and WHIP | held | 678 cases |  |
| P80 | Rooms leave a degraded node | held | 9 cases | a degraded mixer |
| P81 | Speakers are told of trouble | held | 6 cases |  |
| P82 | S3 and an outside etcd | **broken** | `three_copies` in `own-s3` | time limits |
| P83 | A deletion holds from its acknowledgement | not checked |  |  |

| run | seed | time | own lag at p99 | what failed |
|---|---|---|---|---|
| `full` | 6101 | 60s | 132ms | **kept** 8 of 81: room ovhcpzesy7ri3pyt: 700ms of speaker 1, up to 154.94s, is not in the recording (); the machine was starved |
| `cells-chaos` | 5101 | 135s | 37ms | **drains** 1 of 12: 203.90s: mixer-5 still runs 1m0s after it was told to go; the machine was starved |
| `rounds` | 6101 | 135s | 44ms | no check failed; the machine was starved |
| `encoders` | 6101 | 45s | 4ms | no check failed |
| `devices` | 6101 | 45s | 4ms | no check failed |
| `cells` | 5101 | 135s | 33ms | no check failed; the machine was starved |
| `late` | 6101 | 45s | 2ms | no check failed |
| `budgets` | 6101 | 45s | 2ms | no check failed |
| `strangers` | 6101 | 45s | 3ms | no check failed |
| `hostile` | 6101 | 45s | 3ms | no check failed |
| `own-etcd` | 6101 | 60s | 8ms | no check failed |
| `leaks` | 6101 | 60s | 15ms | no check failed |
| `placement` | 6101 | 60s | 22ms | no check failed; the machine was starved |
| `crowded` | 6101 | 60s | 8ms | no check failed |
| `full-chaos` | 6101 | 60s | 11ms | no check failed |
| `own-s3` | 6101 | 60s | 17ms | **three_copies** 3 of 39: 184.43s: store-0 still wants packs |
| `limits` | 6101 | 60s | 2ms | no check failed |
| `outage-relays-alone` | 6101 | 60s | 2ms | **kept** 1 of 6: room oyhusz4x3qweruht: 8.2s of speaker 2, up to 24.32s, is not in the recording (an unmute while the relays were cut off); **unforwarded** 1 of 1: 32.20s: the host got 424 packets that a guest sent over 1 s after their kick at 14.80s |
| `backlog-both-mixers` | 6101 | 60s | 3ms | no check failed |
| `outage-random` | 6101 | 90s | 16ms | no check failed |
| `outage-longer` | 6101 | 60s | 8ms | **kept** 15 of 15: room d26ot74i4577rt5t: 20.9s of speaker 1, up to 70.97s, is not in the recording (kick 1 s before the outage ends) |
| `cells-chaos` | 6101 | 60s | 48ms | no check failed; the machine was starved |
| `chaos-media` | 6101 | 60s | 8ms | no check failed |
| `cells` | 6101 | 60s | 44ms | no check failed; the machine was starved |
| `rot` | 6101 | 60s | 11ms | no check failed |
| `freeze` | 6101 | 60s | 16ms | no check failed |
