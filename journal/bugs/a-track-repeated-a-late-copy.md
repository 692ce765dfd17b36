# A track repeated a packet whose copies were dated far apart

**The rule in force.** A download remembers the sequence numbers of the whole frames that it has written, for each flow, and plays no frame twice. A repeated picture is still decoded, unseen, if the next new picture depends on it.

**Found by** [an audit on one overrun core](../audits/the-upgrade-to-logs.md#the-repeated-frames), in which five tracks repeated up to 612 frames.

**Cause.** A relay that is out of touch with the ledger logs a backlog twice: as it comes, and again once it has dated it. The two dates can be as far apart as the stall was long.
The reader knew a second copy only while the first was in its queue, which reaches 10 s ahead.

## The options

| weighed | result |
|---|---|
| A longer lookahead | It only moves the bound, and holds the payloads of that time. |
| The highest number written, for each flow | It would drop a late copy of a packet that the first copy lacked. |
| Drop known packets as they are read | A picture that lacked a packet would never be completed. And a relay repeats a keyframe on purpose, ahead of the late pictures that need it. |
| **Runs of numbers, of whole frames, at the writer** | Chosen. The order of the frames is as it was, and nothing that is stored changes. |

The numbers are widened to 64 bits before they are saved, so they never wrap. A run also has the range of its RTP times, and a frame outside that range is no copy, whatever its number.
The earlier copy counts, since a relay errs by dating a packet late. Each file remembers only its own frames, so copies on the two sides of a skip's edge are in both files.

**Cost.** An unbroken flow is one run of 32 bytes. A download keeps the latest 16,384 to 32,768 runs. One of 400,000 frames, each with a gap after it, held 2.9 MB in all, where an unbroken one holds 1.7 MB.

**Tests.** `internal/recording/track/written_test.go` has copies up to 30 minutes apart, and has FFmpeg decode the pictures that follow a repeated keyframe. Three of its four tests failed before. The fourth guards against dropping too much, and `runs_test.go` checks the bound.

**Role.** Store.
