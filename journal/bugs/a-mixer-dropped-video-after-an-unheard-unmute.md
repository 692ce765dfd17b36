# A mixer that was behind the ledger dropped the first video after an unmute

**Found by** reading the mixer's verdicts, after an overloaded run had saved five pictures nowhere. They were from the edge of a time on air, and were captured 0.4 s before a mixer was paused.

**Cause.** Before a mixer drops a packet as off air, it reads the room's seats from the ledger, in case it has missed a return to the air. Video from within a pause was exempt, to spare that read. But a pause that goes on in the mixer's seats may have ended in the ledger's. A `camera_on` or `unmute_video` opens no new stream, so nothing in the packets showed that. Rooms with no quarantine were exempt too, on the mistaken ground that the answer could change nothing there.

**Fix.** Only a pause that has ended spares the read.

**Cost.** One read of the seats for a part in which a mixer gets video from within a pause. Relays send such video only from a pause's edges, or if they have missed the pause.

That run left no raw record, so this is not proved to be its cause. An overloaded mixer's rooms are the last to get new seats, which fits.

**Tests.** `TestAMixerThatIsBehindTheLedgerDropsNoVideoFromAfterTheEndOfAPause` and `TestWithNoQuarantineAMixerStillAwaitsAnUnmuteThatItAndTheRelayHaveMissed`. Two older tests now answer the keeper's question before they expect the drop.

**Role.** Mixer.
