# Every whole run of CI

Each row is one run of `bash .ci/run` in a fresh clone, on 32 cores unless it says otherwise. [The soak](soak.md) has the repeated runs of single tests.

## Before format 10

| commit | outcome | cause |
|---|---|---|
| three builds up to eced1563 | Each failed one test in the run that decided, after other whole runs had passed. | The three below |
| | `TestAWholeTrackObeysAMuteAndAKickAndLastsAsLongAsItsRecording` | [A relay acknowledged a mute before its loop woke](../bugs/a-revocation-was-acknowledged-before-its-loop-woke.md) |
| | `TestASlotsFirstGOPSurvivesReordering` | [A relay resent a listener's opening](../bugs/an-opening-was-resent-before-the-path-was-measured.md), which overflowed [the test's link](../bugs/a-tests-link-lost-and-queued-packets.md) |
| | `TestPlayersSurfaceTheFeedsEventsLiveAndInReplay` | [The page lost a replay's last message](../bugs/a-busy-page-lost-the-last-timed-message.md) |
| 8443550d | It passed twice, and then failed `TestHalfOfAFullRelaysRoomsTurnHostile`. | [Admission told a room to try again for ever](../bugs/a-refusal-as-too-soon-never-passed.md) |

The commits between 8443550d and eced1563 were not kept. Their work is the one commit 7db99a0d, so the journal names some commits that this history lacks.

## Format 10

| commit | took | outcome | cause |
|---|---|---|---|
| 6624ad6b | 19:35 | **Failed** two package tests. All 502 end-to-end tests passed. | Neither was by chance. `TestEveryRouteAgainstEveryCredential` found [a slip in reading the bearer scheme](../bugs/webhook-posts-had-no-content-type.md). `TestEveryKnownIssueHasATestAndADescription` found a mended bug that was still listed, and a folder that it did not search. |
| 5ce2a2de | 0:30 | Stopped before its lint had ended | The index of bugs was out of date, which would have failed it. |
| 491829b4 | 21:07 | **Failed** the simulation and two end-to-end tests. One test found the machine too busy to judge its times. | [A changed default had disarmed a planted bug](../audits/the-tests-of-the-last-fixes.md#a-keepers-default), which is mended. The other two came while the host stole over half of their cores, and [are not traced](../bugs/two-misplacements-on-a-host-that-stole.md). |
| 66d3c436 | 20:00 and 20:21 | Passed twice, with 507 tests. | |
| e1d5d8a7, on [eight cores](../ci-on-eight-cores.md) | 67:23 | **Failed** one test of 507. | [A muted talk spurt was quarantined when a report was lost.](../bugs/a-muted-spurt-was-quarantined-when-a-report-was-lost.md) |
| 8ceb9bea, on eight cores | 69:54 | **Failed** one test of 507, and skipped none. | `TestGStreamerIsInTheFeedWithinThreeSeconds` had a silent segment, while the host stole up to 72% of its cores. The mixer reported that speaker's audio and video as late. [It was traced later.](../bugs/a-starved-encoders-video-held-up-its-sound.md) The test then passed six runs of six on this build and on 66d3c436, half of them with every process frozen for 0.35 s of each 0.5 s, so freezes alone do not reproduce it. |
| c94db2b7, on eight cores | 71:23 | **Failed** one test of 507, in the run that decided. | `TestTheWatchPagePlaysTwoMinutesOnOneMegabitAndThroughAFallFromFive` had both viewers up to 4.7 s behind, with no stall, while the host stole up to 69% of its cores. [An imitation of steal gave the same,](../bugs/the-player-fell-behind-on-a-host-that-stole.md) since Chromium then plays slowly. |
| 2d71d263, on eight cores | 67:52 | Passed, with 509 tests and no skip. The host seldom stole much. | |

`make upgrade` passed its four drills from 8443550d, once with the servers of 491829b4, and once with those of 2d71d263. The latter took three starts, since a time limit of our own ended the first two before all drills had run.
