# With no mixer up, `kiteline capacity` promised hundreds of rooms

**Found by** a tester of control.

**How it showed.** Openings got 503 `no mixer is up`, and the command said that 378 more would be admitted.

**Cause.** A role with no node had no pool, and so no limit.

**Fix.** With no relay or no mixer available, no room is left, and the shortage says why.

**Cost.** None.

**Test.** `TestCapacityIsNoneWhileARoleHasNoNodeUp`.

**Role.** Control.
