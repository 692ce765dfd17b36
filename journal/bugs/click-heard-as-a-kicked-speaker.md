# A test heard a kicked speaker who was not there

**Found by** a review of the fault tests.

**How it showed.** `TestThreeBrowsersHostAShowAndAFourthWatches` twice found Bob's 700 Hz after his kick. The segments were not kept, and its detector was changed on an inference.

**Cause.** A gap in Ann's 300 Hz clicks, and a click has some of every frequency. We have now shown it: in a room that Bob never joined, with the relay paused for 600 ms every second or two, the old detector heard him in 16 segments of 139. With no pauses it heard him in none of 42, even at 10% loss, since that is concealed.

**Fix.** None in the system. The present detector heard him in 1 of those 139, so only a machine that stalls all the time could still fail the test that way.

**Cost.** None.

**Test.** `TestAClickIsNotTakenForANote` in e2e.

**Role.** Tests.
