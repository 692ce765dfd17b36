# Run 29, on b765269

`go run ./audit --runs all --seed 9417 --jobs 10`, on 32 cores that other tests shared, at load averages of up to 1,210. Of the 87 runs, 61 broke no check, and 40 were starved.
No run that finished lost or changed an announced part, or broke `preserved`, `absent` or `linearizable`. After the first 22 had begun, the audit's reading of tracks was mended, and it gained `lifetimes`.

| breach | runs | cause |
|---|---|---|
| `runs`, `returns` | `single-cameras` | **Kiteline.** [A mixer crashed.](../bugs/an-order-that-was-no-longer-due-crashed-a-mixer.md) Fixed. |
| `three_copies` | `disks`, `cold` | **Kiteline.** [All stores wanted a void pack.](../bugs/a-forgotten-void-pack-was-wanted-for-good.md) Fixed. |
| `in_step` | `late` | **Kiteline.** The tracks of two guests with a round trip of 1.4 s were 670 ms late throughout. The relay's dates are right within seconds, but the file never catches up. A known issue at the time. Overlapping frames would mend the timestamps, and leave a tool that ignores them late for good. |
| `recorded` | `bare` | **Kiteline.** Up to 900 ms from just before all relays and mixers were wiped: a known issue at the time. |
| `track_absent`, `tracks_last` | five `backlog-*`, `cells`, `cells-up`, `chaos` | **The audit.** It took the Opus silence of a track with only video for speech. Without that silence, all eight records pass both checks. Mended. |
| `video_present` | `single-cameras` | **The audit.** The conversion to BT.709 moved 7 of 16 colors beyond its tolerance, and it found those in no frame. So `video_absent` was blind to them in this whole run. Mended. |
| `erased` | `handin-pause`, `handin-recover` | **Probably the audit.** The packet that it looked for has the same bytes as another room's, if their phases agree. The deleted room is not in the record, so this is not proven. It now looks for a packet of each speaker that no other room heard. |
| `harness` | `timeouts` | **The audit.** It gave `nft` a cut with an empty set of nodes. Not mended. |
| `drains` | `chaos`, `cells-chaos` | The draining store rightly stayed while another, which had been wiped or rolled back, lacked packs. Both runs were starved. |
| `in_step` | `cells`, `cells-chaos`, `chaos` | **The machine.** None of those packets reached a listener within 200 ms either. |
| all | `rounds` | **The machine,** as far as the logs show. Writes to the stores timed out before the first fault, later the ledger did, and a wiped store was not ready in 30 s. Nothing was read back, so `saved` and `preserved` count everything as missing. |
| `cell_drains`, `budgets` | `cells`, `budgets` | Starved. The other cell did not answer within its time. We did not trace why the host's budget was not spent. |
| `slots`, time limits | `cells-chaos` and six other starved runs | Not traced. |
| `change_delay`, `live`, `hold` | `rotate`, `single` | Not traced. Their own lag was 15 and 17 ms, so they count as valid, at a load average of about 360. |

Afterwards, each of these ran once, several at a time on four shared cores:

| run | build | own lag | result |
|---|---|---|---|
| `upgrade` from 3298f5c | b765269 | 13 ms | `saved`, `told` and `preserved` held. `linearizable`, `hooked` and `signed` failed, since they hold the old build to today's mutes and ids. So the order across an upgrade is not checked. `recorded` lost 500 ms before all nodes were killed. |
| `rounds` | 6a422af | 138 ms | `saved`, `preserved`, `absent` and `track_absent` held. Most time limits failed, and so did `recording` (no answer in time), `recorded` (600 ms) and `slots`. 18 packets of one track were up to 467 ms early, which we did not trace. `told` and `linearizable` failed in 15 rooms where the seat timeout freed guests who send nothing, which the model does not expect. We stopped a third try for lack of time. |
| `handin-pause` | 6a422af | 65 ms | No check failed. |
| `handin-recover` | c5323d7 | 297 ms | `erased` held. `aligned` and `in_step` failed, and one track's download timed out. |
| `cold`, `disks` | with the fix of void packs | over 250 ms | No store logged a pack with no copy. `in_step`, `slots` and `aligned` failed, and in `disks` a store was not refilled within a minute. |
| `rotate` | the same | 48 ms | No check failed. |
| `single-cameras` | 9bce15e | 3 ms | No check failed, with the mended colors. It ran alone. |

