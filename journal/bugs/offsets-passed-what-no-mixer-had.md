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

**What is left.** A relay's own watermark passes what it has dropped itself. The mixer then has the other relay's copy only if it hears that one meanwhile. A block that a disk never again reads holds up that relay's drain.
