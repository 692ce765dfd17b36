# A shared screen sometimes misses its first seconds

**Found by** a tester of the clients.

**How it showed.** A host whose camera had been off for 4 s shared a screen. In 5 of 58 rounds the recording lacked its first 4 to 5 s, though Chromium counted 70 frames as sent.
Several cells shared four cores. With one cell it did not show.

**Cause.** In the browser, as far as it was traced. Each frame was logged at the relay and at the mixer, in 184 rounds with three or four cells on four cores. None was as late as 4 s, but two smaller cases showed:

- The starved browser sent no video for up to 3.7 s. The byte count of its own sender reports stood still, and the first frame that it sent was recorded.
- It encoded 15 frames a second, which reached the relay in bursts, 250 to 890 ms after their capture. Those that came after their part was cut were left out. Before a keyframe it discarded a dozen frames that it counted as sent,
  with no gap in the sequence numbers. That is how its pacer treats a queue.

The second, if it lasts, gives what the tester saw, including the extra keyframes: a mixer asks for one while it has no picture of a screen. That it did last is inferred, and so is the reason for the queue:
a bandwidth estimate that fell under starvation, and had only audio to grow on.

The first guess was that a track which resumes starts afresh, and stays unbounded for `settleTime`. In the 30 rounds that were searched for that, no resumed frame was unbounded.

**No fix is possible within the promises.** "Frames from a late speaker are dropped from the mix rather than delaying it", and only such frames are. In the aligner's model one speaker's video was held for 5 s (75 frames), on a path of 40 ms:

| held for | 300 ms | 400 | 500 | 700 | 900 |
|---|---|---|---|---|---|
| frames left out | 0 | 10 | 20 | 50 | 82 |

So nothing is lost that meets the deadline of 340 ms, and the loss grows with the frames that miss their part, or wait behind one that does. Their audio, and the other speaker, lost nothing in any run.

A deadline of 1 s was tried, and lost no frame. But it puts every viewer of every room 660 ms further from live, and only moves the limit: the starved browser also sent nothing for 3.7 s. To show a late frame late
would break the 300 ms from its capture, and a saved part is never changed. A frame that the browser discards reaches no node at all.

**Test.** Such video is now [saved in the speaker's track](../saved-tracks.md): `TestVideoThatABrowserHoldsBackIsInTheFeedOrItsTrack` in internal/mixer/align.

**Role.** Mixer.
