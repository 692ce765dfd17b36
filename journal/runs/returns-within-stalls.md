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

We followed each breach of 7107, 7203 and 7204 through the traces. In the first eight runs, the lab's own record shows the same two patterns, apart from one breach of 7104, whose frames were the last before a move.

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
