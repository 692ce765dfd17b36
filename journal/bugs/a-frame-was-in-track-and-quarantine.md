# A frame was both in its track and in the quarantine

**Found by** the independent test of the quarantine, in 2 of 11 runs. One or two frames from the last second before a mute were in both files. It did not recur in 18 further runs, so we went by the code.

**Cause.** A packet can get two verdicts. A mixer quarantines a packet that lacks bounds, and its relay may then send it again with the proof of its age. A successor also judges again what its predecessor had settled, by other evidence. Nothing can be taken back from a committed part.

**Fix.** The quarantine's reader already read the track's nearby chunks, to complete a picture whose packets lie in both. It now reads them for audio too, and leaves out any frame that is all in the track. The test no longer excuses a whole frame that is in both.

**What stays.** A picture with one unverified packet is whole in the quarantine, and its other packets are in the track. A frame that a listener heard, or that the feed has, can still be in the quarantine, since a relay forwards before anyone knows of the mute.

**Test.** `TestTheQuarantineLeavesOutAFrameThatItsTrackHasWhole`.

**Role.** Store.
