# A browser whose downlink was dead lost speech, or was mixed early

**Found by** a tester of the clients.

**How it showed.** Everything from the relays to a Chromium was dropped for 4 or 5 s, while its uplink worked. The recording lacked from 0.3 to 5 s of its speech.
In one trace its audio was stamped 800 ms early for 5 s, with an error of 37 ms, and the little of it that made its part was mixed there.

**Cause.** The client takes the silence for its relay's death, and moves. If it had sent on that connection before, Chromium advanced the audio's timestamps by only 92% of the pause:
9.7 s lost 800 ms, and 3.6 s lost 300. That is the ratio of a 44.1 kHz microphone to Opus's clock. The relay knew only of timestamps that stand still in a pause, and took these for a queue.
A round trip corrects that within a moment, but with no downlink there is none.

**Fix.** A relay notes when a silent connection's speaker is first heard at the other relay. Audio that comes back late, and was captured after that, is not from a stalled path.
Its track starts afresh, as after timestamps that stood still, and the next sender report places it by the sender's clock.

**Cost.** A speaker who returns to a relay through a queue of over 150 ms needs a new sender report or round trip before their audio is placed.

**Test.** `TestABrowserThatReturnsWithNoDownlinkIsNotMisplaced` in internal/relay.

## Until the next sender report

Audio on a fresh track has only its arrival, which does not bound its age, until a round trip or a sender report comes. The relay's checks and requests need the downlink,
and browsers report on audio about every 5 s of their own accord. Until then the audio was left out: 3.7 s and 1.1 s of a Chromium's, in two cuts of 5 s.
A client cannot wait to hear from the standby before it moves, since it checks that only every 2.5 s, and a relay's death would cost as long.

**Fix.** The client offers the header extension abs-capture-time, and a relay takes a packet's date for a sender report until one comes. Chromium dates a track's first packet, and one a second.
Its dates agreed with its reports to within 1 ms. The same two cuts then cost 20 and 9 ms at the move, as any move does.

**Cost.** Up to 20 bytes a second for each track. If the first packet is lost, the next date comes a second later.

**Test.** `TestABrowserThatDatesItsAudioIsRecordedWithNoDownlink` in internal/relay, and `TestChromiumIsRecordedWhileItsDownlinkIsDead`.

## A browser that dates nothing

Firefox has no such extension, and lost 3.5 s in one cut of two.

**Fix.** A speaker sends on one stream at a time, so the new stream's first packet was captured after the old one's last. With its arrival, that bounds it. The mixer has both streams, and places the new one by those bounds
if they are under 250 ms apart. In three cuts of 2 to 7 s, Firefox then lost at most 12 ms at the move.

**Cost.** That audio is early by half the pause between the two streams, until a report or a round trip comes.

**Test.** `TestABrowserThatMovesWithNoDownlinkIsRecorded` in internal/mixer/align.

## What is left

The bound is wrong for a packet of an earlier stay at the new relay, which a stalled path has held until now. So the old stream must have run without a gap for 4 s, and the rule rests on
the premise that no longer stall ends within 250 ms of a move and then drains at just the pace of speech. After a shorter stay, or a silence under DTX, the packet that came just now
and one that was held look alike. `TestABrowserThatMovesAgainWithNoDownlinkIsRecorded` finds it in [the speaker's track](../saved-tracks.md).

Audio that is so placed lacks one packet of 20 ms at the move in 804 seeds of 3,000. `TestABrowserThatMovesWithNoDownlinkLosesNoPacket` finds it in [the speaker's track](../saved-tracks.md).

**Role.** Relay.
