# An early catalog was misread

**Found by** the trial of rolling upgrades.

**How it showed.** A recording that fa404fdb had catalogued was answered 404.

**Cause.** That build saved one more byte in each slot of a page. Later builds read such a page at the wrong offsets, and took its root for one with a timeline.

**Fix.** A page of that size is read in that layout.

**Cost.** None.

**Test.** `TestTheCatalogOfTheFirstBuildOfFormat6IsRead`.

**Role.** Store.
