# An independent check of the relay's proof of its seats

It read 4e60f58b, 87a51d79, 93aa4911, f397dcb8 and 4d41121e, which change when a relay or a mixer lets a waiting packet go.

**No leak and no loss was found.** Eight random shows had five mutes and unmutes each, of a client or a WHIP encoder. The news of a mute was up to 2 s late, and that of an unmute up to 9 s.
All speech on air reached the mixer or the quarantine, and nothing went on air from a time that the relay knew to be muted (`TestARelayWhoseNewsLagsAtRandomLosesNoSpeechAndAirsNoneThatItKnewToBeMuted`).

**One defect was found, and is fixed.** The proof was a read of the ledger whose revision *equals* the relay's. If news is 0.6 s late and the host turns a camera on or off every 0.5 s, no read ever does.
All 50 s of another guest's muted speech then went to the quarantine, where the manual promises that only for news that is over 30 s late.

**The changed tests** are as strict as before. Two marks of known bugs became plain assertions over more cases, and a third now measures only what is still open.
One case of `TestARelayThatStopsHearingOfItsRoomQuarantinesNoMutedSpeechFromLongBefore` now loses its room 2 s before it keeps only the log, which is the order in which a real relay does.

**Not tried:** real processes, a cell of mixed versions, and the mixer's new question to the ledger during a pause.
