# Held speech was dated across a move, and passed for later

**Found by** a random test of stalls, moves and mutes, in virtual time. Up to a third of a mute reached the mixer. It was not shown on the real programs.

**Cause.** A browser's audio timestamps stand still on the connection that it is not using. The packets of its next visit dated those still held from the last, too late by the time away.

**Fix** (`internal/relay/resumption.go`). Of the timestamps and the sender's clock, the earlier date counts. Across a silence that the timestamps do not show, only that clock does, and only after a new report.

**Cost.** Held speech from before such a silence is dropped if the sender has not reported its clock on both sides. A second stall looks like such a silence.

**Not covered.** A client that leaves a relay and returns within one stall, with no report in between, shows no silence. Ours return only to a relay that they have heard again, and so does the test's. Without that rule, one seed of 200 leaked in this way.

**Test.** `go test ./internal/relay -run NoOrderOfStalls`, which has 40 seeds. 400 passed once.

**Role.** Relay.
