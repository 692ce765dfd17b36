# Two witnesses date a packet

**The rule in force.** The sender's clock narrows a packet's bounds only inside the relay's own evidence, and a conflict between the two widens them. A repair is dated by the packet before it. `relay/onair/span.go`, `relay/onair/order.go` and `rtc/capture/backlog.go` hold it.

## The problem

A waiting packet's upper bound fell by whatever followed it: a later packet, once the link had shown any backlog, or a report. Nothing stopped it. The lower bound was then lowered to match, and the packet was saved by that date.
So [a jump, a fast clock or a report that was ahead](bugs/a-senders-clock-dated-muted-speech-before-the-mute.md) put muted speech in a track. A repair was dated by the packet after it, so [a muted tail passed for a return](bugs/a-retransmission-passed-for-a-return.md). Each earlier fix had added a case.

## The relay's evidence

- **The lag** is how far a track's frames have fallen behind the clock, and not caught up. It comes from arrivals alone. No queue can be longer. It is 30 s until the track has once kept its pace on a link that held nothing. A second in which it gains no more than a sixteenth counts as that.
- **Round trips.** Whatever arrives after the answer to a probe left the sender after that probe left the relay.
- **The order of sequence numbers,** which is the order of capture.

## Each bound needs two dates

A backlog has a date that is counted forward from the last prompt packet, and one that is counted back from the packets after it. Timestamps that stand still make the first too early and the second too late. Those that jump ahead or run fast do the opposite.
So the upper bound is the later of the two, and only both faults at once can make it too early. A claim from a report, or from across a gap in the timestamps, is also refused if a round trip shows that the packet had not left its sender by then.
What the sender claims is kept all the same, and lowers the lower bound. To discard it would let a muted backlog inside the sender go on air.

The lower bound on arrival has only the forward date. So within a burst it stays at the burst's start, or at the last round trip, until later packets raise it. A silence counts as part of the burst that ends it, and a steady second ends a burst.

A repair takes the earlier of the dates from the packets on both sides of its gap, and no less than the lower bound of the one before. Later packets raise that if the audio kept its pace across the gap, and otherwise as far as the date that is counted forward from what came before it. With no packet before it, that is an earlier sender report or the connection's start. A repair that follows the first packet to pass the gate passes too.
A packet counts as a repair if it was overtaken, rebuilt from RED or FEC, or NACKed. A guess counts until a probe that left 1 s later has been answered, and longer by any queue that the sender has shown.

## Options

|option|result|
|-|-|
|Refuse an upper bound that contradicts the lower one.|An earlier sketch. It stops one jump, and not a clock that gains a little with each packet.|
|A floor from the lag, where a packet makes up for at most 250 ms.|An earlier prototype. Each honest silence in a stall then stays in the lag for good. It leaked in 6 of 40 shows with jumps, and 3 of 40 with a fast clock.|
|A repair takes the lower bound of the packet before it, and nothing raises that.|The same prototype. It quarantined 104 on-air frames in a run of real programs, and failed the tests of RED and of a reordered backlog.|
|The two dates, for upper bounds only.|In 150 shows of each kind, 13 with a fast clock and 5 with jumps failed. Those that we traced were too late in the *lower* bound: a backlog was forwarded by its own timestamps.|
|The two dates for both bounds. **Chosen.**|None of 200 shows with a fast clock failed. Every test of the relay passes as it was.|

## Wrong guesses

- We took `Draining` to cover every backlog. It sees only a gain beyond the quickest frame ever, so a stall on a track that had converged never counted.
- A NACK was first taken to be on its way for 3 s after a later round trip. The first packet of each return was then a repair, and went to the quarantine.
- Every packet that came after the receiver had given it up counted as resent. Those from before a track's first packet were never asked for, and 38 of a reordered backlog missed the mixer.
- A pause first reset the lag to 30 s. The lag that it had was the better bound, and reports that were ahead leaked 2 s through the difference.
- The lag first became known only when the track gained nothing for a while. FFmpeg opens with a burst and may then gain for good, so an independent test found that it leaked as before. Our fast test sender had begun steadily.
- A silence first counted against the lower bound until as much time had passed again. FFmpeg answers no check that would end that sooner, and was unheard for 7.8 s after an outage of 16 s and an unmute. The same test found it.
- A packet that a report had dated passed its bound on as if a run of media had shown it, and so got round the round trips of the packets before it. That leaked in one of 500 shows with reports ahead. Each packet now keeps the two apart.

