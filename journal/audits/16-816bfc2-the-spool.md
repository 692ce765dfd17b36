# Run 16, on 816bfc2

Each is `go run ./audit --drill NAME --seed SEED --duration TIME`, three at a time on eight cores. The later ones have the check `gone`.

- `backlog-control-kill` fails as in run 15.
- `force-quorum`: the drill was out of date. It lost one control node 3 s before it restarted another, and two of three [now serve by themselves](../bugs/two-of-three-did-not-serve.md) then, so the verb was rightly refused.
  The drill now stops both at one moment, and still wants the verb to succeed. Run 17 has the same seed.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 108384 cases |  |
| P2 | Nor changed | held | 619888 cases |  |
| P3 | Numbers are contiguous | held | 32776 cases |  |
| P4 | Timestamps run on | held | 16978 cases |  |
| P5 | The replay and the download are whole | held | 20992 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `backlog-control-kill` |  |
| P7 | Drains and upgrades lose nothing | held | 8709 cases |  |
| P8 | One bad store loses nothing | held | 10765 cases |  |
| P9 | A store refills itself | held | 448 cases |  |
| P10 | Acknowledged changes survive | held | 4498 cases |  |
| P11 | An old or empty disk catches up first | held | 2081 cases | another cell's disk |
| P12 | A deletion is for good | held | 292 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 1206 cases |  |
| P14 | Nothing else is deleted | held | 181 cases |  |
| P15 | An ended room's recording is served | held | 181 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 15361 cases |  |
| P19 | Followers are told the order | held | 14562 cases |  |
| P20 | A kicked or muted speaker is absent | held | 107293 cases |  |
| P21 | Their earlier words are kept | held | 42 cases |  |
| P22 | Relays stop forwarding them | held | 2100 cases |  |
| P23 | One key, one answer | held | 4871 cases |  |
| P24 | Refusals have a code, and change nothing | held | 10219 cases |  |
| P25 | A key opens one room | held | 2706 cases |  |
| P26 | An ended room stays ended | held | 301 cases |  |
| P27 | A kick is for good | held | 121 cases |  |
| P28 | Nine seats | held | 14199 cases |  |
| P29 | The lists tell the truth | held | 2538 cases |  |
| P30 | Changes are quick | held | 892 cases | the 4 s of every request |
| P31 | Outages free no seat | held | 80 cases | a lost uplink |
| P32 | Webhooks | held | 19118 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 6958 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 1067 cases | cells that are added or removed |
| P36 | Within 4 s of live | held | 7516 cases |  |
| P37 | Holds of 3 s at most | held | 5080 cases |  |
| P38 | Never backward | held | 99048 cases |  |
| P39 | No stale playlist, no denial | held | 175565 cases |  |
| P40 | The feed decodes, and is on time | held | 68229 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 50 cases |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 599 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 1162 cases |  |
| P45 | Any edge serves any cell | held | 32266 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 97866 cases |  |
| P48 | A relay's death is short | held | 77476 cases | the half second |
| P49 | No storm | held | 28 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 71 cases |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked |  | admission by measured load |
| P53 | Refusals are clear and quick | not checked |  |  |
| P54 | The limit is not overshot | not checked |  |  |
| P55 | A full cell survives a loss | not checked |  | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 31 cases |  |
| P65 | Members can be changed | held | 15820 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | **broken** | `operates` in `force-quorum` |  |
| P67 | Recovery | held | 8160 cases |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | held | 1049 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 7 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | held | 2702 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 618 cases |  |

| run | seed | time | own lag at p99 | what failed |
|---|---|---|---|---|
| `outage-control-kill` | 6101 | 60s | 4ms | no check failed |
| `hiccup` | 6101 | 60s | 5ms | no check failed |
| `chaos-cameras` | 6101 | 60s | 3ms | no check failed |
| `cells-calm` | 6101 | 60s | 8ms | no check failed |
| `chaos-control` | 6101 | 60s | 20ms | no check failed |
| `timeouts` | 6101 | 60s | 5ms | no check failed |
| `single-sweep` | 6101 | 60s | 7ms | no check failed |
| `force-quorum` | 6101 | 60s | 14ms | **operates** 1 of 2: 28.69s: force-quorum: exit status 1: kiteline: error: the ledger is serving, with 127.0.0.1:12100 as its leader; use `kiteline node replace` or `kiteline node remove` |
| `backlog-both-mixers` | 6102 | 45s | 2ms | no check failed |
| `backlog-control-kill` | 6102 | 45s | 2ms | **kept** 3 of 9: room fmzlaos3ox56usi6: 5.9s of speaker 1, up to 25.96s, is not in the recording (kill of its mixer in the outage) |
| `outage-longer` | 6102 | 45s | 3ms | no check failed |
| `backlog-stores-term` | 6102 | 45s | 3ms | no check failed |
| `backlog-stores-cut` | 6102 | 45s | 6ms | no check failed |
| `cells-chaos` | 6102 | 45s | 25ms | no check failed; the machine was starved |
| `restored` | 6102 | 45s | 6ms | no check failed |
| `backlog-control-pause` | 6102 | 45s | 4ms | no check failed |
| `recover-interrupted` | 6102 | 45s | 13ms | no check failed |
| `cold` | 6102 | 45s | 21ms | no check failed; the machine was starved |
| `restarts` | 6101 | 60s | 12ms | no check failed |
| `members-replace` | 6101 | 60s | 23ms | no check failed; the machine was starved |
