# A restarted relay took erased blocks for damage

**How it showed.** After a restart, relays logged that some of a packet log "cannot be read", as "its checksum is wrong".

**Cause.** Once an ended room's media is all saved, its blocks are overwritten in files that other rooms still need. They stay in those files' tables. The next process lists them, and if the room's head has left the ledger it tries to hand them in.
No media was lost, since only a room whose every block is saved or handed in is erased. But the bytes counted as dropped, the relay withdrew its word on its copies up to that time, and a true error in the same minute went unlogged.

**Fix.** An erased block begins with a marker. To take zeros for an erasure would hide a write that the disk has lost. Blocks that an earlier build erased are still reported.

**Test.** `TestARestartTellsAnErasedBlockFromOneThatTheDiskHasZeroed`.

**Role.** Relay.
