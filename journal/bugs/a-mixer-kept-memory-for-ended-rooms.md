# A mixer kept memory for rooms that had ended

**Found by** a run with short-lived rooms, in which the mixers took 750 MB, where they had taken 220.

**Cause.** A mixer keeps [a megabyte for each room](../mixer-headroom.md) that another mixer's death would give it. It counts the cell's placements, and an ended room keeps its placement for 30 s.

**Fix.** A mixer takes each mixer to have as many ended rooms as it has itself, and leaves those out. An exact count would need a key or a scan of its own.
A mixer that has just started has no ended rooms, and so counts the others' as before. The run was not repeated.

**Test.** `TestAMixerKeepsNoHeadroomForRoomsThatHaveEnded`.

**Role.** Mixer.
