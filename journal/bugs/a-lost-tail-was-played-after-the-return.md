# Speech that was lost before a move was played after the return

**Found by** an independent test of the speakers' media.

**How it showed.** A browser's link lost everything for 0.5 s, so it visited the standby. At its return the primary fetched the 0.3 s that it had missed. Those lay 2 to 3 s late in the track, and the feed ran backward: 379 packets in tracks and 58 in the feed, in one run.

**Cause.** A browser's timestamps stand still while it is away. The relay put that pause after the last packet that had *arrived*, and so dated the whole gap as part of the return.

**Fix.** The other relay's packets say when the speaker left, and when they came back. If next to nothing is missing at one end of that absence, the gap belongs to the other end. Otherwise each packet goes to the end that has more room for it.
The same evidence now shows a pause when the return's first packets are lost. That case had been taken for a stall.

**Attempts.**

|rule|out of place|
|-|-|
|A packet is of the tail if it would precede the other relay's first packet. This was an earlier prototype.|76 packets on real programs: lost heads, 3 to 5 s early|
|Always the end with more room.|One packet of each gap in virtual time. The margin for the gap's last packet is one packet, and RED delivers it before the return is known.|
|Trust the other relay's dates.|Up to 15 packets in virtual time. Just after its own return, that relay dates packets as if the timestamps had run on. Their arrival now stands in.|
|The rule above|None in virtual time, and none in one run on real programs. A second run, on busy cores, had 14 in tracks and one in the feed, which we did not trace.|

**Cost.** Nothing shows the absence of a speaker who is muted throughout it, so such a gap is still dated as part of the return. This decides only a packet's place. Whether it is on air goes by [the packet before it](../two-witnesses.md).

**Test.** `TestSpeechThatIsLostAroundAMoveLiesInItsPlace` in internal/relay.

**Role.** Relay.
