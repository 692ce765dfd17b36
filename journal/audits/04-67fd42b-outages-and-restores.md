# Run 4, on 67fd42b

`go run ./audit --runs 'outage-control-cut,backlog-control-kill,backup,restored,backlog-stores-pause,recover-interrupted,disks,power' --jobs 2 --seed 4501 --duration 45s`, on three cores.

- `outage-control-cut`: a kick, mute or end that is acknowledged while control is cut off from all other nodes erases up to 23 s of what was said before it.
- `backlog-control-kill`: nothing is recorded from a mixer's death until control returns, 8.9 s here.
- `recover-interrupted`: eight of nine live rooms lost their last one or two announced parts, so edges went backward and denied them.
- `remembered`: after a recovery, the key of an end gets 410 or 404 in place of its first answer.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | **broken** | `saved` in `recover-interrupted` |  |
| P2 | Nor changed | **broken** | `saved` in `recover-interrupted` |  |
| P3 | Numbers are contiguous | **broken** | `replay` in `recover-interrupted` |  |
| P4 | Timestamps run on | held | 5735 cases |  |
| P5 | The replay and the download are whole | **broken** | `download` in `recover-interrupted`, `replay` in `recover-interrupted` |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `backlog-control-kill`, `kept` in `outage-control-cut` |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 10737 cases |  |
| P9 | A store refills itself | held | 214 cases |  |
| P10 | Acknowledged changes survive | held | 2107 cases |  |
| P11 | An old or empty disk catches up first | held | 2228 cases | another cell's disk |
| P12 | A deletion is for good | held | 159 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 477 cases |  |
| P14 | Nothing else is deleted | held | 89 cases |  |
| P15 | An ended room's recording is served | held | 89 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | held | 10524 cases |  |
| P18 | Seats are linearizable | held | 4527 cases |  |
| P19 | Followers are told the order | held | 3848 cases | over 64 events behind |
| P20 | A kicked or muted speaker is absent | held | 21722 cases |  |
| P21 | Their earlier words are kept | **broken** | `kept` in `outage-control-cut` |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | **broken** | `remembered` in `backup`, `remembered` in `recover-interrupted` |  |
| P24 | Refusals have a code, and change nothing | held | 4374 cases |  |
| P25 | A key opens one room | held | 1453 cases |  |
| P26 | An ended room stays ended | held | 168 cases |  |
| P27 | A kick is for good | held | 121 cases |  |
| P28 | Nine seats | held | 3896 cases |  |
| P29 | The lists tell the truth | held | 1313 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 5850 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | **broken** | `final` in `recover-interrupted`, `forward` in `recover-interrupted` |  |
| P39 | No stale playlist, no denial | **broken** | `fresh` in `recover-interrupted`, `undenied` in `recover-interrupted` |  |
| P40 | The feed decodes, and is on time | held | 19523 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  | a late speaker |
| P43 | Feeds start and end | held | 303 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 475 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 39456 cases |  |
| P48 | A relay's death is short | not checked |  | the half second |
| P49 | No storm | not checked |  | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked |  |  |
| P51 | Other addresses, transports and codecs | not checked |  | all |
| P52 | Existing rooms are not degraded | not checked |  | all |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | all |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | all |
| P61 | Strangers get nothing | not checked |  | all |
| P62 | Hostile media harms nobody | not checked |  | all |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 1 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | **broken** | `saved` in `recover-interrupted` |  |
| P68 | A backup restores | held | 1422 cases |  |
| P69 | A mistake destroys nothing | held | 1065 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | cell remove |
| P71 | Readiness tells the truth | not checked |  | node list, capacity |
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

| run (seed 4501) | own lag at p99 | what failed |
|---|---|---|
| `outage-control-cut` | 27ms | **kept** 10 of 21: room 62f2jizwu3pwlqis: 9s of speaker 2, up to 22.46s, is not in the recording (kick 10 s into the outage) |
| `backlog-control-kill` | 20ms | **kept** 3 of 9: room fhffs56opqbfataj: 8.9s of speaker 1, up to 31.12s, is not in the recording (kill of its mixer in the outage) |
| `backup` | 16ms | **remembered** 25 of 67: 35.64s: the end of room a5zuve3z2tynfx73 got "200 version 1", and 20.63s later "410 ended" |
| `restored` | 16ms | no check failed |
| `backlog-stores-pause` | 20ms | no check failed |
| `recover-interrupted` | 39ms | **download** 53 of 279: 61.73s: the download of room 5mvi3vqx6awbr4td at edge-2 ends with no segment from 5 on; **final** 801 of 2326: 61.19s: edge-1 has room 5mvi3vqx6awbr4td at 4.1.m4s (ended: true); it was at 5.1.m4s, and ended at -1; **forward** 17 of 2326: 61.23s: edge-2 went back from 39.0.m4s to 38.1.m4s in room a43wxwfnvma5zro7; **fresh** 801 of 2326: 61.19s: edge-1 gave a new viewer of room 5mvi3vqx6awbr4td a playlist up to 4.1.m4s, when 5.1.m4s was announced; **remembered** 79 of 216: 61.09s: the end of room bjnvzonrkceraqrl got "200 version 1", and 28.72s later "404 not_found"; **replay** 132 of 787: 61.10s: replay.m3u8 of edge-1 lists 5 segments up to 5 of room 5mvi3vqx6awbr4td, which had 6; **saved** 8 of 3772: room vgfwx46o62ivwgje: 39.0.m4s was announced, and the recording has lost its last 1 parts (live when the ledger was lost); **undenied** 412 of 6898: 61.26s: edge-0 answers 404 for part 39.1.m4s of room a43wxwfnvma5zro7, which has announced 39.1.m4s |
| `disks` | 58ms | no check failed |
| `power` | 128ms | no check failed |
