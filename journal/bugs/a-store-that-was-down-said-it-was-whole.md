# A store that was taken for down said that it was whole

**Found by** a tester of the runbooks.

**How it showed.** A store's heartbeats were dropped, and all else worked. After 30 s it was ready, wanted no pack, and copied none. The backup's runbook believed it, and the backup lacked a recording.

**Cause.** A store that has been down for 30 s is the home of no pack, so that others take its share over. It applied that to itself.

**Fix.** A store always counts itself among the homes. That can only make it copy more, and shed less.

**Cost.** In a cell of four stores or more, its packs have a fourth copy until it is up again.

**Test.** `TestAStoreThatIsTakenForDownStillCopiesItsShare` in `internal/store`.

**Role.** Store.
