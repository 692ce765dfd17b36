# When a test was changed so that a failure passed, was the test really wrong?

Our rule is that a failing fault test is answered by fixing the system. A test that is itself wrong may be replaced,
but only by one as strict, and someone who did not write the change must check it. This is that second reading. It
took every commit that altered an existing test or checker, and held it to the words of `docs/reference/scenarios.md`. It was
made by reading and with unit tests; no scenario was run for it.

## The lab and the simulation

| commit | what the test did | why that was wrong by the text | second reading |
|---|---|---|---|
| 7284d09 | Counted a listener's frames from the *capture* of its first picture, which is a replayed keyframe. | "The time until a join shows" does not count, and a picture shows when it arrives. | **Stands.** It left that time without a bound, which 1d5d246 closed at 5 s between good links. |
| 4a60b21, checker | Judged `mix_complete` until 500 ms before an outage. The change made that 1.5 s, for every room. | In an outage "only the never-excused are judged". A frame takes 1.1 s to be announced, and those in the hands of the only mixer die with it. | **Too wide; narrowed in e667351.** A mixer that lives can save its parts afterwards. Only a room whose mixer fails in the outage gets 1.5 s. |
| 4a60b21, viewer | Drew each next edge without memory. | With two of three edges dead, some viewers draw three dead ones in a row, and miss the 2 s whatever the system does. | **Stands.** Each draw is still "a random other edge", and the 750 ms are unchanged. |
| c31f5e2 | A probe that rejoined was not given the parts that it had already downloaded. | A viewer starts the hold-back behind the end. This one had no buffer, and stalled for ever after. | **Stands.** It gets only what it did download. 3d592c6 removed the same fix made twice. |
| 7535828 | Counted a negative number of frames for a speaker who left in the ramp. | It made runs invalid in which every frame was sent. | **Stands.** It was an error of arithmetic. |
| c72bd64 | Held a join to 2 s although its offer went through a control node with a fault. | Such a fault excuses "seat changes in flight through that node". | **Too wide; narrowed in e667351.** It also excused unmutes, which make no offer. Its new ceiling of 5 s is stricter than before. |
| 3d592c6 | A viewer on a link made one request at a time, and began with its first part. | `live` and `hold` are promised on good links, and that viewer stalled with a perfect edge. | **Stands.** It has "connections of its own", and is the hold-back behind the end when it begins to play. Every byte is still downloaded, and every stall counts. The later start applies without a link too, where it amounts to the first downloads. |
| 5c37c51 | Expected the probe to read 58 parts. | Parts that have left the playlist are read as whole segments. | **Stands.** `numbers` checks every part of a real feed. |
| fb79fdf | The simulation's model of a relay forwarded everything. | The real relay now tags each stream with its spell, and a model must keep the real contract. | **Stands.** The system was fixed in the same commit. The model still forwards a kicked speaker while its mirror is stale, and the planted lack of a seat compare is still caught. |
| 8b9585f | Failed the small scenarios when the lab itself lagged. | Such a run is invalid, not failed. It is now skipped, which is no pass. | **Too wide; narrowed in e667351.** The skip also hid a wrong order, a frame that does not decode or runs backward, and a muted speaker in the feed. |
| 3f48560 | `degraded.yaml` gave each role 20% loss and 150 ms. A new scenario of the same name, with 5% and 40 ms, took its place. | It was not wrong. | **Both kept (a460f71).** The harsher one is back as `degraded-badly.yaml`. |
| ca1f446 | `kitelab random` drew cells of two stores, which stop while either is down. The change left them out. | It was not wrong: one store down excuses nothing, and a system could go on with one copy. | **Undone in a460f71.** We choose not to announce a single copy, so those draws fail, and should be seen to. |
| 10991cf | Took any picture captured after a mute's acknowledgement as showing a racing unmute, then counted the muted time as missed. | Pictures may outlive a mute by 1 s; time muted, and until an unmute shows, does not count. | **Stands**, usually about one transit time wider than the text. That it caused zombies seed 402's failure is inferred, and one of the five breaches, at a listener, is unexplained. |

## Other tests

