# Clips, thumbnails, and an hour that opens at once

**The rule.** An index page says all that an MP4's header needs of its parts, and an edge reads the pages side by side. A clip is made from that, with no read of its own.

## The problem

[The indexed download](an-indexed-download.md) took one read for every four seconds, and one more for each part that is a bundle. With a ladder, every part of a real room is.

`TestAnHourOfBundlesOpensFromItsIndexAloneAndAClipCostsNoMore` opens an hour at a cold edge, in virtual time, with every read taking 30 ms, as one from S3 may. No real bucket was timed.

| | reads | time |
|---|---|---|
| before | 8,115 | 9.2 s |
| a page also has the place of each part's mix, in about 11 bytes | 931 | 1.6 s |
| and a locator for each page, the unpaged parts first | 931 | 0.71 s |
| the floor for 931 reads, 48 at a time | | 0.58 s |

The second row was three times the floor, and our guess was the depth of the index. The code showed another cause: one locator read the last 16 parts, which are in no page,
one after the other, at two reads each. Locators that wait for the same page also each held one of the cold reads.

Fewer reads would take pages that sum up minutes, and a mixer that keeps 60 KB of tables for each room. We stopped short of that. A day-long recording thus takes about 14 s (calculated).

## Clips

A clip could have its own layout, made from only its own pages. But a stranger could then name a new range with each request, and cost the stores an index each time.
So the edge keeps the sample tables with the recording's one layout, about 1.5 MB more for an hour, and a clip is a new header over those.
It is cut at whole seconds, where the keyframes are. An edit list could trim it further, but players differ in whether they obey one.

## Thumbnails

| option | |
|---|---|
| An edge decodes a keyframe on request | Edges would need the codec and its sandbox, and viewers would set their cost. |
| The mixer serves its canvas | A second path to viewers, with no fence, and nothing for a recording. |
| **A JPEG in the part's bundle** | It shares the part's commit, so a kick, a deletion and a failover need nothing new. |

One of six tiles took 18 KB, which every 5 s is 29 kbit/s. A fixed interval alone would show a kicked speaker for 5 s. So a part whose tiles have changed has one too, and a new encoder's first.
If no codec runs, the part gets a black one, since the last may show someone who has gone. The room's end empties the canvas, and that change alone saves none.

## The webhook

"Complete" is one more step in what the webhook has been told of a room, after its end. So it has the retries, the stand-ins and the wait before retirement that events have, and no key of its own.
