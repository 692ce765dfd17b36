# A recovery chose between two histories of one epoch

**The rule in force.** A recovery takes the last proposal of each writer in the last epoch. If they agree, it follows the longest. If they differ in a part, it stops and names the room and both packs. With `--force` the recording ends before that part, and the packs are kept.

**Found by** [the simulation](../commit-log.md#what-the-simulation-found). At format 8 a cold start can lose a claim, and give its epoch out again. A pack of the lost claim that is saved afterwards then extends the same checkpoint as the new mixer's first pack.

**Cause.** The recovery sorted an epoch's proposals by their packs' numbers, on the premise that an epoch has one writer. Two writers' numbers say nothing of each other. The lost mixer had usually written more packs, so the part that nobody had announced replaced the one that viewers had.

## The options

| weighed | result |
|---|---|
| Prefer the writer with no earlier parts in the feed, or the later time | Either mixer may have saved nothing before, and both compose the same second at the same time. A wrong guess changes an announced part. |
| Witness claims at format 8 too | Half of the mixers in such a cell are of the older build. |
| End before the fork, with a warning | An announced part would go missing without anyone having agreed. |
| **Stop, and end before the fork only with `--force`** | Chosen. No viewer gets other bytes than before. A recovery asks for `--force` in the same way when a part is lost. |

Parts are compared by size and checksum, since a part that was packed twice has two refs.

## What is left

If the cold start lost the placement too, the room can stay with its former mixer, under an earlier epoch than the lost claim's. The packs are then exactly those of an ordinary failover, in which the later epoch is right. A recovery that stopped at those would stop after most failovers.
That is [a limit](../../docs/limits.md#until-an-upgrade-is-finished-a-recovery-just-after-a-cold-start-may-not-know-a-rooms-last-parts) of format 8, with a test. The simulation now excuses only that case, where it excused any unannounced last part after a lost claim. It also fails a recovery that finds two histories though no claim was lost.

A second cold start within that same second chooses among proposals as the recovery did. It cannot stop and ask, and no simulated run has shown it choose wrongly.

**Tests.** Those in `internal/recording/recovery/logs_test.go`. With no excuse at all, the simulation passed 5,000 seeds with heads, in which 206 recoveries of a room followed a lost claim. None of those met two histories, so only the package's tests show the stop.

**Role.** Store.
