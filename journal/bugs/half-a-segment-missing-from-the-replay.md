# An announced part was missing from the replay and the download

**Found by** a tester of the stores.

**How it showed.** Two stores filled after the first part of a segment, and the room ended. That part was in the live playlist only.

**Cause.** The replay and the download took whole segments.

**Fix.** For an ended feed they take every part. The replay lists the last one under its own name, `N.0.m4s`, with its true duration. `N.m4s` stays 404: a later recovery may find the second part, and a URL must never change its bytes.

**Cost.** A replay may end with an entry of half a second.

**Test.** `TestAFeedThatEndedInsideASegmentKeepsItsLastPart`, and e2e `TestAnAnnouncedPartIsInTheRecordingWhenTheStoresAreFull`.

**Role.** Edge.
