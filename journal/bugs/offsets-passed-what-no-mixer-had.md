# Offsets passed what no mixer had, or stood still

**The rule.** A source's offset makes every relay let go of that source's packets. So a copy gives a watermark only where it is complete. A missing watermark costs duplicates, and a false one costs speech.

**Found by** reading the code of format 6. No run had shown the first four. Each has a test that fails without its fix.

| flaw | cost | fix | test |
|---|---|---|---|
| A standby that had dropped video for lack of space still called its copy whole. | The primary, if only cut off, let go of an intact log. | The store knows the latest arrival that it has lost, and writes that with each block. No copy is vouched for across it. | `TestARelayThatHasDroppedSomeOfItsCopyDoesNotSpeakForTheOther` |
| A relay took a new peer to have had no packets until it heard of that peer. | With a late mirror, the offset could pass the peer's first seconds. | It goes by the time of the appointment. | `TestAStandbyThatHearsOfANewRoomLateDoesNotCallItsCopyWhole` |
| A late block that failed three reads in a row counted as handed in. | A moment without file descriptors erased it. | It stays late, unless it is damaged or its file is gone. | `TestALateBlockThatCannotBeReadForAWhileIsHandedInAfterwards` |
| A head kept the offsets of its 16 newest sources. | At a room's sixteenth standby, its first primary lost its offset for good. All that followed would go to disk, and be handed in. | It keeps the 16 offsets that are furthest on. | `TestAPrimarysOffsetOutlastsAnyNumberOfStandbys` |
| A restarted relay gave no watermark for its old log. | What was mixed from it was in the tracks too. | It gives one for the sources that had its name, unless a file is torn or a block was lost. | `TestARestartedRelayGivesTheWatermarkOfItsOwnOldLog` |

**Options.** A mark of loss for each room would be exact, but would have to outlast the room's last block. One for the store is nearly as exact, since it drops the oldest blocks of all rooms.
A restarted relay could speak for its old copies too, but its disk does not say where their link had gaps.

**What is left.** A block that a disk never again reads holds up that relay's drain.

## A relay's own losses

A relay's own watermark also passed what it had dropped itself. Unless the mixer heard the other relay meanwhile, that relay then let go of the only copy.

**Fix.** Ahead of each watermark of a replay, the relay says up to when its store may have lost packets. The mixer commits that time among the head's offsets, under a key that no source has (`feed.LossOf`).
No offset speaks for a copy from before that time, so the other relay hands it in, and a store does not take it for saved.

| weighed | why not |
|---|---|
| Stop the watermark at the loss | The offset would never move again, so the rest of the show would go to disk and be handed in. |
| A new field in heads, trunk messages and progress reports | It needs a new wire version, and an older mixer would drop it. Older nodes pass an unknown source's offset on as it is. |
| The full relay tells the other relay | The two may be cut off from each other too, and the offset arrives by way of the ledger. |
| Hand in every overdue copy that no mixer has read | Each late commit would then cause uploads. |

**Cost.** Nothing while no store drops anything. After a loss, the other relay hands in its whole copy up to that time, also where the mixer has had it, so the tracks repeat some of the feed. A mixer of 0.7.0 ignores the message.

**Tests.** `TestWhatARelayHasDroppedIsHandedInFromTheOthersCopy`, which now demands every frame, and `TestALossIsCommittedWithTheOffsetThatPassesItAndOutlastsTheMixer`.

**Role.** Relay.
