# Run 20, on 92feb87

`go run ./audit --runs all --seed 8311 --jobs 4 --previous BINARY-OF-ed7698c`, on six cores, two of which another program took for the first seven minutes.
A drill needs up to two cores, so every run was starved, and we stopped the rest after 18. Runs 21 and 22 have the others.

- `rounds`: a rolled-back store was still refilling after 30 s, which ends the run. Nothing was read back, so `saved` and `recorded` report as lost what was never looked at.
  The rounds took so long that the seat timeout freed racing guests' seats, which `told` and `linearizable` do not expect. It passed in [run 23](23-e570403-rounds.md).
- `cells`, with a lag of 238 ms: openings were `unavailable`, and four downloads took longer than the client's 5 s. No answer was wrong. `budgets`: the host's flood was probably too slow to use up the budget. Both passed in [run 24](24-e570403-peak.md).
- `backlog-*`: packets came over 400 ms late throughout, and were left out of the mix.
- `cells-chaos`, `recorded`: **the system's.** One mixer could not hear the relays, and two rooms lack 1.4 and 1.7 s that speakers heard. It is the known issue "A mixer that has the ledger and no relay records silence", with other mixers well.
  Commit a1eac9c has since made a feed wait for its relay, and `single-sweep` in run 22 lost nothing.
- `cells-chaos`, `drains`: a store stayed for the sake of another that was rolled back, wiped and killed meanwhile, as it must. `slots`: a timestamp was 1.1 s ahead, while packets were often that late.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | **broken** | `readable` in `cells`, `saved` in `rounds` |  |
| P2 | Nor changed | **broken** | `saved` in `rounds` |  |
| P3 | Numbers are contiguous | held | 19566 cases |  |
| P4 | Timestamps run on | held | 13220 cases |  |
| P5 | The replay and the download are whole | **broken** | `download` in `cells` |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `backlog-stores-drain`, `recorded` in `cells-chaos`, `recorded` in `rounds` |  |
| P7 | Drains and upgrades lose nothing | **broken** | `kept` in `backlog-stores-drain` |  |
| P8 | One bad store loses nothing | **broken** | `saved` in `rounds` |  |
| P9 | A store refills itself | held | 241 cases |  |
| P10 | Acknowledged changes survive | **broken** | `linearizable` in `rounds` |  |
| P11 | An old or empty disk catches up first | **broken** | `linearizable` in `rounds` | another cell's disk |
| P12 | A deletion is for good | held | 327 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 627 cases |  |
| P14 | Nothing else is deleted | held | 64 cases |  |
| P15 | An ended room's recording is served | **broken** | `recording` in `rounds` |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | **broken** | `linearizable` in `rounds` |  |
| P19 | Followers are told the order | **broken** | `told` in `rounds` |  |
| P20 | A kicked or muted speaker is absent | held | 44485 cases |  |
| P21 | Their earlier words are kept | not checked |  |  |
| P22 | Relays stop forwarding them | not checked | missed on a starved machine: `unforwarded` in `rounds` |  |
| P23 | One key, one answer | held | 6113 cases |  |
| P24 | Refusals have a code, and change nothing | held | 13521 cases |  |
| P25 | A key opens one room | held | 3083 cases |  |
| P26 | An ended room stays ended | held | 109 cases |  |
| P27 | A kick is for good | not checked |  |  |
| P28 | Nine seats | **broken** | `linearizable` in `rounds` |  |
| P29 | The lists tell the truth | held | 904 cases |  |
| P30 | Changes are quick | not checked | missed on a starved machine: `change_delay` in `rounds` | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 8647 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 16635 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 2950 cases | cells that are added or removed |
| P36 | Within 4 s of live | not checked | missed on a starved machine: `live` in `rounds` |  |
| P37 | Holds of 3 s at most | not checked | missed on a starved machine: `hold` in `rounds` |  |
| P38 | Never backward | not checked | missed on a starved machine: `hold` in `rounds` |  |
| P39 | No stale playlist, no denial | held | 77057 cases |  |
| P40 | The feed decodes, and is on time | held | 43899 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 8 cases |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 233 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | **broken** | `returns` in `rounds` |  |
| P45 | Any edge serves any cell | held | 92627 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | not checked |  | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked | missed on a starved machine: `speakers` in `backlog-control-term`, `speakers` in `backlog-stores-drain`, `speakers` in `backlog-stores-pause`, `speakers` in `backlog-stores-term` |  |
| P48 | A relay's death is short | not checked | missed on a starved machine: `pictures` in `rounds`, `speakers` in `rounds` | the half second |
| P49 | No storm | held | 1 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | not checked | missed on a starved machine: `unmuted` in `rounds` |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked |  | admission by measured load |
| P53 | Refusals are clear and quick | **broken** | `capacity` in `rounds` |  |
| P54 | The limit is not overshot | **broken** | `capacity` in `rounds` |  |
| P55 | A full cell survives a loss | not checked |  | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | not checked |  |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | **broken** | `budgets` in `budgets` | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | **broken** | `drains` in `cells-chaos` |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | not checked |  |  |
| P68 | A backup restores | held | 1748 cases |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | **broken** | `cell_drains` in `cells` | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 2 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | **broken** | `slots` in `cells-chaos` |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 627 cases |  |
| P84 | A mixer's fault costs the recording nothing | **broken** | `recorded` in `cells-chaos`, `recorded` in `rounds` |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | not checked | missed on a starved machine: `unforwarded` in `rounds` | slow links |

