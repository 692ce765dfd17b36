# A short rollback of the ledger lost an image, and could lose late speech

**Found by** an independent test of saved data. It showed the image's loss, and read the addendum's from the code.

**How it showed.** The control disks came back as they were just before an upload. The cell served, and a layout with that image was refused.

**Cause.** Changes, openings and deletions wait for [witnesses](a-short-rollback-undid-a-kick.md). Images and addenda are committed by other paths, which did not.
A relay drops its copy of late speech on the store's answer.

**Fix.** Both wait for witnesses before they answer. So does a repeat that finds its work done, as the first try may have had none.
Messages, layouts, metadata, bans and restreams are changes, and waited already.

Finishing such commits from their packs at a cold start, as for parts, would serve the rolled-back ledger instead of refusing it. It needs a proposal in each pack, so a new format.

**Cost.** One write to the ledger and a sync on two stores for each upload, not measured. While fewer than two stores answer, the repeat of an upload is `unavailable`, and a relay keeps its log.

**Test.** `TestNeitherAnImageNorItsRepeatIsAcknowledgedWithoutWitnesses` in control, and `TestLateMediaIsAcknowledgedOnlyOnceItsCommitIsWitnessed` in the store.

**Role.** Control.
