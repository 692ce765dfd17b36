# Many shelves stopped every cold start

**Found by** a tester of the runbooks.

**How it showed.** With one or two million shelves on a store, which twenty mixers make in a few months, no cold start ended.

**Cause.** To [finish the last commits](a-short-rollback-changed-a-part.md), a control node fetched each store's list of all shelves, and gave it the 5 s after which a store counts as silent.

**Fix.** It sends each writer's unsettled span, and the store answers with the few shelves in those. The store still reads its folder's names, unsorted, and has 30 s for that once it has answered a small request.

**Cost.** A store that falls silent between the two requests holds a start up for 30 s. The reading still grows with the number of shelves.

**Test.** `TestAColdStartNeitherFetchesNorHurriesTheListOfAllRanges` in `internal/recording/recovery`.

**Role.** Store.
