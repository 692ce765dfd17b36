# Run 22, on e570403

The other 16 drills that judge time limits, with `--seed 8311 --duration 60s --jobs 2`, on six cores. None was starved, and nothing broke.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 104040 cases |  |
| P2 | Nor changed | held | 628256 cases |  |
| P3 | Numbers are contiguous | held | 31185 cases |  |
| P4 | Timestamps run on | held | 15693 cases |  |
| P5 | The replay and the download are whole | held | 20686 cases |  |
| P6 | What was said on air is recorded | held | 428 cases |  |
| P7 | Drains and upgrades lose nothing | held | 9211 cases |  |
| P8 | One bad store loses nothing | not checked |  |  |
| P9 | A store refills itself | held | 351 cases |  |
| P10 | Acknowledged changes survive | not checked |  |  |
| P11 | An old or empty disk catches up first | not checked |  | another cell's disk |
| P12 | A deletion is for good | held | 750 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 750 cases |  |
| P14 | Nothing else is deleted | held | 138 cases |  |
| P15 | An ended room's recording is served | held | 138 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 15070 cases |  |
| P19 | Followers are told the order | held | 14080 cases |  |
| P20 | A kicked or muted speaker is absent | held | 48685 cases |  |
| P21 | Their earlier words are kept | held | 69 cases |  |
| P22 | Relays stop forwarding them | held | 3145 cases |  |
| P23 | One key, one answer | held | 4564 cases |  |
| P24 | Refusals have a code, and change nothing | held | 8605 cases |  |
| P25 | A key opens one room | held | 2174 cases |  |
| P26 | An ended room stays ended | held | 250 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 14109 cases |  |
| P29 | The lists tell the truth | held | 2118 cases |  |
| P30 | Changes are quick | held | 5678 cases | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 17613 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | held | 38455 cases |  |
| P37 | Holds of 3 s at most | held | 25978 cases |  |
| P38 | Never backward | held | 122450 cases |  |
| P39 | No stale playlist, no denial | held | 196640 cases |  |
| P40 | The feed decodes, and is on time | held | 69939 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 257 cases |  |
| P42 | A lossy speaker delays nobody | held | 4727 cases |  |
| P43 | Feeds start and end | held | 489 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 974 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | held | 38991 cases | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked |  |  |
| P48 | A relay's death is short | held | 188014 cases | the half second |
| P49 | No storm | held | 158 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 258 cases |  |
| P51 | Other addresses, transports and codecs | held | 26605 cases | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | held | 203986 cases | admission by measured load |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | held | 94059 cases | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | held | 144651 cases | more connections than a node has files |
| P62 | Hostile media harms nobody | held | 18818 cases | the codec's sandbox; what is valid and costly |
| P63 | Rotation | held | 196097 cases |  |
| P64 | A drained node exits | held | 182 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 2 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | held | 1872 cases |  |
| P78 | Slots run on | held | 1954 cases |  |
| P79 | Offers and WHIP | held | 1041 cases |  |
| P80 | Rooms leave a degraded node | held | 9 cases | a degraded mixer |
| P81 | Speakers are told of trouble | held | 6 cases |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 750 cases |  |
| P84 | A mixer's fault costs the recording nothing | held | 244 cases |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 3145 cases | slow links |

| run (seed 8311) | own lag at p99 | what failed |
|---|---|---|
| `single` | 14ms | no check failed |
| `single-back` | 11ms | no check failed |
| `single-cameras` | 3ms | no check failed |
| `single-media` | 4ms | no check failed |
| `single-sweep` | 4ms | no check failed |
| `restarts` | 4ms | no check failed |
| `encoders` | 3ms | no check failed |
| `rotate` | 4ms | no check failed |
| `rotate-drop` | 4ms | no check failed |
| `crowded` | 6ms | no check failed |
| `placement` | 11ms | no check failed |
| `hiccup` | 4ms | no check failed |
| `hostile` | 2ms | no check failed |
| `late` | 2ms | no check failed |
| `lossy` | 3ms | no check failed |
| `strangers` | 3ms | no check failed |
