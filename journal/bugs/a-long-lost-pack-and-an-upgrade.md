# A long-lost pack keeps an upgraded store unready

**Found by** reading. It was not run, and was judged to be no bug.

A store on S3 now lists the whole bucket before it is ready. So a pack that was lost under 0.6.0, whose audit came to old packs only in their turn, can first show at the upgrade, and hold up a runbook that waits for readiness.
That report is true: the pack was acknowledged, and is gone. No feed waits for the store, and `/readyz` names the ways out, which are to copy the object back or to run `kiteline recover --force`.
Forgiving older losses would call a bucket whole that is not. `TestAStoreOnS3IsNotWholeBeforeItHasListedEveryPackRange` holds the store to that.

**Role.** Store.
