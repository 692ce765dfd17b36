# Checks that demand more

A reading of the tests had found some that were made easier, and runs that CI lacked.

| check | now | what we met on the way |
|---|---|---|
| The recovery of what relays attested | Control dies after 2 s again, and the host's video must reach to within 500 ms of the attested time. The 2 s later became 3.5 s, so that their audio can be demanded too. | Our first bound was 100 ms, which failed once: a store rightly leaves 300 ms for the relays' clocks. |
| A standby that cannot hear of a kick | The guest turns to that standby after the kick, and nothing more may be forwarded or saved. | If the guest was already talking there, the kick is answered `unavailable`, and the primary still stops forwarding them. |
| Three browsers | No segment after the mute may have the muted guest, also when the test fails for another reason. | One run on three overloaded cores passed. |
| Backstage, rehearsals and private rooms | `small-backstage.yaml` is in `make test`. | |
| Regions | `small-regions.yaml` is in `make test`. | Seat changes in the region that is cut off took 5.3 and 7.5 s, since [they wait for its relays](../docs/operations/regions.md). So only the other rooms have any, as in `region-cut.yaml`. Two runs at once were invalid because the lab carried packets late, which now counts like its other lag. |
| A full cell on a slow host | It fails if over 75% of the audio is late. | We first chose 40% from one run with 11%. Three more had 33, 28 and 8%. |
| Chromium at 5% loss | It fails on a median of over 2 s. | |
| Bunched keyframe requests | It fails if over 5 of its 30 seeds show them. | None did in 33 runs. |
| Drills of the audit | `power`, `handin-pause`, `shows` and the new `tail-power` are in `make test`, each on three or four cores. In the last, the relays' ext4 loses what was not synced. | `shows` first failed on a 404 for the host's file. Their video had been muted all along, so the file had another name. The audit now asks for one that is listed. |
| A real disk | The small `disks`, `failover` and `zombies` also run in turn on the checkout's disk. | |
| Deaths a moment apart | Three control nodes die 2 to 900 ms apart, the leader last, and one returns empty. | We first wanted two of them to serve alone, which [no design can prove safe](../docs/limits.md#two-control-nodes-that-stop-at-the-same-moment-must-both-come-back). |
| A test's wait for admission | 15 s, and not a minute. | |
| Tests that find the machine late | The run fails if there are over five, other than by the host's steal. | A repeat that passed was blamed for the logs that the invalid run had left. Each run now has its own folder. |
| Format 8 | An archive of a cell of 0dc617b3 must be served unchanged. | |

## Changes that had lacked a reader

Each was read by someone who had not written it. Every fault that was planted for that made a test fail.

| change | verdict | planted |
|---|---|---|
| mix_complete.go: a speaker with no video, and a mute of it | As strict. Only the muted time is excused, and only if they sent sound. No test had that case, and now one has. | The mute excuses all. |
| mix_complete.go: links that stall | Stricter: the return to the feed is judged as after an outage. It too has a case now. | A stall ends the check. |
| mix_complete.go: `findMixed` | The same rule, moved. | A packet counts with one sample missing. |
| Control's upgrade_test.go | Four new tests and a shared helper. No assertion changed. | Nothing waits for an old node; the wait is 10 s shorter; time without the ledger counts. |
| The mixer's pace_test.go | Only names changed. | A wrong majority; no limit to the warm-up. |
| `loudness` | Stricter on real sound, as shown below. Its own test had been eased, from a packet of 5,000 beside two clicks to one of 15,000. | Packets of six levels |
| Steal, in the cap on late tests | **Looser than meant, and mended.** The words "the host stole" anywhere in a test's output exempted it, so steal in one run excused the lag of its repeat, or of another scenario. Now each skipped run must itself be invalid by steal. | Steal in the runs before and after |
| The watch page on a late machine | **An easing, now restored and bounded.** The 4 s hold again in the 15 s after the link's fall. One timer that was 100 ms late had turned the checks off, and the test passed. Now each such holdup excuses one stall and its own length, and a run that needs that counts against the cap. | None. On four shared cores, with no holdup, five falls left the page 3.5 to 3.7 s behind. Two runs on full cores were 12 and 38 s behind on both links, which the eased test refused too. |

## The audit's speakers on a starved machine

The drills failed now and then when the audit itself was late. Two causes were in the audit.

- **Its speakers misdated their sound.** Pion dates a sender report by the last sending, so a speaker who lagged told the relay one capture time, and `in_step` held it to another. With a lag of up to 1.2 s planted, 12 tracks of 48 were out of step, and both runs saved frames from off air.
  Reports are now dated by capture. Then 3 of 48 were, each of a new guest, who we think had connected during the lag, and nothing was saved from off air. What a relay makes of either is [a known issue](../docs/limits.md#a-delay-inside-a-sender-that-looks-like-a-late-start-lets-the-end-of-a-mute-out), with tests of its own.
- **`preserved` counted a relay's 150 ms from a packet's capture.** After a pause of the audit, it demanded 820 ms that were sent just as the relay was killed. A packet that leaves over 20 ms late now counts from its sending.

Neither changes a run that is on time. Drills that share their cores still fail: at a lag of 180 to 320 ms we also saw `kept`, `recorded` and `slots` broken, and did not trace those.

## A muted guest who seemed to be heard

Once, the test of three browsers heard the muted guest's note in one segment after the mute. It kept no sound and logged no level, so **we cannot prove what that was.**
In 22 more mutes of a real browser, the note was at most 3 in the first segment after each, against 15,000 before, and 21 times it was gone from the segment before that too.
But a lost packet in each of the two other notes was heard as the third, at 214 against a threshold of 100. So a peak of under 400 now counts only if it is narrow, as a steady whisper's is.
An independent reading showed that this missed a fairly loud packet between two windows. So the windows overlap, and a packet of 200 is heard anywhere, where the first rule needed up to 2,060. Beside a click it must still be loud. A failure now gives the levels.

We have since tried both explanations on real cells and browsers, on busy cores.

- **The old rule hears her where she cannot be.** In a room that she never joined, with the relays paused every second or two, it heard her in 1 segment of 160, at 127. The present rule heard her in none.
- **No mute let anything out.** With her alone in the room, no detector is needed. After each of 36 mutes, half of them just after a relay or the mixer was killed or paused, every sample from the answer to the unmute was zero. Her last sound lay at least 0.5 s before the answer, and 30 times within 1.5 s of it.
- **The present rule misses less.** Of 1,000 packets planted in those segments at each of 150, 300, 600 and 1,500, it heard 960, 979, 992 and 999, and the old one 161, 563, 778 and 945. Both heard all from 5,000.

So we take it for a fault of the old rule, and no leak. That one segment itself is gone.

## The tests after d4ab82c9

Someone who had written none of them read each later change of a test, each new expected failure, and each change of the manual. The changes of the audit, the runner and the watch page's test that are described above are that reader's own.

| eased | what it no longer asked | now |
|---|---|---|
| Four of the relay's tests named their client. | The same of a client with no name. Three such cases had passed, and [a fix of a leak](bugs/another-devices-clock-backdated-a-mute.md) broke them. Two lose 3 and 3.7 s of speech. One keeps a third, and dates some of that 3.1 s late. | All four run both ways. The three are expected to fail, and may let nothing out. |
| `TestTheLatestClientOfASpeaker...` became an expected failure. | Its 5 s, if any control node had ever logged a failed read | The offer that got in must also have taken the 300 ms. That is still looser than before, by just the known issue. |
| `TestAColdStartOnSlowDisks...` is new. | Any time limit but its own | Only `seat_order`, `live` and `hold` may break. |

- **Reversed with the product, and as exact.** `TestNoKeyCanFillAnEdge` wants a refusal where it wanted an eviction. Control, and not a mixer, saves the whole list in `TestAWholeListOfBans...`.
- **Stricter.** In e2e: edgedrain, replica and restream. In the relay: fetch_test.go, the client's case in known_test.go, and senderclock_test.go, which replaces rejoin_test.go. In control: sites and roles. The room's `TestTwoChangesThatARollback...`, the store's audit_s3_test.go, and ladder_test.go, whose new expected failure is bounded at 160% and shows 142%.
- **Equal.** Two of admission's tests have moved to keptseats_test.go. Others share a helper or run in parallel. The mixer's tracks_test.go has a rig that follows the product. The random shows run twice, under one bound.
- **Wider limits.** A hung disk now counts among two control nodes that stop together. A restream may be 10 s further behind after a hand-over. A track may have a gap after a forced recovery, and its file does not say so.
- **Lines that left "Seen, with no test yet".** Each has a fix or a test. The snippets between a WHIP sender's mutes are explained only by a test of the aligner, and the real case was not run again.
- **Looser.** `TestAStarvedMemberAndAnother...` now writes while it waits for the returning member, before its old wait. It has since been bounded, as below.

## That reader's changes, and those after 193e7b20

A second reader, who had written none of them, read these.

| change | verdict |
|---|---|
| The watch page on a narrow link | Stricter. On time, it has the 4 s through the fall too. When late, it has a bound where it had none. |
| The runner's excuse for steal, and its test | Stricter. The case "one more by steal" now has the lab's real words. |
| `TestTheLatestClientOfASpeaker...` | Stricter. Its 300 ms are the read's own timeout. |
| `TestBackstage`, `TestMixComplete` | One more case each |
| The audit's `preserved` | It excuses more, but only packets that were sent late, and within the same 150 ms of a death. The old rule was wrong, since no relay can save what it has not been sent. |
| The audit's sender reports | No check changed, but **a run in which the audit lags is easier.** For `in_step` the old speakers were wrong: they stated one capture time and were held to another. The frames from off air, though, are a real and open bug, which the audit no longer provokes. `TestAQueueThatAnEncodersReportsShowAsAPause...` shows it in every run, up to the queue's length. So pion's reports were not put back. |
| The relay's three tests of a client with no name | Stricter: they must pass. Their helpers' unused allowance is now deleted. |
| `TestAnotherDevicesClockBackdatesNoMutedSpeech` | Equal: the same six cases, in a helper. With any clock trusted, as a planted fault, all six fail. |
| The relay's `nameClient` | As strict. A nameless guest keeps the clock that the relay gave it. |
| The relay's `wire` | Equal, unless a test sets the new `gap` |
| `TestAStarvedMemberAndAnother...` | Stricter. All must vote within the first wait, and no write may take over 30 s. |
| The fingerprints of format 8 | Rightly updated. Two JSON fields are optional, and 0.6.0 skips the longer trunk header by its stated size. |

This reader changed one rig: the edge's `origin` now answers a read of a lost pack with an error, where it panicked.

## The audit's speakers are stock again

The second reading found that reports dated by capture made the drills easier: a lagging audit no longer met an open leak. So its speakers send pion's own reports again, and a drill whose audit lags can break `in_step` or `track_absent`.
