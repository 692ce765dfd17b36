# A feed that has fallen far behind takes as long again to be live (open)

**Found by** the simulation's overloads.

**How it shows.** A half-busy mixer with 20 s to mix, or to mix again, is live after 20 s, where 10 are allowed.

**Why no schedule can mend it.** Parts are announced in order, and each costs a fixed time to encode. A mixer whose rooms take a share u of its CPU, and are all B behind, needs B × u / (1 − u) to be live.
For any u there is a B that makes this over 10 s. The other ways out break promises that count for more: to skip loses speech that cannot be replaced, and to announce the present first breaks the order of the numbers.
Admission could only keep u lower, and at a half it would refuse almost half of the rooms that it takes, and still cover no more than 10 s.

**Attempts.** B can be made smaller where it comes from refused parts. [Six changes](../simulation.md) to the order of reads and checks left 3 to 11 seeds of 400 failing, where 9 had.
[Telling the publisher of a kick at once](a-slow-ledger-had-a-backlog-cut-again.md) is kept, and left only the feeds of starved mixers.

**Test.** `TestAFeedWhoseBacklogIsRefusedIsSoonLiveAgain` in internal/mixer, expected to fail.
