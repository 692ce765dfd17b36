# Two large parts outgrew a pack

**Found by** an independent test of the stores, by reading.

**How it showed.** In a test of the publisher, two parts with 6 MB of tracks and about 2 MB of renditions each made a pack of over 16 MB, which no store takes. It was not seen in a real cell.

**Cause.** A part was added to any pack of under 8 MB, whatever its own size.

**Fix.** A room's later parts are added only if they fit in those 8 MB. Its first has 12 MB.

**Cost.** Such parts go in packs of their own.

**Test.** `TestTheLargestPartsMakeNoPackThatTheStoresRefuse`.

**Role.** Mixer.