So no run of the rounds on this format is valid for time limits, and the whole audit has not been repeated after the fixes.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | **broken** | `saved` in `rounds`, `three_copies` in `cold`, `three_copies` in `disks` |  |
| P2 | Nor changed | **broken** | `saved` in `rounds` |  |
| P3 | Numbers are contiguous | held | 257680 cases |  |
| P4 | Timestamps run on | held | 139812 cases |  |
| P5 | The replay and the download are whole | held | 156993 cases |  |
| P6 | What was said on air is recorded | **broken** | `preserved` in `rounds`, `recorded` in `bare`, `recorded` in `rounds` |  |
| P7 | Drains and upgrades lose nothing | not checked | missed on a starved machine: `hold` in `restarts` |  |
| P8 | One bad store loses nothing | **broken** | `saved` in `rounds` |  |
| P9 | A store refills itself | **broken** | `three_copies` in `cold`, `three_copies` in `disks` |  |
| P10 | Acknowledged changes survive | **broken** | `linearizable` in `rounds` |  |
| P11 | An old or empty disk catches up first | **broken** | `linearizable` in `rounds` | another cell's disk |
| P12 | A deletion is for good | held | 5105 cases |  |
| P13 | A deleted recording leaves edges and disks | **broken** | `erased` in `handin-pause`, `erased` in `handin-recover` |  |
| P14 | Nothing else is deleted | held | 2077 cases |  |
| P15 | An ended room's recording is served | **broken** | `recording` in `rounds` |  |
| P16 | A full disk loses nothing | held | 939259 cases |  |
| P17 | A loss of power loses nothing | held | 25069 cases |  |
| P18 | Seats are linearizable | **broken** | `linearizable` in `rounds` |  |
| P19 | Followers are told the order | **broken** | `told` in `rounds` |  |
| P20 | A kicked or muted speaker is absent | **broken** | `track_absent` in `backlog-both-mixers`, `track_absent` in `backlog-control-pause`, `track_absent` in `backlog-control-term`, `track_absent` in `backlog-relay-drain`, `track_absent` in `backlog-stores-drain`, `track_absent` in `cells-up`, `track_absent` in `cells`, `track_absent` in `chaos` |  |
| P21 | Their earlier words are kept | held | 526 cases |  |
| P22 | Relays stop forwarding them | held | 8940 cases |  |
| P23 | One key, one answer | held | 59699 cases |  |
| P24 | Refusals have a code, and change nothing | held | 114673 cases |  |
| P25 | A key opens one room | held | 18824 cases |  |
| P26 | An ended room stays ended | held | 1745 cases |  |
| P27 | A kick is for good | **broken** | `linearizable` in `rounds` |  |
| P28 | Nine seats | **broken** | `linearizable` in `rounds` |  |
| P29 | The lists tell the truth | held | 14301 cases |  |
| P30 | Changes are quick | **broken** | `change_delay` in `rotate`, `change_delay` in `single` | the 4 s of every request |
| P31 | Outages free no seat | held | 2233 cases | a lost uplink |
| P32 | Webhooks | held | 227492 cases |  |
| P33 | The queue of asks | held | 17 cases | the shares of addresses |
| P34 | Any cell answers for any room | held | 48446 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 4096 cases | cells that are added or removed |
| P36 | Within 4 s of live | **broken** | `live` in `rotate`, `live` in `single` |  |
| P37 | Holds of 3 s at most | **broken** | `hold` in `rotate` |  |
| P38 | Never backward | **broken** | `hold` in `rotate` |  |
| P39 | No stale playlist, no denial | held | 1483866 cases |  |
| P40 | The feed decodes, and is on time | held | 493811 cases | the 80 ms |
| P41 | Speakers are in the feed | **broken** | `video_present` in `single-cameras` |  |
| P42 | A lossy speaker delays nobody | held | 12028 cases |  |
| P43 | Feeds start and end | held | 3295 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | **broken** | `returns` in `rounds`, `returns` in `single-cameras`, `runs` in `single-cameras` |  |
| P45 | Any edge serves any cell | held | 251042 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | held | 88991 cases | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked | missed on a starved machine: `speakers` in `backlog-stores-term` |  |
| P48 | A relay's death is short | not checked | missed on a starved machine: `pictures` in `rounds`, `pictures` in `single-sweep`, `speakers` in `rounds` | the half second |
| P49 | No storm | held | 61 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 343 cases |  |
| P51 | Other addresses, transports and codecs | held | 54084 cases | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | not checked | missed on a starved machine: `pictures` in `crowded` | admission by measured load |
| P53 | Refusals are clear and quick | **broken** | `capacity` in `rounds` |  |
| P54 | The limit is not overshot | **broken** | `capacity` in `rounds` |  |
| P55 | A full cell survives a loss | not checked | missed on a starved machine: `pictures` in `crowded` | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | held | 6 cases |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | **broken** | `budgets` in `budgets` | keys and asks |
| P61 | Strangers get nothing | held | 322264 cases | more connections than a node has files |
| P62 | Hostile media harms nobody | held | 49082 cases | the codec's sandbox; what is valid and costly |
| P63 | Rotation | **broken** | `change_delay` in `rotate`, `hold` in `rotate`, `live` in `rotate` |  |
| P64 | A drained node exits | **broken** | `drains` in `cells-chaos`, `drains` in `chaos` |  |
| P65 | Members can be changed | held | 61333 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | held | 10136 cases |  |
| P67 | Recovery | held | 22250 cases |  |
| P68 | A backup restores | held | 1548 cases |  |
| P69 | A mistake destroys nothing | held | 1006 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | **broken** | `cell_drains` in `cells` | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 8 cases | node list, capacity |
| P72 | kiteline up restarts nodes | held | 25878 cases |  |
| P73 | Resources are bounded | held | 30 cases | memory, the ledger and the queues |
| P74 | Timeouts do fire | held | 3 cases |  |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | held | 8806 cases |  |
| P78 | Slots run on | **broken** | `slots` in `cells-chaos` |  |
| P79 | Offers and WHIP | held | 1923 cases |  |
| P80 | Rooms leave a degraded node | held | 9 cases | a degraded mixer |
| P81 | Speakers are told of trouble | held | 6 cases |  |
| P82 | S3 and an outside etcd | held | 510116 cases | time limits |
| P83 | A deletion holds from its acknowledgement | held | 5634 cases |  |
| P84 | A mixer's fault costs the recording nothing | **broken** | `recorded` in `bare`, `recorded` in `rounds` |  |
| P85 | A late copy of a request changes nothing | held | 8798 cases | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 8940 cases | slow links |
| P87 | Nothing waits for what can be recomputed | **broken** | `returns` in `rounds` | a relay that never returns |
| P88 | A change is in force when it is acknowledged | not checked |  | all of it; P22 allows 1 s |
| P89 | A later client takes the seat over | held | 984 cases | clients that name themselves |
| P90 | Streams end with their tokens, which are renewed | not checked |  | all of it |
| P91 | Odd bodies are refused | not checked |  | all of it |
| P92 | A bucket that lost packs is noticed | not checked |  | all of it |
| P93 | A removed cell hands over its keys and events | not checked |  | all of it |
| P94 | A recovery tells the webhook | not checked |  | all of it |
| P95 | The ledger is back soon after its majority | not checked |  | all of it |
| P96 | Nodes are followed to new addresses | not checked |  | all of it |
| P97 | Only the stores witness a change | held | 9 cases | that it takes effect meanwhile |
| P98 | A later recovery only appends | not checked |  | all of it |
| P99 | No cost grows with the recordings | not checked |  | all of it |
| P100 | What the mix leaves out is in a track | **broken** | `in_step` in `late`, `preserved` in `rounds`, `track_absent` in `backlog-both-mixers`, `track_absent` in `backlog-control-pause`, `track_absent` in `backlog-control-term`, `track_absent` in `backlog-relay-drain`, `track_absent` in `backlog-stores-drain`, `track_absent` in `cells-up`, `track_absent` in `cells`, `track_absent` in `chaos` | simulcast; pictures outside whole tracks |
| P101 | Tracks are private, and last as the recording does | **broken** | `erased` in `handin-pause`, `erased` in `handin-recover`, `tracks_last` in `backlog-both-mixers`, `tracks_last` in `backlog-control-pause`, `tracks_last` in `backlog-control-term`, `tracks_last` in `backlog-relay-drain`, `tracks_last` in `backlog-stores-drain`, `tracks_last` in `cells-up`, `tracks_last` in `cells`, `tracks_last` in `chaos` | the retention |
| P102 | A far speaker is in the feed | held | 23 cases | their first word |
| P103 | An unmute fails closed | **broken** | `track_absent` in `backlog-both-mixers`, `track_absent` in `backlog-control-pause`, `track_absent` in `backlog-control-term`, `track_absent` in `backlog-relay-drain`, `track_absent` in `backlog-stores-drain`, `track_absent` in `cells-up`, `track_absent` in `cells`, `track_absent` in `chaos` | slow encoders |
| P104 | An offer displaces nothing | not checked |  | all of it |
| P105 | What is not carried is reported | not checked |  | all of it |
| P106 | Legal video is shown as it describes itself | not checked |  | all of it |
| P107 | Stock players play the feed | not checked |  | all of it |
| P108 | The download is an indexed MP4 | not checked |  | all of it; P5 has its media |
| P109 | A cache keeps only what stays true | held | 1112873 cases | a real cache; the pages |
| P110 | A costly room loses only its own video | not checked |  | all of it |

