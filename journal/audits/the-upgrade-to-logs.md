# The upgrade from e6d77022 to commit logs and interim records

**The verdict.** `make upgrade` passes on quiet cores. No run lost or changed an announced part, or saved a speaker who was off air. A reading found [one fault of a relay that goes back](../bugs/an-older-relay-handed-in-withdrawals.md), which is fixed.
On one overrun core, the audit missed some heard speech, which was [its own error](#the-420-ms-were-the-audits-error). Tracks also repeated frames there, by [a fault that e6d77022 has too](#the-repeated-frames), which is [fixed](../bugs/a-track-repeated-a-late-copy.md).

## The runs

Each row is one run, and none was repeated. The build is 8b891e14, or in the second row the one before its fix. The lab's scenarios had their full size, and ran two at a time, on ten cores each.

| run | outcome |
|---|---|
| The four drills of `make upgrade`, seed 1, on 20 quiet cores | All passed. The audit's lag was at most 8 ms at p99. |
| `rolling`, at idle priority on two full cores. Lag 253 ms | `kept` broke 35 times, and so did `in_step`, `slots`, `calm` and the limits of time. `recorded`, `preserved`, `tracks_last` and all checks of absence held. |
| `rolling-cameras`, likewise on three. Lag 15 ms | One new viewer began 4.02 s behind, just after a relay's drain, and one room missed `pictures`. All else held. |
| `rolling-cameras`, likewise on one, with more cores for its last minutes. Lag 577 ms | The ledger was out for minutes, and 19 checks broke. `saved`, `numbers`, `download`, `three_copies` and all checks of absence held. |
| `quorum.yaml`, seed 71017 | Passed. |
| `outage.yaml`, seed 71012 | Passed. |
| `zombies.yaml`, seed 71004 | **Failed** `capacity`: 29 openings took up to 3.1 s. All else held. |
| `disks.yaml`, seed 71005 | **Failed** `capacity`: 21 openings took up to 3.0 s, and 6 were refused for slow saves. All else held. |
| The eleven mutants of the log, in the simulation | All were caught, by seed 460 at the latest. |
| `no-confirmation`, `no-seat-fence`, `no-seat-compare` and `no-epoch-fence`, in the lab | All were caught, and their six control runs passed. |

Both failures of `capacity` came in the first 3.5 s of the ramps, before any fault. The two cells' ledgers timed out within 0.1 s of each other. The cells shared no process and no core, but one disk, from which an audit had just been removed. So we put it down to that disk, whose delay we did not measure.

## The drills that broke at a load average of 180

Their logs and records were gone. So these verdicts rest on the first finding of each check, on the audit's code, and on the starved runs above.

| finding | verdict |
|---|---|
| `kept` | **Not a loss, where we could repeat it.** That check looks only at the feed, which leaves out late frames. In the starved `rolling`, the feed had 247,892 packets from on air, only the tracks had 30,796, and neither had 571. Those made one hole of 0.5 s or more. It was the first seconds of a guest who had no connection yet, and so sent nothing. |
| A track that "has lost 4,123 frames" | **Most likely the audit's error.** Four reads of that run got no whole answer. A room whose download fails is recorded with no tracks at all. `tracks_last` then reports its first frame and all others as lost, and `preserved` misses what only a track has. We cannot show that those downloads failed by the audit's timeout. In the three starved runs here, every download succeeded and no track had lost a frame. Such a room now fails `readable` and `tracks_last` for its download, and is not judged for losses. |
| Webhooks that "stopped at version 0" | **The audit's error.** It copies the rooms' webhooks in turn, and stops at the first room that is not complete. A rehearsal that never went live is never complete. Such a room also explains the 404s. The audit now copies them all first. |
| Minutes of a real room that are not in the recording | **Not settled.** Four of five feeds had not ended when they were read back, and [a real feed falls behind on full cores](../../docs/known-issues.md#on-cores-that-other-programs-fill-a-real-feed-falls-ever-further-behind). Here, feeds that were 6.5 minutes behind were read after they had caught up. Their holes of two minutes had no packet that any speaker had heard. |
| `unforwarded`, twice | Not traced. It held in every run here. |

## The run on one core

Its record and logs were kept, but not its disks, and it has not been repeated. Times are seconds into the run.

### The 420 ms were the audit's error

`preserved` found 420 ms of a host's speech that reached a guest, and is in neither the feed nor a track. **The host was muting themselves.** The record shows each step.

1. An invitation got no answer while the ledger was out, so the audit's `direct` took its new guest's number to be 0.
2. It went on to mute and unmute "speaker 0" as the host, which means oneself. The answers to all 18 such changes name the host.
3. `stretches` goes by the number in the request, so it took the host to be on air throughout.

| missing | captured | the host's mute was asked for | and answered |
|---|---|---|---|
| 220 ms | 469.00 to 469.20 | 457.23 | 470.35 |
| 80 ms | 484.28 to 484.34 | 483.67 | 484.66 |
| 420 ms | 492.16 to 492.56 | 488.30 | 492.96 |
| 20 ms | 505.58 | 505.48 | 508.12 |

A mute may take effect at any moment between its request and its answer, and the audit demands nothing of that time from any other speaker. `direct` now asks until it has an invitation, and the unanswered one still fails the run.

The check reports only the longest hole of a stretch, so that one hid two of 400 ms, from 111.62 and from 201.14. The audit itself sent that speech 0.4 to 1.1 s late. The feed has the host's clock tones of both, for as long as is missing, 0.7 and 0.4 s after their time.
So we take both to have been mixed late, and not lost. Other holes on air were of 180 ms or less, which the feed's tones cannot resolve. We did not trace those.

### The repeated frames

Five tracks repeat up to 612 frames, all captured between 209 and 233 s. The ledger was out then, and the audit sent its packets up to 12 s late.

**Shown.** A track's reader knows a second copy only while the first is still in its queue, which reaches 10 s ahead. With 100 packets saved twice, copies that are dated up to 13 s apart were read once. At 15 s the file repeated 50 frames, and at 19 and 25 s all 100. It lost none.
The file then jumps back, and plays the copies squeezed together, as the run's tracks do. The reader has not changed since 126037dd, and e6d77022 has the same 10 s. In the run, these tracks have sound from 17 s before its place to 19.5 s after it, and no frame more than twice.

**Also shown.** A relay that is out of touch with the ledger logs a backlog twice, by design: as it comes, and again once it has dated it. In the relay's test cell, a speaker who changed relay in a stall of 12 or 20 s left copies that were dated up to 11.7 or 19.7 s apart.
In touch with the ledger, nothing was logged twice. All 16 cases of stall, move, RTCP and ledger gave the same figures on 126037dd, which has no interim records.

**Inferred.** The run's repeats are such copies. A file does not show the dates in its chunks, so only the disks could prove that, and no test joins the relay to the reader through a mixer or a store. Why some sound was dated early is not known.

**Interim records are not the second copies,** by the code and the logs. In format 8 none leaves its relay, and one becomes a packet only when that relay starts again. The rooms were on relay-1 and relay-2, which did not start again before the run's last restart, and the tracks had the same repeats before that.
The draining relay-0 had given up its last room by 185 s.

[The reader now remembers](../bugs/a-track-repeated-a-late-copy.md), for each flow, the ranges of numbers that it has written. A longer lookahead would only move the bound.

### The rest

`preserved` also missed 8.6 s of a guest whose kick had taken effect and had never been answered. That speech was off air. That kick is also what `told` and `hooked` first complain of. `aligned` broke in seven frames, and `recorded` found five holes of up to 1.1 s, whose speech is in the tracks. We did not trace those.

## What each build makes of the other's data

| what is new | beside e6d77022 |
|---|---|
| Logs, tenures and directories | No mixer writes them before format 9. New control nodes await confirmations at any format. |
| Interim records on a trunk | None is sent before format 9. |
| Interim records in the tail | They were written at any format, and misread. That is the fault above. |
| The edges' stream of calls | An old edge has no such protocol. The new edge passes it over for 5 s, and reads for itself. |

## The changed tests and checkers, since 126037dd

| what | verdict |
|---|---|
| `internal/lab/check`, `audit` and `scenarios` | Unchanged. |
| The simulation's checkers | Stricter. They remember no head, excuse no clock, and forget lost sources only if a cold start was itself lost. |
| The mutants | One is new. Three now keep the mixer on format 8, and are still caught. |
| `…AcrossARoomsEndIsInItsTrackThoughTheCellIsKilledWithinASecond` | **Its workload had become easier,** since all speech from on air arrived before the room's end. The older workload is back as a test of its own, with the death, and passes. |
| `…AnUndatedPacketIsSafeAndMayStillReachItsTrack` | As strict. It wants an interim record of every packet, where it wanted a quarantined copy of the first 400 ms. |
| `TestTheLogGetsAKeyframeFromASenderThatMakesNoneUnasked` | It allows more requests, by design, and bounds their spacing. It now also wants the keyframe in the replay. |
| `TestAHeadIsKnownBeforeAllOthersHaveBeenRead` | As strict. It counts all rooms, where it sampled three. |
| The two tests of recovery | They wait for one uncommitted part and 2 s, since a log saves no whole segment ahead. What they assert is unchanged. No end-to-end test has a looser limit. |
| `TestEightCoresOfRelaysAdmitTheRoomsOfStockClientsThatFit` | **Deleted** with the new prices, under which fewer such rooms are admitted. Tests against measured costs took its place. It guarded a capacity, and no promise. |
