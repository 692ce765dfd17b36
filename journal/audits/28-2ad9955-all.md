# Run 28, on 2ad9955

`go run ./audit --runs all --seed 7301 --jobs 11 --duration 45s`, on 29 cores: the rounds and every drill but `peak`. 21 of the 82 were starved. No part or speech was lost or changed. None was run again.

- **`single-sweep`** was not starved. The audit's speaker draws a control node for each offer, and drew the one that was deaf to the relays four times. It connected after 3.1 s, and was in the feed from the first packet that the host heard.
- **`recover-rewind`** was starved. One change had no definite answer for the audit's 60 s, which is about the minute for which [a recovery answers `unavailable`](../../docs/operations/operating.md). We did not read the answers themselves.
- **`budgets`**, **`cells`** and the time limits of the **rounds** were starved, and we did not trace them. `cells` failed in the same way in run 25, and passed with enough cores in run 27.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 509563 cases |  |
| P2 | Nor changed | held | 2768565 cases |  |
| P3 | Numbers are contiguous | held | 155283 cases |  |
| P4 | Timestamps run on | held | 81735 cases |  |
| P5 | The replay and the download are whole | held | 98457 cases |  |
| P6 | What was said on air is recorded | held | 2082 cases |  |
| P7 | Drains and upgrades lose nothing | held | 10576 cases |  |
| P8 | One bad store loses nothing | held | 65168 cases |  |
| P9 | A store refills itself | held | 1997 cases |  |
| P10 | Acknowledged changes survive | held | 14972 cases |  |
| P11 | An old or empty disk catches up first | held | 10023 cases | another cell's disk |
| P12 | A deletion is for good | held | 3400 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 4045 cases |  |
| P14 | Nothing else is deleted | held | 1911 cases |  |
| P15 | An ended room's recording is served | held | 13825 cases |  |
| P16 | A full disk loses nothing | held | 512512 cases |  |
| P17 | A loss of power loses nothing | held | 13013 cases |  |
| P18 | Seats are linearizable | held | 76326 cases |  |
| P19 | Followers are told the order | held | 70330 cases |  |
| P20 | A kicked or muted speaker is absent | held | 438335 cases |  |
| P21 | Their earlier words are kept | held | 383 cases |  |
| P22 | Relays stop forwarding them | held | 4274 cases |  |
| P23 | One key, one answer | held | 28366 cases |  |
| P24 | Refusals have a code, and change nothing | held | 64563 cases |  |
| P25 | A key opens one room | held | 12004 cases |  |
| P26 | An ended room stays ended | **broken** | `all_ended` in `recover-rewind` |  |
| P27 | A kick is for good | held | 123 cases |  |
| P28 | Nine seats | held | 71975 cases |  |
| P29 | The lists tell the truth | held | 9518 cases |  |
| P30 | Changes are quick | not checked | missed on a starved machine: `change_delay` in `rounds` | the 4 s of every request |
| P31 | Outages free no seat | held | 1129 cases | a lost uplink |
| P32 | Webhooks | held | 84274 cases |  |
| P33 | The queue of asks | held | 17 cases | the shares of addresses |
| P34 | Any cell answers for any room | held | 30089 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 3106 cases | cells that are added or removed |
| P36 | Within 4 s of live | not checked | missed on a starved machine: `live` in `rounds` |  |
| P37 | Holds of 3 s at most | held | 28091 cases |  |
| P38 | Never backward | held | 463223 cases |  |
| P39 | No stale playlist, no denial | held | 934253 cases |  |
| P40 | The feed decodes, and is on time | held | 289391 cases | the 80 ms |
| P41 | Speakers are in the feed | **broken** | `present` in `single-sweep` |  |
| P42 | A lossy speaker delays nobody | held | 3518 cases |  |
| P43 | Feeds start and end | held | 2443 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 4815 cases |  |
| P45 | Any edge serves any cell | held | 161850 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | held | 28991 cases | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 404082 cases |  |
| P48 | A relay's death is short | held | 187999 cases | the half second |
| P49 | No storm | held | 113 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 273 cases |  |
| P51 | Other addresses, transports and codecs | held | 19689 cases | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | held | 200908 cases | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 171 cases |  |
| P55 | A full cell survives a loss | held | 95428 cases | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | held | 20 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | **broken** | `budgets` in `budgets` | keys and asks |
| P61 | Strangers get nothing | held | 107510 cases | more connections than a node has files |
| P62 | Hostile media harms nobody | held | 13993 cases | the codec's sandbox; what is valid and costly |
| P63 | Rotation | held | 223962 cases |  |
| P64 | A drained node exits | held | 11860 cases |  |
| P65 | Members can be changed | held | 27151 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | held | 12278 cases |  |
| P67 | Recovery | **broken** | `all_ended` in `recover-rewind` |  |
| P68 | A backup restores | held | 1673 cases |  |
| P69 | A mistake destroys nothing | held | 1026 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | **broken** | `cell_drains` in `cells` | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 5 cases | node list, capacity |
| P72 | kiteline up restarts nodes | held | 12076 cases |  |
| P73 | Resources are bounded | held | 30 cases | memory, the ledger and the queues |
| P74 | Timeouts do fire | held | 3 cases |  |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | held | 159488 cases |  |
| P77 | Devices and the layout | held | 3329 cases |  |
| P78 | Slots run on | held | 12062 cases |  |
| P79 | Offers and WHIP | held | 753 cases |  |
| P80 | Rooms leave a degraded node | held | 9 cases | a degraded mixer |
| P81 | Speakers are told of trouble | held | 6 cases |  |
| P82 | S3 and an outside etcd | held | 209275 cases | time limits |
| P83 | A deletion holds from its acknowledgement | held | 4022 cases |  |
| P84 | A mixer's fault costs the recording nothing | held | 1365 cases |  |
| P85 | A late copy of a request changes nothing | held | 9502 cases | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 4274 cases | slow links |
| P87 | Nothing waits for what can be recomputed | held | 50 cases | the loss of most folders while the cell is down; a relay that never returns |
| P88 | A change is in force when it is acknowledged | not checked |  | all of it; P22 allows 1 s |
| P89 | A later client takes the seat over | held | 378 cases | clients that name themselves |
| P90 | Streams end with their tokens, which are renewed | not checked |  | all of it |
| P91 | Odd bodies are refused | not checked |  | all of it |
| P92 | A bucket that lost packs is noticed | not checked |  | all of it |
| P93 | A removed cell hands over its keys and events | not checked |  | all of it |
| P94 | A recovery tells the webhook | not checked |  | all of it |