| run (seed 9417) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 49ms | **did not finish**: the cell has not come back; **absent** had nothing to look at; **aligned** had nothing to look at; **capacity** 60 of 60: an unclear or slow refusal: {Status:503 Took:1.148111721s Explained:true}; **change_delay** 122 of 337: room wtnyqmxgbd2clxho: a unmute at 151.04s took 5.237451164s; **hold** 459 of 4439: room wtnyqmxgbd2clxho: a viewer's feed stopped for good; **in_step** had nothing to look at; **linearizable** 28 of 2531: room petct3fncxi53mxb: no node ever answered {Op:join By:7 Speaker:7 Call:3m47.25328185s Return:0s Answers:[]}; **live** 4681 of 4684: room wtnyqmxgbd2clxho: a viewer is 16.828815641s behind at 155.80s; **numbers** had nothing to look at; **pictures** 6 of 13059: room wtnyqmxgbd2clxho: 38 of 1956 packets were lost or over 400 ms late; **present** had nothing to look at; **preserved** 74 of 84: room wtnyqmxgbd2clxho: 1m8.14s of speaker 1, up to 226.06s, was heard and is in neither the feed nor a track (); **recorded** 15 of 15: room wtnyqmxgbd2clxho: 7.6s of speaker 1, up to 177.92s, was heard and is not in the recording (); **recording** 140 of 7735: room lkqehb62rfsuh4lu: no edge served it at 161.25s: [503 503 503] [{503 0} {503 0} {503 0}]; **returns** 1 of 4: 223.56s: store-0 is not ready after 30s; see its log; **saved** 30 of 30: room wtnyqmxgbd2clxho: 115.1.m4s was announced, and the recording has lost its last 232 parts (); **speakers** 5 of 39175: room wtnyqmxgbd2clxho: 107 of 5870 packets were lost or over 400 ms late; **told** 14 of 2800: room bu3fdskx2hrgb65z: after version 54 came {Version:55 Speaker:13 By:13 Seat:7 Op:join Mutes:{Self:true Host:false Operator:false} Operator:false}, which was acknowledged as {Version:0 Speaker:0 By:; **track_absent** had nothing to look at; **track_access** had nothing to look at; **tracks_last** had nothing to look at; the machine was starved |
| `backlog-both-mixers` | 12ms | **track_absent** 3 of 9: room 65ufoic2u7igdfxq: the track of speaker 1 has 1469 frames that are another's or from off air, first [{Tone:2 Sent:0s Got:0s}] (); **tracks_last** 3 of 18: room 65ufoic2u7igdfxq: the track of speaker 1 repeats 1467 frames |
| `backlog-control-blink` | 11ms | no check failed |
| `backlog-control-kill` | 8ms | no check failed |
| `backlog-control-pause` | 10ms | **track_absent** 2 of 9: room x5lee27ui5ss3kkz: the track of speaker 2 has 1565 frames that are another's or from off air, first [{Tone:85 Sent:21ms Got:0s}] (); **tracks_last** 2 of 18: room x5lee27ui5ss3kkz: the track of speaker 2 repeats 1563 frames |
| `backlog-control-term` | 9ms | **track_absent** 5 of 9: room bncnp2mhrafofq36: the track of speaker 1 has 1589 frames that are another's or from off air, first [{Tone:85 Sent:21ms Got:0s}] (); **tracks_last** 5 of 18: room bncnp2mhrafofq36: the track of speaker 1 repeats 1587 frames |
| `backlog-relay-drain` | 10ms | **track_absent** 5 of 9: room p35ueton7arq23ig: the track of speaker 1 has 1720 frames that are another's or from off air, first [{Tone:85 Sent:21ms Got:0s}] (); **tracks_last** 5 of 18: room p35ueton7arq23ig: the track of speaker 1 repeats 1718 frames |
| `backlog-stores-cut` | 10ms | no check failed |
| `backlog-stores-drain` | 10ms | **track_absent** 1 of 9: room gjyhabqygibquwrp: the track of speaker 2 has 1789 frames that are another's or from off air, first [{Tone:85 Sent:21ms Got:0s}] (); **tracks_last** 1 of 18: room gjyhabqygibquwrp: the track of speaker 2 repeats 1787 frames |
| `backlog-stores-pause` | 9ms | no check failed |
| `backlog-stores-term` | 79ms | **speakers** 1 of 9560: room 75hp3nki3sl2za3b: 43 of 3187 packets were lost or over 400 ms late; the machine was starved |
| `backup` | 79ms | no check failed; the machine was starved |
| `bare` | 108ms | **recorded** 7 of 14: room 5q7mkx4u34wsxsla: 700ms of speaker 1, up to 35.24s, was heard and is not in the recording (); the machine was starved |
| `budgets` | 61ms | **budgets** 1 of 54: 110.39s: a change beyond the host's budget: got 200, want 429; **hold** 81 of 724: room jymgl2inwwr3cb3a: a viewer stalled for 699.285544ms before part 36.1.m4s at 43.02s (skipping: false); **live** 218 of 986: room jymgl2inwwr3cb3a: a viewer is 7.710144866s behind at 49.22s; the machine was starved |
| `cells` | 57ms | **cell_drains** 30 of 52: 22.92s: with main drained, an opening got 503 unavailable in "": whether that idempotency key has opened a room cannot be told without cell main (cell main has not answered in time); ask again with th; **in_step** 1 of 41: room west-2zs7obqwkfj4nz67: what speaker 10 said at 199.29s is 522.536969ms out of step with the feed; **track_absent** 1 of 591: room west-2zs7obqwkfj4nz67: the track of speaker 16 has 2367 frames that are another's or from off air, first [{Tone:85 Sent:21ms Got:0s}] (); **tracks_last** 1 of 82: room west-2zs7obqwkfj4nz67: the track of speaker 16 repeats 2365 frames; the machine was starved |
| `cells-blip` | 38ms | no check failed; the machine was starved |
| `cells-calm` | 41ms | no check failed; the machine was starved |
| `cells-chaos` | 66ms | **drains** 1 of 12: 152.76s: store-0 still runs 1m0s after it was told to go; **in_step** 3 of 26: room main-bskvb6wwg2muu2us: what speaker 1 said at 133.28s is 709.023934ms out of step with the feed; **slots** 1 of 398: room main-bskvb6wwg2muu2us: speaker 1's slot for seat 1 (video: false) goes from {Sequence:1962 Timestamp:2817859762 Sent:1m33.969s} to {Sequence:1963 Timestamp:2818184713 Sent:2m13.325s} (keyframe: f; the machine was starved |
| `cells-single` | 77ms | no check failed; the machine was starved |
| `cells-sleeper` | 55ms | no check failed; the machine was starved |
| `cells-up` | 60ms | **track_absent** 1 of 673: room b-ac6q667a4nte7ywa: the track of speaker 16 has 2228 frames that are another's or from off air, first [{Tone:85 Sent:21ms Got:0s}] (); **tracks_last** 1 of 86: room b-ac6q667a4nte7ywa: the track of speaker 16 repeats 2226 frames; the machine was starved |
| `chaos` | 43ms | **drains** 1 of 18: 127.96s: store-2 still runs 1m0s after it was told to go; **in_step** 3 of 43: room jqvx37di232oqoxl: what speaker 1 said at 15.44s is 730.012078ms out of step with the feed; **track_absent** 1 of 653: room xizc6rgrgummxa5u: the track of speaker 16 has 1720 frames that are another's or from off air, first [{Tone:85 Sent:21ms Got:0s}] (); **tracks_last** 1 of 86: room xizc6rgrgummxa5u: the track of speaker 16 repeats 1718 frames; the machine was starved |
| `chaos-cameras` | 20ms | no check failed; the machine was starved |
| `chaos-control` | 20ms | no check failed; the machine was starved |
| `chaos-media` | 21ms | no check failed; the machine was starved |
| `chaos-timeouts` | 20ms | no check failed |
| `cold` | 20ms | **three_copies** 5 of 47: 141.48s: a store still wants packs; the machine was starved |
| `crowded` | 31ms | **pictures** 2 of 22754: room enz5g56qvne3nzle: 117 of 2844 packets were lost or over 400 ms late; the machine was starved |
| `devices` | 17ms | no check failed |
| `disks` | 12ms | **three_copies** 4 of 130: 155.00s: store-1 still wants packs |
| `encoders` | 13ms | no check failed |
| `force-quorum` | 22ms | no check failed; the machine was starved |
| `freeze` | 15ms | no check failed |
| `full` | 31ms | no check failed; the machine was starved |
| `full-chaos` | 17ms | no check failed |
| `handin-cut` | 30ms | no check failed; the machine was starved |
| `handin-kill` | 21ms | no check failed; the machine was starved |
| `handin-pause` | 17ms | **erased** 1 of 1: 99.74s: what only the relay had of deleted room a6tw5k2j62w5zmo4 is in [store-0/packs/3afd0b8dc7f7186a-0/1 store-1/pac |
| `handin-recover` | 19ms | **erased** 1 of 1: 244.75s: what only the relay had of deleted room vskvemxuhzxoebnf is in [store-0/packs/1356ed55a442a2b2-0/0 store-1/pa |
| `handin-term` | 20ms | no check failed |
| `hiccup` | 9ms | no check failed |
| `hostile` | 8ms | no check failed |
| `late` | 8ms | **in_step** 2 of 9: room uybxpzbxzync2iym: what speaker 3 said at 9.71s is 670.841029ms out of step with the feed |
| `leaks` | 8ms | no check failed |
| `limits` | 5ms | no check failed |
| `lossy` | 8ms | no check failed |
| `members` | 9ms | no check failed |
| `members-replace` | 11ms | no check failed |
| `outage-bounce` | 7ms | no check failed |
| `outage-control-all` | 9ms | no check failed |
| `outage-control-cut` | 13ms | no check failed |
| `outage-control-kill` | 16ms | no check failed |
| `outage-control-pause` | 18ms | no check failed |
| `outage-late-mixers` | 14ms | no check failed |
| `outage-long` | 13ms | no check failed |
| `outage-longer` | 15ms | no check failed |
| `outage-mixer-alone` | 17ms | no check failed |
| `outage-mixer-unsaved` | 15ms | no check failed |
| `outage-mixers-blink` | 21ms | no check failed; the machine was starved |
| `outage-mixers-paused` | 17ms | no check failed |
| `outage-random` | 49ms | no check failed; the machine was starved |
| `outage-relays-alone` | 9ms | no check failed |
| `outage-stores-cut` | 15ms | no check failed |
| `outage-stores-kill` | 12ms | no check failed |
| `outage-stores-pause` | 18ms | no check failed |
| `own-etcd` | 21ms | no check failed; the machine was starved |
| `own-s3` | 21ms | no check failed; the machine was starved |
| `placement` | 24ms | no check failed; the machine was starved |
| `power` | 22ms | no check failed; the machine was starved |
| `recover` | 41ms | no check failed; the machine was starved |
| `recover-interrupted` | 51ms | no check failed; the machine was starved |
| `recover-rewind` | 39ms | no check failed; the machine was starved |
| `restarts` | 24ms | **change_delay** 1 of 638: changes took 1.598854749s at p99; **hold** 34 of 2888: room tqwpbdf7fpojlxl5: a viewer stalled for 961.427319ms before part 59.0.m4s at 65.75s (skipping: false); **live** 27 of 4056: room tqwpbdf7fpojlxl5: a new viewer starts 5.008422692s behind at 65.43s; the machine was starved |
| `restored` | 23ms | no check failed; the machine was starved |
| `retention` | 18ms | no check failed |
| `rot` | 21ms | no check failed; the machine was starved |
| `rotate` | 15ms | **change_delay** 1 of 434: changes took 2.403841979s at p99; **hold** 37 of 2543: room ohznwwk2tetk4ney: a viewer stalled for 206.207592ms before part 16.1.m4s at 25.49s (skipping: false); **live** 71 of 3525: room ohznwwk2tetk4ney: a new viewer starts 4.667418797s behind at 25.30s |
| `rotate-drop` | 16ms | no check failed |
| `single` | 17ms | **change_delay** 1 of 2080: changes took 1.897638456s at p99; **live** 861 of 9603: room xnm63zylm6x6yxne: a viewer is 5.236937891s behind at 18.01s |
| `single-back` | 21ms | **hold** 2 of 6470: room ntvkyowvoxmx7roa: a viewer stalled for 37.24037ms before part 27.0.m4s at 34.90s (skipping: false); **live** 12 of 9246: room ekjznk3nt6ox3h54: a new viewer starts 4.211549268s behind at 35.16s; the machine was starved |
| `single-cameras` | 16ms | **returns** 2 of 11: 135.35s: mixer-2 is not ready after 30s; see its log; **runs** 1 of 49: 96.77s: mixer-2 has exited by itself: exit status 2; **video_present** 5 of 11: room xtl7v5m2eaytj34r: speaker 5 is in 0 of 425 frames |
| `single-media` | 22ms | no check failed; the machine was starved |
| `single-sweep` | 21ms | **pictures** 1 of 19554: room j7uazesa5zr6ffem: 110 of 4840 packets were lost or over 400 ms late; the machine was starved |
| `sleeper` | 19ms | no check failed |
| `stores` | 25ms | no check failed; the machine was starved |
| `strangers` | 31ms | no check failed; the machine was starved |
| `timeouts` | 36ms | **harness** 2 of 29: 120.52s: nft: exit status 1: /dev/stdin:3:126-126: Error: syntax error, unexpected '}' add rule ip sever2 in meta l4proto { tcp, udp } ct direction original ct mark { 12500,12400,12300 } ct original p; the machine was starved |
