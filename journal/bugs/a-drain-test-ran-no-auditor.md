# The test of a drain beside a full store failed under load

**Found by** a run of the unit tests on a busy machine. It then failed at least 7 of 144 runs under load.

**How it showed.** `TestAStoreIsDrainedBesideAFullOneOfFour` said that a pack was on only one other store.

**Cause.** The test was wrong. A write needs two of a pack's three homes, and a home that has missed it fetches it by itself. The test ran no auditor to do that.

**Fix.** The stores audit once before the drain. It then passed 144 of 144, and still fails if a draining store passes no pack on. A review found it as strict.

**Cost.** None.

**Role.** Tests.
