# A change between picture and sound alone repeated messages, or never came

**Found by** an independent test of the clients, in Chromium.

**How it showed.** Setting `maxHeight` to 0, or back, fired the last second's timed messages again. In the last 30 s of a recording the picture did not return at all.
Where it did return, the viewer's speed fell from 2 to 1.

**Cause.** Such a change takes a new MediaSource.

- Between two sources the video's time is 0. The timeline then forgot which messages it had told, and reached their cues again.
- The player looked at the limit only when it had a file to load, and a recording that is buffered to its end has none.
- A new source resets `playbackRate`.

**Fix.** The timeline ignores a video that has no media. The player looks at the limit whenever it wakes, and the setter wakes it. A new source keeps a speed that the viewer chose.
All three also hold when a narrow link, or a frame that does not decode, causes the new source.

**Cost.** None.

**Tests.** "a message fires once, though the video gets a new source while its cue lasts", in `web/test/timeline.js`, and "the picture returns to a recording that is buffered to its end, at the viewer's speed", in `web/test/player.js`.

**Role.** Clients.
