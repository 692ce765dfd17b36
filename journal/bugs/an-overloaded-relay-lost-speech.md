# An overloaded relay lost speech, and nothing counted it

**Found by** an independent test of a cell at its limits.

**How it showed.** One of two relays died, and another process then took 90% of the survivor's core for 8 s. The kernel dropped 27,791 datagrams, and 153 s of the speech of 264 speakers were saved nowhere.
No counter rose, and the speakers were told that the relay "gives up video to keep the audio". The lab passed such runs, since no listener had heard those frames.

**Cause.** The loop needed ten steps to shed all video, and its socket was full after about five. Even without video it read for only 40 ms of each step, and spent the rest on sending. After a pause it shed nothing until it had caught up. Nothing read the socket's count of drops.

**Fix.** A loop that loses ground while its socket is a third full, or whose socket overflows, sheds all video at once. While the socket is that full, it reads before it sends. It exports the kernel's drops, an alert pages for an overflow,
and the rooms that were sending get the problem `shed` for their audio. [The options and the figures](../falling-behind.md#when-the-socket-runs-out-of-room) are with the rest of shedding.
The lab's `kept` now demands all audio that a link has delivered to a live relay, starved or not (`TestKeptCoversSpeechThatNobodyHeard`).

**What is left.** A loop that cannot even read and log its audio still overflows. With about 470 speakers that begins between 90 and 95% stolen. Such a loop takes few steps, so its speakers may be told only when it recovers.
An overflow also outlasts a pause by about 60 ms.

**Cost.** One `getsockopt` for each batch that is read. While reading takes all of a loop's CPU, its listeners hear nothing and its feeds get the speech only later or in the tracks. Before, they got audio that was late and had holes.

**Test.** `TestAStarvedLoopLosesNoSpeech`, `TestAnOverflowEndsSoonAfterAPause` and `TestWhatARelayDropsIsReportedUntilItEnds`. `TestAStallThatTheSocketHoldsCostsNoVideo` and `TestAFloodDoesNotKeepALoopFromSending` guard against shedding or reading too much. `TestALoopWithATwentiethOfACoreLosesNoSpeech` is expected to fail. All but the third run the loop's reading on a model of the socket, which `TestASocketTellsItsFillAndItsDrops` complements on a real one.

**Role.** Relay.
