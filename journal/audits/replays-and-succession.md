# The replay queue, and the end of the export to a dead mixer

An independent check read `replayqueue.go`, `succession.go`, the ticks of idle loops and the trunk's gathered writes, and tried them in virtual time. It found one defect, which is fixed.

**What was tried.** `TestNoWatermarkOfARandomTakeoverPassesAPacketThatWasNotSent` replaces a room's mixer three times, after 0 to 12 s with no commit. Each turn of a replay seems to take up to 1 s, so that turns are up to 4 s apart.
Meanwhile guests are muted and unmuted, their links stall for up to 3 s, and the earlier mixers stay subscribed. Every 100 ms each mixer's watermark is held against what a live subscriber had by then.
150 seeds passed, and the suite runs 12. With the closed histories left out of a mixer's replay, 4 of those 12 fail. The test has no simulcast, no far relay and no restart.

**The defect,** found by reading: [a first turn passed audio that was dated after its arrival](../bugs/a-turn-of-a-replay-passed-postponed-audio.md).

**What was read, and held.**

- A suspended mixer's last watermark is its trunk's last tick, and it has been sent all up to that, also if its replay ended in the same step.
- A stream that ends between two turns loses its cursor, and the second turn takes the rest from the log's closed histories.
- A loop that had stopped ticking on a trunk ticks again before it says `Current`, so no subscription falls back to a stale tick.

**The tests that were changed** are as strict as before. The test subscriber now takes the last tick at `Current`, as the real client does. It also went on following ticks after a `Reached`, which the real client does not, and that is corrected.
One test calls the core's whole step in place of its export, and asserts the same.

**Not checked:** the heap's toucher, and any of this with real processes.
