# A store did not notice that a whole shelf had vanished

**Found by** a tester of the core.

**How it showed.** The folders under `packs/` were removed from a running store. It stayed ready and wanted no pack, which is when the runbooks take a backup or replace the next disk.

**Cause.** A settled shelf is audited again when the scrubber has passed it, and the scrubber passes only the folders that exist.

**Fix.** At the end of a pass, every shelf that it did not find is audited again too.

**Cost.** Shelves that the store rightly lacks are audited once in each pass.

**Test.** e2e `TestAStoreRestoresAShelfThatHasVanished`.

**Role.** Store.
