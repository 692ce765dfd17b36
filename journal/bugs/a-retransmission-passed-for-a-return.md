# A retransmission of muted speech passed for the speaker's return

A relay put muted speech on air if the speech was retransmitted, after the unmute, on a connection that its speaker had left. The first attempts failed, and are kept here.

**Found by** [a run of 20,000 rooms](../runs/separate-machines.md#20000-rooms), in which three saved tracks held audio from under a mute. Audio packets there are 60 ms long, and a speaker keeps the last 20 for each connection.

| room | in the track, from under the mute | the speaker left a queued relay | the unmute was asked for |
|---|---|---|---|
| talk-948 | 15 of 19 packets in a row, the last from 41.5 s or later. The report names only the first. | at 41.6 s | at 43.3 s |
| talk-16692 | one, from 32.0 s or later | at 32.1 s | at 35.4 s |
| talk-18403 | one, the last of the mute | at 28.6 s | at 28.8 s |

In each room, the packets just before those were in the quarantine. The record does not say which packets were retransmissions, so it fits the cause below and does not prove it.

**How it shows** in virtual time. A muted speaker visits the standby behind a queue of 2 s, and the visit's last ten packets are lost. The unmute comes a second later, and the queue then drains. Nine of the ten are in the track.
A queue of 1.5 s was enough, and one of 1 s was not. The link keeps its order, and both relays hear of each change at once.

**Cause.** When a track stops, the relay guesses that its next packet was lost, and sends a NACK. Each answer brings another guess. Such an answer has the highest sequence number so far, so it shares the fate of [no later packet](../an-unmute-fails-closed.md#a-leak-that-was-left).
It also follows a round trip from after the unmute, and its timestamp has stood still. That is just how a browser's return looks. The queue has left the track with no bounds that could tell the two apart, so the packet is forwarded.

Random visits showed two more ways for a retransmission without bounds:

- `Queue.Admit` takes it to be at most 30 s old. One that comes over 30 s after the unmute is therefore released. A standing round trip of 20 s is enough for that.
- Once the other relay has forwarded the speaker, `forwarding.passes` ignores the earlier bound that the packet's place in its track gives. That matters at a relay which heard of the mute and the unmute together, and so has withheld nothing.

**Attempts.** We played 800 random visits, with ordered queues of up to 28 s each way, up to 60% loss, and seats that reached the standby up to 28 s late.

| change | visits that leaked |
|---|---|
| None | 23 |
| A retransmission without bounds stays in doubt until its track has passed the gate, however late it comes | 11 of those 23 |
| That, and no guess after an audio packet that was withheld | 6, all with round trips of over 19 s. Both cases of the test hold. |

Neither change went into the relay. The first mends neither case of the test by itself, and the second [widens another leak](#the-same-packets-at-a-real-return).
With both, a guess from before the mute can still be answered with muted speech. Behind queues of 15 s up and 20 s down, that answer came over 30 s after the unmute, and was saved in the track. We did not trace all of the last six.
A whole fix must carry from the receiver to the on-air queue that a packet may answer a NACK, for as long as that NACK may be on its way.

**Wrong guesses.** The packets seemed to lie 400 ms into their mutes, near [the cutoff](../an-exits-cutoff.md). They lie over a second into them, so neither the cutoff nor the clocks' error explains them.
A first rig let new packets overtake a queue by seconds. It leaked in 48 of 400 visits, some of them with no loss at all, since a round trip rules out a stall only on a path that keeps its order.

**Fix.** The receiver says of each packet when it was NACKed, and whether it was rebuilt. [Such a packet is dated by the one before it](../two-witnesses.md), and never by a round trip. That closes this leak and the next, and the guesses stay.
An independent test had shown the next on real programs, with 244 muted packets in tracks and 3 in the feed. It now finds none.

**Cost.** A lost head of a return looks like a lost tail, and goes to the quarantine if an unmute lies between the two.

**Test.** `TestMutedSpeechThatIsRetransmittedToARelayThatItsSpeakerHasLeftStaysOffAir` and `TestTheLastPacketOfAStalledVisitStaysOffAirIfItIsResentAfterARoundTrip` in internal/relay.

**Role.** Relay.

## The same packets at a real return

This leak needed no queue. If the guesses do not fetch a muted speaker's last packets, the gap shows when the speaker returns, and the relay asks for the packets then.

**Cause.** The answers arrive just after the return's first packets. If the timestamps stood still in the absence, neither they nor the arrivals show a silence between the two. `track.narrow` therefore raises the answers' lower bounds by the packet that follows them, to after the unmute.

We played a speaker on a clean link with a round trip of 80 ms, who was away for 1, 3 or 10 s. The length of the absence made no difference, and nothing leaked if the timestamps ran on.

| packets lost before the move | in the track | with no guess after a withheld packet |
|---|---|---|
| 1 | 0 | 1 |
| 3 | 0 | 3 |
| 10 | 10 | 10 |

So the guesses must stay: they fetch a short tail while the relay can still date it. We found this by playing the same 670 random shows with and without both changes.
The shows had five kinds of sender, 5 to 15% loss, up to 60 ms of jitter, DTX, backstage and moves. The time to the first sound after an unmute had the same median and 99th percentile.

| frames of speech | without the changes | with both |
|---|---|---|
| from on air, in the track | 225,044 | 225,019 |
| from on air, in the quarantine | 14,516 | 14,538 |
| from on air, that reached a relay and are in neither | 0 | 0 |
| from off air, in the track | 0 | 2 |

The test's sender keeps its packets for ever. We have not tried whether a real browser still has them at its return.

**Test.** `TestMutedSpeechThatIsRetransmittedAtItsSpeakersReturnStaysOffAir` and `TestAMutedTailThatIsRepairedAtAReturnStaysOffAir`.
