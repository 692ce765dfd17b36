# `stalls.yaml` and `tunnels.yaml` on fresh seeds

Each run is listed, and none was repeated for its verdict. A *traced* build printed each packet's bounds as it left a relay's queue and as it was saved, and each frame's place in its track.
Two or three runs of `stalls.yaml` shared four cores, or one of `tunnels.yaml` had them alone. The last build's runs had eight cores that other work filled. The disks were on a drive that other work kept busy.

| build | scenario | seed | result |
|---|---|---|---|
| fdc688c1 | `stalls` | 3101, 3102 | Invalid: the lab lagged 28 ms. Neither broke a clause that is never excused. Seed 3101 missed `seat_order`'s and `speaker_delay`'s limits of time. |
| | `stalls` | 3103 | **Failed** `kept`: [five pictures lacked their keyframe](../bugs/an-upload-took-a-later-uploads-keyframe.md). Eight changes also took 1.1 to 1.3 s, all in one second. |
| | `stalls` | 3104 to 3107 | Passed. |
| | `tunnels` | 3201 | **Failed** `absent`: two pictures of a muted speaker were in the quarantine. |
| 16272306, traced | `stalls` | 3103 | Passed, on full cores. [Some video lay 1.0 s late](../bugs/a-backlogs-keyframe-was-dated-by-its-drain.md). |
| | `stalls` | 3108 to 3111 | Passed. |
| | `tunnels` | 3202 | Passed. |
| f795c4b9, traced, with three fixes | `stalls` | 3112, 3113, 3115 to 3117, 3119 | Passed. |
| | `stalls` | 3114 | **Failed** `mix_complete`: a good link's video was out of the feed for 1.3 s, just after a relay's pause. That was not traced. |
| | `stalls` | 3118 | **Failed** `kept`: [five pictures were only in the quarantine](../bugs/pictures-left-their-queue-only-just-on-air.md). |
| | `stalls` | 3120, 3121 | Invalid: the lab lagged 423 and 324 ms. No clause that is never excused broke. |
| | `tunnels` | 3203 to 3205 | Invalid: the lab lagged 70 to 172 ms. No clause that is never excused broke. |
| 895f6689's servers, traced, with all four | `stalls` | 3125 to 3127 | Passed. |
| | `stalls` | 3122 to 3124, 3128, 3129 | Invalid: the lab lagged 51 to 79 ms. No clause that is never excused broke. |
| | `stalls` | 3130, 3131 | We stopped them, since the machine was overrun. |
| | `tunnels` | 3206 | **Failed** and invalid: the lab lagged 365 ms. `kept` broke 47 times, all with video, while every relay was [shedding](../../docs/limits.md#video-that-a-relay-sheds-is-in-no-track). `absent` broke three times: from one instant on, a second of two muted speakers' media was in the quarantine. Neither was traced. |
| | `tunnels` | 3207, 3208 | They ran out of time in the read-back, and gave no verdict. |

**So the aim of ten clean seeds and three has not been shown on the last build.** Of the 21 valid runs of `stalls.yaml`, two broke `kept`, and both causes are fixed. Only three of those runs had both fixes. `tunnels.yaml` has one valid pass, and no valid run since its fix.
The scripts of four earlier finds in stalls passed three times each, on 2924ccc1 and f795c4b9.

## Harder copies

These were made to bring rare cases about, and all had traced builds.

| scenario | build | seed | result |
|---|---|---|---|
| 36 rooms, each with stalls of 20 s | 16272306 | 1, 2 | Passed. In seed 2, [17 s of video lay up to 16.9 s late](../bugs/a-backlogs-keyframe-was-dated-by-its-drain.md). |
| | | 3 | Invalid, on full cores: the lab lagged 122 ms, and stood still for over a second. `kept` broke five times, all within 0.5 s of a cut's start or end, and `absent` once. Those were not traced. |
| 40 rooms, stalls of 4 and 9 s, 20 mutes a minute, three wipes, and no excuse for packets that awaited a verdict | 2924ccc1's fixes | 1, 2 | On cores at a load of over 200, one ran out of time and we stopped the other. Neither gave a verdict. |
| | f795c4b9 | 1, 2 | Invalid: the lab lagged 43 and 32 ms. `kept` broke ten times, all by [a former relay's disk](../bugs/waiting-packets-died-with-their-relay.md#a-former-relays-disk). No frame lay 0.5 s off. |

## What lay late

The lab does not judge a frame's place in its track. The traced runs listed each that was over 0.5 s off.

| cause | seen | state |
|---|---|---|
| The pictures before a stall took their dates from a backlog that was still draining. | 1.0 and 16.9 s late | [Fixed](../bugs/a-backlogs-keyframe-was-dated-by-its-drain.md). |
| A stall ended as the room did, and the lab killed the cell in mid-drain. The relay's last interim records had the dates that it could prove by then. | 2.9 and 4.3 s late. One of 6.5 s in the invalid run has the same timing. | [A limit](../../docs/limits.md#a-backlog-whose-relay-dies-in-mid-drain-looks-like-speech-from-after-a-mute). |
| A speaker visited the standby for under 0.5 s of a stall, and no sender report dated that visit's last packets. Only their arrival did. | up to 0.4 s of speech, up to 0.9 s late, a few times in each run of `tunnels.yaml` | Open. |
| Not traced. Both were in starved runs of `tunnels.yaml`, seeds 3206 and 3207, which also had single stretches up to 2 s late. | 0.4 s of speech 4.9 s early, and 1.1 s of video 10 s early | Open. |

## No longer listed

Two single finds were known issues: 6 s of video that was lost just before a room's end, and a frame of audio from backstage, both [behind stalled links](../bugs/speech-that-a-mute-overtook-was-lost.md#the-third-attempt).
They were made with the three buffers that [one queue](../one-queue.md) has replaced. [A like loss was fixed](the-stricter-lab.md#single-frames), and so was a likely cause of the frame. No run here lost video at a room's end, or had a frame from off air in a track.
