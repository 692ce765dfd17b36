# A skip put a speaker's track out of step

**How it showed.** All relays were cut off for 10 s, killed, and restarted after 48 s. The feed skipped 50 s.
Half a second that was said at the end of the skip put the next 16 s of a whole track 50 s out of step, 1 ms apart.

**Cause.** Media from skipped time ran on from the place of the skip, and a file's time cannot go back. So all that followed was pushed behind it.
Media from before the first anchor was likewise piled at 0, and that from over an hour after the end at that hour.

**Fix.** Each stretch that the feed lacks has [files of its own](../../docs/guides/tracks.md#the-files). The stored form is the same.
Video whose keyframe lies across the edge gets the frames since that keyframe as preroll.

A list must now know which skips hold media. It reads a chunk that crosses an edge, and does not leap over a summary that does.
So that this stays cheap, a mixer starts its summary afresh at each anchor, and after each part with media from before it. The list is right even if it does not.
An hour's show with one skip and one late chunk lists in 151 reads.

| Not built | Why |
|---|---|
| Skipped media at the end of the one file | Nothing would say where it belongs, and it would move while the room is live. |
| A file for each skip that a summary spans | It needs no more reads, but lists empty files. |

**Cost.** More files. Preroll may share one timestamp, and a player that ignores Matroska's invisible flag may flash it.

**A wrong guess.** The audit's `track_absent` and `tracks_last` broke in another run, with 432 frames of one stamp, which looked like the pile at 0.
It was the audit, which read the Opus silence of a track without sound as PCMU.

**Test.** `TestMediaFromTimeThatTheFeedLacksPlaysAtItsOwnPaceAndMovesNothing`, and the others in `internal/recording/track/skip_test.go`.

**Role.** Store.
