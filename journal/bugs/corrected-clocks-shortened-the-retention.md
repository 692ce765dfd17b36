# Clocks that were put right at a restart shortened the retention

**Found by** a tester of the runbooks, as what [an earlier fix](a-late-clock-shortened-the-retention.md) had left.

**How it showed.** A room ended while all wall clocks were 2 h behind. The cell restarted with the right time, and deleted the recording at once. Clocks that were all ahead after a restart did the same to every recording.

**Cause.** The retention compared two dates. The room clock is set afresh when the cell restarts, and a step forward looks just like downtime.

**Fix.** Neither counts. The ledger's key `uptime` lists the intervals of the room clock that a store has seen pass, and a recording expires only if it is dated before all that the clock has shown in the last retention's worth of those.

- Each store reads the key once a second. The one that archives, or applies the retention, adds the time for which it has seen the key unchanged, by its monotonic clock. So no time counts twice, and one running store is enough.
- If that accounts for the room clock within 2 s, the last interval grows. Otherwise a new one begins. A step of under 2 s thus counts as time.
- A room may end under a clock that no store has seen. So every ended head is looked at before it moves to the catalog, and if it seems older than it can be, its date is added as an interval of no length.
- Beyond 64 intervals the closest two are joined, in a way that can only delay a deletion.
- A recovery empties the list, since it finds recordings that the list may not cover.

A count in each store's memory would start again at each restart, and a long retention would never end. One in its folder would miss what the clock did while that store was away.

**Cost.** A deletion is late by the time for which no store ran, and by up to 30 s for a restart of one. After a recovery nothing expires for one retention. Recordings from before the key's first write have only their dates, which are believed once, at that moment.
One small read a second for each store, and two writes a minute. Format: the key `uptime`.

No attempt has been made on that lateness, which is the price of never being early.

**Test.** `TestClocksThatArePutRightAtARestartShortenNoRetention` in `e2e`, and internal/store/retain_test.go. `TestARecordingExpiresOnTime` is expected to fail.

## A recovery keeps the count

A recovery emptied the list, so a cell with a retention of 30 days deleted nothing for 30 days, and needed twice the space.

**Fix.** Each time that an archiver has seen the uptime grow by an hour, it saves the uptime in a pack of about 200 bytes, with the root of the catalog that it covers. A recovery takes the longest such copy, and looks each recording up in that root.
The earliest date among those that the root lacks is added as an interval of no length, as for any head that seems older than it can be. Any copy that was ever true stays true, so a restored backup does no harm. If the copy or its root cannot be read, the list is emptied as before.

| option | why not |
|---|---|
| Save it with each move to the catalog. | A cell in which no room ends would save nothing, and lose all of that time. |
| Save it in the stores' superblocks. | They have no space for 64 intervals, and could not say which recordings are covered. |
| Believe the recordings' dates once, as an upgrade does. | A wrong clock would delete early. |

**Cost.** One small pack an hour. Format: a new kind of entry, which 0.7.0 passes over. What is left of the lateness is a limit.

**Test.** `TestARecoveryKeepsTheCountOfTheRetentionAndShortensNone` in recovery, and `TestTheUptimeIsSavedInAPackEachHour` in store.

**Role.** Store.
