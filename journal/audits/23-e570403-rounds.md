# Run 23, on e570403

`go run ./audit --runs rounds --seed 8311`, alone on six cores. Nothing broke.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 36417 cases |  |
| P2 | Nor changed | held | 36387 cases |  |
| P3 | Numbers are contiguous | held | 10360 cases |  |
| P4 | Timestamps run on | held | 10360 cases |  |
| P5 | The replay and the download are whole | held | 30 cases |  |
| P6 | What was said on air is recorded | held | 75 cases |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 36388 cases |  |
| P9 | A store refills itself | not checked |  |  |
| P10 | Acknowledged changes survive | held | 15756 cases |  |
| P11 | An old or empty disk catches up first | held | 15756 cases | another cell's disk |
| P12 | A deletion is for good | held | 28 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 29 cases |  |
| P14 | Nothing else is deleted | held | 256 cases |  |
| P15 | An ended room's recording is served | held | 45061 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 15756 cases |  |
| P19 | Followers are told the order | held | 13428 cases |  |
| P20 | A kicked or muted speaker is absent | held | 53671 cases |  |
| P21 | Their earlier words are kept | not checked |  |  |
| P22 | Relays stop forwarding them | held | 1723 cases |  |
| P23 | One key, one answer | held | 7847 cases |  |
| P24 | Refusals have a code, and change nothing | held | 30307 cases |  |
| P25 | A key opens one room | held | 1046 cases |  |
| P26 | An ended room stays ended | held | 17949 cases |  |
| P27 | A kick is for good | held | 2 cases |  |
| P28 | Nine seats | held | 15756 cases |  |
| P29 | The lists tell the truth | not checked |  |  |
| P30 | Changes are quick | held | 4687 cases | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | not checked |  |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | held | 19833 cases |  |
| P37 | Holds of 3 s at most | held | 13306 cases |  |
| P38 | Never backward | held | 13306 cases |  |
| P39 | No stale playlist, no denial | held | 16043 cases |  |
| P40 | The feed decodes, and is on time | held | 14692 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 28 cases |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 283 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 87 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked |  |  |
| P48 | A relay's death is short | held | 89520 cases | the half second |
| P49 | No storm | held | 53 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 107 cases |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked |  | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 334 cases |  |
| P55 | A full cell survives a loss | not checked |  | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | held | 14 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 4 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | not checked |  | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | held | 805 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | not checked |  |  |
| P84 | A mixer's fault costs the recording nothing | held | 75 cases |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 1723 cases | slow links |

| run (seed 8311) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 6ms | no check failed |
