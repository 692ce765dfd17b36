# A lab that lagged hid breaches that no fault excuses

**Found by** a review of the fault tests.

**How it showed.** `kitelab run` exited "invalid" even with `saved` broken. `make test` skipped a lagging run that had broken one of five other such clauses.

**Cause.** Validity was judged before the breaches, and the test kept a shorter list of its own.

**Fix.** Each breach says whether it is never excused. One such, or a crash, fails the run whatever else is wrong with it. `kitelab random --overlap` also draws faults that overlap, and starves; the plain seeds keep their files.

**Cost.** On a machine that is far too busy, a lagging lab can now fail `make test`.

**Test.** `TestALaggingLabExcusesOnlyTimeLimits`, `TestRandomFaultsCanOverlapAndStarve`.

**Role.** Tests.