| run (seed 8311) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 245ms | **did not finish**: the cell has not come back; **absent** had nothing to look at; **aligned** had nothing to look at; **capacity** 11 of 51: an unclear or slow refusal: {Status:503 Took:1.048034362s Explained:true}; **change_delay** 24 of 1727: room xjq5luspujngihu7: a mute at 340.29s took 6.022630683s; **hold** 583 of 16173: room m5jlxea6q363okdx: a viewer stalled for 252.411801ms before part 93.0.m4s at 194.97s (skipping: false); **linearizable** 68 of 7973: room m5jlxea6q363okdx: no node ever answered {Op:unmute By:1 Speaker:4 Call:5m49.814438933s Return:0s Answers:[]}; **live** 453 of 17991: room m5jlxea6q363okdx: a viewer is 4.280084916s behind at 241.13s; **numbers** had nothing to look at; **pictures** 6 of 30195: room m5jlxea6q363okdx: 1792 of 5172 packets were lost or over 400 ms late; **present** had nothing to look at; **recorded** 36 of 37: room m5jlxea6q363okdx: 6.3s of speaker 1, up to 254.22s, was heard and is not in the recording (); **recording** 168 of 18350: room jskuakajc7uljv7e: no edge served it at 192.67s: [0 0 0] [{0 0} {0 0} {0 0}]; **returns** 1 of 10: 346.54s: store-2 is not ready after 30s; see its log; **saved** 30 of 30: room m5jlxea6q363okdx: 248.1.m4s was announced, and the recording has lost its last 498 parts (); **speakers** 6 of 90565: room m5jlxea6q363okdx: 2206 of 15509 packets were lost or over 400 ms late; **told** 170 of 7406: room h5qstr5jf4z4l7yw: after version 113 came {Version:114 Speaker:6 By:1 Seat:1 Op:unmute}, which was acknowledged as {Version:0 Speaker:0 By:0 Seat:0 Op:}; **unforwarded** 3 of 829: room m5jlxea6q363okdx: speaker 4, off the air from 349.68s, reached speaker 1; **unmuted** 1 of 92: joins and unmutes took 4.55781382s to show at p99; the machine was starved |
| `backlog-both-mixers` | 84ms | no check failed; the machine was starved |
| `backlog-stores-term` | 79ms | **speakers** 3 of 9814: room llfokcjbgrfhspdt: 54 of 3271 packets were lost or over 400 ms late; the machine was starved |
| `backup` | 109ms | no check failed; the machine was starved |
| `budgets` | 94ms | **budgets** 1 of 56: 117.68s: a change beyond the host's budget: got 200, want 429; **pictures** 2 of 6595: room na74heaj3mvc2ad7: 139 of 3300 packets were lost or over 400 ms late; **speakers** 1 of 19776: room na74heaj3mvc2ad7: 102 of 9899 packets were lost or over 400 ms late; the machine was starved |
| `cells` | 238ms | **did not finish**: reading back http://127.0.0.1:14601/live/west-ffjje7ginzf7hupn/recording.mp4: 0 ; **cell_drains** 45 of 52: 100.11s: with main drained, an opening got 503 unavailable in ""; **download** 4 of 847: 504.26s: recording.mp4 holds the same media as the segments: got false, want true; **readable** 4 of 12: 530.73s: reading back http://127.0.0.1:14601/live/west-ffjje7ginzf7hupn/recording.mp4: 0 ; the machine was starved |
| `cells-blip` | 45ms | no check failed; the machine was starved |
| `cells-calm` | 45ms | no check failed; the machine was starved |
| `cells-chaos` | 220ms | **drains** 1 of 17: 201.58s: store-1 still runs 1m0s after it was told to go; **recorded** 2 of 14: room west-pyk4vdnweencvxfs: 1.7s of speaker 1, up to 146.77s, was heard and is not in the recording (); **slots** 1 of 234: room main-x3p76av33zd4hn24: speaker 1's slot for seat 1 (video: false) goes from {Sequence:59 Timestamp:1532552843 Sent:2m36.73s} to {Sequence:60 Timestamp:1532808385 Sent:3m7.566s} (keyframe: false); the machine was starved |
| `cells-single` | 106ms | no check failed; the machine was starved |
| `backlog-control-blink` | 63ms | no check failed; the machine was starved |
| `backlog-control-kill` | 55ms | no check failed; the machine was starved |
| `backlog-control-pause` | 62ms | no check failed; the machine was starved |
| `backlog-control-term` | 82ms | **speakers** 1 of 10658: room h2x3lbjzlufcl4mu: 44 of 3552 packets were lost or over 400 ms late; the machine was starved |
| `backlog-relay-drain` | 74ms | no check failed; the machine was starved |
| `backlog-stores-cut` | 83ms | no check failed; the machine was starved |
| `backlog-stores-drain` | 111ms | **kept** 1 of 9: room uwfpavvoztidensw: 700ms of speaker 2, up to 37.11s, is not in the recording (); **speakers** 3 of 10206: room 4muvnvl7ugcbrh3e: 128 of 3404 packets were lost or over 400 ms late; the machine was starved |
| `backlog-stores-pause` | 123ms | **speakers** 3 of 9542: room s435px23bk2pcctu: 57 of 3203 packets were lost or over 400 ms late; the machine was starved |
