# The verdicts of mixers and stores: an independent check

This check read the three verdicts (`internal/room/verdict.go` and `evidence.go`), the mixer's keeper with its questions to the ledger, the store's intake, and the tests that those changes rewrote. It then tried both with random histories of a seat.

## What was run

Each history has joins, leaves, mutes, video mutes, camera switches and moves backstage, from 100 ms to 8 s apart. Every moment has a packet of audio and one of video, dated exactly, by way of three relays: one that follows the seats, one that has heard nothing since the first join, and one that quarantines everything.

| test | cases | lost | leaked |
|---|---|---|---|
| `TestNoHistoryOfASeatHasAStoreLoseOrLeakAPacket` | 150 histories, in rooms that have ended, been retired, or moved to the catalog | 0 | 0 |
| `TestNoHistoryOfASeatHasAMixerLoseOrLeakAPacket` | 1,000 histories, in order and shuffled, at a mixer that heard all changes, the first half, or none | 0 | 0 |

The tests keep 24 and 120 of those seeds. Both fail if the verdict ignores a pause and a relay's doubt, and if an interval's outer edge is moved inward. The mixer's test does not fail if the keeper ignores forgotten pauses.

## What it found

Neither find loses or shows anything.

- **Video under a pause is quarantined near each edge of its interval.** A guest whose camera is off, or whose video a host has muted, can have up to 2.4 s of it kept around a mute or a leave, if their relay could not verify it. A pause proves nothing beyond its interval's end, and the interval's own margin then applies.
- **A room in which nobody was ever on air has an empty air log,** which a store takes for one that was lost. All that a relay could not verify there is quarantined, however far from any change. That needs a relay that was cut off, in a live room with everyone backstage.

## The tests that were rewritten

| test | verdict |
|---|---|
| The first words after a return that a relay missed | Stricter. It was expected to fail, and now says exactly what the track and the quarantine hold. |
| An air log keeps its first revocation | Stricter: any number of changes. |
| The place of speech after a return from the standby | Stricter in its cases, with 42 in place of one, and now judges what a mixer saves. It allows 110 ms where the old one, which was expected to fail, named 50. |
| A track's pictures in FFmpeg | As strict. It demands the grey first picture, and then the same pictures as before. |
| The keeper's and the store's helpers | As strict. Quarantined packets are listed apart, and pay for nothing that was demanded of a track. |

## Not checked

Packets with wide or wrong bounds, simulcast, a recovery's attestations, and a cell with nodes of two formats were only read.
