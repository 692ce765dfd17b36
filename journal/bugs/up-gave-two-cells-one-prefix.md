# `kiteline up --cells 2` on S3 started only once

**Found by** a tester of the clients.

**How it showed.** At the second start one cell refused its ledger, since the bucket's stamp was the other's.

**Cause.** Every cell was given the same prefix.

**Fix.** Each cell but the first gets a prefix of its own, and `kiteline recover --dir` uses it.

**Cost.** What an older build recorded in a second cell on S3 lies under the first cell's prefix.

**Test.** e2e `TestUpRestartsTwoCellsOnS3`.

**Role.** Operation.
