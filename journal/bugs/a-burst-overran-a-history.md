# A burst of over 8 MiB overran a history

**Found by** reading, once a stalled link could deliver 30 s at once. At 6 Mbit/s that is 22 MiB.

**Cause.** A full history dropped its oldest page, though no mixer or disk had it yet.

**Fix.** Past 8 MiB it drops only pages that are saved or stored. The bound in any case is 40 MiB, which is more than the policer lets through at once.

**Cost.** That memory, for the 1.6 s until the log is overdue.

**Test.** `go test ./internal/relay/packetlog -run KeepsABurst`.

**Role.** Relay.
