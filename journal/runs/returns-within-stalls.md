# `stalls.yaml` and `tunnels.yaml` with two witnesses

These are the first runs at full size since [two witnesses date a packet](../two-witnesses.md). Four ran at a time on a virtual machine of 32 cores, with eight cores each and their disks in memory.
The host stole 16 to 70% of a server's cores in its worst second. Every run was valid, and every run is listed. A *traced* build printed each packet's bounds as it entered and left a relay's queue.

## Before the gate's fixes

The build is e1d5d8a7 with three fixes that do not touch the gate: [of a source's change](../bugs/an-encoders-speech-is-lost-as-a-cut-heals.md), [of a closed subscription](../bugs/a-standby-discarded-a-dead-primarys-last-packets.md) and [of stale checks](../bugs/a-paused-loop-dropped-ice-checks.md). From seeds 7107 and 7203 on it was traced.

| scenario | passed | broke `kept`, with the number of breaches |
|---|---|---|
| `stalls` | 7102, 7105, 7108 | 7101 (2), 7103 (1), 7104 (2), 7106 (2), 7107 (2), 7109 (4), 7110 (1), 7111 (1) |
| `tunnels` | none | 7201 (5), 7202 (16), 7203 (20), 7204 (6), 7205 (14) |

Seed 7203 also broke `absent` once. The build 8443550d, with its own lab, passed `tunnels` on 7201 and 7202 and `stalls` on 7101. On 7106 it had two pictures only in the quarantine. **So the gate had become worse at this than in 0.8.0,** and no test in CI showed it.

We followed the breaches of `kept` in 7107, 7203 and 7204 through the traces, and not those of the other traced runs. In the first eight runs, the lab's own record fits the first two causes, apart from 7104 and one room of 7201, whose frames were the last before a move.

| what was wrong | cause |
|---|---|
| The video of a whole visit to the standby, up to 3 s, was only in the quarantine. | The speaker came back to that relay within a stall, and was muted before the stall ended. The track's lag became known, as zero, on the backlog's first frame. So no upper bound could fall below the arrival. |
| The first one to five audio packets of such a return were only in the quarantine. | The relay had NACKed them as a guess at the end of the visit before, and no later round trip had ruled out an answer. They counted as repairs, whose lower bound reached back over a mute. |
| Up to seven pictures did not decode in the track. | [The mixer had forgotten their keyframe.](../bugs/a-mixer-forgot-the-keyframe-after-a-long-pause.md) |
| Two frames from 1.0 s after a mute were in the quarantine. | They opened a talk spurt of 60 ms on a good link. The trace did not cover that speaker. |

## With a first form of the gate's fixes

That form probed after a guess, and did not let the pace from before a silence make the lag known. It was traced.

| scenario | passed | broke `kept`, with the number of breaches |
|---|---|---|
| `stalls` | 7112, 7113, 7115, 7116, 7117 | 7109 (1), 7114 (2) |
| `tunnels` | none | 7202 (10), 7203 (9), 7206 (12), 7207 (1), 7208 (10) |

- One return's audio was left, in 7202. Its five packets were guesses, and the answered probe had left 1.7 s after the last arrival.
- The video was as before. Two stalls of equal length gain nothing on the clock between their first frames, so the track passed for steady in a second way.
- In 7114 a stall of 20 s ended 1.7 s after the run, and the trace ends with the arrival of its 0.3 s of media. So the lab killed the cell while they waited for their dates, which is [a limit](../../docs/limits.md#a-backlog-whose-relay-dies-in-mid-drain-looks-like-speech-from-after-a-mute).

[The gate's journal](../bugs/a-stalled-return-was-taken-for-prompt.md) has eight runs of its later forms.

## 8ceb9bea

This build has all of those fixes. The runs of `stalls` and `tunnels` were traced, and the others were not. Every run was valid, and the host stole 10 to 31% in its worst second.

| scenario | cores | seed | result |
|---|---|---|---|
| `stalls` | 8 | 7120 to 7123 | Passed. |
| `stalls` | 8 | 7124 | **Failed** `kept` once: two pictures were only in the quarantine. |
| `tunnels` | 8 | 7203, 7212, 7213 | Passed. Seed 7203 had failed twice before, each time with the mixer's forgotten keyframe. |
| `overload` | 16 | 7401 | Passed, with 169 rooms admitted. |
| `squeeze` | 16 | 7301 | Passed, with 166 rooms admitted. The two starved relays filtered 342,000 datagrams of video, and no socket overflowed. |
| `zone` | 32 | 7501 | **Failed** `absent` three times, each with one muted frame of audio in the quarantine. Every other promise held, in 1,000 rooms. Announcements were at most 2.1 s apart. |

**So the aim of three clean seeds of `tunnels` is met, one of them a repeat. That of ten of `stalls` is not.**

- **Seed 7124.** A stall of 3 s held the last five pictures before a move, and the speaker went backstage just before it ended. A fresh report came, and the relay logged all five as on air. It had narrowed the upper bounds of the last three to within 40 ms.
  Those of the first two stayed 2.7 s late, which was within about 0.1 s of the interval's end. A mixer needs 0.3 s there, so it probably quarantined them for that. We did not find why the narrowing stopped between two neighbouring pictures.
- **Seed 7501.** The frames were from 2.8, 5.6 and 38 s after their mutes, and all were captured within a second, 14 s after the wiped zone returned. Control was moving rooms to that zone's relay at about that time.
  That fits [a connection's first packet that is repaired in a mute](../bugs/a-first-packet-in-a-mute-is-quarantined.md). The run had no trace and no whole record, so that is not shown. No track or feed had the frames.
