# On full cores, viewers never showed the current picture

**Found by** [runs of the suite on overbooked cores](../amplifying-races.md), and by the audit.

**How it showed.** Each case had been seen once. Each was run again on three cores, with a probe of how far the feed's end was behind the clock.

| case | runs | result |
|---|---|---|
| The tutorial's viewer never showed the current picture. | 4, two at a time | Three failed. In the two with the probe the feed was up to 49 and 61 s behind, and the player within 3.9 s of its end. |
| The watch page on 1 Mbit/s was 6 s behind. | 1 | Both viewers fell 14 s behind, in step with the feed's 12 s. The test's own timers were at most 28 ms late. |
| The feed of three browsers did not come to hold only two. | 3 | Alone, it did, with the feed at most 3 s behind. Two at once had feeds 58 and 59 s behind, and ran out of time before the mute. So the same cause is likely, and not shown. |
| New viewers began 4.4 s behind in `rotate`. | 2, one with its seed | At most 3.3 s, in 8,186 checks. The first run had two cores. |

**Cause.** In the first two, the player was at the live end, and the feed was late. `kitecodec` runs at nice 5, so browsers on the same cores come before it, and the other mixer is no better off.

**Fix.** None. It is the known issue of a starved mixer: give mixers cores of their own.

**Test.** `TestAFeedWhoseBacklogIsRefused` in internal/mixer is that issue's. `TestACodecOnAFullCoreGetsAsMuchAsAnotherProgram` in internal/media/real shows the cause: a third of another program's share.

A codec could instead run 5 below its mixer, which is nice 0 where the mixer may take -5. We did not try that: codecs would then compete evenly with a ledger on the same cores, and full cores would still delay the feed.

**Role.** Clients.
