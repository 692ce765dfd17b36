# Users, backstage and private rooms

The first runs of the `shows*` drills, and the drills of cells and recovery again, on 2c0343e6 with seed 7161. Each had two to four cores of a busy machine.

## What the new drills found

| finding | how it showed | what became of it |
|---|---|---|
| A hand-over to a guest with no seat, in a room of nine, left nine guests. The new host was refused as `full`, and the next guest to join silently replaced whoever had seat 0. | `linearizable`, in 5 of the 6 thin rooms of `shows` | Fixed: that hand-over is `full`. To unseat someone instead would have broken "interrupts nobody's media". |
| A guest who was sent backstage, promoted or made the host got up to 2 s of earlier backstage video, from the keyframe that the relay held. No sound. | `overheard`, 19 of 320, with no fault needed | Fixed: those slots wait for a new keyframe. That costs the speaker a keyframe, and an encoder's picture comes with its next. |
| A relay that missed both `backstage` and `on_stage` saved nothing of the 4.1 s that followed. So it was for the picture after `unmute_video`. | `preserved` in `shows-handin` | A known issue, and the drill still fails. A mute does the same, and a store's test asks for that: a fix would rest on clocks. |
| One key of a kicked guest got `not_invited`, and then `banned`. | `one_answer`, 1 of 1,132 | A known issue. To record those answers would let a kicked guest write to the ledger. |
| A former host ends the room with a token that they made for their successor. | by reading, and then a package test | A known issue. |

## Mistakes of the audit's own

- **`track_access`** took speaker 1 for the host after a hand-over, and so failed on right answers in the first runs of the new drills. It now asks the last host.
- **`recorded` in `bare`** failed again with seed 8843, by 0.6 to 1 s. Every hole ended as the stores were killed. The drill wiped all relays and mixers 0.4 to 0.7 s later, and the check
  excused only the 0.5 s before that. So it wanted speech that had not been announced, and of which the drill had destroyed every copy. Such a wipe now excuses what no viewer had got,
  from at most 1.5 s before the first kill. The same record then has a longest hole of 67 ms.
- **`renditions`** wanted the host in half of all segments, though a show's host is often backstage or has no video. In a show it now wants each speaker in half of their segments on air.

## The earlier runs

| run | build | what failed |
|---|---|---|
| `bare` | 2c0343e6 | `recorded` 7 of 13 |
| `shows` | 2c0343e6 | `linearizable` 5, `overheard` 19, `one_answer` 1, `track_access` 4 |
| `shows-cells` | 2c0343e6 | `linearizable` 6, `overheard` 15, `one_answer` 3 |
| `shows-cameras` | 2c0343e6 | `overheard` 8, `renditions` 6 |
| `shows-handin` | 2c0343e6 | `preserved` 4, `track_access` 14 |
| `shows-recover` | 2c0343e6 | `track_access` 14 |
| `shows-cells` | with the two fixes | `overheard` 1 of 312. The first fix covered only a listener who was connected, and one who joined backstage still got 1 s from before. The seat now remembers when its speaker was let in. |

## The last run of each drill

