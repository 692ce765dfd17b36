# A show without its first part could not be played at all

**Found by** an independent test of the operator's tools.

**How it showed.** Four stores were backed up in turn while shows began. After the restore, 4 to 7 of 20 shows answered 503 for `init.mp4`, `recording.mp4` and any clip, though most of their parts were there. The recovery had reported only a gap.

**Cause.** The initialization section was saved once, beside the first part, and the recovery neither checked nor replaced it.

**Fix.** Each pack has a spare of every section that its parts need. The rooms of a pack share it, and it keeps no pack from being freed. A recovery reads each recording's sections.
It replaces a lost one by any entry with the same size and checksum, and saves the room a copy of its own. That also mends recordings from before the spares, if any show that is encoded alike is left. It names a recording for which it finds none.

A player also waited for ever at any lost segment, which gets a 503. The replay of a recording with lost parts now marks such a segment with `EXT-X-GAP`, for as long as it is lost.
Our own player reads those marks once a load keeps failing, and goes on after the gap. It skips nothing on a 503 alone, since that is also what an outage looks like.
At first it asked only once, and an independent test left it at a gap for good by an outage in which the edge could mark nothing. It now asks every 10 s, which `web/test/player.js` shows.

| option | why not |
|---|---|
| The section in the head | A head is written for every part, to the ledger too, and would grow several times. |
| A copy with each index page | A show of under 8 s has no page, and a backup may lack all of a short show's pages. |
| Have the recovery make the section anew | For a real room that takes the mixer's very encoder. |
| A copy for each room in each pack | It costs up to 100 times as much, for bytes that are the same. |

**Cost.** One section for each pack and each kind of rendition in it. A recovery makes one more read for each rendition of each recording.
A store of format 9 takes a spare for something to keep. A pack whose last room it erases during an upgrade stays as a small file, with no media in it.

**Test.** `TestAShowPlaysFromAnyOneOfItsParts` and `TestALostSectionIsTakenFromAnotherShowAndOutlastsIt` in `internal/recording/recovery`. `TestAPackIsNotKeptForItsSpares` in `internal/store`.
`TestTheReplayMarksASegmentAsAGapForAsLongAsItLacksAPart` in `internal/edge`, and `TestARecordingPlaysToItsEndWithoutItsFirstPart` in `e2e`.

**Role.** Store.
