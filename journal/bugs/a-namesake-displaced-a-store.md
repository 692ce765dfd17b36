# A node with a store's name displaced it, and the cell announced with one copy

**Found by** an independent test of the operator's tools.

**How it showed.** Two edges were started with the names of two stores. The cell listed one store and went on announcing, and the loss of that disk lost segments. The restore runbook led to the same between stores: real stores that turned up took the names of the restored ones, whose recordings stopped playing.

**Cause.** `Register` replaced any record of the name, and a write needs only as many copies as there are stores listed. `recover` counted two stores of one name, or one store under two spellings, as two.

**Fix.** A node that would displace another exits, and says what to do.

- A name keeps its role until `node remove`. That is checked against the revision which the write compares, so the number of stores rests on no failure detector.
- A store's folder has a random id, which is in its record. At another address, a store with packs and another id is refused.
- A store, relay or control node is refused while another process of its name answers at the listed address. A backup has its original's id, so the id alone is not enough.
- An empty store that cannot reach its namesake waits until control has marked that one down. At first it took the name at once.
- `recover` refuses two stores of one name.

**Options.** Refusing every other disk would end the replacement of a dead store by an empty one, which the runbooks use. A paused store still has its port, and is not replaced. One that is cut off from control too looks like a dead machine, so an empty store can replace it. That loses nothing: writes need two copies throughout, the new store is unready until it has every pack, and the old disk can join under another name. Asking for the earlier *run* misses a store that is restarting after a recovery, so the check asks for its superblock. Mixers and edges keep nothing that others read, and their newest run still wins.

**Cost.** One more read of the ledger at each start, and one request to the old address after a move. A name needs `node remove` before it changes its role. The record's new field is optional.

**Tests.** `TestANodeThatWouldDisplaceAStoreIsRefused` and `TestAStoreOutOfReachIsReplacedOnlyOnceControlHasLostItToo` in internal/node, and `TestOneStoreUnderTwoSpellingsIsNotCountedTwice`.

**Role.** Store.
