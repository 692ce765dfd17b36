# A revocation was acknowledged before the relay's loop woke

**The rule in force.** A relay's loop dates a change of seats by a reading of its clock that lies between the change's posting and the relay's confirmation. So the relay confirms a change only after the loop has applied it.

**Found by** `TestAWholeTrackObeysAMuteAndAKickAndLastsAsLongAsItsRecording`, once, on busy cores: audio frame 385 of a track was from off air.

**Cause.** A relay confirmed a change at once if its loop was not reading the socket, since the loop would open its mailbox before it read again. That was sound while the loop only tested a flag for each packet.
But the [queue](../one-queue.md) judges packets by a timeline, and the loop ended the interval in that timeline at the time when it woke. A frame that arrived between the acknowledgement and the waking was thus proved to be on air. It was logged 250 to 500 ms later, and the revocation's cutoff of 400 ms let it into the track about half the time.
The acknowledgement also waits for two stores, which usually takes longer than the loop's 5 ms of sleep. So the fault needed a loop that woke late.

| build | runs that leaked |
|---|---|
| the old one, on cores at a load average of 60 | 0 of 30 |
| the old one, with a loop that sleeps 60 ms | 5 of 10, with frames from 6 to 9 ms after the mute or the kick. One was frame 377, after the kick. |
| the new one, with that loop | 0 of 10 |

**Two more holes of the kind** were found by reading, and were not seen in a run.

- A loop that had stood still for 500 ms emptied its socket before it opened its mailbox, and did not count as reading. It then took frames from after the acknowledgement into the stream. Nor did the end of a room wait for a loop that was reading.
- The loop handed its mailbox the time at which the step had begun. If the thread was stopped just after that reading, an unmute took effect from before it was asked for. The loop now reads its clock after it has counted the mail.

**Weighed.** The change could carry the time of its posting, so that the confirmation need not wait. That leaves the first of those holes open, and keeps the flag.

**Cost.** A change of seats waits for the loop's next step, which is at most 5 ms away on a relay that keeps up. The stores' witnessing runs meanwhile.

**Test.** `TestALoopDatesAChangeOfSeatsBetweenItsRequestAndItsAcknowledgement`. The tests of bans and of going on stage, which also allow no margin, rest on the same two readings of the clock.

**Role.** Relay.
