# An encoder's two tracks

An independent check read the edge's timeline for RTMP encoders, which now [moves each track on its own](../two-tracks.md), and tried it with inputs of its own. It found no defect.

The timeline's own tests have one or two mishaps at set times. This check gave each track several pauses of up to 4 s and up to two queues of up to 4 s, at random times that may overlap, behind a link with one stall of up to 8 s. No ping was answered.

| in 300 random shows of 3 minutes | result |
|---|---|
| Did a sample seem younger than it was, beyond the allowance for drift? | Never |
| Did a track's media time step back? | Never |
| Were both tracks on time, and within 120 ms of each other, 10 s after the last mishap? | Always |

With the sound's reports following the video's moves in place of its own, the first question fails, so the test can see such a leak. The test keeps 100 of the shows.

The changed tests of the timeline ask the same as before, now of each track. No real encoder or phone was run, and the RTMP parser's changes were not read.

**Test.** `TestNoMixOfPausesQueuesAndStallsHidesASamplesAgeOrLeavesTheTracksApart` in internal/rtc/speaker.
