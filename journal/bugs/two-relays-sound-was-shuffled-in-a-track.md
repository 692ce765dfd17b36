# Sound from two relays was shuffled in a track

**Found by** the audit's drill `stores`, with two drills on three cores.

**How it showed.** `in_step` failed in 5 of 21 such runs. In one, 340 ms of a speaker's words alternated frame by frame with the next 340 ms, so that neither could be understood.

**Cause.** The speaker had stalled for 0.8 s, and their packets came in two flows that were dated 320 ms apart. A track merges flows by their dates.

**Fix.** If the present flow's unbroken sound ends within a second, another's waits for it. The later frames then overlap in time, as any that have no room do, but are in order.
We first went by the end of the whole flow. An independent test showed that a speaker who returns to the first relay goes on in its flow, so that sound was still shuffled, and a brief visit to the standby came after later words.

**Still open.** The dates themselves. In three other runs, between one frame and 3 s lay 0.3 to 0.9 s late, each just when listeners got that speaker 0.5 to 1.2 s late.
That is [a delay inside a sender](a-delay-inside-a-sender-let-a-mute-out.md). We first thought that the audit's speakers send no reports. They sent Pion's, and [a planted lag shows the same](../checks-that-demand-more.md#the-audits-speakers-on-a-starved-machine).

**Cost.** One comparison for each frame and flow of a download.

**Test.** `TestSoundStaysInOrderThoughTheOtherRelayDatesItEarlier`.

**Role.** Store.
