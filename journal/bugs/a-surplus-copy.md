# A surplus copy in a cell with zones

**The rule.** A store that is no home of a pack sheds its copy once all three homes list theirs. It stops listing its own copy before it looks.

## The problem

A store used to yield only to three homes that all outweighed it. Stores may disagree on who is present, but never on weights, so the three weightiest holders never shed.
Homes are spread over the zones, so a home may be lighter than a store that is none. That store kept its copy for good: up to five copies of a pack, with six stores in three zones.

## The options

| | surplus left | safe when stores disagree on |
|---|---|---|
| Yield to three weightier homes, as before | up to two copies | everything |
| Yield to any three homes | none | who is present. A store that is no home among some holders is none among more, so the homes among all the holders never shed. |
| **That, and stop listing the copy first** | none | everything. The last store to stop listing has seen three copies that nobody sheds. |

The second is enough while all stores have the same zones in their mirrors, which they lack for a moment after a store has changed its zone. A store may be paused in that moment, so the moment has no bound.
The third costs one more list from each peer, and only when there is something to shed.

A store of format 8 does not stop listing first. Its rule is a stricter form of the second, so the two builds are safe together unless a zone changes during the upgrade.

`TestStoresThatEachTakeTheOthersForTheHomesKeepThreeCopies` has four stores shed one pack at once.

**Role.** Store.
