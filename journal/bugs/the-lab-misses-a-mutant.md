# The lab misses the mutant `no-seat-compare`

**Found by** a review of the changed tests.

**How it showed.** `go run ./mutants no-seat-compare` said that it was not caught, in three runs of three, and in one of format 3. So `make mutants` fails.

**Cause.** It is not traced. The gap is in the lab's scenario, and not in the servers.

**Attempt.** Shorter cuts, and mutants that also lack the mixer's own checks of the seats, were missed too.

**Test.** The same edit fails five tests of `internal/mixer/publish`, which `make test` runs.
