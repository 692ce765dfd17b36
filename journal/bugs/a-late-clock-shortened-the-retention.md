# Clocks that were behind at the start shortened the retention

**Found by** a tester of the runbooks.

**How it showed.** A cell started while its machines' clocks were 2 h behind, and they were put right seconds later. A room was recorded, and the cell restarted. 22 s after its end, with a retention of 100 s, the recording was deleted.

**Cause.** The room clock never steps while the cell runs, so it stayed 2 h behind, and dated the room's end. The restart set it afresh.

**Fix.** Each node knows how far the room clock is behind the median of the control nodes' wall clocks. A mixer adds that to the time at which it hears of the end, and writes the sum in the head, from which alone the retention counts.
At first it added it to the time that control had written. The tester then ended a room with no mixer running, and restarted the cell, after which the lag was 0.

With one control node down, the median was the later of two clocks, and one that was a year ahead kept a recording for a year. Now two that disagree leave the lag as it was.

A room that ends while most wall clocks are still wrong is dated by them. Nothing can tell their correction from time that has passed with the cell down, so the retention [counts neither](corrected-clocks-shortened-the-retention.md).

**Cost.** Until such a cell restarts, its recordings are deleted later by that lag. A room that ends with no mixer is kept from when one is back. To judge the present by the wall clocks too would let [one wrong machine](one-wrong-clock-erased-recordings.md) delete early.

**Test.** `TestClocksThatWereBehindAtTheStartShortenNoRetention` in `e2e`, and `TestTheLagIsThatOfMostWallClocks` and `TestOneWallClockOfTwoDoesNotChangeTheLag` in `internal/sys/clock`.

**Role.** Control.
