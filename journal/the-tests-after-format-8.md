# The tests after format 8

An independent reading judged each change from 0dc617b3 to 19fc5235 that removed or altered a line of a test, a checker or the audit. No mutant or scenario was changed. We ran only the unit tests that we changed.

## Looser, and mended

| file and test | what it no longer asked | now |
|---|---|---|
| admission_test.go, `TestEightCoresOfRelays...` | 400 rooms on cores of 178, which had passed. It had been given cores of 214. | Expected to fail, with no fewer than today's 339. Cores of 214 must still pass. |
| pace_test.go, `TestAllSpeakersOfALargeFailover...` | 600 rooms with admission off, timed from the death. The new cases have only what admission lets in. | The old case is a test of its own, expected to fail, within 6 s. It takes 5.4. |
| displaced_test.go, `TestANodeReclaimsItsName...` | That an edge waits for its namesake to stay gone | It passes, up to the registration. That, and the lost rows on encoders, are in `TestTheOnlyEdgeKeepsItsEncoderAsItTakesItsNameBack`. |
| muxed_test.go, `TestAReplacedClientThatNoRelayRemembersIsRefused` | Its failing half. Control's head start ends after 5 s, and needs the ledger. | Expected to fail again, with its known issue |
| videooff_test.go, `TestVideoAfterACameraOn...` | A relay that hears late, and does not know that it is cut off | Both cases run. The old one still loses all 6 s, within its old bound. |
| repair_test.go, `TestABurstThatIsLostJustBeforeAMove...` | All of 11 lost packets in time. On its path the oldest is 400 ms old before a repair can come. | All 11 must be in time on a short path, and are. |
| shows_test.go, which is newer than 0dc617b3 | A standing queue in an encoder that dates its reports by the sending. Its fix was undone. | `TestAQueueThatAnEncodersReportsShowAsAPause...` is expected to fail, by no more than the queue. |
| The lab's history.go, seats_model.go and roles_model.go | That control frees no seat by itself. The rule that nobody had heard the speaker also excused the timeout of a muted one who was connected. | They must have heard nobody either. One who is alone, or in a silent room, is still excused. `timed-out.yaml` was not run again. |

## Looser or reversed, and left so

| change | why |
|---|---|
| site_test.go: a stale view may admit to a named relay that is far from full | The promise is that no node is overfilled. A nearly full one still admits none, and a new test races six batchers. It checked only the mixer, and now checks the relay too. |
| planner_test.go: a retired room's opening is answered again | The old test demanded the bug. No room may reopen, and retire_test.go wants `key_reused` after 61 s, and on other terms. |
| edgedrain_test.go: a draining edge that becomes the last goes on | It had to stop so that viewers could be served. It must now serve them, keep its encoder, and still exit. |
| erased_test.go: a killed relay may upload what is saved | The promise is that no track grows. The store leaves the copies out, which its addenda_test.go shows. It keeps them if the relay's clock was set back, which is the safer error. |
| The audit's check_tracks.go excuses 350 ms before a relay loses power | No earlier drill cut a relay's power, and the manual has long allowed for the sync's 200 ms. |

## Stricter

- backlog_test.go, `...ThoughTheRoomEndsAtOnce`: the feed's bound of a second stands. The 500 ms could fail before, and must now hold for the feed and the track together, as the known issue had it.
- The room's restreams_test.go lost a test that was expected to fail. Control's roles_test.go has both of its cases, through the API, and they must pass.
- Others that were expected to fail, and must pass: retire_test.go, leaves_test.go, backstage_backlog_test.go, the recovery's addenda_test.go, and the kick in pacer_test.go.
- In e2e: settle_test.go, users_test.go, restream_test.go, rehearsal_test.go and the runner.
- The mixer's tracks_test.go, complete_test.go, stragglers_test.go, the lab's delivered.go and kept.go, and the audit's check_shows.go and PROMISES.md.

## Equal

- `TestWhatLimitsAdmission` follows the new surcharge, as exactly as before. `TestBatchersRaceFreely...` shares its loop.
- The audit's tracks.go asks for the first listed file, and not the host's by a fixed name. It wants the same status of each bearer.
- stale_answers_test.go waits for the same retirement by another sign. The simulator's check_seats.go passes over one new field of times.
- The aligner's rig_test.go lets only one new, bounded test run backward.
- These only add cases, share a helper or follow a signature: in e2e, delay, lab, namesake, regions and smalldisk; in control, health, notices, sites and webhook_outbox; move_test.go, world_test.go, timeline_test.go and the store's addenda_test.go; the lab's excuse.go; the audit's cell.go, drills.go, drill_disks.go and promises.go. format-8.txt records changed fields.

## The manual

Two faults had been written as a limit and a caveat, and are now known issues with tests: the loss after each unmute of a sender whose timestamps stood still, which is the cost of a new fix, and a late feed's look beyond 16 changes.
That a lone far relay's rooms are not `EXPOSED` is now told in that relay's known issue. We found no other promise weakened.

## Faults that the manual lacked

The ban that two undone changes can void got a test. Twelve lines went under "Seen, with no test yet". Each had been dropped after a retry with less load or more cores, or for a cause that only fits, or had never been listed.

Two of them were reported to us and have no other record. We did not repeat them:

- A restart of another control node, within about 8 s of [a hang of the leader's disk](bugs/a-hung-control-disk-kept-its-vote.md), stops the cell.
- A cold start on slow control disks held a feed for 30 s.
