# A store that had been cut off was ready while it lacked packs

**Found by** an independent test of the operator's tools.

**How it showed.** After a cut of 15 s, a store reached the ledger but no other store. `/readyz` gave 200 for 45 s, with up to 189 packs wanted.

**Cause.** The audit changed the store's readiness only after it had tried every copy.

**Fix.** The store is unready, and covers no absent store, from the moment at which the audit has found a settled pack missing. Packs that no store had at the last try do not count, as before, or readiness would flap with every audit.

**Cost.** A store that has missed one third copy is unready for as long as it takes to fetch that.

**Test.** `TestAStoreThatHasFallenBehindIsUnreadyWhileItCopies` in internal/store.

**Role.** Store.
