# One room's uploads held up every room's images

**Found by** an independent test of the core.

**How it showed.** One host kept 14 uploads of the largest PNG going at each node. Another room's image of 8 by 8 pixels took 26 to 28 s, or was `unavailable`.

**Cause.** A node had one queue and one budget of time for decoding, whatever the room.

**Fix.** Each room has its own queue and half of the node's budget, and holds one place at most in the node's queue. Skipping an image that the room already has would cure only this case, since one byte makes another image.

**Cost.** After its first 8 s of decoding, one room gets an eighth of a node's time, and not a quarter. Several rooms together may decode for 16 s before the node's quarter binds. Two or more rooms that flood can still use that up, and another then waits for one image of each, at a quarter of the speed.

**Test.** `TestAnImageWaitsForOneOfAnotherRoomsAtMost` in control.

**Role.** Control.
