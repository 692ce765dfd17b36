# A muted speaker's first packet went to the quarantine, seconds into the mute

It is fixed but for a connection on which no sender report comes before the first packet.

**Found by** runs that compared two builds of the relay, with the rooms of `main.yaml` or `stock.yaml` and no faults.

**How it showed.** Five runs of five, with 300 to 560 rooms for 45 s, broke `absent`: "on a good link with no fault, the quarantine has no frame from over 1 s outside an on-air interval".
Each had one to three breaches, all of audio, from 1.5 to 15 s after a mute. Eleven of the twelve were a single frame, and one was five frames. In one run all nodes were 66d3c436 with one more log line.
`main.yaml` itself passes, because its two deaths excuse most of its time from that clause. It had 2 and 10 excuses under `absent` in two runs.
Of two overloaded cells that had 0.8.0 on most nodes, one held the clause. The other broke it twice with longer runs of frames from just over 1 s after a mute, which we did not trace.

**A wrong guess.** The host stole up to 45% in the first two runs, so we took the frames for late retransmissions that had arrived after the next unmute. But the breach came with a prompt lab too.

**Cause.** We traced that one run. The log line showed each quarantined packet that was captured over 950 ms from any time on air. The run had four, and two breaches. All four were repairs that arrived within 180 ms of their capture, together with the next packet.
Their lower bounds were 16 to 30 s early, and they had none of the evidence that a predecessor passes on. That is what `step.lead` gives a repair with no packet before it, which it dates by the start of its connection.
So the speaker had not spoken since connecting, and their first packet was lost or overtaken, and rebuilt from the next one's RED. Its bounds then reach back over the mute, and its verdict is that it is unverified.

| option | verdict |
|---|---|
| Date such a repair by the packet after it. | Rejected. Timestamps may stand still between two packets, so the repair may be speech from before the mute, which would then be dropped. [The same doubt](../two-witnesses.md#what-it-costs) quarantines speech at a first visit to a relay. |
| Take a sender report whose packet count is 0 as what came before it. | **Chosen.** It needs no new rule: the report gives the repair's forward date, and the packet after it must agree. |
| Take the original, if it comes unasked just after its copy in RED, as proof that the packet was only overtaken. | Not built. It does nothing for a packet that was lost. |
| Ask for a report on the standby's connection. | Not built. A browser writes none before its first packet, and a muted speaker's report tells a relay that they listen there. |
| Let the packet after it show a repair to be off air, though never on air. | Not built. It would drop the end of an on-air visit that was lost whole. |

[An independent test](../audits/the-gate-under-stalls-and-pauses.md#3-a-first-packet-of-speech-that-is-overtaken-is-unheard-and-only-in-the-quarantine) found the same on air, where the packet was unheard and in no track. It needed no mute at a relay that had taken the room over:
a first packet's own lower bound is 30 s early until later packets raise it, and nothing raised a repair's, even as far as the connection's start.

**Fix.** A repair has a forward date, from the packet before it, or else from such a report or the connection's start. Later packets raise its lower bound up to that date. The date is too late only if the timestamps have jumped ahead, and the later packets' only if they have stood still.
A report counts only if its timestamp is before the packet's, and if the date that it gives is not in the future.

**What is left.** A browser's first packet at its standby has only the connection's start. That is the audit's sixth find. Our Go clients send a report as they move.

**Tests.** `TestASenderReportDatesAFirstPacketThatIsRepaired`, `TestTheStartOfItsConnectionDatesAFirstPacketThatIsRepaired` and `TestTheFirstSpeechOfAMutedSpeakerIsDropped`. `TestNoSenderReportDatesAVisitThatWasLostUnderAMuteAsOnAir` plays the twin.
`TestAMutedSpeakersFirstPacketAtTheStandbyIsDroppedIfItIsRepaired` is expected to fail.

**Role.** Relay.
