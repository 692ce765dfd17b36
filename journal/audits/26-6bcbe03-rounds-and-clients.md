# Run 26, on 6bcbe03

One round and the 21 other drills at seed 7101, on ten cores. None was starved.

A second checker read the clients' traffic of this run and of run 25. It compared 76,949 events of signaling and 38,235 of webhooks with the acknowledgements, and 9,812 reads with the events, and found no breach.
147 events had no acknowledgement of their own. The 88 that were traced were joins by WHIP, or askers who gave way.

- **`encoders`** found a bug: a paused control node's copy of an offer replaced a later one. 5e6f10c mends that.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 144473 cases |  |
| P2 | Nor changed | held | 733128 cases |  |
| P3 | Numbers are contiguous | held | 42835 cases |  |
| P4 | Timestamps run on | held | 23897 cases |  |
| P5 | The replay and the download are whole | held | 25292 cases |  |
| P6 | What was said on air is recorded | held | 514 cases |  |
| P7 | Drains and upgrades lose nothing | held | 9009 cases |  |
| P8 | One bad store loses nothing | held | 14962 cases |  |
| P9 | A store refills itself | held | 483 cases |  |
| P10 | Acknowledged changes survive | held | 6408 cases |  |
| P11 | An old or empty disk catches up first | held | 6408 cases | another cell's disk |
| P12 | A deletion is for good | held | 976 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 977 cases |  |
| P14 | Nothing else is deleted | held | 332 cases |  |
| P15 | An ended room's recording is served | held | 14352 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 28310 cases |  |
| P19 | Followers are told the order | held | 26180 cases |  |
| P20 | A kicked or muted speaker is absent | held | 161410 cases |  |
| P21 | Their earlier words are kept | held | 56 cases |  |
| P22 | Relays stop forwarding them | held | 4605 cases |  |
| P23 | One key, one answer | held | 10202 cases |  |
| P24 | Refusals have a code, and change nothing | held | 23316 cases |  |
| P25 | A key opens one room | held | 3507 cases |  |
| P26 | An ended room stays ended | held | 5945 cases |  |
| P27 | A kick is for good | held | 2 cases |  |
| P28 | Nine seats | held | 26999 cases |  |
| P29 | The lists tell the truth | held | 2980 cases |  |
| P30 | Changes are quick | held | 6173 cases | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 24858 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | held | 38711 cases |  |
| P37 | Holds of 3 s at most | held | 25978 cases |  |
| P38 | Never backward | held | 144312 cases |  |
| P39 | No stale playlist, no denial | held | 251168 cases |  |
| P40 | The feed decodes, and is on time | held | 82016 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 280 cases |  |
| P42 | A lossy speaker delays nobody | held | 3523 cases |  |
| P43 | Feeds start and end | held | 810 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 1312 cases |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | held | 28991 cases | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked |  |  |
| P48 | A relay's death is short | held | 171769 cases | the half second |
| P49 | No storm | held | 118 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 242 cases |  |
| P51 | Other addresses, transports and codecs | held | 18031 cases | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | held | 205140 cases | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 181 cases |  |
| P55 | A full cell survives a loss | held | 93888 cases | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | held | 14 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | held | 30 cases | keys and asks |
| P61 | Strangers get nothing | held | 106844 cases | more connections than a node has files |
| P62 | Hostile media harms nobody | held | 13595 cases | the codec's sandbox; what is valid and costly |
| P63 | Rotation | held | 159119 cases |  |
| P64 | A drained node exits | held | 192 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 1 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | held | 165784 cases |  |
| P77 | Devices and the layout | held | 3081 cases |  |
| P78 | Slots run on | held | 4007 cases |  |
| P79 | Offers and WHIP | **broken** | `one_offer` in `encoders` |  |
| P80 | Rooms leave a degraded node | held | 9 cases | a degraded mixer |
| P81 | Speakers are told of trouble | held | 6 cases |  |
| P82 | S3 and an outside etcd | held | 261482 cases | time limits |
| P83 | A deletion holds from its acknowledgement | held | 957 cases |  |
| P84 | A mixer's fault costs the recording nothing | held | 331 cases |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 4605 cases | slow links |
| P87 | Nothing waits for what can be recomputed | held | 6 cases | the loss of most folders while the cell is down; a relay that never returns |
| P88 | A change is in force when it is acknowledged | not checked |  | all of it; P22 allows 1 s |
| P89 | A later client takes the seat over | held | 348 cases | clients that name themselves |
| P90 | Streams end with their tokens, which are renewed | not checked |  | all of it |
| P91 | Odd bodies are refused | not checked |  | all of it |
| P92 | A bucket that lost packs is noticed | not checked |  | all of it |
| P93 | A removed cell hands over its keys and events | not checked |  | all of it |
| P94 | A recovery tells the webhook | not checked |  | all of it |

| run (seed 7101) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 8ms | no check failed |
| `single` | 5ms | no check failed |
| `single-back` | 5ms | no check failed |
| `single-cameras` | 5ms | no check failed |
| `single-media` | 6ms | no check failed |
| `single-sweep` | 5ms | no check failed |
| `upgrade` | 10ms | no check failed |
| `own-etcd` | 9ms | no check failed |
| `own-s3` | 5ms | no check failed |
| `hiccup` | 4ms | no check failed |
| `lossy` | 4ms | no check failed |
| `late` | 4ms | no check failed |
| `devices` | 2ms | no check failed |
| `encoders` | 2ms | **one_offer** 1 of 319: 34.10s: room in3hntei57s7qmhu: one key at /offers got "200  {\"relay\":{\"node\":\"relay-2\",\"run\":70,\"epoch\":1},\"sdp\":\"v=0\\r\\no=- 1 1 IN IP4 0.0.0.0\\r\\ns=-\\r\\nt=0 0\\r\\na=group:BUNDLE 0 |
| `budgets` | 2ms | no check failed |
| `strangers` | 2ms | no check failed |
| `hostile` | 2ms | no check failed |
| `crowded` | 3ms | no check failed |
| `placement` | 4ms | no check failed |
| `restarts` | 5ms | no check failed |
| `rotate` | 4ms | no check failed |
| `rotate-drop` | 1ms | no check failed |
