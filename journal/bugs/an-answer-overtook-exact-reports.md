# An ICE answer overtook exact reports

**Found by** a review of the changed tests.

**How it showed.** In 3 of 3,000 simulated shows, a sender whose reports come with echoes was mixed about 3 s late. The property test did not see it: when [ICE checks](senders-without-rtcp-could-not-be-placed.md)
were added, it began to spare that sender a queue inside itself and a path that reorders.

**Cause.** A connection's first frames and its first reports were in a queue that had since stopped taking packets. The relay had seen no exact report, so it sent a check.
The answer passed the queue, and was paired with the late frames.

**Fix.** A sender that echoes before it has sent any media is expected to send exact reports, and its answers place nothing. That ends once it sends a report without an echo, or, with media running, an echo without a report.
The property test spares that sender nothing again, and all 3,000 shows pass.

**Cost.** A sender that echoes while idle but sends no exact reports waits for its first RTCP after its media starts, as it did before there were checks.

**Test.** `TestAnAnswerThatOvertakesExactReportsMisplacesNothing` plays the three shows. `TestAnAnswerPlacesNothingOfASenderThatAnsweredWhileIdle` is the bare case.

At first such an answer still counted against the reports that the sender had ignored, so one that sent no more RTCP was never believed. A review found that (`TestASenderThatStopsEchoingIsBelievedThoughItAnswers`).

## What is left

A sender that has not echoed while idle looks, until its first RTCP arrives, like one that sends none. Its late frames and its answer arrive just as those of such a sender on a clear path would.
To wait for RTCP would leave those senders out again, and no wait outlasts every queue. So the answer counts, as a browser's echo always has.
`TestAnAnswerThatOvertakesAllElseMisplacesNothing` shows it, and is expected to fail.

**Role.** Relay.
