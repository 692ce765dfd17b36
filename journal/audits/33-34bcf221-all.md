# Run 33, on 34bcf221

`go run ./audit --runs all --seed 61361 --jobs 12`, with `--previous` from 3298f5c and `--rolling-from` from bb0b5e49. It took 30 minutes on 24 cores. Each run had two to four of its own.
The nodes' folders were on tmpfs, so a sync cost nothing. `peak` was not run.

Of the 109 runs, 98 broke no check and 11 did. In 38 the audit's own timers lagged, so those say nothing of time limits. Of the 145 promises, 103 held, 10 broke and 32 were not checked.
No run lost or changed an announced part, broke the order of changes, or had anyone who was off the air in a feed or a track. The rounds passed, and were valid.

| breach | runs | cause |
|---|---|---|
| `preserved` | `shows-handin` | **Kiteline.** 3.1 s of speech are saved nowhere. [A known issue.](../bugs/a-relay-missed-a-return.md) |
| `preserved` | `regions-chaos` | **Kiteline.** A whole track lacks the 60 ms after an acknowledged `on_stage`, which a listener backstage heard. Going on air fails closed. The manual said "about one round trip", and now gives this figure too. Not fixed. |
| `runs`, `returns`, `harness` | `cells-chaos` | **Kiteline.** [A late copy of a drain stopped the node's next run.](../bugs/a-late-drain-stopped-the-next-run.md) Fixed since. |
| `drains` | `chaos` | **Kiteline.** A drain was asked for 0.3 s after a drained node's restart, and got a 2xx. The new run never drained. By the logs' times it had not registered yet, so the answer was for the run before. Not fixed, and it has no test. |
| `recorded` | `cells-chaos` | **Not traced.** 600 ms that a listener got within 116 ms are not in the feed. The track has them. The run was starved. |
| `kept`, `in_step` | `full`, `outage-random`, `own-s3` | **Probably the machine.** They lagged 91 to 191 ms. At each finding, packets took 0.3 to 2.2 s to reach any listener. `preserved` held. |
| `speakers`, `pictures` | `outage-random`, `outage-stores-kill`, `rolling-cells`, `scale-in` | Starved. |
| `own_token` | `shows-recover` | **The audit.** It wanted 403 from a room that a recovery had ended, and got 410. It now allows that there. |

## After the last fixes

These ran on c6a61eb4, which has the fix of late drains and later fixes to far relays. The other drills were not repeated on it.

| run (seed 71793) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 15ms | no check failed |
| `regions` | 10ms | no check failed |
| `regions-chaos` | 9ms | no check failed |
| `regions-shows` | 8ms | **overheard** 2 of 571: room w7s2jkjdhcjzifqf: speaker 1 got 6 packets of speaker 6, who was backstage from 50.84s: first [{2 1m0.003s 1m0.573906417s}] |
| `shows-recover` | 7ms | no check failed |
| `cells-chaos` | 49ms | no check failed; the machine was starved |
| `scale-in` | 43ms | **pictures** 2 of 7899: room 24dov6jxzr2mlpln: 25 of 1620 packets were lost or over 400 ms late; the machine was starved |

**`overheard` is Kiteline's.** A far relay was cut off for 0.57 s, and meanwhile a guest on stage was promoted. The guest then got the backstage sound that the cut had held up,
from as much as 0.32 s before the promotion was asked for. So a listener's right seems to be judged when a packet is forwarded, and not at its capture. [That was so, and is fixed](../bugs/late-backstage-sound-reached-a-new-moderator.md).

`scale-in` was starved in all three of its runs, so no run shows that a drain on SIGTERM keeps the time limits. None lost anything.

## Before the whole run

We first started it on 24 shared cores, and stopped it after four minutes. Every node ran 24 threads, and the four runs that had ended lagged 197 to 334 ms.
All four failed `kept`, and some `in_step`, `speakers`, `aligned`, `recorded` or `harness`. They were `backlog-stores-drain`, `outage-stores-cut`, `force-quorum` and `handin-cut`.
The audit now gives each run its own cores, and with the same seed those four passed.

Before that, 42 single runs had builds from 5016cb0a to 67922883, with about two cores each. Four did not finish, for our own mistakes in starting them: `own-etcd`, `own-s3`, `upgrade` and `rolling-cells`.
28 passed, and these failed:

| run | seed | own lag | what failed |
|---|---|---|---|
| `shows-cells` | 27752 | 186 ms | **Kiteline.** `track_absent`: a sender stalled for 1.2 s across an `on_stage`, and 0.42 s of its backstage sound was saved in its track. A mixer now drops what later packets date so. The seed then passed, but at a lag of 35 ms, which proves little. `in_step` failed too. |
| `regions` | 17165 | 36 ms | **Not traced.** `unmuted`: after a far relay's death and return, the host saw no picture of a far guest for 9 s. Another listener had it. Three later runs did not show it. Its other findings were in shows, which those checks cannot judge, and which moved to `regions-shows`. |
| `shows-handin` | 33003 | 76 ms | `preserved`, by 4.5 s: the known issue, before it was narrowed. |
| `rotate` | 24241 | 15 ms | `live`: five new viewers began up to 4.4 s behind, as three mixers restarted within 5 s on two cores. Rooms that did not move were late too. Not traced further. |
| `backup` | 41960 | 9 ms | `returns`, while other work stalled the shared disk. `restores` was the audit's mistake: it took its checksums before the feeds had closed. It now waits for that. |
| `members` | 21503 | 24 ms | `operates`, in the same stall. |
| `single`, `placement`, `hostile`, `rolling` | 11256, 27430, 10138, 14692 | 31 to 89 ms | Time limits, and in `rolling` also `kept`. Starved. |

## The whole run

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 1105644 cases |  |
| P2 | Nor changed | held | 9325445 cases |  |
| P3 | Numbers are contiguous | held | 339595 cases |  |
| P4 | Timestamps run on | held | 183214 cases |  |
| P5 | The replay and the download are whole | held | 207998 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `full`, `kept` in `outage-random`, `preserved` in `regions-chaos`, `preserved` in `shows-handin`, `recorded` in `cells-chaos` |  |
| P7 | Drains and upgrades lose nothing | not checked | missed on a starved machine: `pictures` in `rolling-cells` |  |
| P8 | One bad store loses nothing | held | 136530 cases |  |
| P9 | A store refills itself | held | 2787 cases |  |
| P10 | Acknowledged changes survive | held | 34305 cases |  |
| P11 | An old or empty disk catches up first | held | 22927 cases | another cell's disk |
| P12 | A deletion is for good | held | 7559 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 9654 cases |  |
| P14 | Nothing else is deleted | held | 2868 cases |  |
| P15 | An ended room's recording is served | held | 43665 cases |  |
| P16 | A full disk loses nothing | **broken** | `kept` in `full` |  |
| P17 | A loss of power loses nothing | held | 24532 cases |  |
| P18 | Seats are linearizable | held | 179584 cases |  |
| P19 | Followers are told the order | held | 164560 cases |  |
| P20 | A kicked or muted speaker is absent | held | 1662217 cases |  |
| P21 | Their earlier words are kept | **broken** | `kept` in `outage-random` |  |
| P22 | Relays stop forwarding them | held | 21884 cases |  |
| P23 | One key, one answer | held | 67437 cases |  |
| P24 | Refusals have a code, and change nothing | held | 157085 cases |  |
| P25 | A key opens one room | held | 25444 cases |  |
| P26 | An ended room stays ended | held | 19378 cases |  |
| P27 | A kick is for good | held | 169740 cases |  |
| P28 | Nine seats | held | 169615 cases |  |
| P29 | The lists tell the truth | held | 21472 cases |  |
| P30 | Changes are quick | held | 20486 cases | the 4 s of every request |
| P31 | Outages free no seat | held | 2260 cases | a lost uplink |
| P32 | Webhooks | held | 324980 cases |  |
| P33 | The queue of asks | held | 17 cases | the shares of addresses |
| P34 | Any cell answers for any room | held | 56568 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 6297 cases | ids, and cells that are added or removed |
| P36 | Within 4 s of live | held | 118788 cases |  |
| P37 | Holds of 3 s at most | held | 80479 cases |  |
| P38 | Never backward | held | 994085 cases |  |
| P39 | No stale playlist, no denial | held | 2011894 cases |  |
| P40 | The feed decodes, and is on time | held | 647551 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 497 cases |  |
| P42 | A lossy speaker delays nobody | held | 12037 cases |  |
| P43 | Feeds start and end | held | 5014 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | **broken** | `returns` in `cells-chaos`, `runs` in `cells-chaos` |  |
| P45 | Any edge serves any cell | held | 301778 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | held | 88991 cases | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked | missed on a starved machine: `speakers` in `outage-random`, `speakers` in `outage-stores-kill` |  |
| P48 | A relay's death is short | held | 355546 cases | the half second |
| P49 | No storm | held | 112 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 780 cases |  |
| P51 | Other addresses, transports and codecs | held | 55689 cases | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | held | 211163 cases | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 311 cases |  |
| P55 | A full cell survives a loss | held | 96859 cases | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | held | 20 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | held | 74 cases | keys and asks |
| P61 | Strangers get nothing | held | 351131 cases | more connections than a node has files |
| P62 | Hostile media harms nobody | held | 50940 cases | the codec's sandbox; what is valid and costly |
| P63 | Rotation | held | 288098 cases |  |
| P64 | A drained node exits | **broken** | `drains` in `chaos` |  |
| P65 | Members can be changed | held | 53199 cases | that no room is interrupted |
| P66 | force-quorum loses nothing | held | 10021 cases |  |
| P67 | Recovery | held | 29483 cases |  |
| P68 | A backup restores | held | 1665 cases |  |
| P69 | A mistake destroys nothing | held | 1073 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | held | 52 cases | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 26 cases | node list, capacity |
| P72 | kiteline up restarts nodes | held | 24860 cases |  |
| P73 | Resources are bounded | held | 30 cases | memory, the ledger and the queues |
| P74 | Timeouts do fire | held | 3 cases |  |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | held | 522095 cases |  |
| P77 | Devices and the layout | held | 16814 cases |  |
| P78 | Slots run on | held | 27388 cases |  |
| P79 | Offers and WHIP | held | 2086 cases |  |
| P80 | Rooms leave a degraded node | held | 9 cases | a degraded mixer |
| P81 | Speakers are told of trouble | held | 6 cases |  |
| P82 | S3 and an outside etcd | not checked | missed on a starved machine: `in_step` in `own-s3` | time limits |
| P83 | A deletion holds from its acknowledgement | held | 9600 cases |  |
| P84 | A mixer's fault costs the recording nothing | **broken** | `recorded` in `cells-chaos` |  |
| P85 | A late copy of a request changes nothing | held | 9817 cases | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 21884 cases | slow links |
| P87 | Nothing waits for what can be recomputed | held | 78 cases | a relay that never returns |
| P88 | A change is in force when it is acknowledged | not checked |  | all of it; P22 allows 1 s |
| P89 | A later client takes the seat over | held | 1062 cases | clients that name themselves |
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
| P100 | What the mix leaves out is in a track | **broken** | `preserved` in `regions-chaos`, `preserved` in `shows-handin` | simulcast; pictures outside whole tracks |
| P101 | Tracks are private, and last as the recording does | held | 7922 cases | the retention |
| P102 | A far speaker is in the feed | held | 23 cases | their first word |
| P103 | An unmute fails closed | held | 1593005 cases | slow encoders |
| P104 | An offer displaces nothing | not checked |  | all of it |
| P105 | What is not carried is reported | not checked |  | all of it |
| P106 | Legal video is shown as it describes itself | not checked |  | all of it |
| P107 | Stock players play the feed | not checked |  | all of it |
| P108 | The download is an indexed MP4 | not checked |  | all of it; P5 has its media |
| P109 | A cache keeps only what stays true | held | 1528438 cases | a real cache; the pages |
| P110 | A costly room loses only its own video | not checked |  | all of it |
| P111 | A layout holds, and names obey exits | held | 560074 cases | the names as they are drawn; avatars |
| P112 | Each message is in the feed once | held | 3641 cases | players |
| P113 | Bad layouts and images harm nothing | held | 8 cases | bad layouts and messages |
| P114 | A thumbnail obeys exits | held | 552404 cases | the thumbnail while the room is live |
| P115 | Clips, and the word that a recording is complete | held | 2957 cases | a clip's index |
| P116 | All renditions are one feed | held | 552404 cases | other ladders; their live playlists |
| P117 | A relay's last seconds outlast its process | held | 155 cases | a loss of power |
| P118 | An edge that asks an owner is as fresh as one | held | 2478331 cases | the load on the ledger; sites |
| P119 | HTTP/2 gives the same answers | not checked |  | all of it |
| P120 | A recovery keeps late media, and fences late PUTs | held | 87 cases | the late PUTs |
| P121 | A user is the same everywhere | held | 31232 cases | names and metadata; the users in a state or a list of tracks |
| P122 | A ban is a kick, and shuts the API | held | 140853 cases | asks; anonymous speakers |
| P123 | A role ends at its place in the order | **broken** | `own_token` in `shows-recover` | a moderator's mutes; an invitation that a former host made |
| P124 | A hand-over keeps the media, and moves the tracks | **broken** | `preserved` in `shows-handin` | a gap in what the speakers get |
| P125 | Backstage and muted video are never on air | held | 238943 cases | a track's last 200 ms before a return |
| P126 | Only the crew gets backstage | held | 2591 cases | that the crew does get it |
| P127 | A rehearsal has no feed until it goes live | held | 25544 cases | a full cell; a room that never goes live |
| P128 | A restream has only committed parts | not checked |  | all of it |
| P129 | A bad destination harms nothing, and keys stay secret | held | 48 cases | slow, dead and refusing destinations; signals and webhooks |
| P130 | A stream key takes one seat | held | 5 cases | mutes; a relay's death |
| P131 | An encoder is told what is wrong | not checked |  | all of it |
| P132 | The npm package's calls happen once | not checked |  | all of it |
| P133 | Our player rewinds and renews | not checked |  | all of it |
| P134 | A private room takes a token | held | 154640 cases | a real cache; a rotation |
| P135 | A room has its own retention | not checked |  | all of it |
| P136 | A room counts its viewers | not checked |  | all of it |
| P137 | The Go speaker and player outlive a node | not checked |  | all of it |
| P138 | A restream lasts as long as its feed | not checked |  | all of it |
| P139 | Users, bans and destinations have limits | not checked |  | all of it |
| P140 | Late media is judged alike in any order | held | 91 cases | a relay that never hands in |
| P141 | A node can go back until an upgrade is finished, and not after | held | 97404 cases | S3, and an etcd of one's own |
| P142 | A node that drains on SIGTERM takes nothing with it | not checked | missed on a starved machine: `pictures` in `scale-in`, `speakers` in `scale-in` | a drain that runs out of time; encoders |
| P143 | A disposable node is forgotten, and can return | held | 457259 cases | mixers and edges that die |
| P144 | Speakers reach a relay at its public addresses | not checked |  | all of it |
| P145 | The promises hold on far relays | **broken** | `preserved` in `regions-chaos` | the delay between regions; a cut of a whole region; probes; encoders |

| run (seed 61361) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 11ms | no check failed |
| `backlog-both-mixers` | 8ms | no check failed |
| `backlog-control-blink` | 6ms | no check failed |
| `backlog-control-kill` | 8ms | no check failed |
| `backlog-control-pause` | 6ms | no check failed |
| `backlog-control-term` | 10ms | no check failed |
| `backlog-relay-drain` | 6ms | no check failed |
| `backlog-stores-cut` | 5ms | no check failed |
| `backlog-stores-drain` | 5ms | no check failed |
| `backlog-stores-pause` | 5ms | no check failed |
| `backlog-stores-term` | 4ms | no check failed |
| `backup` | 9ms | no check failed |
| `bare` | 42ms | no check failed; the machine was starved |
| `budgets` | 5ms | no check failed |
| `cells` | 45ms | no check failed; the machine was starved |
| `cells-blip` | 4ms | no check failed |
| `cells-calm` | 7ms | no check failed |
| `cells-chaos` | 44ms | **harness** 2 of 276: 84.26s: os: process already finished; **recorded** 1 of 57: room west-qbnld2rwcwf2w5tc: 600ms of speaker 1, up to 135.29s, was heard and is not in the recording (); **returns** 1 of 2: 190.89s: mixer-2 is not ready after 30s; see its log; **runs** 1 of 129: 82.80s: mixer-2 has exited by itself: <nil>; the machine was starved |
| `cells-single` | 53ms | no check failed; the machine was starved |
| `cells-sleeper` | 44ms | no check failed; the machine was starved |
| `cells-up` | 28ms | no check failed; the machine was starved |
| `chaos` | 47ms | **drains** 1 of 28: 207.98s: control-2 still runs 1m0s after it was told to go; the machine was starved |
| `chaos-cameras` | 3ms | no check failed |
| `chaos-control` | 28ms | no check failed; the machine was starved |
| `chaos-media` | 13ms | no check failed |
| `chaos-timeouts` | 13ms | no check failed |
| `cold` | 55ms | no check failed; the machine was starved |
| `crowded` | 34ms | no check failed; the machine was starved |
| `devices` | 2ms | no check failed |
| `disks` | 46ms | no check failed; the machine was starved |
| `dressed-cameras` | 4ms | no check failed |
| `encoders` | 8ms | no check failed |
| `force-quorum` | 22ms | no check failed; the machine was starved |
| `freeze` | 38ms | no check failed; the machine was starved |
| `full` | 191ms | **in_step** 13 of 93: room 5csqnxb7lkyhrjdt: what speaker 9 said at 149.60s is 1.046131772s out of step with the feed; **kept** 34 of 84: room 5csqnxb7lkyhrjdt: 1.5s of speaker 1, up to 124.15s, is not in the recording (); the machine was starved |
| `full-chaos` | 42ms | no check failed; the machine was starved |
| `handin-cut` | 17ms | no check failed |
| `handin-kill` | 16ms | no check failed |
| `handin-pause` | 13ms | no check failed |
| `handin-recover` | 17ms | no check failed |
| `handin-term` | 14ms | no check failed |
| `hiccup` | 6ms | no check failed |
| `hostile` | 3ms | no check failed |
| `late` | 5ms | no check failed |
| `leaks` | 25ms | no check failed; the machine was starved |
| `limits` | 4ms | no check failed |
| `lossy` | 9ms | no check failed |
| `members` | 35ms | no check failed; the machine was starved |
| `members-replace` | 42ms | no check failed; the machine was starved |
| `outage-bounce` | 18ms | no check failed |
| `outage-control-all` | 16ms | no check failed |
| `outage-control-cut` | 16ms | no check failed |
| `outage-control-kill` | 15ms | no check failed |
| `outage-control-pause` | 20ms | no check failed; the machine was starved |
| `outage-late-mixers` | 9ms | no check failed |
| `outage-long` | 8ms | no check failed |
| `outage-longer` | 8ms | no check failed |
| `outage-mixer-alone` | 9ms | no check failed |
| `outage-mixer-unsaved` | 12ms | no check failed |
| `outage-mixers-blink` | 27ms | no check failed; the machine was starved |
| `outage-mixers-paused` | 27ms | no check failed; the machine was starved |
| `outage-random` | 91ms | **in_step** 3 of 82: room tqvixow3keo5gzas: what speaker 1 said at 95.10s is 531.810987ms out of step with the feed; **kept** 21 of 86: room cwtyemz7egctznnb: 900ms of speaker 1, up to 71.97s, is not in the recording (); **speakers** 12 of 66540: room cwtyemz7egctznnb: 888 of 10508 packets were lost or over 400 ms late; the machine was starved |
| `outage-relays-alone` | 5ms | no check failed |
| `outage-stores-cut` | 20ms | no check failed |
| `outage-stores-kill` | 31ms | **speakers** 1 of 19846: room kcyk72ydzvvczmnk: 20 of 1052 packets were lost or over 400 ms late; the machine was starved |
| `outage-stores-pause` | 26ms | no check failed; the machine was starved |
| `own-etcd` | 58ms | no check failed; the machine was starved |
| `own-s3` | 92ms | **in_step** 2 of 20: room otblneq4jkeivaxa: what speaker 1 said at 122.02s is 881.153828ms out of step with the feed; the machine was starved |
| `placement` | 36ms | no check failed; the machine was starved |
| `power` | 52ms | no check failed; the machine was starved |
| `recover` | 20ms | no check failed; the machine was starved |
| `recover-interrupted` | 13ms | no check failed |
| `recover-rewind` | 17ms | no check failed |
| `recover-unmixed` | 14ms | no check failed |
| `recover-unsaved` | 26ms | no check failed; the machine was starved |
| `regions` | 4ms | no check failed |
| `regions-chaos` | 6ms | **preserved** 1 of 238: room wo6fm2afr4fr7aul: the whole track of speaker 12 lacks 3 packets that another got, from [1m41.955s] to [1m41.995s] () |
| `regions-shows` | 5ms | no check failed |
| `restarts` | 19ms | no check failed |
| `restored` | 6ms | no check failed |
| `retention` | 3ms | no check failed |
| `rolling` | 25ms | no check failed; the machine was starved |
| `rolling-back` | 4ms | no check failed |
| `rolling-cameras` | 3ms | no check failed |
| `rolling-cells` | 61ms | **pictures** 4 of 23704: room main-s7cdwpwthtr27yen: 335 of 5438 packets were lost or over 400 ms late; the machine was starved |
| `rot` | 30ms | no check failed; the machine was starved |
| `rotate` | 11ms | no check failed |
| `rotate-drop` | 10ms | no check failed |
| `scale-forgotten` | 10ms | no check failed |
| `scale-in` | 39ms | **pictures** 2 of 7479: room 4ts5gz7oypbmymzg: 87 of 1298 packets were lost or over 400 ms late; **speakers** 2 of 22423: room 4ts5gz7oypbmymzg: 51 of 3891 packets were lost or over 400 ms late; the machine was starved |
| `scale-outage` | 7ms | no check failed |
| `shows` | 11ms | no check failed |
| `shows-cameras` | 3ms | no check failed |
| `shows-cells` | 44ms | no check failed; the machine was starved |
| `shows-handin` | 6ms | **preserved** 4 of 72: room opvjmpgwhzk5absm: 3.08s of speaker 2, up to 25.96s, was heard and is in neither the feed nor a track () |
| `shows-recover` | 5ms | **own_token** 45 of 94: 40.10s: in room 3rq4xjaobcgbeckw, host 4 gets 410 ended for the token of speaker 5 |
| `shows-rtmp` | 2ms | no check failed |
| `single` | 7ms | no check failed |
| `single-back` | 7ms | no check failed |
| `single-cameras` | 2ms | no check failed |
| `single-media` | 8ms | no check failed |
| `single-sweep` | 3ms | no check failed |
| `sleeper` | 7ms | no check failed |
| `stores` | 37ms | no check failed; the machine was starved |
| `strangers` | 13ms | no check failed |
| `tail` | 37ms | no check failed; the machine was starved |
| `timeouts` | 9ms | no check failed |
| `upgrade` | 44ms | no check failed; the machine was starved |
| `upgrade-cameras` | 3ms | no check failed |
