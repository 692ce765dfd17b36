# An upload on a slow link starved itself

**Found by** an independent test of the clients.

**How it showed.** One POST of 6 MB at 2.5 Mbit/s succeeds in 21 s. Go's `UploadImage` failed after 30 s, every time.

**Cause.** It asked a second node after 10 s and a third after 20 s, though the first try was moving. The copies shared the link.

**Fix.** The 10 s count from the last read of a try's body at a pace that would finish in time. A second try begins 10 s before the deadline at the latest, since buffers on the way flatter the pace. A try that fails is still followed by the next at once.

**A wrong first fix** counted any read as progress. An independent test showed that an upload then never left a node that was itself behind a slow link.

**Test.** `TestAnUploadIsSentAgainOnlyIfItStallsFailsOrWouldBeLate` in internal/wire/api.

**Role.** Clients.
