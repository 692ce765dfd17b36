# Run 17, on 0de9650

Each is `go run ./audit --drill NAME --seed SEED --duration TIME`, on eight cores. The rounds and `full` had them to themselves.

The lab's `frozen` and `unmutes`, which had each [failed once on an overloaded machine](../runs/README.md), passed once each on this commit, with those cores to themselves.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 98309 cases |  |
| P2 | Nor changed | held | 389203 cases |  |
| P3 | Numbers are contiguous | held | 28916 cases |  |
| P4 | Timestamps run on | held | 18470 cases |  |
| P5 | The replay and the download are whole | held | 14021 cases |  |
| P6 | What was said on air is recorded | held | 104 cases |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 33106 cases |  |
| P9 | A store refills itself | held | 240 cases |  |
| P10 | Acknowledged changes survive | held | 14532 cases |  |
| P11 | An old or empty disk catches up first | held | 14532 cases | another cell's disk |
| P12 | A deletion is for good | held | 145 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 541 cases |  |
| P14 | Nothing else is deleted | held | 322 cases |  |
| P15 | An ended room's recording is served | held | 42847 cases |  |
| P16 | A full disk loses nothing | held | 313295 cases |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 23909 cases |  |
| P19 | Followers are told the order | held | 21108 cases |  |
| P20 | A kicked or muted speaker is absent | held | 120563 cases |  |
| P21 | Their earlier words are kept | held | 21 cases |  |
| P22 | Relays stop forwarding them | held | 2065 cases |  |
| P23 | One key, one answer | held | 9821 cases |  |
| P24 | Refusals have a code, and change nothing | held | 34541 cases |  |
| P25 | A key opens one room | held | 2423 cases |  |
| P26 | An ended room stays ended | held | 17154 cases |  |
| P27 | A kick is for good | held | 2 cases |  |
| P28 | Nine seats | held | 23423 cases |  |
| P29 | The lists tell the truth | held | 1030 cases |  |
| P30 | Changes are quick | held | 4391 cases | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 10863 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 7858 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 404 cases | cells that are added or removed |
| P36 | Within 4 s of live | held | 20673 cases |  |
| P37 | Holds of 3 s at most | held | 13743 cases |  |
| P38 | Never backward | held | 79429 cases |  |
| P39 | No stale playlist, no denial | held | 118593 cases |  |
| P40 | The feed decodes, and is on time | held | 49436 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 62 cases |  |
| P42 | A lossy speaker delays nobody | held | 2646 cases |  |
| P43 | Feeds start and end | held | 538 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 587 cases |  |
| P45 | Any edge serves any cell | held | 37720 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | held | 28990 cases | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 34700 cases |  |
| P48 | A relay's death is short | held | 69493 cases | the half second |
| P49 | No storm | held | 32 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 103 cases |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked |  | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 317 cases |  |
| P55 | A full cell survives a loss | not checked |  | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | held | 14 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | held | 54807 cases |  |
| P64 | A drained node exits | held | 52 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | held | 10962 cases |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | held | 52 cases | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | not checked |  | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | held | 2435 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 519 cases |  |

| run | seed | time | own lag at p99 | what failed |
|---|---|---|---|---|
| `force-quorum` | 6101 | 60s | 23ms | no check failed; the machine was starved |
| `outage-relays-alone` | 6101 | 60s | 2ms | no check failed |
| `outage-longer` | 6101 | 60s | 1ms | no check failed |
| `rounds` | 6102 | 135s | 3ms | no check failed |
| `full` | 6101 | 60s | 4ms | no check failed |
| `rotate-drop` | 6102 | 45s | 4ms | no check failed |
| `cells` | 6102 | 30s | 10ms | no check failed |
| `lossy` | 6102 | 45s | 2ms | no check failed |
