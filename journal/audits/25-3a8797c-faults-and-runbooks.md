# Run 25, on 3a8797c

60 drills at seed 7100, on ten cores, of which 36 were starved.

- **`cells-up`** was the audit's defect. It took a node for exited while its threads still held its locks, so `kiteline up` did not come up again, and nothing could be read. 6bcbe03 mends that.
- **`full`, `outage-random`, `cells` and `outage-stores-pause`** were starved, with lags of 53 to 129 ms. In each hole the other speakers heard that speech late too, by up to 1.4 s, at all three relays at once. In `cells` all requests slowed, and openings got 503. [Run 27](27-3a8797c-the-starved-drills.md) has the same drills with enough cores.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | **broken** | `saved` in `cells-up` |  |
| P2 | Nor changed | **broken** | `saved` in `cells-up` |  |
| P3 | Numbers are contiguous | held | 111931 cases |  |
| P4 | Timestamps run on | held | 61566 cases |  |
| P5 | The replay and the download are whole | held | 67627 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `full`, `kept` in `outage-random`, `recorded` in `cells-up` |  |
| P7 | Drains and upgrades lose nothing | held | 18 cases |  |
| P8 | One bad store loses nothing | held | 50636 cases |  |
| P9 | A store refills itself | held | 1515 cases |  |
| P10 | Acknowledged changes survive | held | 9532 cases |  |
| P11 | An old or empty disk catches up first | held | 4087 cases | another cell's disk |
| P12 | A deletion is for good | held | 1941 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 2376 cases |  |
| P14 | Nothing else is deleted | held | 1599 cases |  |
| P15 | An ended room's recording is served | held | 422 cases |  |
| P16 | A full disk loses nothing | **broken** | `kept` in `full` |  |
| P17 | A loss of power loses nothing | held | 14209 cases |  |
| P18 | Seats are linearizable | held | 48700 cases |  |
| P19 | Followers are told the order | held | 47062 cases |  |
| P20 | A kicked or muted speaker is absent | held | 284342 cases |  |
| P21 | Their earlier words are kept | **broken** | `kept` in `outage-random` |  |
| P22 | Relays stop forwarding them | held | 1 cases |  |
| P23 | One key, one answer | held | 24433 cases |  |
| P24 | Refusals have a code, and change nothing | held | 39517 cases |  |
| P25 | A key opens one room | held | 9044 cases |  |
| P26 | An ended room stays ended | held | 674 cases |  |
| P27 | A kick is for good | held | 121 cases |  |
| P28 | Nine seats | held | 45831 cases |  |
| P29 | The lists tell the truth | held | 5762 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | held | 1204 cases | a lost uplink |
| P32 | Webhooks | held | 65112 cases |  |
| P33 | The queue of asks | held | 17 cases | the shares of addresses |
| P34 | Any cell answers for any room | held | 29024 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 3320 cases | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | held | 269268 cases |  |
| P39 | No stale playlist, no denial | held | 616510 cases |  |
| P40 | The feed decodes, and is on time | held | 223949 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 1490 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 3434 cases |  |
| P45 | Any edge serves any cell | **broken** | `saved` in `cells-up` | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked | missed on a starved machine: `speakers` in `outage-stores-pause` |  |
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
| P58 | Tokens are needed, and expire | held | 6 cases |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 17250 cases |  |
| P65 | Members can be changed | held | 27069 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | held | 9278 cases |  |
| P67 | Recovery | held | 25378 cases |  |
| P68 | A backup restores | held | 1753 cases |  |
| P69 | A mistake destroys nothing | held | 1028 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | **broken** | `cell_drains` in `cells` | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 2 cases | node list, capacity |
| P72 | kiteline up restarts nodes | **broken** | `saved` in `cells-up` |  |
| P73 | Resources are bounded | held | 30 cases | memory, the ledger and the queues |
| P74 | Timeouts do fire | held | 3 cases |  |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | held | 7867 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 2376 cases |  |
| P84 | A mixer's fault costs the recording nothing | **broken** | `recorded` in `cells-up` |  |
| P85 | A late copy of a request changes nothing | held | 8250 cases | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 1 cases | slow links |

