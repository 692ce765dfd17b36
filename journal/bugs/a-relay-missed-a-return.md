# A relay that missed a return to the air saved nothing from after it

**How it showed.** In [the audit's](../audits/32-users-and-backstage.md) `shows-handin`, a relay is cut off through `backstage` and `on_stage`. All that followed was heard, and was in no track.

**Cause.** Such a relay goes on with the old stream, and a stream was saved only up to its own interval's end. That needs no clock, which is why it was the rule.

**Fix.** A packet of the old stream is judged by a later interval, in the mixer and in the store, if all of this holds:

- The speaker has kept their seat since. The seats note the first interval of each seating, so a connection from before a leave adds nothing.
- The relay states how much older than its stamp the packet can be. This *slack* allows for a standing queue and the encoder's delay, as at any unmute. It is kept for each page of a history, and sent with each run.
- Even then it was captured 2 s after the return, which is more than two room clocks can be apart, plus whatever the relay's clock is seen to be ahead.

| weighed | why not |
|---|---|
| The store goes by the stamps alone | They know nothing of a queue that passes for a slip, or of a slow encoder. Muted media would be saved. |
| The relay relabels its log once it hears | A mixer that reads it meanwhile has dropped those packets, and the room may have ended. |
| No margin | A mute's secrecy would rest on clocks that agree exactly. |

**It is fixed in part.** The loss was the rest of the cut, however long. It is now 2 s and the slack: 3.06 s in the drill, where it had been 4.26, so the drill still fails. Those 3.06 s are now in the quarantine, where the audit finds every packet of them. A page's slack is its worst packet's, so sound waits for the video's `encoding_ms` too.
There is no slack, and so nothing is saved, in another relay's copy, after the relay's restart, or once its clock has been set back. A relay that heard of the mute and missed only its end has not logged the media at all.

**A relay that hears of the return late** also dropped what a stalled link delivered afterwards: 2 s, after a pause of 3 s in the lab. It reads each control node's clock every second anyway, so it now knows by how much it is ahead of them.
It counts the return from the ledger's date, plus that, plus 300 ms. With no reading of some control node in 30 s, it goes by when it heard, as before. The fixed 2 s would have saved nothing of that pause.
`TestARelayThatHearsOfAnUnmuteLateSavesWhatALinkHasHeldSince` shows it.

**Cost.** Two bytes for each run, and the dating of every packet, which used to stop a minute after an unmute.

**Test.** `go test ./internal/store ./internal/mixer -run ItsRelayMissed`, and `go test ./internal/relay/... -run Slack`.

## A relay that missed only the return

**Cause.** It dropped all that it took for off air. Since relays enforce `video_off`, that included the video after a missed `camera_on`, which 0.6.0 saved.

**Fix,** which [the one queue](../one-queue.md) has since replaced. A relay that has read no control node's clock for 2 s keeps such packets in memory, each with its earliest capture time, until 3 s after the cut. When the news comes, those that are surely later than its date go on air. An encoder's last 3 s are always kept, since it has no standby to move to while the cut is noticed.

| weighed | why not |
|---|---|
| To log them, and let the store judge | Muted speech would be on disk and at the mixer. |
| To make stragglers of them | Each muted sender would count as stalled, and hold up drains. |
| To keep 30 s of everyone always | Gigabytes, in a full cell whose clients send through their mutes. |

**Cost.** A copy of each packet of a muted encoder, and up to 64 MiB for each loop in a cut. The first 0.5 s are still lost, and all is if the relay dies, the room ends first, or no clock was read for 30 s.

**Test.** `TestARelayThatMissesOnlyAReturnToTheAirSavesWhatFollowedOnceItHears`.

**Role.** Relay.
