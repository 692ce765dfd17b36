# Run 24, on e570403

`go run ./audit --runs cells,budgets,peak --seed 8311 --duration 45s --jobs 1`, on six cores.

- `peak`, in its first run, carried 3,125 viewers of one room and 2,500 thin rooms with no speakers, and failed at twice those. The clients shared the six cores with the cell, so that says little of a larger machine.
  The two rooms with speakers kept every other promise, their time limits outside the two failed steps.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 24724 cases |  |
| P2 | Nor changed | held | 225622 cases |  |
| P3 | Numbers are contiguous | held | 7454 cases |  |
| P4 | Timestamps run on | held | 4062 cases |  |
| P5 | The replay and the download are whole | held | 4519 cases |  |
| P6 | What was said on air is recorded | held | 49 cases |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | not checked |  |  |
| P9 | A store refills itself | held | 60 cases |  |
| P10 | Acknowledged changes survive | not checked |  |  |
| P11 | An old or empty disk catches up first | not checked |  | another cell's disk |
| P12 | A deletion is for good | held | 141 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 282 cases |  |
| P14 | Nothing else is deleted | held | 19 cases |  |
| P15 | An ended room's recording is served | held | 19 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 7301 cases |  |
| P19 | Followers are told the order | held | 3330 cases |  |
| P20 | A kicked or muted speaker is absent | held | 14574 cases |  |
| P21 | Their earlier words are kept | not checked |  |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | held | 931 cases |  |
| P24 | Refusals have a code, and change nothing | held | 15409 cases |  |
| P25 | A key opens one room | held | 151 cases |  |
| P26 | An ended room stays ended | held | 47 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 3439 cases |  |
| P29 | The lists tell the truth | held | 302 cases |  |
| P30 | Changes are quick | held | 2 cases | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 11728 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 7548 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 365 cases | cells that are added or removed |
| P36 | Within 4 s of live | held | 3211 cases |  |
| P37 | Holds of 3 s at most | held | 2146 cases |  |
| P38 | Never backward | held | 22354 cases |  |
| P39 | No stale playlist, no denial | held | 44154 cases |  |
| P40 | The feed decodes, and is on time | held | 16272 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 16 cases |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 82 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 207 cases |  |
| P45 | Any edge serves any cell | held | 43193 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked |  |  |
| P48 | A relay's death is short | not checked |  | the half second |
| P49 | No storm | not checked |  | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked |  |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked |  | admission by measured load |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | **broken** | `peak` in `peak` | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | held | 30 cases | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | not checked |  |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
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
| P78 | Slots run on | held | 326 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 282 cases |  |
| P84 | A mixer's fault costs the recording nothing | held | 37 cases |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | not checked |  | slow links |

| run (seed 8311) | own lag at p99 | what failed |
|---|---|---|
| `cells` | 8ms | no check failed |
| `budgets` | 1ms | no check failed |
| `peak` | 20ms | **peak** 2 of 2: it carried 3125 viewers of one room, and not 50000 |
