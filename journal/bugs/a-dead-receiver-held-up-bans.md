# A dead webhook receiver held up bans

**Found by** an independent test of [the bound on the outbox](a-receivers-outage-filled-the-ledger.md).

**How it showed.** With a room's outbox half full, a ban was `rate_limited`. By reading, so was the end of a restream, and with all of it full a `video_off` or a `mic_off`. And all outboxes together could take 1 GB of a disk of 256 MB.

**Cause.** Only what no budget refuses was exempt, and the total took no account of the disk.

**Fix.** A change that adds a ban, turns a device off or ends a restream never waits. One that would change nothing still does, and so do those that undo them, so the outbox stays bounded. All outboxes share a 32nd of the smallest member's disk.

**Cost.** A room's outbox can exceed its share by 1,000 bans. On control disks under 32 GB, many rooms wait for a dead receiver sooner.

**Test.** In control, `TestAFullOutboxHoldsUpNoBanAndNoDeviceThatGoesOff` and `TestTheOutboxesOfAllRoomsFitASmallDisk`.

**Role.** Control.
