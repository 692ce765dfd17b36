# A feed lacked snippets between a sender's mutes

**Found by** an independent test with a WHIP sender. Snippets of 0.1 to 0.4 s between its mutes were in its track, and not in the feed.

**It is no regression, and breaks no promise.** The feed takes a speaker from 100 ms after an unmute, and only in parts that end 300 ms before the next mute. [The promises](../../docs/reference/promises.md) allow a second there, and the track has the rest.
With a prompt sender on a clean link, the aligner of 0.6.0 and the present one give the same figures:

| on air | in the feed |
|---|---|
| 0.1 s | none |
| 0.4 s | none |
| 1.5 s | 0.82 s |
| 3 s | 2.36 s |

The run that showed it was not kept, and was not repeated.

**Test.** `TestTheFeedLacksOnlyTheMarginsOfATimeOnAir`.

**Role.** Mixer.