The first eight are of 2c0343e6, the next five have the two fixes, and `shows-cells` has the last fix too. `bare` has seed 8843. The rounds were not run.
P123 holds only for each speaker's own token: the former host's trick is in no drill.

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 143029 cases |  |
| P2 | Nor changed | held | 1165301 cases |  |
| P3 | Numbers are contiguous | held | 43483 cases |  |
| P4 | Timestamps run on | held | 19953 cases |  |
| P5 | The replay and the download are whole | held | 31460 cases |  |
| P6 | What was said on air is recorded | **broken** | `preserved` in `shows-handin` |  |
| P7 | Drains and upgrades lose nothing | not checked |  |  |
| P8 | One bad store loses nothing | not checked |  |  |
| P9 | A store refills itself | held | 408 cases |  |
| P10 | Acknowledged changes survive | not checked |  |  |
| P11 | An old or empty disk catches up first | not checked |  | another cell's disk |
| P12 | A deletion is for good | held | 1207 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 2181 cases |  |
| P14 | Nothing else is deleted | held | 234 cases |  |
| P15 | An ended room's recording is served | held | 234 cases |  |
| P16 | A full disk loses nothing | not checked |  |  |
| P17 | A loss of power loses nothing | not checked |  |  |
| P18 | Seats are linearizable | held | 26043 cases |  |
| P19 | Followers are told the order | held | 21376 cases |  |
| P20 | A kicked or muted speaker is absent | held | 223061 cases |  |
| P21 | Their earlier words are kept | not checked |  |  |
| P22 | Relays stop forwarding them | not checked |  |  |
| P23 | One key, one answer | **broken** | `one_answer` in `shows-cells`, `one_answer` in `shows` |  |
| P24 | Refusals have a code, and change nothing | held | 19412 cases |  |
| P25 | A key opens one room | held | 3469 cases |  |
| P26 | An ended room stays ended | held | 429 cases |  |
| P27 | A kick is for good | held | 24481 cases |  |
| P28 | Nine seats | held | 24481 cases |  |
| P29 | The lists tell the truth | held | 3408 cases |  |
| P30 | Changes are quick | not checked |  | the 4 s of every request |
| P31 | Outages free no seat | not checked |  | a lost uplink |
| P32 | Webhooks | held | 48358 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 25916 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 2971 cases | ids, and cells that are added or removed |
| P36 | Within 4 s of live | not checked |  |  |
| P37 | Holds of 3 s at most | not checked |  |  |
| P38 | Never backward | held | 143814 cases |  |
| P39 | No stale playlist, no denial | held | 304015 cases |  |
| P40 | The feed decodes, and is on time | held | 50280 cases | the 80 ms |
| P41 | Speakers are in the feed | not checked |  |  |
| P42 | A lossy speaker delays nobody | not checked |  |  |
| P43 | Feeds start and end | held | 753 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 1071 cases |  |
| P45 | Any edge serves any cell | held | 133811 cases | headers, and the 600 ms |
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
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | not checked |  |  |
| P59 | Tokens keep to their role | not checked |  |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 105 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | held | 12941 cases |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | not checked |  | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | held | 52 cases | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 5 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | not checked |  |  |
| P77 | Devices and the layout | not checked |  |  |
| P78 | Slots run on | held | 3227 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | not checked |  | time limits |
| P83 | A deletion holds from its acknowledgement | held | 2178 cases |  |
| P84 | A mixer's fault costs the recording nothing | held | 303 cases |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | not checked |  | slow links |
| P87 | Nothing waits for what can be recomputed | held | 16 cases | a relay that never returns |
| P88 | A change is in force when it is acknowledged | not checked |  | all of it; P22 allows 1 s |
| P89 | A later client takes the seat over | not checked |  | clients that name themselves |
| P90 | Streams end with their tokens, which are renewed | not checked |  | all of it |
| P91 | Odd bodies are refused | not checked |  | all of it |
| P92 | A bucket that lost packs is noticed | not checked |  | all of it |
| P93 | A removed cell hands over its keys and events | not checked |  | all of it |
| P94 | A recovery tells the webhook | not checked |  | all of it |
| P95 | The ledger is back soon after its majority | not checked |  | all of it |
| P96 | Nodes are followed to new addresses | not checked |  | all of it |
| P97 | Only the stores witness a change | not checked |  | that it takes effect meanwhile |
| P98 | A later recovery only appends | not checked |  | all of it |
| P99 | No cost grows with the recordings | not checked |  | all of it |
| P100 | What the mix leaves out is in a track | **broken** | `preserved` in `shows-handin` | simulcast; pictures outside whole tracks |
| P101 | Tracks are private, and last as the recording does | held | 1310 cases | the retention |
| P102 | A far speaker is in the feed | not checked |  | their first word |
| P103 | An unmute fails closed | held | 207254 cases | slow encoders |
| P104 | An offer displaces nothing | not checked |  | all of it |
| P105 | What is not carried is reported | not checked |  | all of it |
| P106 | Legal video is shown as it describes itself | not checked |  | all of it |
| P107 | Stock players play the feed | not checked |  | all of it |
| P108 | The download is an indexed MP4 | not checked |  | all of it; P5 has its media |
| P109 | A cache keeps only what stays true | held | 411787 cases | a real cache; the pages |
| P110 | A costly room loses only its own video | not checked |  | all of it |
| P111 | A layout holds, and names obey exits | held | 105616 cases | the names as they are drawn; avatars |
| P112 | Each message is in the feed once | held | 6 cases | players |
| P113 | Bad layouts and images harm nothing | not checked |  | bad layouts and messages |
| P114 | A thumbnail obeys exits | held | 106520 cases | the thumbnail while the room is live |
| P115 | Clips, and the word that a recording is complete | held | 333 cases | a clip's index |
| P116 | All renditions are one feed | held | 106520 cases | other ladders; their live playlists |
| P117 | A relay's last seconds outlast its process | not checked |  | a loss of power |
| P118 | An edge that asks an owner is as fresh as one | held | 378100 cases | the load on the ledger; sites |
| P119 | HTTP/2 gives the same answers | not checked |  | all of it |
| P120 | A recovery keeps late media, and fences late PUTs | held | 87 cases | the late PUTs |
| P121 | A user is the same everywhere | held | 29882 cases | names and metadata; the users in a state or a list of tracks |
| P122 | A ban is a kick, and shuts the API | held | 90980 cases | asks; anonymous speakers |
| P123 | A role ends at its place in the order | held | 10725 cases | a moderator's mutes; a former host with another's token, which is a known issue |
| P124 | A hand-over keeps the media, and moves the tracks | **broken** | `preserved` in `shows-handin` | a gap in what the speakers get |
| P125 | Backstage and muted video are never on air | held | 201673 cases | a track's last 200 ms before a return |
| P126 | Only the crew gets backstage | held | 714 cases | that the crew does get it |
| P127 | A rehearsal has no feed until it goes live | held | 23057 cases | a full cell; a room that never goes live |
| P128 | A restream has only committed parts | not checked |  | all of it |
| P129 | A bad destination harms nothing, and keys stay secret | held | 48 cases | slow, dead and refusing destinations; signals and webhooks |
| P130 | A stream key takes one seat | held | 5 cases | mutes; a relay's death |
| P131 | An encoder is told what is wrong | not checked |  | all of it |
| P132 | The npm package's calls happen once | not checked |  | all of it |
| P133 | Our player rewinds and renews | not checked |  | all of it |
| P134 | A private room takes a token | held | 145368 cases | a real cache; a rotation |
| P135 | A room has its own retention | not checked |  | all of it |
| P136 | A room counts its viewers | not checked |  | all of it |
| P137 | The Go speaker and player outlive a node | not checked |  | all of it |
| P138 | A restream lasts as long as its feed | not checked |  | all of it |
| P139 | Users, bans and destinations have limits | not checked |  | all of it |
| P140 | Late media is judged alike in any order | held | 91 cases | a relay that never hands in |

