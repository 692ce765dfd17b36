# A test's receiver refused lawful retries

**Found by** the project's CI.

**How it showed.** `TestTheWebhookHearsOfAProblemAndOfItsEndThroughFailures` heard nothing for a minute.

**Cause.** The test was wrong. Its receiver accepts a post only as a retry under the same id, but it remembered just the last id that it had refused.
Both nodes of that rig have one name, so both post, each under an id of its own. While their tries alternated, none got through, and each doubled its backoff.
Of 1,000 runs on three busy cores, six took over 30 s, and one more did not end within the 100 s that its batch had.

**Fix.** The receiver remembers every id that it has refused. A sender that changes its id for a retry still never gets through, and the minute is unchanged. The slowest of 1,000 runs then took 2.6 s.

**Cost.** None.

**Test.** The same.

**Role.** Tests.