| commit | what the test did | why it was changed | second reading |
|---|---|---|---|
| 2e82b1f | Waited for sound in all five of Chromium's slots. The change asked for two. | "Not all talk at once." | **Undone in e667351.** The energy that it reads is cumulative, pauses last 6 s on average, and the test waits a minute. |
| 2e82b1f, 2269d5d | Expected an ended room's last part and its end at once. | hls.js never loads a part that comes with the end, so the mixer now waits. | **Stands.** It expects the same parts, and now their times too. 8757b7a only followed a signature. |
| 74ae9d9 | Expected eight parts under way. | The mixer now stops at six, to keep the 20 s of `live`. | **Stands.** The bound is exact, and lower. |
| ab2ad53 | Wanted a 2xx for the operator's deletion of a recording. | The room is live, so 409 is the right answer behind the guard. | **Stands.** But the table had always taken any 409 as a refusal, which a forged token could have earned only by getting past the guard. Since e667351 only someone who is asking for a seat may get one. |
| 37163cf | Reordered packets by up to 300 ms, and allowed 15 lost sounds in a move between relays that disagree by 290 ms. Now 250 ms and 20. | The mixer's deadline went from 400 to 300 ms. | **Since [undone](#bounds-that-had-been-widened).** This reading had let it stand as a price, as the text fixes no deadline. |
| d0dae7c | Let a flood's guests fill a cell to 1.08 of its limit. Now 1.14. | Earlier rooms got a margin of their own, so that a flood can't refuse their guests. | **Since [undone](#bounds-that-had-been-widened).** This reading had called it laxer by design, as the text fixes no such figure. |
| 1344988 | Wanted every frame at the mixer, and within 25 ms of its capture on a good link. The change dropped the first, and allowed 30 ms. | A relay that can't bound a capture time now says so. | **Both restored in 751a7b4.** The relay meets them. The new cases are harder than the old. |
| fb43007, e2701af, 2dfc0c6, d25b252 | Pinned behaviour that those commits removed on purpose. | | **Stand.** The first two bring harder tests of what replaced it. |
| 93006ad | The audit deleted a recording once, 31 s after its end. It now retries. | A restart of control starts the half minute again, which `docs/design/store.md` now says. | **Too wide; narrowed in 1bb517c.** It waited for the run's last restart, so the half minute after the end could not fail. Now a refusal 34 s after the end, or after control last started, fails. |
| acbd73b | The audit's model took a room as full at nine seated. | A room is a host and up to eight guests, with or without the host in its seat. | **Stands.** It is exact both ways. |

## For several cells

The second reading of this section and the next two covers every change to the lab, the simulation and the tests since 8c348e0.
With one cell, no checker, limit, scenario or rule of validity changed.

| what changed | why | second reading |
|---|---|---|
| `kitelab check` judges each cell with the unchanged checkers and its own faults, and `check/cells.go` joins the reports. | A leader's death in one cell must excuse nothing in another. | **Stands.** One cell that is broken or invalid makes the run so, and percentiles must hold in each. |
| A room that one cell refuses is asked of the next. | That is how an application uses cells. | **Laxer, with several cells.** Only the last answer is judged, though the time counts from the first request. A cell that refuses with space to spare, or gives no reason, goes unseen if the next admits the room. Such a run shows that the cells together had space, and no more. |
| Shards take turns at the five-second look at where the mixers are. | All shards fetched the list of all rooms in the same millisecond. | **Stands.** Each looks as often as before, and before each fault. The looks are the lab's own, and no part of the load. |
| With `--hub`, a large audience is spread over all shards. | One machine cannot hold it. | **Stands.** Each viewer is dealt to just one worker, and a shard that loses the hub fails the run. |
| The simulation's planted bug "no seat compare" strips the compare of `exits/`, and the publisher's tests write that key for a kick. | The fence [moved](fences.md). | **Stands.** The bug is still found, and a new test says of each kind of change whether it refuses a commit. |

## For the storm

These changed how the lab makes its load.

| commit | what changed | second reading |
|---|---|---|
| 6aa9f9f | Connections share a socket, at addresses of their own. | **Stands.** A relay sees an address for each, so it cannot join two listeners' packets. Every datagram still passes its own link, both ways. The addresses are routed through the clients' host, so cuts and kills reach them. A link that rebinds keeps a socket. On one machine a sender pays for delivery, so a relay's CPU may read a little lower than before this commit. |
| 28d8889 | A thin speaker can resend its last 20 packets of each kind, where it was 64. | **Stands.** That is 1.2 s of sound, and less repair could only count against the system. |
| bb80432 | Played frames enter the record once a second. | **Stands.** Each keeps the time at which it was played, and the last are filed when the speaker stops. |
| e4a7ea2 | A picture of one packet gets parity only above 3.5% loss. A join's two offers may share a connection. | **Stands.** The media are the same, repair is the client's to choose, and `calm` counts requests. It does spare a relay a sixth of its incoming datagrams on thin links at 2% loss, so that part of the storm's gain is the client's. |
| 2f9d461 | A listener goes on asking for a slot's lost opening. | **Stands.** These are ordinary NACKs, and they cross the link. |
| a9233bd | Relays get the workers' priority on shared cores. | **Stands, as a condition of the figure.** The text fixes no priority, and with `cpus` a relay shares no core. Without, it now also goes before mixers, control, stores and edges, which it does not under `kiteline up`. Their promises are judged as before, and the lab's lag too. 7347f10 favoured more roles, and b9f63c9 undid it. |
| 5a29b62, d6efd65 | The lab touches memory before a run, and collects its garbage half as often. | **Stands.** The memory is given back before any node starts, and no node's cache is warmed. A cell on a machine that has just booted may do worse. |

## Unit tests since then

| commit | what changed | second reading |
|---|---|---|
| 5e2ba01 | `TestCaptureTimesSurvive` gives the timeline echoes, where it had set the queue by hand. A standing queue may cost 20 ms, where it was 70. | **Stands.** The bound is lower. A link that holds everything for 3 s now holds the echoes too, as a real one does. |
| 4209b18 | `TestAQueueAfterAMoveMisplacesNothing` lets a picture be 180 ms late, where it was 280. | **Stands.** It is stricter. |
| 5822584 | The same test no longer wants the pictures of a sender without reports to be placed. | **Laxer, and the test was not wrong.** The old line now fails for 135 of the 750 such moves, and failed for none before. The system gave that up so as to misplace nothing, and [the promises](../docs/reference/promises.md) now say so. The test was new, and every speaker of the scenarios sends reports. Since then the system has been fixed, and the old line is back. |
| 8f67e5f | `TestWhatIsAskedForAndWhen` wants the second pair of requests 4 ms sooner. | **Stands.** It is as exact as before, and has a new case. |
| 7ca557d | A test of two planners' rescue runs with admission off. | **Stands.** It keeps its 720 rooms and its exact counts. Where admission stops has tests of its own. |
| 72110c8 | Admission's tests follow the relays' lower limit. | **Stands.** Only the constant changed. |
| fadf59f | The control tests' `rush` asks again under a new key. | **Stands.** The documents always asked for that after `at_capacity`. The old key's answer has a new test. |

## After the last fix

A third reader, who wrote none of these, took the last fix and two changes to the audit.

| commit | what changed | second reading |
|---|---|---|
| d4db803, test | `TestAQueueAfterAMoveMisplacesNothing` wants both tracks placed again. | **Restored exactly.** The line is that of before 5822584, with the same seeds and bounds. It fails without the fix, and passes with it. |
| d4db803, relay | A placed track without reports vouches for what arrives behind it. | **Sound while packets keep their order and timestamps run on; otherwise it can spread an error.** Either track vouches for the other. We gave the timeline a sender without reports, a standing queue of 700 ms, and then a forward step in one track's timestamps. That track was already stamped 700 ms late, and called sure. Now the other is too, by 690 ms, where it was within 16 ms. The queue alone misplaces nothing. Pictures that queue apart from the sound and the echoes were 600 ms late, and are now 690. Neither case is fixed, or has a test. |
| 61ea202 | The audit tries a quarter of the refused keys again. | **Stands.** It is stricter: it only adds answers that must equal the first. |
| 61ea202 | The audit allows a head 90 s to reach the catalog, where its draft allowed 65. | **Stands.** With its 30 s of patience the set-up waits two minutes, which is what `docs/design/store.md` says. It is not only set-up: brief rooms are also deleted 25 s later, so fewer are within a run. No checker reads it, and deletion at half a minute is still tried on a room of its own. The draft is not in the history, so we read only what landed. |

## From 511cfa1 to f2391db

This reading took every change to a test or a checker in that range. Where it says that a test fails without something, we took that out and ran it.

| commit | what changed | second reading |
|---|---|---|
| 7ec5d59 | `TestAQueueAfterAMoveMisplacesNothing` had been loosened twice before its first commit (5e2ba01), so no diff shows it: a track that had waited 4 s was allowed the wide bound, and a move played 13 s, not 10. That let through 4 packets in 392,712, up to 203 ms late. [The relay was fixed](capture-times.md), and both were undone. | **Restored, and stricter.** It plays 10 s with the same draws, and holds every packet to 45 ms, those of a sender without reports too. That bound fails the relay of 511cfa1 at the first seed. |
| a79b2aa, c4c710c | The checkers and the simulation were restructured. | **Stand.** Read hunk by hunk, every limit, condition and excuse is as before. |
| ea5fb47 | A guest with no clear answer breaks `capacity`. The simulation checks the answer to an opening. | **Stands.** Both only add checks, and can fail. A correct system meets them: a request that the speakers' events show to have happened is not counted. |
| a0879ae | The check of `TestKeyframeRequestsAreMergedAndPaced` moved into `expectCalm`. | **Stands**, unchanged. It looks at one relay, so it missed [a burst that spans two](audit.md#with-pictures). |
| 28b3d04 | `TestADeadMixersRoomsMoveAtOnceUnderNewEpochs` waits 4 s before its mixer dies. | **Stands.** Its bounds are the same, and its set-up did stop all beats for seconds, which is an outage. But the wait that it steps round [was too eager](audit.md#by-reading). |
| f2391db | `TestALoopThatIsBehindMakesFewerTripsAndIsStillInTime` is new. Its draft allowed 2/3 of the trips, measured 0.68, and was set to 3/4. | **The 3/4 stands.** No promise fixes it, and without the slip it fails at 0.85. **"In time" was too lax:** 97% of the pictures at one listener, where the promise is 99% of all. It now wants that too, of sound and pictures, and fails with a slip of 55 ms. The margin is thin: in three other draws 99.05 to 99.21% of pictures were in time, against 99.66 to 99.81% for a prompt loop. |
| f2391db | `TestALateAnswerIsNotGivenTwice` is new. | **Half of the change went untested:** it passed with the old window of half a round trip. Its second request now comes after three quarters of one, and it fails without either half. |

The two stricter tests, and the last two entries of "Laxer than the text from the start", are by that reader. The next section reads them.

## From f2391db to cc3fb82

A second reading of every change to a test, a checker or the audit in that range, by a reader who wrote none of them. Nothing was run for it.

| what changed | second reading |
|---|---|
| f7d8d72: an edge's fault excuses only rooms with a viewer at it, and a relay that its speakers reach lives. | **Stand.** Both follow the text, and have planted cases on each side. An edge that a viewer tried in vain now counts as theirs, where it had to have served something. That viewer did wait for it. |
| f7d8d72: the audit's speakers send pictures, and it checks `pictures`, `unmuted` and `calm`. | **Stands.** It only adds checks, with the text's limits. `unmuted` is laxer than the text: it skips the 10 s round a fault on any relay or control node, where only the room's relay and the leader should count. |
| f7d8d72: the two stricter relay tests of the section above. | **Stand.** One adds the promised 99%, and the other asks later within the same round trip. |
| `TestUnmutesInARowShareTheLimitOnRequests` runs 20 rounds, where it ran 10. With the fix, it had made 4 requests and wanted 5. | **Stands, with a weaker guard.** The first ten rounds are as before, and the same limit is held over twice the time. The 5 only keeps the test from being empty, but half the rate now meets it. That a picture follows the last unmute has a new test. |
| In `TestAMixerKeepsItsRoomsThroughAnOutage`, the mixers name dead stores as unreachable. | **Stands.** Its expectations are the same, and real mixers now do so, half a second later. No test shows that an idle mixer names a store that is down, on which the fixture now rests. |
| `TestNoRoomsAreEvenedOutOntoASlowNode` is new. Its draft expected 5 and 5 rooms, and now 6 and 4. | **Stands.** The rule that gives 6 and 4 is older than the test, and no promise asks for more. It is not the quarter that stops it, since 4 is under three quarters of 6, but the margin of two rooms in `evens`. The slow node must still get none. |
| `TestResendsAreNotTakenForAStalledCapture` went from 8 to 20 s before its first commit. | **Stands.** Every packet is held to the same 10 ms, and the wait only lets the last resend come. It says nothing of how soon they come. The draft is not in the history. |
| Relay and mixer tests follow new signatures. The other tests are new. | **Stand.** No bound changed. `TestANewPrimaryCountsTheLastOnesRequests` allows three requests in 3 s, as the text does. |

## From cc3fb82 to 464c375

Read in the same way, and again nothing was run. No test is laxer than it was at cc3fb82, and no checker or scenario changed.

| what changed | second reading |
|---|---|
| `TestAHeadIsKnownBeforeAllOthersHaveBeenRead` has nine batches, where it had three. | **Stands.** Eight are now read at once, so three would all be known after one round trip. At the same 1.5 ms the first room must be known and the last not, and now the eighth batch must be known too. |
| The edge fixture's `storeDelay` is atomic, after the race detector failed it. | **Stands.** The race was the fixture's: a test set the delay while a fetch read it. The delays are the same, and the bound of 1,200 ms is the old twice 600. |
| `TestAnOfferGoesToTheNextNodeOnlyWhileOneIsSilent` calls `synctest.Wait`, after the race detector failed it. | **Stands.** The test read its own log without the lock. The wait moves no clock, and can only bring more requests into an exact comparison. |
| `TestUnmutesInARowShareTheLimitOnRequests` wants 8 requests in 14 s, where it wanted 5. | **Stricter.** That is still under the first rate of 5 in 7 s, but the test's own limit allows only about 10. |
| `TestASlowRelayWhoseTrunkStallsLimps` is new. | **Stands.** It has two relays, so it does not show what becomes of a room that keeps a limping standby and then loses its primary, with a sound relay to spare. |
| `TestAPartWaitsLongerForAReplayThatIsWaitingItsTurn` is new. | **Stands.** The fixture's new switch is off in the older tests. It covers only the primary's replay, and its 4 s is the code's own limit, which is longer than the 3 s of `hold`. |

## From 464c375 to 4771113

Read in the same way. No scenario was run, and where it says that a test fails without its fix, that is by reading. No checker, limit or scenario changed.

| what changed | second reading |
|---|---|
| dc9cdf0: a probe watches until its feed ends, or the run does. It gave up 12 s after its room's end, and `stretched-1018.yaml` failed by one picture. | **Stands.** The text has a probe "from the feed's start to its end". The only edge was down for 14 s, so the old one could leave with saved parts unread, and count their frames as missing. The same frames are due as before, since that rests on what was announced when the room ended. More parts are now checked, and a stall counts for longer. A last part may come over 12 s late and still count for `mix_complete`, but in the judged time, outside an outage, that wait breaks `hold`. The change has no test, and no checker asks that the probe did see the end. |
| Three new cases of `TestAGuestIsMixedAsWellAsTheirTroubleAllows`. | **Stand, with a gap.** Each fails without its own rule: the bearing, its limit of 400 ms, and its keeping to other streams. But the sender's clock steps by 1 s, which that limit catches. A step of 300 to 400 ms would be believed, and no case has one. |
| `TestAFirstWordThatWasHeldUpInTheSenderIsNotMisplaced` is new. | **Stands.** It holds every sure packet to 25 ms, and wants the next word placed, so it cannot pass by doubting all. Its burst takes 3 ms, and says nothing of one that outlasts the 150. |
| `TestOnlyAReplayThatMayComeIsWaitedForLonger` is new. | **Stands.** Both cases fail the old rule, and the fixture's new switch is off in the older tests. It has no relay that learns of the room late and then queues the replay, which now gets 2 s. |
| `TestARoomWhosePrimaryDiesDoesNotWaitForAStandbyThatLimps` is new. | **Stands.** The old rule left the room on the dead relay. It is the case that the section above missed. |
| `TestADrainingNodeWithNoRoomsIsGivenNoneEvenIfItIsTheLast` is new. | **Stands.** It pins what was already so, and takes a refusal of any code. |
| `TestWhichRelayASpeakerSendsTo` has a swap during the first connection. | **Stands.** It is exact, and the other cases are unchanged. The browser's client has the same change, and no test of it. |

This reader then narrowed the audit's `unmuted`, so that change needed a second reading of its own. The record now has each room's primary, the leader at each
fault, and the control node of each offer. Only a fault on the room's relay or on the leader excuses a wait, and only if it came before the wait was over or
already too long. A join whose offer met another control node's fault has 5 s. A mixer's fault still excuses nothing there, which is stricter than the text.

A reader who did not write it has since read 5e2e46b, and run it: it **stands**, follows the text, and in one record judged 100 waits where the old check judged 46, and
[failed one](audit.md#with-a-stricter-unmuted). It is laxer in one corner, which no run met: a join that is already 2 s late leaves the p99 if an offer of its own, to either relay, is still
under way when that control node fails.

## From 4771113 to c559b5a

Read by a reader who wrote none of these. Where it says that a test fails without something, we took that out and ran it. No limit changed, and no checker
but the audit's `unmuted`, which is read above. Four scenarios are new, and an old one has a new comment.

| what changed | second reading |
|---|---|
| 3d1120a: four expectations of `TestWhatIsAskedForAndWhen` were changed after they failed. | **Stand.** The receiver now asks for an overdue second frame, on purpose. Each case has the same arrivals, is still compared exactly, and keeps every old request at its old time. It gains only a pair for the packet after the newest, 235 ms after a frame. The outage's case gains two such pairs, and still wants no other packet of the outage asked for. The new rule has a case of its own. |
| c559b5a: the relay's test tap gives `UpTo` in room time. | **Right, with a slip.** The real link does so, and the tests' own bounds read the field, which is unchanged. But before its first tick it now gives the lead, where the real one gives 0, so in these tests a replay never waits for the link. With the 0 put back they pass. Those with a replay pass without that wait too, with either tap, so no check was lost, and the wait has none. |
| `TestAfterASwapTheTwoRelaysShareTheLimitOnRequests` is new. | **Stands, with a gap.** It has the text's limit, and fails without the fix. But both relays learn of the swap at once, and no third comes. Either change [breaks the limit](audit.md#by-reading-their-fixes). `TestANewPrimaryCountsTheLastOnesRequests` never gives its room a new standby. |
| Two new cases of `TestAGuestIsMixedAsWellAsTheirTroubleAllows`. | **Stand.** Each fails without its own rule. |
| `TestAClockThatStepsAtAMoveMisplacesNothingBeyondThePromise` is new. | **Stands, with a gap.** It holds the promised 300 ms. But every step is a whole number of sound packets. With one that is not, [sound runs backward](audit.md#by-reading-their-fixes). |
| `TestOnlyAReplayThatMayComeIsWaitedForLonger` has a third case, and subscribes to the standby anew in each. | **Stands.** The new case needs that. The old two keep their bounds, and pass with it or without. |
| The edge's fixture has a mirror of the nodes, and two new tests. | **Stand.** The mirror is empty in the older tests, as it was. Neither has stores that are down only to control. |

## From c559b5a to 65ce940

Read by a reader who wrote none of these. We ran each test with the old rules put back, too. No limit changed, and no checker.

| what changed | second reading |
|---|---|
| 47da469: `TestAnEdgeThatHasLostItsSourcesSaysSoAtOnce` was changed after it failed, and warms the edge with a reload. | **Stands, with a gap.** A new viewer's playlist now fetches parts, so the old warming left the segment in the cache, and 200 was the right answer. The reload leaves the edge as the old warming did, with a head and no part. The three paths, the 503 and the 200 ms are unchanged, and it passes on the old code too. It never cuts the stores alone, and [a playlist now waits for them](audit.md#after-the-fixes-of-14-and-15). |
| `TestANewViewerWaitsForOneSlowFetchAndNotForEach` is new. | **Stands.** It fails without the fix, at 1.2 s. |
| 65ce940: `TestAfterASwapTheTwoRelaysShareTheLimitOnRequests` and `TestANewPrimaryCountsTheLastOnesRequests` share their steps with the new tests. | **Stand.** Each has the same steps in the same order, the same times and the same bounds. The first now stops at its first breach. It keeps the old primary as standby for 8 s, where a drain keeps it for 2, and so misses [finding 16](audit.md#after-the-fixes-of-14-and-15). |
| The relay's test tap gives 0 before its first tick. | **Right.** So does the real link. It mends the slip above. |
| `TestANewStandbyCannotSpeakForADeadPrimarysRequests` and `TestAPrimaryThatMissedASwapCountsTheOthersRequests` are new. | **Stand, with a gap.** Each fails without the fix. In the second the relays still hear each other, and it fails if they do not. |
| `TestAClockThatStepsBackAtAMoveRunsNothingBackward` is new. | **Stands, with a gap.** It fails without the fix. Its speaker never moves back, and sound runs backward if they do so within 500 ms. |

## From 65ce940 to 999335a

A reader who wrote none of this read the tests, and did not run them; no limit changed, and no checker.
`TestAClockThatStepsBackAtAMoveRunsNothingBackward` is stricter: its case of a speaker who never returns is the old test exactly, and it adds four returns, after 100 to 500 ms.
`TestTheLastPrimarysWordOutlastsItsPost` is new and stands, with a gap: its old primary has made no requests, so it misses [what is left of finding 16](audit.md#every-run).

## A packet cut in two

This is its author's account, and a second reading follows it. `random-119.yaml` failed two runs of four by one packet of sound. The last part announced before
an outage ended 7 ms into it, and its speaker was muted in the outage. Those 7 ms were in the feed.

| | |
|---|---|
| The text | The time before a mute does not count, "in a failover, back to the last announced part". It says nothing of halves. |
| The checker | It counted the packet by its first sample, and wanted half of all its samples. So it asked for 3 ms of sound from time that does not count. |
| Now | Of that one packet, it wants half of the samples that were captured before the part's end, and only if the spell ends in a failover or an outage. The packet is still due, and is reported as excused. |
| Not taken | Leaving the packet out, which would forgive up to a whole packet that is due. Going by where the feed puts it, which would let the mixer move the line. |

`TestOfAPacketThatTheLastAnnouncedPartCutsOnlyTheStartIsDue` has both sides: of 56 samples that are due, 30 pass and 25 do not. Nor do samples from after the cut, the
packets before it, or the same cut outside a failover. Its three cases that forgive fail on the old checker. The test before it shares a step with it, and is otherwise unchanged.

A picture taken just before the part's end belongs to the next part, and [still counts as missed](parts-in-hand.md#the-runs). The file passed two runs before the change and two after, so
the runs prove little. The records of the first two hold four such packets, each with all its due samples in the feed.

A second reading, by someone who wrote none of this, upholds the change. The text excuses time, and the old rule asked for sound from that time. The new one keeps the rule of halves,
forgives at most one packet a spell, draws the line where `counted` already drew it, and leaves `speaker_delay` alone. The reader went by the code and the test, and did not run `random-119.yaml`.
That file and `random-1203.yaml` changed only in a comment.

## For viewers who come in an outage

By its author's account no limit changed, no checker, and no test that was there. The lab's `Audience` exports its `Dial`, so that the edge's tests can run the lab's viewers in virtual time.
`internal/edge/viewers_test.go` is new, and so are `newcomers-shorter.yaml`, `newcomers-stores.yaml` and `newcomers-cuts.yaml`. Its sweep's own bound on a stall, 3 s past the pause, grew by the mixer's gap when that was added.
The edge's tests in virtual time run on one thread, after [crashes inside the race detector](bugs/the-race-detector-crashed-in-virtual-time.md).

A second reading agrees, but for one thing: 26abb2d also added 150 ms to the bound of the sweep's earlier cases. They pass without it, so it hides nothing, and it has been taken back.
The old test rig gained a delay that is zero in the old tests.

The sweep has one lag of commits, 550 ms, and does not look at the 7 s of `live`. With a lag of 850 ms too, no hold of up to 3 s became a breach. With 1,150 ms and a pause of 5.2 s, the edge's waits
turned a hold of 3.0 s into one of 3.7 s and a skip; at 5 s they made one first picture take 2.04 s. So "over before either wait begins to matter" holds only for a feed that was on time.

112de12 made new viewers wait for a feed that stands still, and changed two tests that then failed. **A second reader rejected both changes**, so the tests are back as they were, and the edge was changed instead.
One change remains. In the sweep's outages the mixer's beat now says that it has lost the stores, as a real one's does. Without that, [no edge can tell them from a failover](outages.md#a-viewer-who-arrives-in-a-pause), and it had passed only by a wait that suited the lab's player. No limit changed. A second reader holds that it is narrower all the same: a silent pause of 5.5 to 8 s, as from two slow disks, is no longer tested. It would fail, and `docs/reference/promises.md` says so.

## Keyframe requests and stays: 907cb72 to 7097231

These are the author's notes, for a second reader. No limit, timing or checker changed.

- The relay's rig gives each post an epoch, as control does. `TestANewStandbyCannotSpeakForADeadPrimarysRequests` gives its new relay a later one, without which it would pass for a founder of the room.
- `insist` takes several relays, `join` is split so that a guest can connect again, and a guest may obey a mute. The old tests take the same steps.
- Four sweeps are new, in `relay/keyframes_test.go` and `align/stay_test.go`. The old rules break each one's bound, that of the unmutes in a run of 1,500 seeds. The files run fewer seeds than the journal's figures had.
- The sweep of order keeps a relay's error to 190 ms. A first form went to 290, which both the old rule and the drafts failed, and [no rule that loses nothing can pass](capture-times.md).

A second reading of the relay's older tests, these and those of the timeline, found every limit, duration and seed as it was. The later epoch is what control would give that relay. The four new sweeps were not read.

## A viewer that was held before its first picture

`newcomers-stores.yaml` broke `live` four times, by up to 64 ms. Those viewers had a playlist from the outage's first moment, waited 5.8 s for its parts, and then began at that old place. The text says that a viewer who is held
for over 3 s by an outage rejoins at the live end; ours did so only once it had a picture. Now it asks for a new playlist. That hides nothing: outside an outage, a first picture is late after 2 s.
A second reader agrees. It was then extended to the probe, which failed in the same way.

## A join that a failover was charged for

`random-1334.yaml` broke `calm` with 8 requests for 1 displaced speaker. A room had opened 0.2 s before a control node died. Its three speakers were seated, so the checker charged the failover with the two offers that
each makes on joining; the death itself had cost two requests. The text limits what a failover *costs*. Now a speaker's first three requests are not charged, if they come within 2 s of the seat. `TestCalm` has both sides.
A second reader accepted it, and noted that a cell of one relay needs only two; that is now so.

## From 8fedb6a to 5d77e24

Read by a reader who wrote none of these. No limit changed.

| what changed | second reading |
|---|---|
| 5d77e24: the probe too rejoins before its first picture. | **Stands, with a gap.** The text gives the probe no rule of its own. We kept its parts from it for 2.4 to 12.4 s. Each time it read every segment once and in order, and its first picture was as late on record as with the old rule. No test has the probe do this. |
| A viewer's rejoin "hides nothing". | **Laxer in one corner, by reading.** `firstPicture` judges only a viewer who came in the judged time, and probes mostly come in the ramp. One who comes at its very end, and is then held for over 3 s with no outage, used to begin over 4 s behind and break `live`. Now it breaks nothing. Judging the part of the wait that lies in the judged time would close that. |
| `calm` leaves out a join's requests. | **Stands.** They are three at most, within 2 s of the seat, and a fourth is charged. |
| The edge's sweep has the mixer's beat, and has lost the 150 ms. | **Narrower, as was said above,** and its bound on a stall is the old one again. Every edge in it is up and in reach, so it misses [findings 22 and 23](audit.md#after-the-wait-for-a-feed-that-stands-still). |
| The sweep of unmutes around a drain fails any wait of over 5 s. | **Stands.** It is stricter, and is the text's limit. |
| The tests for findings 19 and 21 are new. | **Stand, with a gap each.** The first has no room that has lost its standby, and fails in one. The second has no bytes of an older build. |

## From 5d77e24 on

These are the author's notes, for a second reader.

- The gap above is closed: a wait for a first picture that began in the ramp is judged from the ramp's end. The probe's rejoin has a test.
- `TestSignalingResumesAtAnotherNodeAndEndsWithAKick` failed once. It expected a node to know of a change as soon as it had answered it. A stream may open on an earlier version, and then
  tells the rest in order. The test now waits until that node has heard, and expects what it did before.
- The edge's rig dates its verdicts, as control now does.

Read up to 70385f7 by a reader who wrote none of these. No limit changed.

| what changed | second reading |
|---|---|
| `firstPicture` judges a wait from the ramp's end. | **Stands.** It is stricter, and the same as before for a viewer who came in the judged time. The old checker fails the new case. |
| The signaling test waits for the first node. | **Stands, for another reason.** It expects every line that it did, and nothing promises that a stream opens on the newest version. But the seats are all asked of the first node. That answers a change before its own mirror shows it, as we saw once in 1,600 tries. The wait has no limit of its own. |
| The edge's rig dates its verdicts. | **Stands.** Its older tests expect what they did. No test has control write the date, and without it nobody would be spared the wait. The new test has no viewer who draws the dead edge, so it misses [finding 25](audit.md#after-the-stale-complaint-and-the-minute). |
| The tests of control, of a first word and of the probe are new. | **Stand, with a gap.** In control's, one mixer always finds the relay at once, so it misses finding 24. |

After 70385f7, the new test of a node that is long gone wants the wait only if that was a mixer, as finding 25 asks. Control has tests for finding 24 and for the verdict's date.

Read up to a1a48f6 by a reader who wrote none of these. No limit changed.

| what changed | second reading |
|---|---|
| The test of a node that is long gone wants no wait if that was an edge. | **Stands, as a trade.** It is the opposite of what the old test wanted, so it gives up [finding 23](audit.md#after-the-fixes-of-24-and-25) for 25. For a mixer it is as strict as before. For an edge it allows 1 s, where its neighbour allows only `stockTime`. It fails on the old code. |
| The tests for finding 24 and for the verdict's date are new. | **Stand.** Each fails without its code. The first tries only a relay that restarts; one that merely returns passed when we tried it. |
| A comment in the signaling test. | **True.** The test is as it was. |
| A slot's first three numbers go twice. | **No test.** The relay's tests all pass without it. |

It has one now, which loses 1 first word in 300, and 16 without the change. The edge's test allows only `stockTime`.

`TestAViewerWhoseFirstPartsAreHeldUpStartsLive` failed one run in eight. Its viewer is placed at 0.5 s and the cut ended at 3.5, so it was held for exactly 3 s or a millisecond more, and
only a hold of over 3 s makes it rejoin. Both outcomes are right. It now tries ten cuts of 3.502 s and more, and expects the same of each.
A second reader confirmed the cause. We had begun at 3.7 s, which they found laxer.

## From 05ed85a to 1789423

Read by a reader who wrote none of these. No limit of the lab changed.

| what changed | second reading |
|---|---|
| `TestAPauseThatStallsNobodyLeavesNoNewViewerBehind` goes to 2.2 s. | **Restored.** It reaches as far as the test that it replaced, judges whole viewers, and fails with a wait that ends at 2.6 s. |
| `TestAFeedThatStandsStillKeepsNoViewerForLong` replaces three tests of the wait. | **Stands.** Its 1.1 s is less than the old code waited. While an edge is down it allows 450 ms, where the old test allowed 250. No promise fixes that, and the sweep now holds first pictures to 2 s with a dead edge. |
| That test was written with a bound of 0.9 s, which rose to 1.1 s with the wait itself. | The reading above is of 1.1 s. |
| The tests of the refusal and of a verdict's date are gone. | **Stands.** So are their code and their promise. |
| The edge's sweep has a real mixer's room, more pauses and dead edges, and no beat. | **Stricter, with a gap.** Its three bounds are the old ones. But it tells the room that each commit was sent just as it applied, and of two edges the dead one is always judged. So it misses [what is left of 30 and 22](audit.md#after-the-try-that-applied). |
| The tests of the mixer, the publisher and a node that lags are new. | **Stand, with a gap each.** The publisher's, and that of a relay that hands its rooms on, fail without their code. In the publisher's no try takes any time. In control's a relay that lags never stops, so they miss finding 32. |

## From 1789423 to 62fc3c4

Read by a reader who wrote none of these. No limit of the lab changed.

| what changed | second reading |
|---|---|
| In `TestARoomIsToldWhereItsPartWasHeldUp` the second try takes a second. | **As strict, of a new rule.** It still wants exact times. It fails if the try counts from when it began, or if either the first try or the answer always counts. But a try that waits and an answer that is late look the same to it, so it misses [the return of 28](audit.md#after-the-lag-that-lasts). |
| `TestLagMovesARoomRarelyIfItProvesNothing` is new. | **Stands, with gaps.** It fails without the 400 ms, without the minute, and without the look at what the mixer reaches. Its "one narrow link" passes without any of them, as a lone room is never evened back. No test of control fails if several nodes may lag at once, or if a lag is remembered for an hour. |

## A picture whose place nobody saw

`random-1862.yaml` kills its only edge for good at 35 s, and broke `mix_complete` in two groups, with 1 picture of 56 and 4 of 248. The probe's record of one room ends at 34.096 s, and pictures from 34.037 and 34.082 s
were held missing. Since 7271c02 a picture from the last frame interval of all that the probe ever had is forgiven, if its speaker's spell ends in a failover or an outage. Read by a reader who wrote none of it. No limit changed.

| we asked | second reading |
|---|---|
| Was the old check wrong? | **Yes.** The text asks that a frame be in the feed, and not that it be in the part in whose time it was captured. The failed run's record lacks pictures from 13 to 83 ms before the end of those rooms' last parts. A thin frame lasts 200 ms, so the nearest to each is the next part's first. We also cut the sample's faultless feed short at twelve places, and each time the old checker missed 2 pictures that were in the next part. The new one misses none. |
| Is the new one as strict? | **Stands.** It is the same wherever a later part was seen, for sound, and outside failovers and outages. Our mixer needs only half an interval and 15 ms. But `content` lets a picture lie a whole interval and 80 ms from what it is mixed with, so by the text no less would do. |
| Can it hide a loss? | **Of one picture for each speaker, at the end of a record.** That picture counts as delivered. When we took out the last 1, 2 and 5 pictures of four speakers, it counted 0, 4 and 16, and as much lost sound as before. To see even those, the lab would have to read the next part after the restart. |
| Does its test hold it? | **With two gaps.** It fails on the old checker, and if we forgive two intervals, one and a half, the picture before, or a picture whose next part was seen. No test fails if we forgive that interval's sound too, or forgive the picture with no outage. That case misses 918 pictures anyway, and the test asks only for more than 4. |

## Bounds that had been widened

Three commits had widened the bounds of unit tests. A reader who wrote none of them put each old bound back and ran it. None of
the old tests was wrong, so the system was changed to meet them.

| commit | old bound | with it back | verdict |
|---|---|---|---|
| 37163cf | Packets that are reordered by up to 300 ms are all mixed. It had become 250 ms. | 2 audio packets were left out. | **Restored.** With the link's 40 ms they arrive up to 340 ms after capture, and the mixer's deadline had gone from 400 to 300 ms. It is now 340 ms, which puts viewers 40 ms further from live. |
| 37163cf | A move to a relay that guesses 290 ms early loses at most 15 audio packets. It had become 20. | 18 were lost. | **Restored,** by the same deadline. |
| 37163cf | A transcript in `room_test.go` waits 1,500 ms. It had become 1,400. | One part more is cut. | **Stands.** It is a step of the script that follows the deadline, and no bound. The parts that it expects are exact and unchanged. |
| d0dae7c | A flood's guests fill a cell, or a node that was asked for, to at most 1 + `churnMargin` + `earlyMargin`, which is now 1.06. Half of `seniorMargin` had been added. | 1.08 for the cell, and 1.07 for the node. | **Restored.** That commit spread a flood's openings over seconds, so its first rooms earned seniority over its last. Now the first 5 s earn none, and the cell fills to 1.05. |
| d0dae7c | After a flood on two relays, and the death of one, 20 guests of rooms that are 5 s older get seats. The cell had become three relays, and the rooms 15 s older. | A guest was refused. | **Restored,** by the same change and by seniority that then grows twice as fast. Its ceiling is as it was. The newer cell stays as a second case, at 1.07 instead of 1.11. |
| 1789423 | A new viewer of a feed that stands still waits at most 900 ms. It had become 1,100. | | **Restored** in dea0e65, which also ended the edge's shorter wait beside a dead edge, and that test's 450 ms for it. The sweep still holds first pictures to 2 s with a dead edge. |
| 1789423 | The sweep of pauses that stall nobody went to 2 s. That commit had lengthened it to 2.2 s, and dea0e65 put it back. | At 2.2 s, new viewers are over 4 s behind. | **Narrower than it was between those commits.** It is the price of the shorter wait. A pause of that length outside a failover can break `live`. |

`overload.yaml` was not run for the change of seniority. Its flood opens within 3 s, so its guests get a lower ceiling than before, and the earlier rooms' a higher one.

Two checkers' tests became stricter with the definitions: an audio packet with half of its samples no longer counts as mixed, whether or not the
last announced part cuts it.

## From 108a10a: a second reading

A reader who wrote none of these held each changed test to its old form, and the lab to `docs/reference/scenarios.md`.

| what changed | second reading |
|---|---|
| The edge's sweep of pauses ends at 2 s, not 2.2 s. | **Laxer, and the test was not wrong.** At 2.2 s it fails. The longer wait that passed it was to be deleted, so this was a defect, [since mended](bugs/a-pause-leaves-new-viewers-behind.md). |
| The tests of the dropped second, of the edge's waits and of a part's timings are gone. | **Stands.** Their mechanisms are gone. A new viewer's wait is bounded lower, at 900 ms, except beside a dead edge, where the sweep still bounds the first picture. |
| The mixer's and the publisher's outage tests want nothing left out, up to 40 s. | **Stricter, but one case was lost.** The old sweep also had a takeover by another mixer. It is back, with all its lapses, and wants nothing left out. |
| The aligner's rig has a deadline of 340 ms. Admission's floods. | **Stand.** That is the mixer's own deadline, and every bound is the old one or lower. |
| The cut packet needs all its due samples, not half. | **Stands.** It is stricter, as the text now is. |
| The lab's outages, jumps, caps and steal. | **Stand.** They follow the text. The recording is judged through 20.25 s, which is stricter. A second of steal counts if any of it is in the 5 s. |
| The simulation checks `absent` against the seats when a part is composed, not when it is committed. | **Stands.** The old rule was stricter than the promise, and forbade a backlog from before a kick. Whatever is captured after a kick is composed after it. |
| `awaitProgress` in `e2e/full_test.go` waits through an edge's 503. | **Stands.** It needs new segments. So those tests show that a feed goes on, and not that it never paused. |
| `poll_test.go` replaces `survey_test.go`. | **Stands.** Every old case is there with its old answer, and a refusal must now give its reason. |
| `guard_test.go` takes a 400 from `/members` as passing the guard. | **Stands.** Anyone but the operator who gets one fails the test. `/asks` admits fewer tokens. |
| `server_test.go` skips a presence signal. | **Stands.** It skips only one that lists nobody, and any other must be expected. |
| The store's `holders` reads through the disk. | **Stands.** It still verifies a file's bytes. An emptied pack is now a mark, and another test checks that it has no file. |
| `power_loss`, `wipe` and `rewind` hold a store's writes for 500 ms before the kill. | **Stands, though it is not the text word for word.** It is a slow disk or a cut on that one store, and then the fault, so the store is dead for 500 ms less than `for`. A system that keeps two synced copies survives both. With three stores the fault excuses nothing, so it can hide nothing. With one or two, a wipe's outage is counted from 500 ms before the store stops taking writes. |

## The simulation's `absent`, judged at composition

f91c60f made the simulation ask whether a speaker was on air when a part was composed, and no longer when it was committed. A reader who did not write that held it to the text:
no part "whose first frame was captured at or after the acknowledgement" may hold the speaker.

| we asked | second reading |
|---|---|
| Was the old check wrong? | **Yes.** It forbade a part that was captured before a kick and committed after it, which the text allows and a backlog needs. Put back, it failed 109 of 600 seeds. In none of them had the part begun after the kick or mute was written. |
| Is the new one as strict as the text? | **Stands, and is stricter.** A part holds only frames that were captured before it was composed, and the write comes before its acknowledgement. So a part that the text forbids was composed with the speaker off air in the ledger. It also still refuses any frame from before an unmute. |
| Does a literal check find more? | **No.** One that goes by each part's start time found nothing in 600 seeds. With the seat compare removed it failed 7 of 200 seeds, and the new check 30. |
| Can it hide anything? | **Only under a wrong clock, as the old one could.** A mixer whose clock is ahead may date a part after a kick that follows its composition. What the part holds was still captured before that kick. |

## The work on overload: a second reading

A reader who wrote none of these held each changed test to its old form.

| what changed | second reading |
|---|---|
| align, "times 2 s ahead": 125 packets and 38 frames may be left out, for 101 and 31 | The old test was wrong: it passed only if about half of the mistimed frames were mixed 2 s off. Replaced: a misplaced frame counts as lost, and only the 200 and 60 that were mistimed may be. The old code scores 99 + 101 and 30 + 30, the new 123 + 77 and 38 + 22. |
| align, "times have jumped" lost its sender time | The rule moved to the relay, where no test had the sender's clock jump too. That case is now in `TestTimestampsThatJumpBehindAQueueMisplaceNothing`, and it failed: audio was placed 94 ms late, for 45. Fixed: after a discontinuity, the new bounds on the sender's clock must overlap the old. Withholding the sender's time until they converge also passed, but lost audio in the simulation's seed 59. |
| 1 ms of slack for a late packet | No cause. Restored to exact, and passes. |
| The camera's report | Stricter: every audio packet on the trunk is held to 2 ms, where one was held to 100. |
| The property test's losses: 6 s for 4, and 400 ms for 240 | Restored. A browser's loss at a move was a regression, and [is fixed](capture-times.md). A sender without reports misses the 4 s in one seed of 4,000, which is a [known issue](../docs/known-issues.md). |
| The simulation forgave any one video frame | Too lax. But the old check assumed a capture time whose error never changes, and a camera as fast as the feed must lose a frame when its estimate becomes earlier (seed 91). Now one is forgiven only if its neighbours fill two feed frames in a row. 2,000 fresh seeds pass. |
| A planted bug had 1,000 seeds in which to be found, for 200 | No cause. Restored: 200 find all thirteen, the rarest three times. |
| A second keyframe request after a swap: 2 s, for 1, 1 and 4 | The 1 s needed the relays to tell each other of their requests, and that is deleted. Tightened to 1.7 s. **Laxer than before**, as is a lost PLI's 1.55 s, which `docs/reference/promises.md` lists. The limit of three in 3 s is tested as it was. Since then we have [shown](keyframe-requests.md#why-a-second-request-after-a-swap-takes-17-s-and-cannot-take-1) that no local limit can meet the 1 s, and a new test holds the repair of a lost request to it. |
| The last primary's word; probing an idle standby | Gone with their mechanisms. |
| Copies of a FIR count once | The relay's tests and the lab follow `docs/reference/scenarios.md`. The audit had no bound on time or sender, and now has both. It takes the RTT on loopback for 20 ms. |
| The audit itself, which had not changed | It stopped at its start, because its speakers were not in the feed. [Fixed](capture-times.md#what-went-wrong-on-the-way) in the relay. |
| A loop that is behind | The limits on delay and on NACKs are kept. The count of trips and the order of restoring rooms went with their mechanism. |
| Lag, limping, beats in the ledger, the meter of prices | Gone with their mechanisms. The cases of failover keep their times. A slow node now loses its rooms even if its feeds keep up. |
| A mixer keeps its rooms through an outage | It must now report a backlog, as a real one does after 2 s. The 4 s are the same. |
| New standbys are paced | Connections are counted, where rooms were. The bound is the same for rooms of six, and **three times laxer** for the test's rooms of two. Since restored: the test has its old counts and times again, beside the bound on connections, and on a loaded relay a new standby is a handover like any other. |
| A feed with no relay waits 600 ms | The design changed. Both bounds moved with it, and are as close together. |
| `starve` in the lab's excuses | As `docs/reference/scenarios.md` has it. The existing scenario files changed only in their comments. |

## One service of many cells: an independent reading

Four changes to the lab followed failed runs. Each was held to the words of `docs/reference/scenarios.md` as they stood before it.

| what changed | independent reading |
|---|---|
| cdc856b: a freeze that the probe jumped over ends when the probe was past it | **Stands.** In an outage a viewer "may jump forward", and the old judge had them sit through what they skipped. The freeze keeps its length, and only one of about 5 s or more can be moved. What then lies outside the outage is judged as before. All viewers' freezes are still dated by the probe's. |
| 1223f95: after a hole the probe waits to be placed | **Stands.** A viewer starts `PART-HOLD-BACK` behind the end, and the old probe played on with no buffer. It waits only in an outage, when over 4 s behind. The wait is recorded as a stall, a jump outside the outage still breaks `hold`, and every part is still read. |
| 1a0b1a9: a banned speaker's frames count against the relay that forwarded them | **Right, but incomplete; tightened.** The promise binds "a relay that has no fault", and the old judge blamed a sound relay for a faulty one's frames. The clauses on the feed and on playing are untouched. But it kept the old excuse beside the new, so a fault of the listener's relay still excused a sound relay's forwarding. Now only the forwarders' faults count. |
| a37f9af: a fault in another cell is charged only with the speakers it displaced | **Too lax; tightened.** The old judge was wrong to set all of one cell's requests against that cell's few displaced speakers. But the limit is on what a failover costs, and the new one allowed any number of requests from the rest of the other cells' speakers. Now all cells' requests in the failover's 8 s are also held to 5 for each speaker displaced in any cell. Their later requests are still charged to nobody. |
| `TestShardsShare…` lost its `room show` with two cluster files | **Stands.** The command takes one file now. `TestAnyCellAnswersForAnyRoomAndOutlivesAnother` checks that it names a room's cell. |
| `guard_test.go` | **Stands.** It adds five routes. Two of them count a refusal from behind the guard as passing it, which still fails the test for any credential but the operator's. |
| `pace_test.go`: 12 for twice `rebalanceCost` | **The same bound.** The deleted constant was 6. |
| The rehearsal's `--node-rooms`: 3,000 for 2,500 | **Stands.** It is a benchmark that judges no promise, and three mixers of 2,500 cannot admit 8,000 rooms. Its nodes are stand-ins, so it does not show that a real mixer carries as many. |
| `TestSpeakersOfferInTurnsWithTheMutedLast`: turns of 450 ms for 900 (2e6c8ce) | **Stands.** It follows a documented change in both clients. The order is the same, and each speaker's window is half as wide. |

Each tightening has a planted violation that passed before it. `small-cells.yaml` and `small-zombies.yaml` pass with both. One run of `cells-failover.yaml` on 8 cores was invalid, with the lab 189 ms late at p99,
and missed time limits. `calm` and `absent` held in it, but the sum over cells is untried on a valid run of that size. Nobody else has read the two tightenings.

## From 3a8797c: an independent reading

A reader who wrote none of these held each changed test to its old form. No scenario, checker or seed of the lab or the simulation changed, and no skip was added.

| what changed | second reading |
|---|---|
| 97b342e: a browser with no downlink may lose 40 ms at a move, for none, and is judged through the real aligner | **Too lax; restored.** It loses one packet in 804 seeds of 3,000. The old demand is back as a test that is expected to fail. The one that passes allows 20 ms, and 40 ms of misplacement for 80. |
| 41390d0: an encoder's pause of 3 s lost its mark | **Too soon.** The feed waits 2.2 s. In 14 runs on one core the gap was 80 to 540 ms, and twice over the limit of 500. The case is unchanged and marked again, as showing by chance. A pause of 2 s must pass. |
| c1bbe56: a first playlist at 3.3 s behind, for 3.4 | The offset changed by design, but the row need not have moved. **Both rows are there now.** |
| 056627d: a standby whose link had a gap of 8 s must hold the feed, where it had to let it go on | The old demand was the loss itself. But nothing in that test ended the hold, so it **now also demands** that a promotion does. |
| 056627d, c1e47c7: the mixer's model of a relay says `Reached` and `Silence`, and offers a replay when asked anew | **Stands.** The real relay does the same, with tests of its own. The bounds are the same. A relay that says no `Silence` must be waited for, which is a new test. |
| 0eda77d: the test of a misdated end | **Stands.** It modelled a formula that no longer decides. The same clocks are now put to the real archivist, and to a real cell. Late deletions have a marked test. |
| e261f6c: with all stores full, a cold start refuses, where it went on without the part | **Stands.** The old outcome was the marked loss, on the same disks. The part is still not announced, and an e2e test has a cell with full stores start. |
| b23c515, 8fb4b99: a lost pack of an older format, and a retired store | **Stand.** They run what a real store now runs, and demand more: no false alarm, and that the absent store stays listed. The second no longer has stamps without a roster. |
| 1be9b62: the lab's speakers answer ICE checks | **Stands**, as ICE requires it. But no scenario now has a sender that answers none. The unit tests of the relay, the aligner and `capture` still do. |
| 4fa3a10: the edge's tests in virtual time run on one thread | **Stands.** The race detector goes by the order of events, not by threads. |
| 6bcbe03, 3a8797c: waits for a dead node's last thread, and for an etcd's start | **Stand.** Each comes before a step, and no check changed. |
| 2162d67, dee128a: speech with no mixer is judged up to the relay's death | **Stands.** Nothing receives the speakers after it. Gaps are now sought for each seat, and the allowance of 2 s before the death became 1 s, with over 0.5 s marked. |
| Two skips on a busy machine, and the marks of fixed bugs, are gone | Stricter. |

## From 727c66b9: an independent reading

A model that wrote none of these changes compared every test and checker token by token, which hides line breaks and renames. It judged them by reading.
No seed or scenario changed, and every condition whose parts were named is the same condition.

These now accept something that they refused:

| test | change | second reading |
|---|---|---|
| `expectKeyRefused` | Asks again after `unavailable`, for up to a minute. | **Weaker in time.** That answer is allowed, so one try was wrong. Any other answer still fails at once. |
| `wantServed` | The 20 s in which an edge may answer 5xx cover every segment, and not only the first. | **Weaker in time.** The deadline and the comparison of bytes are the same. |
| `TestAnAcknowledgedUnmuteIsRecorded…` | The guest must be back 2 s after the unmute's answer, and not 3 s after the mute. | **Weaker in one respect:** the unmute's own latency has no bound. The old limit counted the test's set-up, and the new one is tighter if that takes under 1 s. |
| `TestRecoverRebuildsTheLedgerFromTheStores` | Control dies 3 s after `spoken`, and not 2 s. Either of two stores may have the last pack. | **Its timing is eased.** The host may be silent for those 2 s, so the test was wrong, but it wants only one packet from that time. The stores' check is as strict: neither may lose a part. |
| `changeToSlowNetwork` | One packet shows that the speaker is back. It took two windows of 200 ms. | **Slightly weaker.** |
| `TestTheLabSaysWhatWentWrong` | Wants status 2, and not 1, if the lab lagged. | **Stands** by `docs/reference/scenarios.md`. Status 1 goes unchecked in such a run. |
| `demandPass`, and the test above | Skips a run that is invalid for the host's steal, as it did for the lab's lag. | **Weaker, and stands** by an unchanged rule of `docs/reference/scenarios.md`. A crash or a breach that is never excused still fails. Only the first breach need follow the steal, so a skip may hide later ones, and is no pass. |
| Five tests with browsers or codecs, two of which kill nodes | More cores: 3 to 4, 4 to 6, or 4 to 8. | **The machine is easier.** Limits and workloads are the same. |
| About a dozen cells | Run without admission, or wait out its refusal while they are set up. | **Less coverage** of admission, also after a recovery. No assertion changed. |
| Every end-to-end test | Has a tmpfs of its own. | **Less coverage:** no sync is slow by chance. Real disks remain in the package tests, the scenarios and the audit. |
| `killNodes` | Pauses all its nodes first. | **Less coverage:** none can act on another's death, which some did by chance. |
| `TestAnOldDiskIsNoQuorum…` | Sets its fault up again if a member had begun to vote and no write succeeded. | **Stands.** The victim may then have every write, against the test's premise. That is decided before the assertion, and the abandoned try is still checked for lost writes. |
| The lab's excuses, with far relays | A leaf's primary counts as the room's relay. | **Stands** by the text, and is the same without leaves. It excuses the whole room, so the first 3 s of a region's cut are not judged for delay. |
| The audit's `restores` and `own_token` | The first takes its checksum once the feed has closed. The second accepts 410 in a room that a recovery has ended. | **Both stand,** by another reader. The checksum covers more, and any 2xx still fails. |
| `TestASlotsFirstGOPSurvivesReordering` | Its link no longer reorders by more than its 15 ms when the machine is late. | **Stands,** by another reader. Its assertions are the same, and it still fails without the relay's allowance. |

These are as strict, or stricter:

| test | second reading |
|---|---|
| `download`; the flood of `TestHalfOfAFullRelays…`; `signalNodes`; the exported metrics; the renewal after a 502 | Stricter. |
| `TestAnOutageLosesNothingFromBeforeAKickOrAnEnding` | It counts from the first sign of the end, which cannot precede the end. |
| `TestSpeechThatANarrowedUplinkDelays…` | A missing track counts as empty, so all that the feed lacks counts as lost. |
| A banned guest's change, in control's tests, the lab's model and the audit | They follow the product's new answer, which is a kicked guest's. It must still be refused. |
| Control's and the ledger's upgrade tests; `upgradeFrom` | The same assertions, and two more. The state that went can no longer arise. |
| The audit's `backup` and `retire` | The checksum covers the whole recording. A retirement, like a drain, excuses nothing. |
| The mixer's oracle for tracks; the replay's context; a return that a relay missed | Stricter. A packet counts as mixed only if all of it is, and two tests no longer expect a bug. |
| `knownbug`; `press`; `awaitUnready`; `expectSandboxedCodecs`; the waits for a mirror | The same assertions, without a race in the test. |

## Laxer than the text from the start

Reading the checkers against the definitions, sentence by sentence, found three more. Each is closed in e667351, with a
planted violation.

- A feed that met a failover had 8 s to start running. The text gives it 5, and no fault excuses that.
- A speaker's camera starts with its first connection. One that never got any had no frames, and so missed none. Alone in
  its room it broke nothing at all.
- A node's fault excused a room that came to that node only after the fault was undone, if both fell in one outage.

[A later reading](reading-through.md#the-checkers-the-simulation-and-rtc) found two more. Both changes only add checks, and each has planted violations
that passed before it.

- A guest who got neither a seat nor a clear refusal broke nothing in the ramp, where most guests join, and was one of
  `seat_order`'s 1% after it. Their room simply ran lighter. That now breaks `capacity`, as it always did for a room. An outage
  excuses it, and a request that a fault may have held up in the judged time is still left to `seat_order`.
- The simulation checked only the rooms that the ledger came to hold, and not the answers to their openings. An opening that was
  acknowledged and lost went unseen in 200 seeds, and is now found by 115 of them.

Two readings that we had left were laxer than the text too. Each is closed, with planted violations.

- For `live`, a fault on an edge gave its 7 s to every room that the edge served at any time in the run. It excuses only "its own
  viewers", so one of the room's must now have been at that edge while the fault lasted, and within its 8 s.
- For `speaker_delay` in an outage, a relay that was degraded, or cut only from other nodes, was not taken to live. Neither fault touches
  its speakers' traffic. It now earns the usual 3.5 s, and not the whole outage.

## Readings that we left, and that favour the system

- For `calm`, a speaker is displaced if it had any connection to the node, or was mixed by it. A lost standby costs an
  offer too, but it adds to the allowance as a lost primary does.
- For `capacity`, a node that is degraded, cut in part or drained counts as down.
- A guest's own join, leave or mute is asked for over a perfect link. That is harder on `absent`, and spares
  `seat_order` one round trip, which is 80 to 120 ms on a good link. Offers and signals do cross the link.

## No faked gain was found

Cameras send the profile's bytes, and the reader refuses a part that is lighter than the profile. Each frame's work is
one chain that depends on its inputs. No server reads a stamp's time of capture, except to copy it into the feed. The
lab's speakers use stamps only to tell what they have played, and repair with standard resends, parity and redundancy.
