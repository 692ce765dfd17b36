# Run 31, on builds from 038373d to 50b33b3

37 runs of the rounds and 26 drills, each on four cores of its own, while the code was still changing. Most drills had a `--duration` of 15 to 70 s, where the default is 135.
The other drills were not run. No run lost or changed an announced part, or had a kicked or muted speaker's sound or picture in any rendition, keyframe or thumbnail.

| breach | runs | cause |
|---|---|---|
| `messages` | `dressed-cameras` | **Kiteline.** Two of 130 messages were dated before the one ahead of them. [Fixed.](../layouts.md) |
| `all_absent` | `dressed-cameras`, `upgrade-cameras` | **Kiteline.** A muted speaker's tile and name came back in parts that ended before the unmute was asked for. Fixed. |
| `all_absent` | `dressed-cameras`, after that fix | **The audit.** It judged tiles by the frame, and they are laid out by the part. Judged by the part, this record passes and the first still fails. [The change was reviewed.](../the-tests-of-the-ladder.md) |
| `preserved` | `recover-unmixed` | **Kiteline.** A recovery dropped up to 19 s that the relays held. That had been [called a limit](../refuting-the-limits.md#the-second-round). Fixed, and the same seed passes. What only a cut-off relay holds is a known issue, which the drill excuses. |
| `lifetimes`, `hooked` | `upgrade`, `upgrade-cameras` | **The audit.** It held the old build to today's headers, and an old event that the new build tells again has its mutes. |
| `linearizable` | `upgrade` | **The audit.** The new build keeps a speaker's own mute that the host's hid, and assumes one if the history is too short. The model now does so too, and passes that record. |

The faults of the audit that [run 29](29-b765269-all.md) left are mended:

- `timeouts` parts a role's nodes from each other when all of them are struck. Run 29's seed deals that case, and passes.
- Each packet has a mark of its room, so `handin-*` always has bytes to look for. It first shows that it finds them.
- `upgrade` has the old build's rules for mutes until the restart, so the order across an upgrade is now checked.
- The rounds allow a silent guest's seat to time out, no sooner than a minute after they join. Only a planted record shows that: we did not look whether a seat timed out in these runs.

A killed relay now excuses 150 ms of `preserved`, where it excused 2 s. In the first run of `tail` the longest hole was 60 ms. No run cuts a relay's power.

By hand, about a hundred odd layouts, images, names, messages, ladders and URLs went to a running cell. A body that was not UTF-8 was accepted with its bytes replaced, and an upload as a form got a refusal
that did not name the cause. Both are fixed. With curl, nghttp and h2load, an edge's HTTP/2 gave the bytes of its HTTP/1.1. A header of 30 KB, or a malformed path, gets an error of HTTP/2 in place of a 431 or a 400.

| run | seed | build | own lag at p99 | what failed |
|---|---|---|---|---|
| `bare` | 7311 | 038373d | 7 ms | no check failed |
| `rounds` | 7311 | 038373d | 15 ms | no check failed |
| `handin-kill` | 7311 | 038373d | 4 ms | no check failed |
| `dressed-cameras` | 7311 | 104eefb | 3 ms | **all_absent** 261 of 33336; **messages** 6 of 1527 |
| `upgrade-cameras` | 7311 | 104eefb | 2 ms | **all_absent** 142 of 15483; **hooked** 1 of 560; **lifetimes** 196 of 1666 |
| `upgrade` | 7311 | 104eefb | 5 ms | **lifetimes** 2416 of 11322; **linearizable** 4 of 3104 |
| `recover-rewind` | 7311 | 763e6d5 | 3 ms | no check failed |
| `backlog-both-mixers` | 7311 | 763e6d5 | 2 ms | no check failed |
| `tail` | 7311 | b41f191 | 5 ms | no check failed |
| `dressed-cameras` | 7311 | f505bcd | 3 ms | **all_absent** 45 of 32928 |
| `restored` | 7311 | b41f191 | 3 ms | no check failed |
| `single-back` | 7311 | f505bcd | 2 ms | no check failed |
| `handin-pause` | 7311 | f505bcd | 7 ms | no check failed |
| `backlog-both-mixers` | 7311 | 4bf75da | 3 ms | no check failed |
| `lossy` | 7311 | 4bf75da | 2 ms | no check failed |
| `power` | 7311 | 4bf75da | 9 ms | no check failed |
| `timeouts` | 9417 | 4bf75da | 2 ms | no check failed |
| `recover-unmixed` | 7311 | 98d0b73 | 3 ms | **preserved** 13 of 13 |
| `crowded` | 7311 | 98d0b73 | 3 ms | no check failed |
| `disks` | 7311 | 98d0b73 | 6 ms | no check failed |
| `dressed-cameras` | 7312 | 98d0b73 | 3 ms | no check failed |
| `recover-unmixed` | 7311 | 39604ec | 3 ms | no check failed |
| `recover-unsaved` | 7311 | 39604ec | 5 ms | no check failed |
| `upgrade` | 7312 | 39604ec | 7 ms | no check failed |
| `dressed-cameras` | 7312 | 39604ec | 3 ms | no check failed |
| `own-s3` | 7311 | 39604ec | 10 ms | no check failed |
| `handin-recover` | 7311 | 39604ec | 8 ms | no check failed |
| `rounds` | 8123 | 50b33b3 | 17 ms | no check failed |
| `tail` | 8123 | 50b33b3 | 5 ms | no check failed |
| `chaos` | 8123 | 50b33b3 | 4 ms | no check failed |
| `full` | 8123 | 50b33b3 | 20 ms | no check failed; the machine was starved |
| `devices` | 8123 | 50b33b3 | 2 ms | no check failed |
| `cells-single` | 8123 | 50b33b3 | 10 ms | no check failed |
| `outage-random` | 8123 | 50b33b3 | 9 ms | no check failed |
| `recover-unmixed` | 8123 | 50b33b3 | 3 ms | no check failed |
| `restarts` | 8123 | 50b33b3 | 3 ms | no check failed |
| `upgrade-cameras` | 8123 | 50b33b3 | 2 ms | no check failed |

After one more fix to the ledger's members, only `chaos-control` was run, on af23b44 with seed 8124. No check failed.

The promises, by the last run of each:

| | promise | result | evidence | not checked by any run |
|---|---|---|---|---|
| P1 | Announced parts are never lost | held | 281288 cases |  |
| P2 | Nor changed | held | 1558373 cases |  |
| P3 | Numbers are contiguous | held | 83069 cases |  |
| P4 | Timestamps run on | held | 42930 cases |  |
| P5 | The replay and the download are whole | held | 53887 cases |  |
| P6 | What was said on air is recorded | held | 2889 cases |  |
| P7 | Drains and upgrades lose nothing | held | 13208 cases |  |
| P8 | One bad store loses nothing | held | 65413 cases |  |
| P9 | A store refills itself | held | 868 cases |  |
| P10 | Acknowledged changes survive | held | 21799 cases |  |
| P11 | An old or empty disk catches up first | held | 18067 cases | another cell's disk |
| P12 | A deletion is for good | held | 1554 cases |  |
| P13 | A deleted recording leaves edges and disks | held | 1696 cases |  |
| P14 | Nothing else is deleted | held | 518 cases |  |
| P15 | An ended room's recording is served | held | 45738 cases |  |
| P16 | A full disk loses nothing | held | 502203 cases |  |
| P17 | A loss of power loses nothing | held | 14390 cases |  |
| P18 | Seats are linearizable | held | 46469 cases |  |
| P19 | Followers are told the order | held | 42386 cases |  |
| P20 | A kicked or muted speaker is absent | held | 276414 cases |  |
| P21 | Their earlier words are kept | held | 92 cases |  |
| P22 | Relays stop forwarding them | held | 3395 cases |  |
| P23 | One key, one answer | held | 16398 cases |  |
| P24 | Refusals have a code, and change nothing | held | 52425 cases |  |
| P25 | A key opens one room | held | 5947 cases |  |
| P26 | An ended room stays ended | held | 18652 cases |  |
| P27 | A kick is for good | held | 44665 cases |  |
| P28 | Nine seats | held | 44540 cases |  |
| P29 | The lists tell the truth | held | 4208 cases |  |
| P30 | Changes are quick | held | 6513 cases | the 4 s of every request |
| P31 | Outages free no seat | held | 80 cases | a lost uplink |
| P32 | Webhooks | held | 64298 cases |  |
| P33 | The queue of asks | not checked |  | the shares of addresses |
| P34 | Any cell answers for any room | held | 6223 cases | the 1.5 s |
| P35 | One key, one room, in several cells | held | 372 cases | cells that are added or removed |
| P36 | Within 4 s of live | held | 33576 cases |  |
| P37 | Holds of 3 s at most | held | 22675 cases |  |
| P38 | Never backward | held | 278875 cases |  |
| P39 | No stale playlist, no denial | held | 539758 cases |  |
| P40 | The feed decodes, and is on time | held | 144664 cases | the 80 ms |
| P41 | Speakers are in the feed | held | 115 cases |  |
| P42 | A lossy speaker delays nobody | held | 2352 cases |  |
| P43 | Feeds start and end | held | 1301 cases | the 5 s and the 2 s |
| P44 | All comes back by itself | held | 1861 cases |  |
| P45 | Any edge serves any cell | held | 38510 cases | headers, and the 600 ms |
| P46 | 400 ms under 5% loss | held | 25660 cases | links with delay and jitter; browsers |
| P47 | Speakers talk through outages | held | 35233 cases |  |
| P48 | A relay's death is short | held | 111163 cases | the half second |
| P49 | No storm | held | 11 cases | signaling; 2,000 rooms |
| P50 | A join shows in 2 s | held | 133 cases |  |
| P51 | Other addresses, transports and codecs | not checked |  | VP8, simulcast, a narrow downlink |
| P52 | Existing rooms are not degraded | held | 211119 cases | admission by measured load |
| P53 | Refusals are clear and quick | held | 51 cases |  |
| P54 | The limit is not overshot | held | 330 cases |  |
| P55 | A full cell survives a loss | held | 94273 cases | machines and zones; admission by measured load |
| P56 | Admission closes before a disk is full | held | 12 cases |  |
| P57 | 20,000 rooms, 50,000 viewers | not checked |  | speakers in more than two of those rooms; the rooms and the viewers at once |
| P58 | Tokens are needed, and expire | held | 14 cases |  |
| P59 | Tokens keep to their role | held | 14 cases |  |
| P60 | Budgets are each caller's own | not checked |  | keys and asks |
| P61 | Strangers get nothing | not checked |  | more connections than a node has files |
| P62 | Hostile media harms nobody | not checked |  | the codec's sandbox; what is valid and costly |
| P63 | Rotation | not checked |  |  |
| P64 | A drained node exits | held | 59 cases |  |
| P65 | Members can be changed | not checked |  | that no room is interrupted |
| P66 | force-quorum loses nothing | not checked |  |  |
| P67 | Recovery | held | 12556 cases |  |
| P68 | A backup restores | not checked |  |  |
| P69 | A mistake destroys nothing | held | 1073 cases | another cell's ledger; a newer format |
| P70 | A draining cell opens no room | not checked |  | the removal of a cell that has only recordings |
| P71 | Readiness tells the truth | held | 5 cases | node list, capacity |
| P72 | kiteline up restarts nodes | not checked |  |  |
| P73 | Resources are bounded | not checked |  | memory, the ledger and the queues |
| P74 | Timeouts do fire | not checked |  |  |
| P75 | The retention deletes | not checked |  |  |
| P76 | An older build's data is served unchanged | held | 128555 cases |  |
| P77 | Devices and the layout | held | 4147 cases |  |
| P78 | Slots run on | held | 6830 cases |  |
| P79 | Offers and WHIP | not checked |  |  |
| P80 | Rooms leave a degraded node | not checked |  | a degraded mixer |
| P81 | Speakers are told of trouble | not checked |  |  |
| P82 | S3 and an outside etcd | held | 128167 cases | time limits |
| P83 | A deletion holds from its acknowledgement | held | 1653 cases |  |
| P84 | A mixer's fault costs the recording nothing | held | 615 cases |  |
| P85 | A late copy of a request changes nothing | not checked |  | copies that outlast the room |
| P86 | What was said under a mute stays unheard | held | 3395 cases | slow links |
| P87 | Nothing waits for what can be recomputed | held | 48 cases | a relay that never returns |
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
| P100 | What the mix leaves out is in a track | held | 7799 cases | simulcast; pictures outside whole tracks |
| P101 | Tracks are private, and last as the recording does | held | 2414 cases | the retention |
| P102 | A far speaker is in the feed | not checked |  | their first word |
| P103 | An unmute fails closed | held | 273003 cases | slow encoders |
| P104 | An offer displaces nothing | not checked |  | all of it |
| P105 | What is not carried is reported | not checked |  | all of it |
| P106 | Legal video is shown as it describes itself | not checked |  | all of it |
| P107 | Stock players play the feed | not checked |  | all of it |
| P108 | The download is an indexed MP4 | not checked |  | all of it; P5 has its media |
| P109 | A cache keeps only what stays true | held | 706445 cases | a real cache; the pages |
| P110 | A costly room loses only its own video | not checked |  | all of it |
| P111 | A layout holds, and names obey exits | held | 33537 cases | the names as they are drawn; avatars |
| P112 | Each message is in the feed once | held | 1759 cases | players |
| P113 | Bad layouts and images harm nothing | held | 8 cases | bad layouts and messages |
| P114 | A thumbnail obeys exits | held | 28002 cases | the thumbnail while the room is live |
| P115 | Clips, and the word that a recording is complete | held | 804 cases | a clip's index |
| P116 | All renditions are one feed | held | 28002 cases | other ladders; their live playlists |
| P117 | A relay's last seconds outlast its process | held | 100 cases | a loss of power |
| P118 | An edge that asks an owner is as fresh as one | held | 669543 cases | the load on the ledger; sites |
| P119 | HTTP/2 gives the same answers | not checked |  | all of it |
| P120 | A recovery keeps late media, and fences late PUTs | held | 87 cases | the late PUTs |
