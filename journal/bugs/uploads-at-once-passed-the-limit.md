# Uploads at once passed a room's limit

**Found by** an independent test of the core.

**How it showed.** With 127 images saved, twelve uploads at once left 131, where the most is 128.

**Cause.** An upload counted the room's images before it wrote its pack, and its commit compared nothing of that.

**Fix.** The commit counts again, and holds only if a key that every image writes is unchanged since. That key is among the room's answers, which older nodes delete too.

**Cost.** Two more reads for each new image.

**Test.** `TestUploadsAtOnceDoNotPassARoomsLimit` in control.

**Role.** Control.
