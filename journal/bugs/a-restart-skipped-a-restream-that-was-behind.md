# A lone edge's restart skipped a restream that was behind

**Found by** a reading of [the limit on a hand-over](a-blocked-destination-cost-other-restreams-frames.md).

**How it showed.** In virtual time, a stream was 3 s behind at its only edge's SIGTERM, and the next process came 8.5 s later, as it does beside a blocked destination. The stream jumped by 12.067 s.

**Cause.** One bound of 10 s served both for a stream's own lag and for the hand-over, so each could use up the other's.

**Fix.** A sender that takes a record which was handed over allows 10 s more. That allowance shrinks as the stream catches up.

**Not chosen.** A bound of 20 s for all would double the time in which a slow destination is noticed.

**Cost.** After a lone edge's absence of 10 to 20 s, a stream sends what it missed, and takes as long again to be live. It used to skip.

**Test.** `TestAStreamThatIsBehindLosesNoFrameToTheLongestRestartOfTheOnlyEdge` and `TestAStreamSkipsALongAbsenceOfTheOnlyEdge` in internal/rtmp/restream.

## The end-to-end test that failed once

`TestASignalledEdgeWaitsForADestinationThatIsBehind` had failed on overloaded cores, and its log was not at hand. It asks for two cores. With four copies on three, it passed 12 times of 12. With five on each core it failed 10 times of 15:

- three times before the restream had begun, and once for a reason that was not read;
- three times after the sender had been without the feed for 5 s, and had given up as it should;
- three times after the edge had found nothing listening at the destination. That is an FFmpeg which is started anew for each connection. In the run whose log was read, the successor got through 18 s after its first try.

None of those is a fault of the hand-over. The test's timing is unchanged.

**Role.** Edge.
