# Run 18, on 14f6956

Each is `go run ./audit --drill NAME --seed SEED --duration TIME`, two at a time on eight cores.

- Both fail at the last step of every drill, which restarts all nodes and empties the edges' folders. The three edges were most of the stand-ins, so the cell waited for `kiteline recover --vouch`.
  That came with [the stand-ins](../bugs/a-rollback-in-an-outage-undid-a-kick.md). Nothing could be read back, so `saved` and `kept` say nothing of what the stores hold.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | **broken** | `readable` in `backlog-control-kill`, `readable` in `backlog-control-kill`, `saved` in `backlog-control-kill`, `saved` in `backlog-control-kill` |  |
| P2 | Nor changed | **broken** | `saved` in `backlog-control-kill`, `saved` in `backlog-control-kill` |  |
| P3 | Numbers are contiguous | not checked |  |  |
| P4 | Timestamps run on | not checked |  |  |
| P5 | The replay and the download are whole | not checked |  |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `backlog-control-kill`, `kept` in `backlog-control-kill` |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | not checked |  |  |
| P9 | A store refills itself | not checked |  |  |
| P10 | Acknowledged changes survive | not checked |  |  |
| P11 | An old or empty disk catches up first | not checked |  | another cell's disk |
| P12 | A deletion is for good | not checked |  |  |
| P13 | A deleted recording leaves edges and disks | not checked |  |  |
| P14 | Nothing else is deleted | not checked |  |  |
| P15 | An ended room's recording is served | not checked |  |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | not checked |  |  |
| P19 | Followers are told the order | not checked |  |  |
| P20 | A kicked or muted speaker is absent | not checked |  |  |
| P21 | Their earlier words are kept | not checked |  |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | not checked |  |  |
| P24 | Refusals have a code, and change nothing | not checked |  |  |
| P25 | A key opens one room | not checked |  |  |
| P26 | An ended room stays ended | not checked |  |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | not checked |  |  |
| P29 | The lists tell the truth | not checked |  |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | not checked |  |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | not checked |  | the 1.5 s |
| P35 | One key, one room, in several cells | not checked |  | cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | not checked |  |  |
| P39 | No stale playlist, no denial | not checked |  |  |
| P40 | The feed decodes, and is on time | not checked |  | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | not checked |  | the 5 s and the 2 s |
| P44 | All comes back by itself | **broken** | `returns` in `backlog-control-kill`, `returns` in `backlog-control-kill` |  |
| P45 | Any edge serves any cell | not checked |  | headers, and the 600 ms |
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
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | all |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | not checked |  |  |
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
| P78 | Slots run on | not checked |  |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | not checked |  |  |

| run | seed | time | own lag at p99 | what failed |
|---|---|---|---|---|
| `backlog-control-kill` | 6101 | 60s | 2ms | **did not finish**: reading back http://127.0.0.1:13201/live/nhwf3s4gx5orudtg/replay.m3u8: 503 {"status":503,"code":"unavailable","reason":"this node is still joining its cell: the ledger has started from its disks, whic; **kept** 9 of 9: room nhwf3s4gx5orudtg: 29.6s of speaker 1, up to 38.63s, is not in the recording (kill of its mixer in the outage); **readable** 3 of 3: 73.62s: reading back http://127.0.0.1:13201/live/nhwf3s4gx5orudtg/replay.m3u8: 503 {"status":503,"code":"unavailable","reason":"this node is still joining its cell: the ledger has started from its dis; **returns** 1 of 2: 103.64s: control-0 is not ready after 30s; see its log; **saved** 3 of 3: room nhwf3s4gx5orudtg: 37.1.m4s was announced, and the recording has lost its last 76 parts (kill of its mixer in the outage) |
| `backlog-control-kill` | 6102 | 45s | 2ms | **did not finish**: reading back http://127.0.0.1:13201/live/xcqtvkefz2o7zopg/replay.m3u8: 503 {"status":503,"code":"unavailable","reason":"this node is still joining its cell: the ledger has started from its disks, whic; **kept** 9 of 9: room xcqtvkefz2o7zopg: 29.7s of speaker 1, up to 38.65s, is not in the recording (kill of its mixer in the outage); **readable** 3 of 3: 73.36s: reading back http://127.0.0.1:13201/live/xcqtvkefz2o7zopg/replay.m3u8: 503 {"status":503,"code":"unavailable","reason":"this node is still joining its cell: the ledger has started from its dis; **returns** 1 of 2: 103.37s: control-0 is not ready after 30s; see its log; **saved** 3 of 3: room xcqtvkefz2o7zopg: 37.1.m4s was announced, and the recording has lost its last 76 parts (kill of its mixer in the outage) |
