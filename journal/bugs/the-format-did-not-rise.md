# The format did not rise with what was stored

**Found by** a review of the changes since 0.6.0.

**How it showed.** The record of format 7 had been rewritten for new fields and for `packs/overflow.zip`. A node of 0.6.0 could rejoin an upgraded cell, where it would miss the deletions in that file and drop the fields. The drill `rolling-back` failed from 0.6.0 for that reason, and not, as first guessed, because it assumed format 6. `rolling-cameras` did assume that.

**Cause.** Each change was judged harmless by itself.

**Fix.** The format is 8. Cells of formats 6 and 7 both still upgrade node by node, so each gate now names the format that it needs. Comparing with the newest would have refused layouts, users and RTMP throughout an upgrade from 0.6.0. A node also follows a rise to a format below its own, which a control node of 0.6.0 makes in a cell of format 6.

| new since 0.6.0 | until the upgrade is finished |
|---|---|
| the overflow file | It is not written, so the pack is refused, as by 0.6.0. |
| a stream key's maker | Such a key is refused. |
| a token's maker, a host's restreams and name, forgotten pauses, a webhook's backlog, a store's disk, earlier drains, an answer's time, an estimated cutoff | They are written. An old node ignores or drops them, which gives what 0.6.0 does. Holding them back would give that every time. |
| the devices that a takeover must turn on | They are written. If an old control node rewrites the room during the encoder's handshake, the devices stay off, and the room shows that. |
| `disk-id` and a relay's `.owed` files | 0.6.0 skips them. |

**Cost.** After the upgrade only a backup leads back to 0.6.0.

**Test.** `TestARoomOutlastsARollingUpgradeFromTheLastRelease`, `TestWhatFormat7StoredIsServedUnchanged`, `TestADiskOfFormat7ConfirmsNoPackThatHasNoFile`, `TestANodeFollowsARiseToAFormatBelowItsOwn`, and `make upgrade`.

**Role.** Operation.
