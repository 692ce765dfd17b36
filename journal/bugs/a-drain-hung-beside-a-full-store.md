# A drain never ended beside one full store of four

**Found by** a tester of the operator's tools.

**How it showed.** The drain was accepted, and waited for packs that had two copies, though a third store had space.

**Cause.** A full store stays the home of its packs, so nobody else makes their third copies, and a drain copied nothing.

**Fix.** A draining store gives each pack that is short of copies to a store that is not its home. That one keeps it until the three homes have it, and erases deleted recordings from it.

**Cost.** Such a drain takes as long as that copying.

**Test.** `TestAStoreIsDrainedBesideAFullOneOfFour`, `TestAPackThatIsPassedOnAfterADeletionIsErased`.

**Role.** Store.
