# Run 30, on 8918633

`go run ./audit --runs rounds --seed 5261`, after the fixes of [run 29](29-b765269-all.md), on 32 cores that the end-to-end tests shared. The run was not starved, and no check failed.

Beside it, on the same seed, `single-cameras` and `disks` broke no check. `handin-pause` broke no promise, but failed its own set-up: it found no packet
of the deleted room that no other room had sent too, so it did not check the erasure. The other drills were not repeated.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 33652 cases |  |
| P2 | Nor changed | held | 33621 cases |  |
| P3 | Numbers are contiguous | held | 9572 cases |  |
| P4 | Timestamps run on | held | 9572 cases |  |
| P5 | The replay and the download are whole | held | 30 cases |  |
| P6 | What was said on air is recorded | held | 366 cases |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 33622 cases |  |
| P9 | A store refills itself | not checked |  |  |
| P10 | Acknowledged changes survive | held | 14779 cases |  |
| P11 | An old or empty disk catches up first | held | 14779 cases | another cell's disk |
| P12 | A deletion is for good | held | 38 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 39 cases |  |
| P14 | Nothing else is deleted | held | 221 cases |  |
| P15 | An ended room's recording is served | held | 39976 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 14779 cases |  |
| P19 | Followers are told the order | held | 12080 cases |  |
| P20 | A kicked or muted speaker is absent | held | 52947 cases |  |
| P21 | Their earlier words are kept | not checked |  |  |
| P22 | Relays stop forwarding them | held | 2331 cases |  |
| P23 | One key, one answer | held | 7296 cases |  |
| P24 | Refusals have a code, and change nothing | held | 27641 cases |  |
| P25 | A key opens one room | held | 1069 cases |  |
| P26 | An ended room stays ended | held | 15939 cases |  |
| P27 | A kick is for good | held | 14783 cases |  |
| P28 | Nine seats | held | 14779 cases |  |
| P29 | The lists tell the truth | not checked |  |  |
| P30 | Changes are quick | held | 4094 cases | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | not checked |  |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | held | 17952 cases |  |
| P37 | Holds of 3 s at most | held | 11933 cases |  |
| P38 | Never backward | held | 11933 cases |  |
| P39 | No stale playlist, no denial | held | 14986 cases |  |
| P40 | The feed decodes, and is on time | held | 13637 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 35 cases |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 258 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 87 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked |  |  |
| P48 | A relay's death is short | held | 68756 cases | the half second |
| P49 | No storm | held | 1 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 78 cases |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked |  | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 309 cases |  |
| P55 | A full cell survives a loss | not checked |  | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | held | 14 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 6 cases |  |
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
| P78 | Slots run on | held | 939 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | not checked |  |  |
| P84 | A mixer's fault costs the recording nothing | held | 78 cases |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 2331 cases | slow links |
| P87 | Nothing waits for what can be recomputed | held | 18 cases | a relay that never returns |
| P88 | A change is in force when it is acknowledged | not checked |  | all of it; P22 allows 1 s |
| P89 | A later client takes the seat over | not checked |  | clients that name themselves |
| P90 | Streams end with their tokens, which are renewed | not checked |  | all of it |
| P91 | Odd bodies are refused | not checked |  | all of it |
| P92 | A bucket that lost packs is noticed | not checked |  | all of it |
| P93 | A removed cell hands over its keys and events | not checked |  | all of it |
| P94 | A recovery tells the webhook | not checked |  | all of it |
| P95 | The ledger is back soon after its majority | not checked |  | all of it |
| P96 | Nodes are followed to new addresses | not checked |  | all of it |
| P97 | Only the stores witness a change | not checked |  | that it takes effect meanwhile |
| P98 | A later recovery only appends | not checked |  | all of it |
| P99 | No cost grows with the recordings | not checked |  | all of it |
| P100 | What the mix leaves out is in a track | held | 1346 cases | simulcast; pictures outside whole tracks |
| P101 | Tracks are private, and last as the recording does | held | 156 cases | the retention |
| P102 | A far speaker is in the feed | not checked |  | their first word |
| P103 | An unmute fails closed | held | 55278 cases | slow encoders |
| P104 | An offer displaces nothing | not checked |  | all of it |
| P105 | What is not carried is reported | not checked |  | all of it |
| P106 | Legal video is shown as it describes itself | not checked |  | all of it |
| P107 | Stock players play the feed | not checked |  | all of it |
| P108 | The download is an indexed MP4 | not checked |  | all of it; P5 has its media |
| P109 | A cache keeps only what stays true | held | 61429 cases | a real cache; the pages |
| P110 | A costly room loses only its own video | not checked |  | all of it |

| run (seed 5261) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 3ms | no check failed |
