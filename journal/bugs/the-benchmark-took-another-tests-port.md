# The browsers' benchmark wanted another test's port

**Found by** a full run of `make test`.

**How it showed.** `TestTheBrowserBenchmarkMeasuresTheDelayOfItsLinks` failed as it started, since a store's debugging port was in use.

**Cause.** It ran beside other tests' cells on one loopback. The lab draws its ports from a range that includes theirs, and probes only the first of each node.

**Fix.** The test gets a network namespace and cores of its own. Its case and its limits are the same.

**Cost.** None.

**Role.** Tests.
