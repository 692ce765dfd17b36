# `kiteline recover` did not report a lost part if a refused one had its number

**Found by** a review of the fault tests.

**How it showed.** With the pack of a committed part gone from every store, the command reported no loss, and went on without `--force`.

**Cause.** It looked for each number in the packs' tables, where a part that a kick had fenced off counts like the one that replaced it.

**Fix.** It follows each recording's index, and looks for the very pack.

**Cost.** One more read for every 8 parts (not measured).

**Test.** `TestALostPartIsReportedThoughARefusedOneHasItsNumber` in `internal/recording/recovery`.

**Role.** Store.
