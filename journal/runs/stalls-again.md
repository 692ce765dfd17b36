# `stalls.yaml` and `tunnels.yaml`, with each packet traced

These runs shared a machine with other work, three or five at a time on eight cores. All but the first row had a build that printed each packet's bounds as it left a relay's queue. [The bugs that they found](../bugs/backlogs-left-before-their-dates.md) have a file of their own.

| build | seeds | result |
|---|---|---|
| 8443550d | 905, 907, 908, 1001, 1002 | All were invalid, as the lab lagged 65 to 89 ms. Seed 905 broke `kept`, with 4.6 s only in the quarantine. |
| with [proof of the seats](../proof-of-seats.md) | 905, 907, 908 | Two passed. Seed 905 had 1.9 s only in the quarantine, and two pictures that did not decode. |
| and a wait for the report after an end | 905, 1101 to 1105 | Five passed. Seed 905 had one frame only in the quarantine. Seed 1105 passed with 12 s lying 8 s late. |
| and the fixes of those two | 905, 1105, 1201 | None broke `kept`, `absent` or `content`. All broke `hold` and `seat_order` in the same seconds, when the ledgers' writes took up to 2.5 s. They shared a busy disk, so later runs kept their disks in memory. |
| the same | 1307 to 1309 | All passed. |
| the same, on a starved machine | 905, 1105, 1301 to 1306, 1310 | The lab lagged 31 to 651 ms. Five were invalid, and four broke `kept`: see below. |
| 578b4802 | 1401 to 1410, 905, 1105 | All were valid. Of the ten fresh seeds, six passed, and so did 905 and 1105. Seeds 1402, 1409 and 1410 broke `kept`, and 1408 broke `mix_complete`. |
| f0b243a1 | 1601 to 1610, 1409, 1410 | All passed. Three had a stretch of 0.8 to 3.2 s that lay 1.6 to 3.3 s late in a track. |
| ecc17c45 | 1901 to 1906 | Four passed. In 1905 a stall of 20 s ended 0.04 s before the room did, and 0.3 s were lost when the lab killed the cell: the known issue. In 1902 one picture was lost that the link delivered 1 ms after the lab had lifted its relay's cut. The cut may still have dropped it, which we did not prove. |

`tunnels.yaml` passed seed 26 at 8443550d, and seeds 26 and 1501 at 578b4802. At f0b243a1 seed 1702 passed, and 1701 had three frames only in the quarantine. At ecc17c45 seeds 1701 and 1801 to 1803 passed. Each of the four runs at 578b4802 and f0b243a1 had a few stretches of up to 0.6 s that lay 0.6 to 4.2 s late in a track.

## The starved runs

| seed | breach | cause |
|---|---|---|
| 905 | 0.2 s only in the quarantine | Traced and fixed: a former relay had released them. |
| 1303 | 1.9 s of video and 0.3 s of audio lost | They still waited when their relay was killed, 0.5 to 0.6 s after they came. That is a known issue. |
| 1306 | 2.2 s of audio lost | Of these, 1.8 s were traced as far as their relay, which reported them as unverified and was killed 7 s later. |
| 1304, 1306 | 0.1 s, 0.1 s and 1.1 s only in the quarantine, and a muted speaker forwarded for 1.4 s | Not traced. The lab lagged 0.6 s at p99. |

## The gaps in the feed

In the valid run of seed 1408, a good link's video was missing from the feed for 1.1 s. Its speaker had gone backstage, and on stage 0.4 s later. Each change needs a keyframe, and the second request had to wait for its 1.55 s. That is [a limit](../../docs/limits.md#a-second-keyframe-request-waits-155-s), and fits the older runs that lacked about a second of one speaker's video.

`mix_complete` also broke in four starved runs, all with a lag of 249 ms or more. Three of them ran side by side, and their gaps of 1 to 2 s all began between 6.7 and 7.3 s, in many rooms at once and with no fault near. So the machine had stood still.

## Shed video

One valid storm and one overloaded `main.yaml` broke the clause of `kept` on the edges of on-air intervals, with video only. In both a relay was shedding: the kernel drops some speakers' video before the relay reads it, which is [a limit](../../docs/limits.md#video-that-a-relay-sheds-is-in-no-track).
The lab takes a frame that its link has delivered for one that reached the relay. Away from the edges it demands only what a listener got, so only the edges show the loss. We left the checker as it is, since such a run breaks `speaker_delay` too. The storm left no raw record, so its cause is inferred.