## What it deletes

`forwarding.offset`, `suspectBelow`, the three cases of a retransmission in `earliest`, and the 30 s that every gaining track was taken to be behind.

## What it costs

- A return's first packet goes to the quarantine if the timestamps stood still, the relay had guessed at it, an unmute came in between, and no round trip has ruled the guess out. So do packets that are lost just after such a return.
- After a silence or a stall that spans an unmute, speech waits for the answer to the check that the unmute sends. That is one round trip, which most senders waited for already.
- Muted speech whose sender disputes its date goes to the quarantine, for as far as the claim reaches.
- Speech that is resent at a speaker's first visit to a relay has no packet before it. If the speaker was ever off air, it goes to the quarantine, where it used to reach the track. An independent test found that, 0.9 s in each of 8 rooms.
  To trust it once the other relay has forwarded the speaker would let out an earlier visit that was lost whole under the mute. A mend needs the other relay to say that the speaker was with it throughout the mute.
  We tried dating such a repair from the last packet at the other relay. That put all of it in the track, and also 0.5 s of muted speech in `TestAVisitThatWasLostWholeUnderAMuteStaysOffAirWhenItIsResent`. A speaker mostly moves because the old path is dead, so its lost tail leaves just the same gap.
- A waiting packet takes 48 bytes more. One case of `BenchmarkLoop` (stock, 5% loss, load 0.6) took 6.2, 5.8 and 4.3 µs a packet before the first form of this change, and 6.5, 5.8 and 4.5 µs with it, side by side on a busy machine.

## What is left

These are the same on the wire as honest speech. [The limits](../docs/limits.md#going-on-air) have them.

- **A visit with no prompt packet has no forward date.** If a speaker comes to a relay within a stall, a jump is a silence, a pause is invisible, and a fast clock errs by its share of the time. Of 200 shows with jumps ahead and moves in stalls, five failed so, by up to 1.3 s.
- **Timestamps that have stood still, and later jump or run fast,** are a queue inside the sender that drains. The error is at most the time for which they stood, and never over 30 s.

## The random shows

This is how they stood at first. [A later search](bugs/random-shows-misdated-media.md) traced these failures, fixed four causes, and found a higher rate on fresh seeds.

`go test ./internal/relay -run NoSendersClock -shows 6400` plays 800 shows of each of six kinds of sender. They leave out most jumps and false reports that would meet the two cases above. Before this change, 36 of 120 such shows failed. Five of the 4,800 still do.

|show|what fails|why|
|-|-|-|
|`reports_ahead_browser200366`|Two frames from the first 40 ms of a mute reach the mixer, though not the track.|Its timestamps had stood still, and its reports were 0.5 s ahead.|
|`paused_microphone_browser200256`|0.46 s of muted speech are in the track.|Its timestamps stood still in a visit that began within a stall.|
|`jump_ahead_stock200667`|2 pictures are lost.|It jumped within a stall, and moved before that ended.|
|`loss_around_a_move_client200365`|5 muted pictures are in the track, and 3 are lost.|The relay missed a queue of 0.6 s in the sender. Its FEC overtook that queue, which may be why.|
|`reports_ahead_encoder200503`|2 pictures are lost.|A queue in the sender drained within a stall, and later evidence raised the lower bound past a mute.|

A form of the shows with no FEC beside a queue, and no pause on such a visit, also had six failures. Two of them lost 0.6 s and 1 s of speech, each with a queue in the sender, a stall and a move. That form was the easier, and was taken back.
In two of those losses the forward date was right. To ask it too before a backlog is dropped would put them in the quarantine. That has not been tried: it must not apply while the lag is unknown, or it would store whole mutes.
