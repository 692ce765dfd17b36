# Are the tests as strict after format 6?

Format 6 changed or deleted over a hundred files of tests, checkers and models. Each difference from 3298f5c was read by someone who had written none of it.
The rule: a test may differ only as far as the design orders. It may read the saved track where the mix drops a frame, and expect `unavailable` while two stores are down.

## Weaker, and restored

| test | what it had lost | now |
|---|---|---|
| A browser's first word after it wakes | It accepted audio that is saved one sleep early. | It fails, and is marked. To date such packets after the sleep would misplace those that really are from before. |
| A first cell from an old backup | The cell was given a room first, which the fix needs. | The case with no room fails, and is marked. |
| A node that was paused while a cell joined | Its cell no longer served alone first, which is when a node might answer alone. | Both cases run, and pass. |
| A relay that has dropped some of its log | The case was deleted, with the code. | A new test failed. That was [a way to lose media](bugs/offsets-passed-what-no-mixer-had.md), and is fixed. |
| A log that was dated by a clock that was ahead, and a disk that was full from the start | Both were deleted. | Both pass. The first also stopped a restarted relay's new watermark from passing what it does not replay. |
| The keys of the askers' traces | The crowd's had no bound. | They have one. |

## Looser, and accepted

- **A flooded room has up to 4,096 keys of traces, not 512.** With the old bound the test fails at 3,594. With 512 shards of 16 KiB it passes, but they hold half as many asks, and
  [a round of asks nears the limit of a transaction](bugs/a-very-late-copy-happened-again.md).
- **A feed that is far behind waits less:** 60 s for the only relay that has its media, not 5 minutes, and 4 s for a silent standby, not 10. What comes later is in the tracks, and not in the feed.
- **A live feed with speakers on the primary waits 1.1 s for a standby.** The old tests demanded holds of 3 s or more, which the fourth promise forbids. A test on a cell demands that the standby's media is kept.
- **A second recovery may append,** and **a `video_off` without `stopped` hides the video.** The old tests asserted the rules that these replace.
- **Speech after an unmute behind a dead downlink reaches the mixer, and not the listeners.** An unmute fails closed.
- **The log goes to disk when commits are overdue.** The old test forbade that while a mixer had a copy. There are no such copies, and the new test still forbids a healthy cell to write.
- **Two tests of the relay's limits run on a relay with capacity to lend,** since their senders are far over their price. The test of a camera's price now reads its share on a full mixer, and another tests the behaviour.

## As strict

The tests of rollbacks still restore a ledger from before an acknowledged kick, and forbid it to be served. The kick is now acknowledged when the stores are back.
The models of the seats compare more than they did. The simulation's checks are the same or stricter, and its relay has the real one's margin of 20 ms. No scenario has changed.
A download must still end with exactly its segments. A canvas that was never drawn is no longer a broken frame, and is not counted as a good one either.

## A deletion that a test stopped

A room whose claim waited for the ledger used to buffer its packets. The relays' logs make that needless. But one of its three tests failed on a replay: a jump that was refused after
the replay had ended was made again to the present, and left 21 s out of the feed. A room now remembers where it jumped to. The three tests keep their assertions.
