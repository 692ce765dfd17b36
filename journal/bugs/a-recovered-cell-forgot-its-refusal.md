# A recovered cell forgot its refusal, and opened a second room

**Found by** a review of the registrars.

**How it showed.** In a unit test, the first cell of a key's plan had refused it, and the next, which was no registrar, had opened its room. The first was recovered within the minute. A repeat of the key then opened a room there.

**Cause.** A recovery loses a cell's refusals. A plan that has been [handed over](a-new-key-was-called-reused.md) is looked for in every cell for that reason, but until the handover it was followed as it stood.

**Fix.** An opening names the lineage that each cell had before the plan was agreed, and a cell with another answers `unavailable`. So the registrars have had the news of a recovery before a try gets past it.
A registrar says whether a plan is older than its directory's last change, and such a key is looked for in every cell.

**Cost.** Availability: a recovered cell takes no key until the service has heard of the recovery, which takes about a second. A key whose tries span any change of the directory needs all cells, unless a registrar has its room. Format 5: that header and that flag.

**Test.** `TestAPlanFromBeforeARecoveryOpensNoSecondRoomBeforeTheHandover`.

**Role.** Control.
