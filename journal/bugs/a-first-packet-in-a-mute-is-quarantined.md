# A muted speaker's first packet went to the quarantine, seconds into the mute

This bug is open.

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
| Take a sender report whose packet count is 0 as proof that nothing was sent before it. | Not built. It is a new kind of evidence, and a browser may send no report before its first packet. |

**Test.** `TestTheFirstSpeechOfAMutedSpeakerIsDropped` is expected to fail. Without the loss, the same packets are all dropped. So they are if the first is only overtaken and not rebuilt, as in our first form of the test.

**Role.** Relay.
