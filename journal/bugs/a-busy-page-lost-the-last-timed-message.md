# A busy page lost a replay's last timed message

**Found by** `TestPlayersSurfaceTheFeedsEventsLiveAndInReplay`, which failed a whole run of the suite. An independent study of the suite traced it.

**How it showed.** A replay ended, and the page never got the message "goodbye" from its last second.

**Cause.** If a video ends while its page is busy, Chromium sometimes fires `pause` and `ended` with no `cuechange`. The client's `Timeline` looked only at `cuechange`.
That order of events came in 4 of 184 replays, and each lost the message.

**Fix.** `Timeline` also looks at each `timeupdate`, and takes every cue that the video has played into, whether or not the browser has made it active. The same order then came in 6 of 160 replays, and none lost the message.

**The test had a fault too.** It began the replay a second before the last message, and expected the host's tile there. A room's end takes the tile away earlier, by up to the 1.5 s that the lab excuses.
The gap was 0.2 to 0.8 s in 72 rooms. With the relays paused for 280 ms again and again it was 1.0 s in 4 of 90, and those four replays failed with the client fixed.
The replay now begins at the host's last frame if that is earlier. [An independent check](../audits/tests-that-failed-by-chance.md) judged that change.

| under those pauses | runs that failed |
|---|---|
| before | 3 of 12 |
| with the client's fix | 0 of 12 |
| with the test's change too | 0 of 12 |

**Cost.** The client goes through a track's cues about four times a second.

**Test.** `web/test/timeline.js`, two of whose tests fail without the fix.

**Role.** Clients.
