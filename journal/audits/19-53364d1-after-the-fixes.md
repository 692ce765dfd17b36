# Run 19, on 53364d1

`go run ./audit --runs backlog-control-kill,chaos,cells-chaos,outage-longer,stores,backup,retention,disks --jobs 2 --seed 7201`, on four shared cores.

- Nothing broke. `backlog-control-kill`, which failed in [run 18](18-14f6956-empty-edges.md), now starts by itself and keeps what was said with no mixer.
- `chaos` and `cells-chaos` were starved, so they say nothing of time.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 109768 cases |  |
| P2 | Nor changed | held | 1034761 cases |  |
| P3 | Numbers are contiguous | held | 34731 cases |  |
| P4 | Timestamps run on | held | 19586 cases |  |
| P5 | The replay and the download are whole | held | 20291 cases |  |
| P6 | What was said on air is recorded | held | 42 cases |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 47857 cases |  |
| P9 | A store refills itself | held | 331 cases |  |
| P10 | Acknowledged changes survive | held | 9312 cases |  |
| P11 | An old or empty disk catches up first | held | 4852 cases | another cell's disk |
| P12 | A deletion is for good | held | 285 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 948 cases |  |
| P14 | Nothing else is deleted | held | 1393 cases |  |
| P15 | An ended room's recording is served | held | 205 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 21375 cases |  |
| P19 | Followers are told the order | held | 18852 cases |  |
| P20 | A kicked or muted speaker is absent | held | 234982 cases |  |
| P21 | Their earlier words are kept | held | 15 cases |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | held | 9908 cases |  |
| P24 | Refusals have a code, and change nothing | held | 15369 cases |  |
| P25 | A key opens one room | held | 3431 cases |  |
| P26 | An ended room stays ended | held | 285 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 20120 cases |  |
| P29 | The lists tell the truth | held | 2520 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 24368 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 10366 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 793 cases | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | held | 81400 cases |  |
| P39 | No stale playlist, no denial | held | 149271 cases |  |
| P40 | The feed decodes, and is on time | held | 54081 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 552 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 721 cases |  |
| P45 | Any edge serves any cell | held | 44154 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 43940 cases |  |
| P48 | A relay's death is short | not checked |  | the half second |
| P49 | No storm | not checked |  | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked |  |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked |  | admission by measured load |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 27983 cases |  |
| P65 | Members can be changed | held | 3 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | held | 1691 cases |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 4 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | held | 2665 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 948 cases |  |

| run (seed 7201) | own lag at p99 | what failed |
|---|---|---|
| `backlog-control-kill` | 17ms | no check failed |
| `chaos` | 110ms | no check failed; the machine was starved |
| `cells-chaos` | 140ms | no check failed; the machine was starved |
| `outage-longer` | 18ms | no check failed |
| `stores` | 19ms | no check failed |
| `backup` | 18ms | no check failed |
| `retention` | 8ms | no check failed |
| `disks` | 18ms | no check failed |
