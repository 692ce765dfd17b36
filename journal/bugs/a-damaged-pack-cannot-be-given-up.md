# A pack whose every copy is damaged cannot be given up

**Found by** an independent test of the operator's tools.

**How it showed.** One bit was flipped in a part of a backup, which was then restored. The recovery reported nothing. `recording.mp4` broke off at every try, `kiteline_store_wanting_packs` stayed at 1, `kiteline node remove` was refused, and all stores turned unready while one was down.
Deleting the recording ended it. With the bit in the pack's table even that did not, and the deleted speech stayed on the disk.

**Cause.** All that goes on past a loss knows only whole packs that are absent. A recovery reads tables and not parts, a download skips only packs that no store lists, and the eraser needs a table.

**Not fixed.** These were weighed, and none was built.

| option | what is against it |
|---|---|
| Have a recovery list the pack as missing. | Its sound parts, which are other rooms' too, would become gaps. It also ends every live room for one bit. |
| Let a store cover for one that is down in spite of such a pack. | The store that is down may have the only sound copy. |
| Record in the ledger each entry that no store has sound, and treat those as gaps. | This is the likely fix. It needs a new record, which downloads, replays, tracks and audits must all read. |

**Test.** `TestAPackWhoseEveryCopyIsDamagedCanBeGivenUp` in internal/recording/recovery, which is expected to fail.

**Role.** Store.
