# A speaker's audio stayed choppy after a stall

**Found by** reading the raw record of `tunnels.yaml`, frame by frame. No clause shows it, since a stalling link is promised only that some frame arrives.

**How it showed.** After a stall of 1 to 1.5 s, every listener missed the same one to four packets in every five to ten, until the speaker's next stall. The feed had them all. In two runs, 13 of 283 flows from a stalling speaker to a listener were under 95% from 3 s after the stall, and the worst was at 74%.

**Cause.** A relay dates the first packet of a backlog by its arrival, so the rest runs a listener's timestamps ahead of the clock. [The slot leaves out what is over 400 ms ahead](a-slots-timestamps-stepped-back.md), and takes the stream up anew once its newest timestamp is only 200 ms ahead.
A speaker who moves back from the standby continues from the backlog's end, which is just under 400 ms ahead. Jitter then took some packets over the limit. The others were sent, and each of them kept the slot at the limit, so it never began anew.

**Fix.** Once a slot has left a packet out, it leaves out all newer ones until it has taken the stream up anew. That costs one gap of about 200 ms.

**What failed.** Three sweeps of stalls and moves in the relay's test cell left slots 257 to 388 ms ahead, and none of them showed the loss. So the test drives one slot directly.

**Test.** `TestASlotSendsAllAudioSoonAfterABacklogOfAnyLength` in internal/relay.

**Role.** Relay.
