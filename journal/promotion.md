# A later proof moves a packet from the quarantine to its track

**The rule in force.** A mixer or a store saves a quarantined packet in its speaker's track if its relay has allowed that, and the air log shows both of its bounds to be within one on-air interval of the same seating. The lower bound must be 2 s after the interval's date, which is more than two room clocks can differ. Video must be as far from every pause.

## The problem

A relay that is cut off keeps a packet for 30 s, and then quarantines it. The mixer or the store that gets the packet has the air log, and used it only to drop what was off air. So [a show that went live in a long cut](bugs/a-show-that-went-live-in-a-cut-was-quarantined.md) was saved where its host could not read it.

## Why the relay must allow it

The prototype promoted every packet whose bounds the log proved. But the relay knows three things that the log does not.

| the log does not show | so |
|---|---|
| which client had the seat | A packet that may be from after its client was replaced is not promoted. Without that, a test had 508 such frames in the track. |
| which join a connection belongs to | The packet carries 15 bits of the last version that its relay knew for the seat, and an interval from a later join does not count. Without that, 507 frames were in the track. |
| when a slow write took effect | A packet that touches the start of an interval that the relay knows is not promoted. Without that, 22 frames from before a read that showed the mute were in the track. |

The permission lies in a field that quarantined packets did not use. So nothing that a relay of 0.8.0 has quarantined is promoted, and a mixer or a store of 0.8.0 ignores the field. No format changes.

A promoted packet is saved under the stream of its interval. It then decodes with the packets that its relay released once the news came, and a copy of it is found by its sequence number.

## What we got wrong

The prototype promoted in some rooms and not in others, and we first meant to move the lower bound into each record. On real processes, one room of two then still lacked the last second before the cut healed. The bound was not lost on its way. The other relay's copy, which by design has none, had reached the mixer first, and the original was taken for a duplicate. The mixer already took the original of other packets in such a case, and now does so for these.

## What is left

- A packet is judged once, when it is saved. Nothing reads the saved quarantine again.
- A packet has no lower bound after its relay's restart, or in an interim record, so it stays in the quarantine.
- A room without a quarantine drops these packets at the relay.
- **An independent test found one group of pictures twice in a track,** one copy 0.9 to 4 s late, after a rehearsal had gone live in a cut of 40 s. It showed in 5 of 7 rooms, and in three runs of ours. **That copy is preroll, and is not shown.**
  Such a feed begins late, so the earlier media has [a file of its own](bugs/a-skip-put-a-track-out-of-step.md). The main file then opens with the pictures back to their keyframe, marked as invisible, and the test's reader ignores that mark.
  We first looked for a second copy among the promoted packets, and found none. A run that logged each frame as it was written had 11 to 28 pictures of preroll in each of six main files, and no picture twice in any file. `TestAGroupOfPicturesThatSpansTheStartOfTheFeedIsShownOnce` holds that.
- In one of our first three runs, 1.2 s of video before the released packets stayed in the quarantine. The next two runs promoted all of theirs, and that was not traced either.
