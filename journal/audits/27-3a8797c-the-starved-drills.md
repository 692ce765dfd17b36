# Run 27, on 3a8797c

The five drills that failed in [run 25](25-3a8797c-faults-and-runbooks.md), at the same seed and with the mended audit, to see whether they fail when they are not starved. Nothing broke. That does not undo run 25.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 70842 cases |  |
| P2 | Nor changed | held | 438199 cases |  |
| P3 | Numbers are contiguous | held | 21260 cases |  |
| P4 | Timestamps run on | held | 9842 cases |  |
| P5 | The replay and the download are whole | held | 15240 cases |  |
| P6 | What was said on air is recorded | held | 351 cases |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | not checked |  |  |
| P9 | A store refills itself | held | 195 cases |  |
| P10 | Acknowledged changes survive | not checked |  |  |
| P11 | An old or empty disk catches up first | not checked |  | another cell's disk |
| P12 | A deletion is for good | held | 465 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 690 cases |  |
| P14 | Nothing else is deleted | held | 82 cases |  |
| P15 | An ended room's recording is served | held | 82 cases |  |
| P16 | A full disk loses nothing | held | 323740 cases |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 11135 cases |  |
| P19 | Followers are told the order | held | 11004 cases |  |
| P20 | A kicked or muted speaker is absent | held | 66477 cases |  |
| P21 | Their earlier words are kept | held | 78 cases |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | held | 3227 cases |  |
| P24 | Refusals have a code, and change nothing | held | 7674 cases |  |
| P25 | A key opens one room | held | 1512 cases |  |
| P26 | An ended room stays ended | held | 155 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 10542 cases |  |
| P29 | The lists tell the truth | held | 1236 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 13434 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 15972 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 870 cases | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | held | 72226 cases |  |
| P39 | No stale playlist, no denial | held | 146144 cases |  |
| P40 | The feed decodes, and is on time | held | 36334 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 309 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 338 cases |  |
| P45 | Any edge serves any cell | held | 91435 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 49621 cases |  |
| P48 | A relay's death is short | not checked |  | the half second |
| P49 | No storm | not checked |  | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked |  |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked |  | admission by measured load |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 2 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | held | 52 cases | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | not checked |  | node list, capacity |
| P72 | kiteline up restarts nodes | held | 15356 cases |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | held | 1456 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 690 cases |  |
| P84 | A mixer's fault costs the recording nothing | held | 217 cases |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | not checked |  | slow links |
| P87 | Nothing waits for what can be recomputed | not checked |  | the loss of most folders while the cell is down; a relay that never returns |
| P88 | A change is in force when it is acknowledged | not checked |  | all of it; P22 allows 1 s |
| P89 | A later client takes the seat over | not checked |  | clients that name themselves |
| P90 | Streams end with their tokens, which are renewed | not checked |  | all of it |
| P91 | Odd bodies are refused | not checked |  | all of it |
| P92 | A bucket that lost packs is noticed | not checked |  | all of it |
| P93 | A removed cell hands over its keys and events | not checked |  | all of it |
| P94 | A recovery tells the webhook | not checked |  | all of it |

| run (seed 7100) | own lag at p99 | what failed |
|---|---|---|
| `full` | 15ms | no check failed |
| `cells` | 5ms | no check failed |
| `cells-up` | 3ms | no check failed |
| `outage-random` | 3ms | no check failed |
| `outage-stores-pause` | 2ms | no check failed |
