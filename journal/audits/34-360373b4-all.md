# Run 34, on 360373b4

**The verdict.** In 113 runs no announced part was lost or changed, no number was skipped or repeated, and the changes of seats kept one order. Nobody who was off the air was in a feed or a track.
All the speech that another speaker heard is in a feed, a track or the quarantine, but for the last moments of a killed or wiped relay, which the audit excuses.
Of the 181 promises in [the list](../../audit/PROMISES.md), 110 held, 10 broke and 61 were not checked. **The command does not exit 0:** 11 runs failed, one of them by a defect of Kiteline's.

The runs are those of `go run ./audit --runs all`, with `--seed 34001 --duration 45s --jobs 9`, `--previous` from 3298f5c and `--rolling-from` from e6d77022. They took 29 minutes on 18 cores and one shared disk.
Random faults so went on for a third of their usual time, and the rounds had one round. Each run had two to four cores. In 53 the audit's own timers lagged, so those say nothing of time limits. `peak` was not run.
Whoever ran this wrote none of the servers, except the route `relay-checks`, which no run calls. That route and its client have had no independent check.

## The brief's promises

| promise | result | rows |
|---|---|---|
| An announced segment is never lost or changed, and numbers are contiguous | held, also through takeovers with losses of power, and with all the disks of a zone lost | P1 to P4, P17, P172, P174 |
| Seats change in one order, and a kicked or muted speaker is absent | held in these runs, also for kicks at any moment of a takeover. Other tests show [two open leaks of muted speech](../../docs/known-issues.md#saved-speech-and-answers), which no run here met | P18, P20, P173 |
| Speakers hear each other in 400 ms under 5% loss, and a late one delays nobody | held, on links with no delay or jitter | P42, P46 |
| The feed holds for 3 s at most, and never goes backward | held | P37, P38 |
| The feed stays within 4 s of live | **held only as the manual weakens it,** to 7 s for 20 s after a hold, and for a new viewer in a failover. A viewer was over 4 s behind in 5 of the 25 runs that judge this, and at worst 5.1 s, starved runs included | P36 |
| At capacity, new rooms are refused, and existing rooms are not degraded | held, under a fixed cap. Admission by measured load was not checked | P52 to P54 |
| A node on an old or empty disk catches up first | held | P11 |
| Data that cannot be replaced is never lost | **broken as far as tracks go:** 3 s of on-air speech were saved only in the quarantine | P6, P100 |
| 20,000 rooms, and 50,000 viewers | not checked | P57 |

## The failures

| run | check | cause |
|---|---|---|
| `shows-handin` | `preserved` | **Kiteline, and open.** A relay that is cut off misses an `on_stage`, and [the next 3.06 s](../bugs/a-relay-missed-a-return.md) are in no track. The quarantine has every packet of them. It breaks P6, P100 and P124. |
| `shows-cameras` | `renditions` | **A documented wait.** The host was in 5 of 11 keyframes, where the check wants half. Each of the other six lies within 1.1 s of going on air, and video waits for `encoding_ms`, which is 1 s. It breaks P114 and P116. No thumbnail showed anyone who was off the air. |
| `stores` | `operates` | **A safe refusal.** `node remove` was refused for the audit's 30 s. Another store had restarted at 50.8 s, and began to copy the dead store's packs at 83.1 s, as the audit gave up. The refusal says that copying starts 30 s after the death, and by these times a restart begins that wait again. It breaks P65. |
| `own-etcd` | `runs` | **The audit.** It removed the certificates of its etcd while the last store was still starting. Not mended. It breaks P44 and P82. |
| `outage-random`, `own-etcd`, `own-s3` | `kept`, `in_step` | **Starved.** In the second of each finding that was printed, the audit itself sent speech 0.5 to 1.6 s late. `recorded` and `preserved` held. It breaks P6 and P21. |
| `full` | `kept`, `in_step` | **Starved,** with a lag of 218 ms and holes of up to 3 s. `recorded` and `preserved` held. The holes were not traced one by one, and [run 33](33-34bcf221-all.md) failed in the same way. So no run shows that a full disk costs a feed no speech. It breaks P6 and P16. |
| `outage-random`, `outage-stores-pause`, `rolling-cells`, `placement` | `speakers`, `pictures` | Starved, and not traced further. |
| `rounds` | `calm` | It had nothing to look at in one round. No check broke. |

## Further runs

These four had the same build, seed and duration, and four or five cores each. They were made because the first were starved, and do not replace those.

| run | own lag at p99 | outcome |
|---|---|---|
| `takeover` | 3 ms | Passed. The slowest change took 1.3 s, no player stalled, and a viewer was at most 4.6 s behind. |
| `zones` | 4 ms | Passed. The longest stall was 0.2 s, and a viewer was at most 5.5 s behind. |
| `outage-random` | 8 ms | Passed. |
| `stores` | 5 ms | Passed. |

**A longer `zones` fails, so P172 holds only for this seed.** With seed 903 and 75 s, on 15625709, it broke `kept`, `recorded` and `preserved` in both of two runs on quiet cores.
[Speakers stayed for up to 4.5 s in a zone that was cut off](../bugs/speakers-stayed-in-a-cut-off-zone.md), and the feed lacks that time. The second run read the quarantine, and found all that the tracks lack. That is open.

Other rehearsals on earlier builds: `takeover`, `takeover-power`, `chaos`, `regions-chaos`, `recover`, `cold`, `upgrade`, `rolling-back` and `own-s3` passed. `shows-handin` failed twice, as above. `recover-unsaved` was starved and failed `in_step`, and `handin-recover` was stopped before its verdict.

`make mutants` exited 0 on 15625709, and caught all 25 mutants. Its first whole run, on fdc688c1, failed. It [missed `no-epoch-fence`](../mutants.md), and `backstage.yaml` missed time limits with no bug, at a load average of 200.

## The whole run

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 731890 cases |  |
| P2 | Nor changed | held | 4523489 cases |  |
| P3 | Numbers are contiguous | held | 228440 cases |  |
| P4 | Timestamps run on | held | 121225 cases |  |
| P5 | The replay and the download are whole | held | 143440 cases |  |
| P6 | What was said on air is recorded | **broken** | `kept` in `full`, `kept` in `outage-random`, `preserved` in `shows-handin` |  |
| P7 | Drains and upgrades lose nothing | not checked | missed on a starved machine: `pictures` in `rolling-cells` |  |
| P8 | One bad store loses nothing | held | 56354 cases |  |
| P9 | A store refills itself | held | 2896 cases |  |
| P10 | Acknowledged changes survive | held | 14241 cases |  |
| P11 | An old or empty disk catches up first | held | 9667 cases | another cell's disk |
| P12 | A deletion is for good | held | 3933 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 4904 cases |  |
| P14 | Nothing else is deleted | held | 2081 cases |  |
| P15 | An ended room's recording is served | held | 13849 cases |  |
| P16 | A full disk loses nothing | **broken** | `kept` in `full` |  |
| P17 | A loss of power loses nothing | held | 30559 cases |  |
| P18 | Seats are linearizable | held | 101698 cases |  |
| P19 | Followers are told the order | held | 98513 cases |  |
| P20 | A kicked or muted speaker is absent | held | 677042 cases |  |
| P21 | Their earlier words are kept | **broken** | `kept` in `outage-random` |  |
| P22 | Relays stop forwarding them | held | 13827 cases |  |
| P23 | One key, one answer | held | 37943 cases |  |
| P24 | Refusals have a code, and change nothing | held | 82290 cases |  |
| P25 | A key opens one room | held | 13845 cases |  |
| P26 | An ended room stays ended | held | 6548 cases |  |
| P27 | A kick is for good | held | 96416 cases |  |
| P28 | Nine seats | held | 96291 cases |  |
| P29 | The lists tell the truth | held | 11318 cases |  |
| P30 | Changes are quick | held | 13500 cases | the 4 s of every request |
| P31 | Outages free no seat | held | 1053 cases | a lost uplink |
| P32 | Webhooks | held | 204029 cases |  |
| P33 | The queue of asks | held | 17 cases | the shares of addresses |
| P34 | Any cell answers for any room | held | 31037 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 2650 cases | ids, and cells that are added or removed |
| P36 | Within 4 s of live | held | 81910 cases |  |
| P37 | Holds of 3 s at most | held | 56204 cases |  |
| P38 | Never backward | held | 665264 cases |  |
| P39 | No stale playlist, no denial | held | 1345676 cases |  |
| P40 | The feed decodes, and is on time | held | 473222 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 503 cases |  |
| P42 | A lossy speaker delays nobody | held | 3959 cases |  |
| P43 | Feeds start and end | held | 3048 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | **broken** | `runs` in `own-etcd` |  |
| P45 | Any edge serves any cell | held | 171133 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | held | 28990 cases | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | not checked | missed on a starved machine: `speakers` in `outage-random`, `speakers` in `outage-stores-pause` |  |
| P48 | A relay's death is short | held | 175617 cases | the half second |
| P49 | No storm | held | 64 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 580 cases |  |
| P51 | Other addresses, transports and codecs | held | 17525 cases | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | held | 213156 cases | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 171 cases |  |
| P55 | A full cell survives a loss | held | 98342 cases | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | held | 20 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | held | 28 cases | keys and asks |
| P61 | Strangers get nothing | held | 104375 cases | more connections than a node has files |
| P62 | Hostile media harms nobody | held | 15170 cases | the codec's sandbox; what is valid and costly |
| P63 | Rotation | held | 206462 cases |  |
| P64 | A drained node exits | held | 12981 cases |  |
| P65 | Members can be changed | **broken** | `operates` in `stores` | that no room is interrupted |
| P66 | force-quorum loses nothing | held | 10751 cases |  |
| P67 | Recovery | held | 30033 cases |  |
| P68 | A backup restores | held | 1681 cases |  |
| P69 | A mistake destroys nothing | held | 1087 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | held | 52 cases | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 6 cases | node list, capacity |
| P72 | kiteline up restarts nodes | held | 12140 cases |  |
| P73 | Resources are bounded | held | 30 cases | memory, the ledger and the queues |
| P74 | Timeouts do fire | held | 3 cases |  |
| P75 | The retention deletes | held | 12 cases |  |
| P76 | An older build's data is served unchanged | held | 147486 cases |  |
| P77 | Devices and the layout | held | 9707 cases |  |
| P78 | Slots run on | held | 21392 cases |  |
| P79 | Offers and WHIP | held | 624 cases |  |
| P80 | Rooms leave a degraded node | held | 9 cases | a degraded mixer |
| P81 | Speakers are told of trouble | held | 6 cases |  |
| P82 | S3 and an outside etcd | **broken** | `runs` in `own-etcd` | time limits |
| P83 | A deletion holds from its acknowledgement | held | 4864 cases |  |
| P84 | A mixer's fault costs the recording nothing | held | 2092 cases |  |
| P85 | A late copy of a request changes nothing | held | 10549 cases | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 13827 cases | slow links |
| P87 | Nothing waits for what can be recomputed | held | 66 cases | a relay that never returns |
| P88 | A change is in force when it is acknowledged | not checked |  | all of it; P22 allows 1 s |
| P89 | A later client takes the seat over | held | 318 cases | clients that name themselves |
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
| P100 | What the mix leaves out is in a track | **broken** | `preserved` in `shows-handin` | simulcast; pictures outside whole tracks |
| P101 | Tracks are private, and last as the recording does | held | 7552 cases | the retention |
| P102 | A far speaker is in the feed | held | 23 cases | their first word |
| P103 | An unmute fails closed | held | 659157 cases | slow encoders |
| P104 | An offer displaces nothing | not checked |  | all of it |
| P105 | What is not carried is reported | not checked |  | all of it |
| P106 | Legal video is shown as it describes itself | not checked |  | all of it |
| P107 | Stock players play the feed | not checked |  | all of it |
| P108 | The download is an indexed MP4 | not checked |  | all of it; P5 has its media |
| P109 | A cache keeps only what stays true | held | 1131398 cases | a real cache; the pages |
| P110 | A costly room loses only its own video | not checked |  | all of it |
| P111 | A layout holds, and names obey exits | held | 215337 cases | the names as they are drawn; avatars |
| P112 | Each message is in the feed once | held | 1450 cases | players |
| P113 | Bad layouts and images harm nothing | held | 8 cases | bad layouts and messages |
| P114 | A thumbnail obeys exits | **broken** | `renditions` in `shows-cameras` | the thumbnail while the room is live |
| P115 | Clips, and the word that a recording is complete | held | 3143 cases | a clip's index |
| P116 | All renditions are one feed | **broken** | `renditions` in `shows-cameras` | other ladders; their live playlists |
| P117 | A relay's last seconds outlast its process | held | 185 cases |  |
| P118 | An edge that asks an owner is as fresh as one | held | 1655090 cases | the load on the ledger; sites |
| P119 | HTTP/2 gives the same answers | not checked |  | all of it |
| P120 | A recovery keeps late media, and fences late PUTs | held | 87 cases | the late PUTs |
| P121 | A user is the same everywhere | held | 13129 cases | names and metadata; the users in a state or a list of tracks |
| P122 | A ban is a kick, and shuts the API | held | 37390 cases | asks; anonymous speakers |
| P123 | A role ends at its place in the order | held | 4521 cases | a moderator's mutes; an invitation that a former host made |
| P124 | A hand-over keeps the media, and moves the tracks | **broken** | `preserved` in `shows-handin` | a gap in what the speakers get |
| P125 | Backstage and muted video are never on air | held | 79438 cases | a track's last 200 ms before a return |
| P126 | Only the crew gets backstage | held | 685 cases | that the crew does get it |
| P127 | A rehearsal has no feed until it goes live | held | 11203 cases | a full cell; a room that never goes live |
| P128 | A restream has only committed parts | not checked |  | all of it |
| P129 | A bad destination harms nothing, and keys stay secret | held | 48 cases | slow, dead and refusing destinations; signals and webhooks |
| P130 | A stream key takes one seat | held | 6 cases | mutes; a relay's death |
| P131 | An encoder is told what is wrong | not checked |  | all of it |
| P132 | The npm package's calls happen once | not checked |  | all of it |
| P133 | Our player rewinds and renews | not checked |  | all of it |
| P134 | A private room takes a token | held | 91584 cases | a real cache; a rotation |
| P135 | A room has its own retention | not checked |  | all of it |
| P136 | A room counts its viewers | not checked |  | all of it |
| P137 | The Go speaker and player outlive a node | not checked |  | all of it |
| P138 | A restream lasts as long as its feed | not checked |  | all of it |
| P139 | Users, bans and destinations have limits | not checked |  | all of it |
| P140 | Late media is judged alike in any order | held | 91 cases | a relay that never hands in |
| P141 | A node can go back until an upgrade is finished, and not after | held | 110124 cases | S3, and an etcd of one's own |
| P142 | A node that drains on SIGTERM takes nothing with it | held | 197398 cases | a drain that runs out of time; encoders |
| P143 | A disposable node is forgotten, and can return | held | 457711 cases | mixers and edges that die |
| P144 | Speakers reach a relay at its public addresses | not checked |  | all of it |
| P145 | The promises hold on far relays | held | 201909 cases | the delay between regions; a cut of a whole region; probes; encoders |
| P146 | Feeds resume at once after an outage | not checked |  | all of it |
| P147 | The cell describes itself | not checked |  | all of it |
| P148 | No cache may outlast a token | not checked |  | all of it |
| P149 | A bad link costs only its speaker | not checked |  | all of it |
| P150 | A relay is never silent | not checked |  | all of it |
| P151 | A WHIP encoder outlasts a cut | not checked |  | all of it |
| P152 | Whole tracks are whole | not checked |  | all of it |
| P153 | A broken download is an error | not checked |  | all of it |
| P154 | A real feed is as specified | not checked |  | all of it |
| P155 | A webhook is retried, and delays no other room | not checked |  | all of it |
| P156 | A receiver's wishes are heeded | not checked |  | all of it |
| P157 | The npm package runs where it says | not checked |  | all of it |
| P158 | A Speaker's failures are told | not checked |  | all of it |
| P159 | Follow gives each event once | not checked |  | all of it |
| P160 | The pages offer what a role allows | not checked |  | all of it |
| P161 | The manual's commands work | not checked |  | all of it |
| P162 | A flood of rooms keeps no guest out | not checked |  | all of it |
| P163 | Another cell's feed is cheap, and changes edge quickly | not checked |  | all of it |
| P164 | Speakers use the nearest site | not checked |  | all of it |
| P165 | A stream crosses to a region once | not checked |  | all of it |
| P166 | A dead region's speakers move | not checked |  | all of it |
| P167 | What deploy/ has works | not checked |  | all of it |
| P168 | A flag, its variable and its key mean the same | not checked |  | all of it |
| P169 | Requests have the stated rates | not checked |  | all of it |
| P170 | Changes have the stated rates | not checked |  | all of it |
| P171 | Stalled downloads make way | not checked |  | all of it |
| P172 | A cell survives the loss of a zone | held | 122816 cases | delay between the zones; a restart or a recovery without the zone |
| P173 | A kick holds through a takeover | held | 40289 cases | a starved mixer; 2,000 rooms |
| P174 | A takeover changes no announced part | held | 41912 cases |  |
| P175 | The quarantine keeps the doubtful, for the operator alone | held | 6352 cases | how much off-air media it has; other tokens |
| P176 | A track repeats nothing | held | 4589 cases |  |
| P177 | A phone does not play a kicked guest again | not checked |  | all of it |
| P178 | API nodes serve as members do | not checked |  | all of it |
| P179 | A recovery does not guess | not checked |  | all of it; P67 has recoveries with one version |
| P180 | The status tells the truth | not checked |  | all of it |
| P181 | The player takes no more than it shows | not checked |  | all of it |

| run (seed 34001) | own lag at p99 | what failed |
|---|---|---|
| `rounds` | 20ms | **calm** had nothing to look at |
| `outage-control-kill` | 29ms | no check failed; the machine was starved |
| `outage-control-pause` | 41ms | no check failed; the machine was starved |
| `outage-control-cut` | 40ms | no check failed; the machine was starved |
| `outage-control-all` | 30ms | no check failed; the machine was starved |
| `outage-stores-kill` | 32ms | no check failed; the machine was starved |
| `outage-stores-pause` | 24ms | **speakers** 2 of 20714: room izwqkwuf7ubuzmf5: 42 of 3864 packets were lost or over 400 ms late; the machine was starved |
| `outage-stores-cut` | 35ms | no check failed; the machine was starved |
| `outage-late-mixers` | 11ms | no check failed |
| `outage-bounce` | 19ms | no check failed |
| `outage-random` | 82ms | **in_step** 1 of 36: room 3z3fm4xlhlkckqjm: what speaker 3 said at 26.91s is 1.335960039s out of step with the feed; **kept** 9 of 32: room yboz5vai7o5dqvyz: 600ms of speaker 1, up to 28.10s, is not in the recording (); **speakers** 9 of 39266: room yboz5vai7o5dqvyz: 339 of 6181 packets were lost or over 400 ms late; the machine was starved |
| `outage-long` | 17ms | no check failed |
| `outage-longer` | 18ms | no check failed |
| `outage-relays-alone` | 5ms | no check failed |
| `outage-mixer-alone` | 14ms | no check failed |
| `outage-mixer-unsaved` | 16ms | no check failed |
| `outage-mixers-paused` | 34ms | no check failed; the machine was starved |
| `outage-mixers-blink` | 32ms | no check failed; the machine was starved |
| `backlog-control-term` | 11ms | no check failed |
| `backlog-control-kill` | 15ms | no check failed |
| `backlog-control-blink` | 9ms | no check failed |
| `backlog-control-pause` | 9ms | no check failed |
| `backlog-stores-term` | 6ms | no check failed |
| `backlog-stores-drain` | 7ms | no check failed |
| `backlog-stores-pause` | 5ms | no check failed |
| `backlog-stores-cut` | 6ms | no check failed |
| `backlog-both-mixers` | 6ms | no check failed |
| `backlog-relay-drain` | 7ms | no check failed |
| `handin-cut` | 16ms | no check failed |
| `handin-pause` | 17ms | no check failed |
| `handin-term` | 17ms | no check failed |
| `handin-kill` | 13ms | no check failed |
| `handin-recover` | 30ms | no check failed; the machine was starved |
| `single` | 13ms | no check failed |
| `single-media` | 12ms | no check failed |
| `single-back` | 14ms | no check failed |
| `single-sweep` | 3ms | no check failed |
| `single-cameras` | 4ms | no check failed |
| `takeover` | 33ms | no check failed; the machine was starved |
| `takeover-power` | 56ms | no check failed; the machine was starved |
| `zones` | 21ms | no check failed; the machine was starved |
| `devices` | 4ms | no check failed |
| `dressed-cameras` | 4ms | no check failed |
| `encoders` | 15ms | no check failed |
| `hostile` | 3ms | no check failed |
| `own-etcd` | 106ms | **in_step** 1 of 17: room vilewptw6rxnhbqy: what speaker 1 said at 28.79s is 507.265061ms out of step with the feed; **runs** 1 of 49: 121.75s: store-0 has exited by itself: exit status 1; the machine was starved |
| `own-s3` | 142ms | **in_step** 4 of 14: room cjlk2t22hqp4xku7: what speaker 1 said at 64.83s is 799.599003ms out of step with the feed; the machine was starved |
| `chaos` | 63ms | no check failed; the machine was starved |
| `chaos-media` | 27ms | no check failed; the machine was starved |
| `chaos-cameras` | 5ms | no check failed |
| `chaos-control` | 60ms | no check failed; the machine was starved |
| `chaos-timeouts` | 20ms | no check failed |
| `freeze` | 66ms | no check failed; the machine was starved |
| `shows` | 29ms | no check failed; the machine was starved |
| `shows-cameras` | 5ms | **renditions** 1 of 370: room onorhrfruxn4lilj: speaker 1 is in 5 of their 11 segments of the video of keyframes/ |
| `shows-cells` | 78ms | no check failed; the machine was starved |
| `shows-handin` | 12ms | **preserved** 4 of 72: room dvz5c74h7ztjtvgn: 3.06s of speaker 2, up to 28.49s, was heard and is in neither the feed nor a track () |
| `shows-recover` | 13ms | no check failed |
| `shows-rtmp` | 4ms | no check failed |
| `cold` | 72ms | no check failed; the machine was starved |
| `bare` | 77ms | no check failed; the machine was starved |
| `tail` | 40ms | no check failed; the machine was starved |
| `tail-power` | 41ms | no check failed; the machine was starved |
| `disks` | 84ms | no check failed; the machine was starved |
| `rot` | 65ms | no check failed; the machine was starved |
| `full` | 218ms | **in_step** 17 of 88: room 3ifkc6jkcp3znd2o: what speaker 1 said at 224.51s is 1.354003723s out of step with the feed; **kept** 42 of 98: room 3ifkc6jkcp3znd2o: 2.5s of speaker 1, up to 207.72s, is not in the recording (); the machine was starved |
| `full-chaos` | 46ms | no check failed; the machine was starved |
| `power` | 63ms | no check failed; the machine was starved |
| `regions` | 9ms | no check failed |
| `regions-shows` | 7ms | no check failed |
| `regions-chaos` | 11ms | no check failed |
| `cells` | 58ms | no check failed; the machine was starved |
| `cells-chaos` | 51ms | no check failed; the machine was starved |
| `cells-single` | 45ms | no check failed; the machine was starved |
| `cells-blip` | 6ms | no check failed |
| `cells-sleeper` | 13ms | no check failed |
| `cells-calm` | 5ms | no check failed |
| `cells-up` | 59ms | no check failed; the machine was starved |
| `scale-in` | 59ms | no check failed; the machine was starved |
| `scale-outage` | 10ms | no check failed |
| `scale-forgotten` | 13ms | no check failed |
| `restarts` | 28ms | no check failed; the machine was starved |
| `rotate` | 18ms | no check failed |
| `rotate-drop` | 24ms | no check failed; the machine was starved |
| `upgrade` | 69ms | no check failed; the machine was starved |
| `upgrade-cameras` | 3ms | no check failed |
| `rolling` | 33ms | no check failed; the machine was starved |
| `rolling-back` | 6ms | no check failed |
| `rolling-cameras` | 5ms | no check failed |
| `rolling-cells` | 66ms | **pictures** 2 of 26211: room west-b7zk2egjpcznistq: 176 of 6282 packets were lost or over 400 ms late; the machine was starved |
| `members` | 36ms | no check failed; the machine was starved |
| `members-replace` | 49ms | no check failed; the machine was starved |
| `force-quorum` | 59ms | no check failed; the machine was starved |
| `stores` | 55ms | **operates** 1 of 1: 83.09s: [node remove store-1]: kiteline: error: the packs of store-1 are not safe without it: store-2 has not finished copying its share of them, which starts 30 s after store-1 went down; ask again l; the machine was starved |
| `backup` | 18ms | no check failed |
| `restored` | 9ms | no check failed |
| `recover` | 24ms | no check failed; the machine was starved |
| `recover-unmixed` | 16ms | no check failed |
| `recover-unsaved` | 21ms | no check failed; the machine was starved |
| `recover-rewind` | 23ms | no check failed; the machine was starved |
| `recover-interrupted` | 20ms | no check failed; the machine was starved |
| `retention` | 6ms | no check failed |
| `sleeper` | 14ms | no check failed |
| `timeouts` | 9ms | no check failed |
| `crowded` | 41ms | no check failed; the machine was starved |
| `placement` | 53ms | **pictures** 1 of 6433: room 37kncqfdnk3kq6to: 56 of 714 packets were lost or over 400 ms late; the machine was starved |
| `lossy` | 22ms | no check failed; the machine was starved |
| `late` | 6ms | no check failed |
| `limits` | 3ms | no check failed |
| `hiccup` | 9ms | no check failed |
| `budgets` | 7ms | no check failed |
| `strangers` | 17ms | no check failed |
| `leaks` | 31ms | no check failed; the machine was starved |
