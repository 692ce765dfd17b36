# The lab missed the mutant `no-seat-compare`

**Found by** a review of the changed tests.

**How it showed.** `go run ./mutants no-seat-compare` said that it was not caught, in three runs of three, and in one of format 3. So `make mutants` failed.

**Cause.** The lab had no gap: no banned speaker reached the feed, because other defences held. The mutant stopped only the relay's own notices, and control also sends a mixer the seats by way of the relay.
When a cut heals, the mixer's watch or its seat check also refuses the stale parts before their commit. The commit's compare decides only if both are late.

| taken away besides the compare | breaches of `absent`, in one run each |
|---|---|
| all notices to the mixer | 0 |
| and its refusal of parts when it hears of an exit | 1 |
| and its seat check | 17 and 20 |
| those three, but with the compare | 0 |

**Fix.** The mutant lacks all three. `make mutants` now also runs the last row, so it shows that the compare alone keeps the promise.

**Cost.** Two more runs.

**Test.** `make mutants`. The edit of the compare alone also fails five tests of `internal/mixer/publish`.

**Role.** Tests.