| run (seed 7161) | own lag at p99 | what failed |
|---|---|---|
| `cells` | 41ms | no check failed; the machine was starved |
| `cells-blip` | 4ms | no check failed |
| `cells-chaos` | 21ms | no check failed; the machine was starved |
| `recover-unmixed` | 5ms | no check failed |
| `recover-unsaved` | 11ms | no check failed |
| `recover` | 5ms | no check failed |
| `handin-recover` | 18ms | no check failed |
| `shows-rtmp` | 2ms | no check failed |
| `bare` | 18ms | no check failed |
| `shows` | 7ms | **one_answer** 1 of 1073: room xhpxwalglb4qpwex: one key got two answers: {Op:on_stage By:17 Speaker:17 Call:42.356071105s Return:42.358718472s Answers:[{Event:{Version:0 Speaker:0 By:0 Seat:0 Op: Mutes:{Self:false Host:false  |
| `shows-cameras` | 2ms | no check failed |
| `shows-handin` | 16ms | **preserved** 4 of 72: room egt4i2xyiy7mygpd: 4.26s of speaker 2, up to 29.15s, was heard and is in neither the feed nor a track () |
| `shows-recover` | 5ms | no check failed |
| `shows-cells` | 28ms | **one_answer** 1 of 1093: room main-6ozs4rd6nk7xykkf: one key got two answers: {Op:join By:25 Speaker:25 Call:1m11.150916027s Return:1m11.155848112s Answers:[{Event:{Version:0 Speaker:0 By:0 Seat:0 Op: Mutes:{Self:false Host:f; the machine was starved |
