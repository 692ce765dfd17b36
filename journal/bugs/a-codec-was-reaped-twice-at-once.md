# A codec was reaped twice at once

**Found by** the race detector, in a run of the unit tests on three cores.

**How it showed.** Two goroutines waited for one codec's process, as a mixer's engine tried it out. One of them could have waited for good.

**Cause.** A codec is reaped when it is stopped, and when it is collected. Its last user needs only the process while it stops it, so the collector could come at the same time.

**Fix.** Both go through one function that runs once.

**Cost.** None.

**Test.** `TestACodecCanBeStoppedTwiceAtOnce`, under the race detector.

**Role.** Mixer.
