# A feed that has fallen far behind takes as long again to be live (open)

**Found by** the simulation's overloads.

**How it shows.** A half-busy mixer with 20 s to mix, or to mix again, is live after 20 s, where 10 are allowed.

**Why no schedule can mend it.** Parts are announced in order, and each costs a fixed time to encode. A mixer whose rooms take a share u of its CPU, and are all B behind, needs B × u / (1 − u) to be live.
For any u there is a B that makes this over 10 s. The other ways out break promises that count for more: to skip loses speech that cannot be replaced, and to announce the present first breaks the order of the numbers.
Admission could only keep u lower, and at a half it would refuse almost half of the rooms that it takes, and still cover no more than 10 s.

**Attempts.** B can be made smaller where it comes from refused parts. [Six changes](../simulation.md) to the order of reads and checks left 3 to 11 seeds of 400 failing, where 9 had.
[Telling the publisher of a kick at once](a-slow-ledger-had-a-backlog-cut-again.md) is kept, and left only the feeds of starved mixers.

**To skip after all.** Since the speakers' tracks keep time that the feed lacks, a skip no longer loses speech, so it was tried: one line in `Room.adrift`, which gave up input that was over 10 s behind.
The test's feed was then live after 1.25 s, not 20. But its recording lacked 18 of the 20 s, and there were such holes in the recordings in the tests of a successor's backlog, however idle the mixer.
`mix_complete` asks for an outage of 20 s to be in the recording, and a replay that has to be mended by hand is worse than ten more seconds behind. It was not kept.
To skip only on a mixer that is over a third busy would spare the idle ones, and break that clause in just the cells that are full.

**One deadline** [changes who waits](../one-deadline.md), and not how long the work takes. Late rooms take turns, so they are all live at about the same time, and the test is as it was.

**Test.** `TestAFeedWhoseBacklogIsRefusedIsSoonLiveAgain` in internal/mixer, expected to fail.

**Role.** Mixer.
