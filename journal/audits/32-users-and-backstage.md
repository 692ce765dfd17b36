# Users, backstage and private rooms

The first runs of the `shows*` drills, and the drills of cells and recovery again, on 2c0343e6 with seed 7161. Each had two to four cores of a busy machine.

## What the new drills found

| finding | how it showed | what became of it |
|---|---|---|
| A hand-over to a guest with no seat, in a room of nine, left nine guests. The new host was refused as `full`, and the next guest to join silently replaced whoever had seat 0. | `linearizable`, in 5 of the 6 thin rooms of `shows` | Fixed: that hand-over is `full`. To unseat someone instead would have broken "interrupts nobody's media". |
| A guest who was sent backstage, promoted or made the host got up to 2 s of earlier backstage video, from the keyframe that the relay held. No sound. | `overheard`, 19 of 320, with no fault needed | Fixed: those slots wait for a new keyframe. That costs the speaker a keyframe, and an encoder's picture comes with its next. |
| A relay that missed both `backstage` and `on_stage` saved nothing of the 4.1 s that followed. So it was for the picture after `unmute_video`. | `preserved` in `shows-handin` | A known issue, and the drill still fails. A mute does the same, and a store's test asks for that: a fix would rest on clocks. |
| One key of a kicked guest got `not_invited`, and then `banned`. | `one_answer`, 1 of 1,132 | A known issue. To record those answers would let a kicked guest write to the ledger. |
| A former host ends the room with a token that they made for their successor. | by reading, and then a package test | A known issue. |

## Mistakes of the audit's own

- **`track_access`** took speaker 1 for the host after a hand-over, and so failed on right answers in the first runs of the new drills. It now asks the last host.
- **`recorded` in `bare`** failed again with seed 8843, by 0.6 to 1 s. Every hole ended as the stores were killed. The drill wiped all relays and mixers 0.4 to 0.7 s later, and the check
  excused only the 0.5 s before that. So it wanted speech that had not been announced, and of which the drill had destroyed every copy. Such a wipe now excuses what no viewer had got,
  from at most 1.5 s before the first kill. The same record then has a longest hole of 67 ms.