| run (seed 7100) | own lag at p99 | what failed |
|---|---|---|
| `cells-chaos` | 53ms | no check failed; the machine was starved |
| `full` | 129ms | **kept** 17 of 77: room u6dkkuq4p7nz7zsg: 600ms of speaker 1, up to 80.24s, is not in the recording (); the machine was starved |
| `full-chaos` | 93ms | no check failed; the machine was starved |
| `backlog-both-mixers` | 58ms | no check failed; the machine was starved |
| `backlog-control-blink` | 38ms | no check failed; the machine was starved |
| `backlog-control-kill` | 61ms | no check failed; the machine was starved |
| `backlog-control-pause` | 44ms | no check failed; the machine was starved |
| `backlog-control-term` | 14ms | no check failed |
| `backlog-relay-drain` | 10ms | no check failed |
| `backlog-stores-cut` | 7ms | no check failed |
| `backlog-stores-drain` | 7ms | no check failed |
| `backlog-stores-pause` | 9ms | no check failed |
| `backlog-stores-term` | 11ms | no check failed |
| `chaos` | 20ms | no check failed; the machine was starved |
| `chaos-cameras` | 14ms | no check failed |
| `chaos-control` | 24ms | no check failed; the machine was starved |
| `chaos-media` | 22ms | no check failed; the machine was starved |
| `chaos-timeouts` | 17ms | no check failed |
| `cells` | 87ms | **cell_drains** 17 of 52: 43.29s: with main drained, an opening got 503 unavailable in ""; the machine was starved |
| `cells-single` | 122ms | no check failed; the machine was starved |
| `cells-blip` | 53ms | no check failed; the machine was starved |
| `cells-sleeper` | 101ms | no check failed; the machine was starved |
| `cells-calm` | 51ms | no check failed; the machine was starved |
| `cells-up` | 67ms | **did not finish**: kiteline up has not come up; **recorded** 20 of 22: room main-owpefxfmi3deepy7: 8.2s of speaker 1, up to 64.55s, was heard and is not in the recording (); **saved** 12 of 12: room main-owpefxfmi3deepy7: 123.1.m4s was announced, and the recording has lost its last 248 parts (); the machine was starved |
| `sleeper` | 43ms | no check failed; the machine was starved |
| `cold` | 47ms | no check failed; the machine was starved |
| `disks` | 49ms | no check failed; the machine was starved |
| `rot` | 18ms | no check failed |
| `power` | 27ms | no check failed; the machine was starved |
| `retention` | 12ms | no check failed |
| `freeze` | 21ms | no check failed; the machine was starved |
| `timeouts` | 13ms | no check failed |
| `outage-bounce` | 11ms | no check failed |
| `outage-control-all` | 18ms | no check failed |
| `outage-control-cut` | 15ms | no check failed |
| `outage-control-kill` | 15ms | no check failed |
| `outage-control-pause` | 14ms | no check failed |
| `outage-late-mixers` | 8ms | no check failed |
| `outage-long` | 10ms | no check failed |
| `outage-longer` | 13ms | no check failed |
| `outage-mixer-alone` | 12ms | no check failed |
| `outage-mixer-unsaved` | 15ms | no check failed |
| `outage-mixers-blink` | 19ms | no check failed |
| `outage-mixers-paused` | 24ms | no check failed; the machine was starved |
| `outage-random` | 53ms | **kept** 1 of 57: room aachlglwpy2qeoqy: 600ms of speaker 1, up to 64.83s, is not in the recording (); the machine was starved |
| `outage-relays-alone` | 11ms | no check failed |
| `outage-stores-cut` | 29ms | no check failed; the machine was starved |
| `outage-stores-kill` | 52ms | no check failed; the machine was starved |
| `outage-stores-pause` | 58ms | **speakers** 3 of 20671: room dlhvtok5m7d7ftdj: 21 of 1052 packets were lost or over 400 ms late; the machine was starved |
| `members` | 39ms | no check failed; the machine was starved |
| `members-replace` | 40ms | no check failed; the machine was starved |
| `force-quorum` | 44ms | no check failed; the machine was starved |
| `stores` | 42ms | no check failed; the machine was starved |
| `backup` | 44ms | no check failed; the machine was starved |
| `restored` | 48ms | no check failed; the machine was starved |
| `recover` | 31ms | no check failed; the machine was starved |
| `recover-interrupted` | 25ms | no check failed; the machine was starved |
| `recover-rewind` | 31ms | no check failed; the machine was starved |
| `limits` | 8ms | no check failed |
| `leaks` | 8ms | no check failed |
