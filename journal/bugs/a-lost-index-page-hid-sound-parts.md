# A lost index page hid the parts that a backup had

**Found by** an independent test of the operator's tools.

**How it showed.** A show had 20 segments at a backup, and ended at 40. The stores were restored under the living ledger. After `recover --force`, none of the 20 was served, though all came back if the ledger was lost too.

**Cause.** The recovery took the ledger's head, whose index pages were saved after the backup. Older pages are reached only through newer ones, so one lost page can hide all before it.

**Fix.** There are two cases.

- If no store holds the last part of the ledger's head, the recording ends where the packs do. It then plays and downloads whole, and a store that turns up with more asks for another recovery.
- For a page that is lost in the middle, the recovery finds an earlier checkpoint that leads to the hidden parts, and names it in a new field of the head, `Detours`. An older build skips that field, and fails those parts as before.

**Options.** Writing the index anew needs no field, but has no true reference for the lost parts, which a store may yet bring back. Finding parts by their labels could take one whose commit was refused. So could a detour through a proposal.

**Cost.** A recovery that finds a lost page reads all tables twice. A part behind a detour takes one more read, which edges cache.

**Test.** `TestAShowThatWentOnAfterTheBackupKeepsWhatTheBackupHas` and `TestALostIndexPageCostsNoPartOfAnotherPack` in internal/recording/recovery.

**Role.** Store.
