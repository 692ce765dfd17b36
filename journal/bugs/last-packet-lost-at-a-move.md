# A packet of speech that was lost just before a move did not reach the other speakers

**Found by** a tester of the speakers' path.

**How it showed.** A speaker's last audio packet to one relay was lost, and repaired 100 to 200 ms later. The feed had it, and no listener did.

**Cause.** By then the listeners' slots had gone over to the new stream, whose numbers followed the old one's newest. A slot knew only its present stream, so it passed on no repair of the old one at all.

**Fix.** A slot remembers the stream before a move, and forwards and retransmits its packets under their own numbers. At the move it keeps as many numbers free as packets fit between the two streams,
by the sender's clock or else by the capture times. That is none if nothing was lost. A gap of over four packets is taken for a pause, and closed up.

**Cost.** If the capture times of two relays differ by over 10 ms, or the speaker paused for under 100 ms, a number may stay unused. The listener then NACKs it in vain, and conceals a time that the timestamps
left open in any case. If they differ the other way, a number is lacking, and that packet is lost as before, as is a longer burst: that stays a known issue. Not measured with browsers.

**Test.** `TestAPacketThatIsLostJustBeforeAMoveIsRepaired` and `TestAMoveLeavesNoGapInASlotAndLosesNoneOfItsLastPackets` in internal/relay.

## Longer bursts

We tried three steps, and kept none. The figures are of `loseBeforeAMove`, at an RTT of 80 ms.

| | longest burst that is all heard in time | beyond it |
|---|---|---|
| as it is | 4 | one packet of 5 is late; of 6 or more, none comes |
| 40 free numbers | 4 | the same |
| 15, and an answered guess at the last packet has the next 14 NACKed at once | 5 | of 6 or more, none comes |
| and a guess is NACKed in three round trips | 5 | of 6 to 11, two are missed |

So the free numbers are not the limit. Nothing follows the burst at the old relay, which can only guess that the next packet is missing, and its one guess is answered while the burst still lasts.
To it, every pause in speech looks the same, so the last row triples the NACKs after each, for every speaker. Its NACKs also broke the relay's tests of a narrow link, of allocations and of a camera over its limit.
That is too much for 200 ms of speech at a move.

What those steps missed is that the old relay need not guess. It gets the speaker's first packet at the new relay by the trunk, and its capture time says how many are missing. So it NACKs just those, once, and only at a move.
With that, a burst of 10 is all heard in time. Of 11, none is: the limit is there because the first of them would be over 400 ms late on a good link.

## Any burst, and short paths

That limit threw away ten packets that could be in time for one that could not. A slot now keeps up to 49 numbers free, as for a gap within a stream, unless the last packet was Opus's DTX.

A new test also lost the *first* packet after a move, with no loss on the link. Until a round trip ends, a packet's estimate assumes an RTT of 100 ms. On a path of 40 ms it thus seemed older than the last one at the other relay, and was dropped as late.
The same error made the gap one or two packets too short. Both now go by the packet's upper bound.

**Cost.** After a move that ends an outage of up to a second, listeners NACK its packets, often in vain. Not measured with browsers.

**Test.** `TestABurstThatIsLostJustBeforeAMoveIsRepaired` and `TestAMoveOnAShortPathLosesNoSpeech`.

**Role.** Relay.
