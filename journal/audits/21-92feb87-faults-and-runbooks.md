# Run 21, on 92feb87

The 48 drills that judge no viewer's delay and that run 20 had not reached, with `--seed 8311 --duration 45s --jobs 3`, on six cores. Most were starved.

- `upgrade`: `gone` and `slots` failed only before the upgrade, on the binary of ed7698c, which had those bugs.
- `stores`: `node remove` was rightly refused for the drill's 30 s. A store that had just restarted waits 30 s again before it copies. Nothing was lost.
- `full`: three holes of 0.5 to 1.3 s, all at one moment, when the audit's own packets came over 400 ms late. `recorded`, which looks only at those that came in time, held.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 323151 cases |  |
| P2 | Nor changed | held | 1816505 cases |  |
| P3 | Numbers are contiguous | held | 101816 cases |  |
| P4 | Timestamps run on | held | 51955 cases |  |
| P5 | The replay and the download are whole | held | 66576 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `full` |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | held | 46176 cases |  |
| P9 | A store refills itself | held | 1362 cases |  |
| P10 | Acknowledged changes survive | held | 9052 cases |  |
| P11 | An old or empty disk catches up first | held | 3968 cases | another cell's disk |
| P12 | A deletion is for good | held | 1959 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 1990 cases |  |
| P14 | Nothing else is deleted | held | 1568 cases |  |
| P15 | An ended room's recording is served | held | 396 cases |  |
| P16 | A full disk loses nothing | **broken** | `kept` in `full` |  |
| P17 | A loss of power loses nothing | held | 12796 cases |  |
| P18 | Seats are linearizable | held | 46176 cases |  |
| P19 | Followers are told the order | held | 45076 cases |  |
| P20 | A kicked or muted speaker is absent | held | 193480 cases |  |
| P21 | Their earlier words are kept | held | 333 cases |  |
| P22 | Relays stop forwarding them | held | 1 cases |  |
| P23 | One key, one answer | held | 18405 cases |  |
| P24 | Refusals have a code, and change nothing | held | 33514 cases |  |
| P25 | A key opens one room | held | 7072 cases |  |
| P26 | An ended room stays ended | held | 680 cases |  |
| P27 | A kick is for good | held | 121 cases |  |
| P28 | Nine seats | held | 43509 cases |  |
| P29 | The lists tell the truth | held | 5688 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | held | 997 cases | a lost uplink |
| P32 | Webhooks | held | 61092 cases |  |
| P33 | The queue of asks | held | 17 cases | the shares of addresses |
| P34 | Any cell answers for any room | held | 10578 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 321 cases | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | held | 278028 cases |  |
| P39 | No stale playlist, no denial | held | 605276 cases |  |
| P40 | The feed decodes, and is on time | held | 186104 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 1450 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 2657 cases |  |
| P45 | Any edge serves any cell | held | 55052 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 315689 cases |  |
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
| P64 | A drained node exits | held | 12103 cases |  |
| P65 | Members can be changed | **broken** | `operates` in `stores` | that no room is interrupted |
| P66 | force-quorum loses nothing | held | 10970 cases |  |
| P67 | Recovery | held | 25624 cases |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | held | 1037 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 3 cases | node list, capacity |
| P72 | kiteline up restarts nodes | held | 12042 cases |  |
| P73 | Resources are bounded | held | 30 cases | memory, the ledger and the queues |
| P74 | Timeouts do fire | held | 3 cases |  |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | **broken** | `gone` in `upgrade`, `slots` in `upgrade` |  |
| P77 | Devices and the layout | held | 2170 cases |  |
| P78 | Slots run on | **broken** | `slots` in `upgrade` |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | held | 196932 cases | time limits |
| P83 | A deletion holds from its acknowledgement | **broken** | `gone` in `upgrade` |  |
| P84 | A mixer's fault costs the recording nothing | held | 821 cases |  |
| P85 | A late copy of a request changes nothing | held | 9621 cases | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 1 cases | slow links |

| run (seed 8311) | own lag at p99 | what failed |
|---|---|---|
| `sleeper` | 34ms | no check failed; the machine was starved |
| `chaos` | 44ms | no check failed; the machine was starved |
| `chaos-cameras` | 29ms | no check failed; the machine was starved |
| `chaos-control` | 18ms | no check failed |
| `chaos-media` | 18ms | no check failed |
| `chaos-timeouts` | 17ms | no check failed |
| `cold` | 31ms | no check failed; the machine was starved |
| `disks` | 41ms | no check failed; the machine was starved |
| `full` | 106ms | **kept** 3 of 73: room k6vla6hgll4yhqcj: 500ms of speaker 1, up to 127.53s, is not in the recording (); the machine was starved |
| `full-chaos` | 38ms | no check failed; the machine was starved |
| `power` | 24ms | no check failed; the machine was starved |
| `recover` | 14ms | no check failed |
| `recover-interrupted` | 11ms | no check failed |
| `recover-rewind` | 15ms | no check failed |
| `restored` | 13ms | no check failed |
| `upgrade` | 26ms | **gone** 117 of 246: 4.72s: edge-0 serves room en7tbg74eubifnc2 after its deletion got {"deleted":true} ; **slots** 124 of 236: room oxnuh4lcvseymnlt: speaker 1's slot for seat 2 has speaker 3 of seat 2, named as 0, at 2.48s; the machine was starved |
| `force-quorum` | 32ms | no check failed; the machine was starved |
| `members` | 26ms | no check failed; the machine was starved |
| `members-replace` | 60ms | no check failed; the machine was starved |
| `stores` | 46ms | **operates** 1 of 1: 80.05s: [node remove store-1]: kiteline: error: the packs of store-1 are not safe without it: store-4 has not finished copying its share of them, which starts 30 s after store-1 went down; ask again l; the machine was starved |
| `rot` | 49ms | no check failed; the machine was starved |
| `freeze` | 24ms | no check failed; the machine was starved |
| `outage-bounce` | 17ms | no check failed |
| `outage-control-all` | 23ms | no check failed; the machine was starved |
| `outage-control-cut` | 16ms | no check failed |
| `outage-control-kill` | 28ms | no check failed; the machine was starved |
| `outage-control-pause` | 19ms | no check failed |
| `outage-late-mixers` | 14ms | no check failed |
| `outage-long` | 14ms | no check failed |
| `outage-longer` | 12ms | no check failed |
| `outage-mixer-alone` | 21ms | no check failed; the machine was starved |
| `outage-mixer-unsaved` | 13ms | no check failed |
| `outage-mixers-blink` | 11ms | no check failed |
| `outage-mixers-paused` | 12ms | no check failed |
| `outage-random` | 39ms | no check failed; the machine was starved |
| `outage-relays-alone` | 14ms | no check failed |
| `outage-stores-cut` | 26ms | no check failed; the machine was starved |
| `outage-stores-kill` | 33ms | no check failed; the machine was starved |
| `outage-stores-pause` | 34ms | no check failed; the machine was starved |
| `own-etcd` | 25ms | no check failed; the machine was starved |
| `own-s3` | 33ms | no check failed; the machine was starved |
| `retention` | 13ms | no check failed |
| `timeouts` | 24ms | no check failed; the machine was starved |
| `devices` | 10ms | no check failed |
| `limits` | 5ms | no check failed |
| `leaks` | 30ms | no check failed; the machine was starved |
| `cells-sleeper` | 57ms | no check failed; the machine was starved |
| `cells-up` | 77ms | no check failed; the machine was starved |
