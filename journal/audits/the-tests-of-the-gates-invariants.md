# The tests that the gate's invariants changed

An independent tester read each existing test that these changes altered: the dating of packets by the relay's own evidence, the lasting timelines, the confirmation of seats, the promotion of quarantined packets, and the cipher's refusal of a used nonce. The question was whether any limit, timing, workload or seed had been eased.

**No test was deleted, and no test from before these changes is looser.** One change draws other actions from the same seeds, and [one new test was narrowed, and is whole again](#the-shows-of-senders-with-bad-clocks). The earlier forms of both were run too.

| test or helper | change | verdict |
|---|---|---|
| `TestMutedSpeechThatIsRetransmittedToARelayThatItsSpeakerHasLeftStaysOffAir`, `TestMutedSpeechThatIsRetransmittedAtItsSpeakersReturnStaysOffAir` | Three cases were expected to leak up to 10, 1 and 10 packets. They must now leak none. | Stricter. All seven cases keep their delays and outages. |
| `TestABacklogThatWaitsAtAFormerRelayOutlivesThatRelaysDisk` | It was expected to lose speech after a wipe, and must now lose none. | Stricter, with the same show. |
| `TestKeptAtTheEdgesOfOnAirIntervals` in internal/lab/check | A frame that is lost 29 s before its relay's death was excused, and is now a breach. Cases at 2 s and 0.1 s are new. | Stricter. |
| `newShow`, on which the three `TestNoRandomShow` tests stand | In shows of encoders, the listener had joined with an offer that has no slots, and so could hear no leak. It now has slots. | Stricter, but see below. |
| `TestALoopDatesAChangeOfSeatsBetweenItsRequestAndItsAcknowledgement` | It reads `closing.at` in place of `closing.unseatedAt`, since a room that leaves the mirror no longer unseats anyone. | As strict. The input, the waits and both bounds are the same, and `beginClosing` sets both fields from the one time that the loop hands to the change. |
| `peersCipher`, in the relay's test cell and its abusers | A test's speaker seals with a copy of its cipher. | As strict. Without it, the cipher would silently drop an abuser's packets that repeat an index, and the relay would get less abuse. The relay's own cipher is the real one, and `TestMain` fails the package if it ever refuses a nonce. |
| `allocationsOfForwarding` | Its speaker seals with the real cipher, since a copy would allocate. | As strict, with the same bound. |
| `withoutRTCP` | An encoder's offer takes the formats of the cell's offer. | The same for every older caller, whose cell offers `SpeakerFormats`. |
| `guest.ahead`, `guest.wrap`, `guest.resend`, `testRelay.deafUntil`, `savedShow.misplaced` | These are new hooks. | Their zero values change nothing. |
| `show.tap`, `show.move`, `closedLedger`, `TestEncodersOffers` | Code or constants have moved. | The same. |
| The callers of `Batcher.Decide` | They pass a clock in place of a time. | The same. Each clock stands at the earlier time, or is the one from which that time was read. |

## The shows of encoders

A show's actions and its links' jitter draw on one random stream. The listener's link now carries media, so each seed of an encoder, which is two in five, plays another show than before. The five seeds that are listed for having leaked or lost are not among those.

To rule out that this hid a failure, all three `TestNoRandomShow` tests were run on the new relay with the listener's earlier offer. They passed.

## The shows of senders with bad clocks

`TestNoSendersClockOrRepairsLoseOrLeakAFrame` came with these changes. The change that mended the lag of a fast FFmpeg had narrowed its workload in two ways.

- A microphone no longer paused in a visit that may have had no prompt packet. That case is a limit, but the limit's test had only a jump, and no pause.
- A guest who has queues, which is two seeds in three, no longer sent FEC, because the test's parity would overtake the test's queue.

That was looser, although the earlier form passed on the mended relay, with the usual seeds and with `-shows 640`. Both are undone, and `TestAPauseInAVisitThatBeginsInAStallDatesNoMutedSpeechAfterTheUnmute` now bounds the pause.
