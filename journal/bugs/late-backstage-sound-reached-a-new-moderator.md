# Late backstage sound reached a new moderator

**Found by** the audit's drill `regions-shows`.

**How it showed.** A guest was promoted during a cut of a far relay, of 0.57 s. They then heard backstage sound from up to 0.32 s before the promotion was asked for.

**Cause.** A relay decided who may hear a packet when it arrived. Only video was also held to the time at which its listener was let in.

**Fix.** Backstage audio that was captured before that time is not forwarded to that listener.

**Test.** `TestANewModeratorGetsNothingOfBackstageThatACutHasDelayed`.

## A backlog at another relay

**Found by** an independent test of the relay's recent fixes. It was no regression.

**How it showed.** A backstage guest's link stalled for 2.1 s, so they moved to the standby. A listener there who was promoted near the stall's end got 0.5 s of speech from 0.6 to 1.1 s before that: 96 and 99 packets of four guests, in two runs.

**Cause.** `mayGet` went by a packet's estimated capture time. A connection that has had no media dates a backlog by its arrival, and marks it as unbounded.

**Fix.** Each stream remembers the gap between its speaker's last bounded packet, from any relay, and its own first packet. A listener who was let in during that gap gets none of its unbounded packets from the next 30 s, the longest stall. The gap never changes, so a repair gets the same answer as the first sending.

Two other rules were rejected by reasoning, and not built:

- Withholding all unbounded packets for 30 s after a listener is let in would cost the first keyframe of each join and failover, and all media of an encoder that completes no round trip.
- Comparing a bounded packet's earliest time might refuse the very keyframe that is requested for the new listener.

**Cost.** Such a listener gets that speaker only once a round trip has dated them, and their video from the next keyframe. A sender that completes none is withheld for 30 s. Each packet that a relay accepts costs two more tests and a store, which was not measured.

**What that left.** A speaker of whom the relay has never had a bounded packet has no gap, and their first backlog passes: 23 frames in `TestASpeakersFirstBacklogGivesANewListenerNothingOfBackstagesPast`. By reading, so does the rest of a backlog that began to arrive just before the promotion and drains slowly. To mend these at no cost to joins, the relay would have to hold such packets for each listener until they are dated.

**Test.** `TestABacklogAtAnotherRelayGivesANewListenerNothingOfBackstagesPast`. Without the fix, 28 frames got out after each of a promotion, a hand-over and a move backstage.

## Any backlog

**Found by** `TestNoRandomShowLetsOutWhatWasCapturedOffAir`, which also showed the slow drain.

**Cause.** Listeners were judged by a packet's estimate, while an unmute is judged by the earliest time at which it can have been captured. Only the speaker's own relay knew that time.

**Fix.** Each packet from backstage carries it, in 16 bits of its record that only mixers had a use for, so every relay and every repair gets the same answer. A relay checks its backstage speakers when a listener is let in, as after an unmute. The gap's rule is gone.
The two objections above were met so. A listener who was there before the speaker took their seat is not restricted, so joins cost nothing. And no keyframe is asked for until the newest frame may be sent, so it is not refused.

**Cost.** A new listener gets backstage's video `encoding_ms` later. For 30 s after that, a backstage track that changes relay is held for its first 200 ms, as after an unmute. The first version refused those packets to the listener, keyframe and all, and so broke the lab's `speaker_delay`. While a cell is upgraded, packets from an older relay are judged by their estimate.

**Test.** That one, and `TestASpeakersFirstBacklogGivesANewListenerNothingOfBackstagesPast`.

**Role.** Relay.
