# Run 5, on a02ed02

`go run ./audit --runs 'outage-control-cut,outage-control-pause,outage-mixer-alone,backlog-stores-term,backlog-control-pause,backlog-stores-cut,cold,force-quorum,recover-rewind,full,members-replace' --jobs 2 --seed 4601 --duration 40s`, on three cores.

- `outage-control-cut` and `recover-rewind` fail as in run 4.
- `full`: the starved audit took over a minute to free the disks, so that outage lasted 85 s. The mixers keep 40 s, and the holes of 31 to 37 s that we looked at follow those.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | **broken** | `saved` in `recover-rewind` |  |
| P2 | Nor changed | **broken** | `saved` in `recover-rewind` |  |
| P3 | Numbers are contiguous | **broken** | `replay` in `recover-rewind` |  |
| P4 | Timestamps run on | held | 14404 cases |  |
| P5 | The replay and the download are whole | **broken** | `download` in `recover-rewind`, `replay` in `recover-rewind` |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `full`, `kept` in `outage-control-cut` |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 10031 cases |  |
| P9 | A store refills itself | held | 348 cases |  |
| P10 | Acknowledged changes survive | held | 1681 cases |  |
| P11 | An old or empty disk catches up first | held | 1681 cases | another cell's disk |
| P12 | A deletion is for good | held | 198 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 594 cases |  |
| P14 | Nothing else is deleted | held | 118 cases |  |
| P15 | An ended room's recording is served | held | 118 cases |  |
| P16 | A full disk loses nothing | **broken** | `kept` in `full` |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 8380 cases |  |
| P19 | Followers are told the order | held | 7474 cases | over 64 events behind |
| P20 | A kicked or muted speaker is absent | held | 124158 cases |  |
| P21 | Their earlier words are kept | **broken** | `kept` in `outage-control-cut` |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | **broken** | `remembered` in `recover-rewind` |  |
| P24 | Refusals have a code, and change nothing | held | 7803 cases |  |
| P25 | A key opens one room | held | 2679 cases |  |
| P26 | An ended room stays ended | held | 207 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | held | 7483 cases |  |
| P29 | The lists tell the truth | held | 1706 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 11029 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | **broken** | `final` in `recover-rewind`, `forward` in `recover-rewind` |  |
| P39 | No stale playlist, no denial | **broken** | `fresh` in `recover-rewind`, `undenied` in `recover-rewind` |  |
| P40 | The feed decodes, and is on time | held | 51929 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  | a late speaker |
| P43 | Feeds start and end | held | 420 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 552 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 80515 cases |  |
| P48 | A relay's death is short | not checked |  | the half second |
| P49 | No storm | not checked |  | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked |  |  |
| P51 | Other addresses, transports and codecs | not checked |  | all |
| P52 | Existing rooms are not degraded | not checked |  | all |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | all |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | all |
| P61 | Strangers get nothing | not checked |  | all |
| P62 | Hostile media harms nobody | not checked |  | all |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 1 cases |  |
| P65 | Members can be changed | held | 11121 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | held | 8848 cases |  |
| P67 | Recovery | **broken** | `saved` in `recover-rewind` |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | cell remove |
| P71 | Readiness tells the truth | held | 3 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | all |
| P74 | Timeouts do fire | not checked |  | the listing as disconnected |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  | all |
| P78 | Slots run on | not checked |  | all |
| P79 | Offers and WHIP | not checked |  | all |
| P80 | Rooms leave a degraded node | not checked |  | all |
| P81 | Speakers are told of trouble | not checked |  | all |
| P82 | S3 and an outside etcd | not checked |  | all |

| run (seed 4601) | own lag at p99 | what failed |
|---|---|---|
| `outage-control-cut` | 51ms | **kept** 10 of 21: room 66xrzhotw4vrwnhv: 8.9s of speaker 2, up to 21.75s, is not in the recording (kick 10 s into the outage) |
| `outage-control-pause` | 45ms | no check failed |
| `outage-mixer-alone` | 20ms | no check failed |
| `backlog-stores-term` | 13ms | no check failed |
| `backlog-control-pause` | 15ms | no check failed |
| `backlog-stores-cut` | 19ms | no check failed |
| `cold` | 107ms | no check failed |
| `force-quorum` | 139ms | no check failed |
| `recover-rewind` | 52ms | **download** 21 of 283: 54.88s: the download of room y2zeof3oui4nbbjw at edge-0 ends with no segment from 5 on; **final** 613 of 2153: 53.00s: edge-1 has room c7v4tsji2kiaagvp at 4.1.m4s (ended: true); it was at 5.1.m4s, and ended at -1; **forward** 10 of 2153: 53.00s: edge-1 went back from 5.1.m4s to 4.1.m4s in room c7v4tsji2kiaagvp; **fresh** 613 of 2153: 53.00s: edge-1 gave a new viewer of room c7v4tsji2kiaagvp a playlist up to 4.1.m4s, when 5.1.m4s was announced; **remembered** 105 of 236: 53.30s: the end of room hnvlkyercps7dqki got "200 version 1", and 29.16s later "410 ended"; **replay** 84 of 787: 53.13s: index.m3u8 of edge-0 lists 5 segments up to 5 of room y2zeof3oui4nbbjw, which had 6; **saved** 6 of 3721: room mabxpuj64pw7hnva: 39.1.m4s was announced, and the recording has lost its last 2 parts (live when the ledger was lost); **undenied** 314 of 6225: 53.17s: edge-0 answers 404 for part 5.1.m4s of room c7v4tsji2kiaagvp, which has announced 5.1.m4s |
| `full` | 291ms | **kept** 19 of 77: room u6vllub4yvlp377p: 30.9s of speaker 1, up to 200.15s, is not in the recording () |
| `members-replace` | 139ms | no check failed |
