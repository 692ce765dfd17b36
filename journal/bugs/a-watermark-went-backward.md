# A late loop's watermark went backward, so unsaved packets passed for saved

**Found by** reading the path from forwarding to durability, after overloaded runs had each lost a single frame that a listener had.

**Cause.** A relay dates each packet no earlier than its last watermark, so that no offset which a mixer has made of that watermark can cover the packet. That relied on watermarks that never go backward.
A watermark is the present time, less the backlog that the loop has found in its socket. If the thread was stopped between its last read and the watermark, the watermark passed what had come meanwhile.
The next steps then found that backlog, and gave earlier watermarks. Packets that the loop took in after those were dated before the first one, which the mixer had kept as the furthest.

Once the mixer had committed that offset, both relays took those packets for saved, in memory and in the tail. They were still sent to the mixer, so nothing was lost unless the relay died before it had sent them, or the mixer before it had saved them.

**How it showed.** In the simulated cell, a thread that stood still for 300 ms and then needed four steps for its backlog lost 6 to 8 frames of each speaker's audio. That needs overload and a death in the same second, which fits the runs. They left no records, so it is not shown to be their cause.

**Fix.** Each step's watermark is later than the one before, unless the room clock has been set back. It is later by at least a nanosecond, since packets of two rounds of the tail must not share a time: a restarted relay gives the last time that it finds as its watermark.

| weighed | why not |
|---|---|
| Give the time of the last read as the watermark | It would be exact, and no longer rely on the dating. But the core would need that time from its driver, and the backlog's own measure has the same gap. |
| Have the mixer follow a watermark backward | It may have committed the earlier one already. |

**Cost.** None.

**Test.** `TestWhatALateLoopReadsAfterAWatermarkIsNotTakenForSaved`.

The same reading found that [a standby discarded a dead primary's last packets](a-standby-discarded-a-dead-primarys-last-packets.md).

**Role.** Relay.
