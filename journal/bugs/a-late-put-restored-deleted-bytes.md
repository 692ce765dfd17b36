# A slow PUT put a deleted recording's bytes back in S3

**Found by** a tester of the clients.

**How it showed.** A mixer's hedge succeeded, the room was deleted and erased, and S3 then carried out the first PUT. The bytes stayed. They were not served.

**Cause.** The eraser never returned to a shelf that it had finished.

**Fix.** A store reads each pack that it has erased again after 30 s and after 15 minutes, and erases it once more if need be. We take it that no service holds a request for longer.

**Cost.** Two more GETs for each pack that is erased.

**Test.** e2e `TestALatePutDoesNotBringADeletedRecordingBack`.

**Role.** Store.
