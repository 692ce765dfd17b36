# The tests of format 8

An independent reading judged each change since a358c6e7 to a test, checker or model that existed then. No mutant or scenario was changed. What is not named here only adds a case or a bound, or follows a new signature.

## Looser, and mended

| test | what it no longer asked | now |
|---|---|---|
| `TestAnRTMPEncoderOfOneFrameASecondIsInTheFeed` | Seconds 8 to 12, since its window slid | They are judged again, as a known issue that shows by chance. The sliding window and the track bound it, in place of the problem `late`. |
| `TestAnEncodersVideoFromBeforeAPauseIsKeptThoughThePauseIsOver` | The primary alone, and with no drain | The primary alone passes. With no drain 58% is kept, which is a test that is expected to fail. |
| `TestAQueuedEncodersVideoFromUnderAPauseStaysOffAir` | Each relay alone, and video from 200 ms after the encoding time | Each alone passes. The 200 ms fail, with 95%, and are a known issue. |
| `TestARestreamFromAnOlderBuildEndsWithAHandOver` | It demanded that an operator's old restream ends | That is a known issue. |

## The recovery's test

`TestRecoverRebuildsTheLedgerFromTheStores` wanted some of the host's audio from 3 s that a relay had attested. It came to want their video to the end of 2 s.
With 3 s and both demands, it failed in 5 of 11 runs on busy cores. The host's pauses were suspected, but with 3 s and video alone it still failed in 1 of 17.
In 19 more runs, five tracks ended 102 to 281 ms before the attested time, with 2 s as with 3 s, where the test allowed 100 ms. It now allows for the stores' margin.
Demanding the audio again took an outage of 3.5 s, since the host pauses. We undid that, because the later death of control was what had made this test easier.

## Looser or reversed, and left so

| change | why |
|---|---|
| `kept` excuses a frame whose relay was killed since the connection's offer, and not only since the capture | No process has that connection's keys, so the frame reached no relay. The check is also stricter, after a seat is lost. |
| A store is unready while a pack is on no store. The last edge's drain is refused. A cache keeps a token's file for 10 s. A host names no other user. | The old tests demanded the bugs. |
| The audit wants `not_invited` for a kicked guest after the end, and allows `ended` only from an old build | The same |
| Model relays mark video with `Unmutes` | Real ones do. A relay that misses `camera_on` has a test that is expected to fail. |
| The lab reads feeds back for as long as any grows, and not for a fixed time | `kept` asks whether media is saved, and not how soon. A feed that stands still gets no longer than before. |
| A late link between regions makes a run of the lab invalid by the machine's fault | No earlier end-to-end test had regions. |

## Equal

The webhook's receiver still refuses the first post of each id. The follower of a hung edge skips only whole seconds that its fault takes to make, and a signal takes none.
The deleted tests of a link's backlog at a kick, and of an older edge's stream key, were expected to fail, and have successors that must pass.

## The manual

An opening's answer was promised for 30 s in place of a minute, and the minute stands. That became a known issue, as did these, which were only in caveats or here: a resume with no bookmark, FFmpeg's WHIP audio after an unmute,
and the first seconds of an encoder that sends bursts. Bursts of over 1.1 s got a test.

"Safety never rests on a clock, a lease or a failure detector" was narrowed to commits and seat changes. It stands, and the lease of deletions and of a recovery on S3 is a known issue, with no test.
