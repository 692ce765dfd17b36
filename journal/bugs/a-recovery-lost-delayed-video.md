# A recovery lost video that was delayed just after the feed's end

**Found by** the audit's drill `shows-recover`, with seed 24665, on starved cores.

**How it showed.** The mixers were killed, and later the ledger was lost. Three whole tracks lacked five pictures from just before the kill, and had all the sound. By the record, every packet of those 300 ms had been held up.

**Cause.** By reading: the seats may have forgotten a video pause that the feed has passed, so a relay's attestation treats all video as paused until a second before the head's end.
A frame that a stall leaves with no lower bound counts as up to 3 s older, and so fell into that pause. We did not run the drill again, since the stall was the machine's.

**Fix.** The seats say whose pauses they have dropped, and the attestation now hides only those speakers' video. A node of format 7 does not keep that field, so this begins once the cell's upgrade is finished.
To hide a speaker's video only until their last forgotten pause ended would save more. But a relay that had missed that pause may hold frames from under it that are dated later.

**Cost.** None. A speaker with a forgotten pause can still lose such frames.

**Test.** `TestARelayAttestsDelayedVideoOfASpeakerWhoNeverPausedIt`, whose case for format 7 shows the loss.

**Role.** Store.
