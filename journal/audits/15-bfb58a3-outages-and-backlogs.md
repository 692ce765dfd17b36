# Run 15, on bfb58a3

Each is `go run ./audit --drill NAME --seed SEED --duration TIME`, three at a time on eight cores. `upgrade` started from 03ce295, and so went from format 3 to 4.

- `backlog-control-kill`: the known gap from a mixer's death until control returns.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 154612 cases |  |
| P2 | Nor changed | held | 830608 cases |  |
| P3 | Numbers are contiguous | held | 47195 cases |  |
| P4 | Timestamps run on | held | 24577 cases |  |
| P5 | The replay and the download are whole | held | 30076 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `backlog-control-kill` |  |
| P7 | Drains and upgrades lose nothing | held | 18 cases |  |
| P8 | One bad store loses nothing | not checked |  |  |
| P9 | A store refills itself | held | 582 cases |  |
| P10 | Acknowledged changes survive | held | 434 cases |  |
| P11 | An old or empty disk catches up first | not checked |  | another cell's disk |
| P12 | A deletion is for good | held | 708 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 2334 cases |  |
| P14 | Nothing else is deleted | held | 402 cases |  |
| P15 | An ended room's recording is served | held | 402 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | held | 15349 cases |  |
| P18 | Seats are linearizable | held | 26985 cases |  |
| P19 | Followers are told the order | held | 24154 cases |  |
| P20 | A kicked or muted speaker is absent | held | 132587 cases |  |
| P21 | Their earlier words are kept | held | 215 cases |  |
| P22 | Relays stop forwarding them | held | 1643 cases |  |
| P23 | One key, one answer | held | 10501 cases |  |
| P24 | Refusals have a code, and change nothing | held | 18591 cases |  |
| P25 | A key opens one room | held | 6711 cases |  |
| P26 | An ended room stays ended | held | 717 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 24203 cases |  |
| P29 | The lists tell the truth | held | 6168 cases |  |
| P30 | Changes are quick | held | 2899 cases | the 4 s of every request |
| P31 | Outages free no seat | held | 1310 cases | a lost uplink |
| P32 | Webhooks | held | 31646 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 13338 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 1360 cases | cells that are added or removed |
| P36 | Within 4 s of live | held | 12047 cases |  |
| P37 | Holds of 3 s at most | held | 8134 cases |  |
| P38 | Never backward | held | 141804 cases |  |
| P39 | No stale playlist, no denial | held | 247451 cases |  |
| P40 | The feed decodes, and is on time | held | 86807 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 47 cases |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 1293 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 1408 cases |  |
| P45 | Any edge serves any cell | held | 64905 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 201954 cases |  |
| P48 | A relay's death is short | held | 55273 cases | the half second |
| P49 | No storm | held | 54 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 111 cases |  |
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
| P63 | Rotation | held | 101212 cases |  |
| P64 | A drained node exits | held | 40 cases |  |
| P65 | Members can be changed | held | 15784 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | held | 7870 cases |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | not checked |  | node list, capacity |
| P72 | kiteline up restarts nodes | held | 14664 cases |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | held | 136661 cases |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | held | 3980 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | held | 131623 cases | time limits |
| P83 | A deletion holds from its acknowledgement | not checked |  |  |

| run | seed | time | own lag at p99 | what failed |
|---|---|---|---|---|
| `members` | 6101 | 60s | 9ms | no check failed |
| `upgrade` | 6101 | 30s | 10ms | no check failed |
| `outage-control-all` | 6101 | 60s | 7ms | no check failed |
| `outage-stores-cut` | 6101 | 60s | 6ms | no check failed |
| `own-s3` | 6101 | 60s | 15ms | no check failed |
| `outage-mixer-unsaved` | 6101 | 60s | 3ms | no check failed |
| `backlog-control-kill` | 6101 | 60s | 4ms | **kept** 3 of 9: room jjbifd54a2cvtwmi: 6.4s of speaker 1, up to 26.49s, is not in the recording (kill of its mixer in the outage) |
| `outage-bounce` | 6101 | 60s | 5ms | no check failed |
| `outage-mixers-paused` | 6101 | 60s | 7ms | no check failed |
| `backlog-control-term` | 6101 | 60s | 2ms | no check failed |
| `backlog-stores-drain` | 6101 | 60s | 2ms | no check failed |
| `backlog-relay-drain` | 6101 | 60s | 2ms | no check failed |
| `single-media` | 6101 | 60s | 7ms | no check failed |
| `chaos-timeouts` | 6101 | 60s | 5ms | no check failed |
| `cells-up` | 6101 | 60s | 13ms | no check failed |
| `outage-long` | 6101 | 60s | 3ms | no check failed |
| `outage-stores-pause` | 6101 | 60s | 3ms | no check failed |
| `rotate` | 6101 | 60s | 3ms | no check failed |
| `outage-mixers-blink` | 6101 | 60s | 6ms | no check failed |
| `backlog-control-blink` | 6101 | 60s | 4ms | no check failed |
| `power` | 6101 | 60s | 24ms | no check failed; the machine was starved |
| `recover-rewind` | 6101 | 60s | 25ms | no check failed; the machine was starved |
| `cells-single` | 6101 | 60s | 50ms | no check failed; the machine was starved |
| `single-back` | 6101 | 60s | 20ms | no check failed; the machine was starved |