| run (seed 7301) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 41ms | **change_delay** 1 of 1127: changes took 1.123229073s at p99; **live** 16 of 6057: room b5j47qaywvt6ontf: a viewer is 4.08767764s behind at 129.02s; the machine was starved |
| `backlog-both-mixers` | 2ms | no check failed |
| `backlog-control-blink` | 3ms | no check failed |
| `backlog-control-kill` | 4ms | no check failed |
| `backlog-control-pause` | 3ms | no check failed |
| `backlog-control-term` | 3ms | no check failed |
| `backlog-relay-drain` | 3ms | no check failed |
| `backlog-stores-cut` | 2ms | no check failed |
| `backlog-stores-drain` | 3ms | no check failed |
| `backlog-stores-pause` | 3ms | no check failed |
| `backlog-stores-term` | 4ms | no check failed |
| `backup` | 40ms | no check failed; the machine was starved |
| `budgets` | 34ms | **budgets** 1 of 26: 55.06s: a change beyond the host's budget: got 200, want 429; the machine was starved |
| `cells` | 45ms | **cell_drains** 1 of 52: 69.46s: with west drained, an opening got 503 unavailable in ""; the machine was starved |
| `cells-blip` | 22ms | no check failed; the machine was starved |
| `cells-calm` | 24ms | no check failed; the machine was starved |
| `cells-chaos` | 63ms | no check failed; the machine was starved |
| `cells-single` | 64ms | no check failed; the machine was starved |
| `cells-sleeper` | 58ms | no check failed; the machine was starved |
| `cells-up` | 74ms | no check failed; the machine was starved |
| `chaos` | 58ms | no check failed; the machine was starved |
| `chaos-cameras` | 35ms | no check failed; the machine was starved |
| `chaos-control` | 33ms | no check failed; the machine was starved |
| `chaos-media` | 30ms | no check failed; the machine was starved |
| `chaos-timeouts` | 24ms | no check failed; the machine was starved |
| `cold` | 16ms | no check failed |
| `crowded` | 11ms | no check failed |
| `devices` | 10ms | no check failed |
| `disks` | 17ms | no check failed |
| `encoders` | 11ms | no check failed |
| `force-quorum` | 12ms | no check failed |
| `freeze` | 12ms | no check failed |
| `full` | 25ms | no check failed; the machine was starved |
| `full-chaos` | 20ms | no check failed; the machine was starved |
| `hiccup` | 10ms | no check failed |
| `hostile` | 7ms | no check failed |
| `late` | 7ms | no check failed |
| `leaks` | 13ms | no check failed |
| `limits` | 7ms | no check failed |
| `lossy` | 9ms | no check failed |
| `members` | 10ms | no check failed |
| `members-replace` | 10ms | no check failed |
| `outage-bounce` | 9ms | no check failed |
| `outage-control-all` | 15ms | no check failed |
| `outage-control-cut` | 14ms | no check failed |
| `outage-control-kill` | 10ms | no check failed |
| `outage-control-pause` | 9ms | no check failed |
| `outage-late-mixers` | 7ms | no check failed |
| `outage-long` | 6ms | no check failed |
| `outage-longer` | 7ms | no check failed |
| `outage-mixer-alone` | 8ms | no check failed |
| `outage-mixer-unsaved` | 5ms | no check failed |
| `outage-mixers-blink` | 5ms | no check failed |
| `outage-mixers-paused` | 7ms | no check failed |
| `outage-random` | 17ms | no check failed |
| `outage-relays-alone` | 3ms | no check failed |
| `outage-stores-cut` | 9ms | no check failed |
| `outage-stores-kill` | 7ms | no check failed |
| `outage-stores-pause` | 13ms | no check failed |
| `own-etcd` | 15ms | no check failed |
| `own-s3` | 15ms | no check failed |
| `placement` | 22ms | no check failed; the machine was starved |
| `power` | 17ms | no check failed |
| `recover` | 32ms | no check failed; the machine was starved |
| `recover-interrupted` | 25ms | no check failed; the machine was starved |
| `recover-rewind` | 27ms | **all_ended** 1 of 9: 117.32s: after the recovery, room rz4hlmnxdjlzg53x answers 0 ; the machine was starved |
| `restarts` | 14ms | no check failed |
| `restored` | 13ms | no check failed |
| `retention` | 8ms | no check failed |
| `rot` | 14ms | no check failed |
| `rotate` | 13ms | no check failed |
| `rotate-drop` | 5ms | no check failed |
| `single` | 15ms | no check failed |
| `single-back` | 13ms | no check failed |
| `single-cameras` | 6ms | no check failed |
| `single-media` | 6ms | no check failed |
| `single-sweep` | 3ms | **present** 1 of 24: room feqz7oksi2smtvrf: speaker 10 is in 94 of 111 frames |
| `sleeper` | 3ms | no check failed |
| `stores` | 4ms | no check failed |
| `strangers` | 3ms | no check failed |
| `timeouts` | 2ms | no check failed |
| `upgrade` | 2ms | no check failed |
