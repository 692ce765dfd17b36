# How do players choose a rendition, and leave an edge?

**The rule.** `main.m3u8` lists the smallest video first, and repeats each variant at up to two other edges. [Our own player](our-own-player.md) measures its link by
its downloads, and keeps a buffer that grows with the share of the link that the feed takes ([adapt.js](../web/static/client/player/adapt.js)).

## Our player

A viewer on a link that falls from 5 to 0.7 Mbit/s must not stall, and one on a fast link should be 2 s behind. One buffer cannot do both: a part in 720p that
begins at the fall takes about 2 s. But a link of 5 Mbit/s is already nearly half full, and the player can see that. So it keeps 1.3 s behind the live end on a fast link, and up to 2.6 s on a full one.
A fast link that falls as far in one step will stall once.

- **The link's rate** counts only the time from a response's headers to its end, since a request for the next part waits for that to exist.
- **A slow download is given up** after 250 ms, and its segment loaded again in a smaller rendition. On HTTP/2 that needs [the edge's help](edge-http2.md).
- **Small parts understate a long path**, as they end within TCP's first flights, and parts of audio say nothing at all. So the player now and then times one part of the next better rendition.
- **It gives up some of that buffer for a late feed,** and [makes up for a browser that plays too slowly](bugs/the-player-fell-behind-on-a-host-that-stole.md).
- **It slows to 0.7 times** when under 0.6 s is left. At a mixer's death that lasted 0.4 to 0.9 s, in place of a stall.

The test has a real room of noise, so that each rendition takes all its bit rate, and a link of 25 ms each way with a queue of 200 ms. Each viewer plays for two minutes.

| link | stalls | most behind capture | slowed for |
|---|---|---|---|
| 1 Mbit/s, HTTP/1.1 | 0, 0 | 3.3 and 3.3 s | 0, 0 |
| 5 and then 0.7 Mbit/s, HTTP/2 | 0, 0 | 3.5 and 3.8 s | 0.5 and 1.6 s |

The second fall was too near the limit. By reading, a first part that had only just arrived was followed by its second in 720p, and the catch-up came in whole segments.
Now a move down restarts the segment at once, a player that is running dry asks for parts, and the edge keeps 8 KB unsent for a slow client, where it kept 32.
Ten falls, a tenth of a second apart within the segment, then had no stall, and were at most 3.6 s behind. Their buffers fell to 0.18 to 0.41 s, so a slow link now slows down at 0.8 s.
With that the test had no stall, and was at most 3.3 and 3.6 s behind. When its edge was paused, the page turned to the other with no stall.

On 0.2 Mbit/s the player stalled once, went on with the sound alone, and had the picture back 15 s after the link was. We tried that once, and no test covers it.

### Why a fall still leaves so little

Three later runs of the test, on cores of its own, were 3.6, 3.9 and 3.8 s behind after the fall, where the limit is 4. So we traced every download through falls at random moments, with four viewers on six cores.

**Giving up a part saves nothing on HTTP/2.** The edge writes up to 196 KB in one batch, which is a whole part in 720p, and a batch cannot be taken back. It writes single frames only to a client that has
made a write wait, and the test's link of 5 Mbit/s evidently does not. So the smaller part's headers come 1.0 to 1.4 s after its request. Meanwhile the player asks a second edge, whose copy shares the link.

| variant | falls | most behind, s | least buffer, s | slowed for, s |
|---|---|---|---|---|
| As it is | 16 | 3.7 to 3.9 | 0.23 to 0.46 | 1.1 to 1.9 |
| The player asks no second edge while a part that it gave up may still be arriving | 15 | 3.6 to 3.9 | 0.27 to 0.59 | 0.6 to 1.7 |
| The edge keeps 16 KB unsent, and not 64 | 16 | 3.6 to 3.9 | 0.20 to 0.54 | 0.9 to 1.8 |
| That, and one frame to a batch for every client | 16 | 3.4 to 3.7 | 0.72 to 1.05 | 0 to 0.5 |

None is in the product. The second and third rows leave the worst fall as it was, and the second brings the wait within 20 ms of the 1.5 s after which a request is made anew.
The last row removes the cause, but gives up [the batches](edge-http2.md) that make HTTP/2 cheap, at a cost that we did not measure. Batches that follow each connection's delivery rate should give both, and were not tried.

## Stock players

**Backup variants or content steering.** hls.js turns backup variants into pathways by itself, and needed nothing more. Steering would add a manifest for every
viewer to poll, from an edge that may be the dead one. Not built. At its edge's death hls.js held for 1.4 s in one run, and not at all in the others.

**hls.js on a narrow link misses 4 s.** On 1 Mbit/s it played 44 s with no stall. But its six starts were 3.3, 3.7, 4.1, 4.2, 4.8 and 5.9 s behind, and by default it never wins
that back. We have not traced the slow starts. At one fall from 5 to 0.7 Mbit/s its longest hold was 2.2 s, and it went on in 360p, 5.9 s behind.

**video.js stalled for 3 to 4 s, again and again, with nothing wrong.** When a playlist ends with a whole segment, it reloads with the number of the last part that it
has, and not of the next. We answered at once, with `max-age=6`, so the browser gave it the same playlist from its cache. Our first fix shortened the
lifetime only for older parts, because we had misread which part it names, and it still stalled. There was a second cause too: an edge looked for a new part only while a request waited for one.
Now no browser keeps a reload, a shared cache keeps it for 1 s, and a reload that does not wait still has the edge follow the feed. Behind a CDN, video.js can still lose that second.

**The target duration is 2 s, for segments of 1 s.** Media3 gives up when a playlist has not changed for 3.5 target durations, and Apple's player is reported to complain
at 1.5. The delays of hls.js, Shaka and video.js follow the hold-back, and not this. A player with no LL-HLS that counts target durations will be 3 s further behind. Neither Media3 nor Safari has been run.
The replay keeps 1 s: we changed it too at first, and the stored fixtures showed that its bytes are part of what users keep.

**A start in a pause** was an offset from the playlist's end, of as little as 0.3 s, and Shaka keeps such an offset as its delay. A floor of two parts would put
new viewers over 4 s behind. The offset now counts from the playlist's beginning, which names the same moment. In a pause of 2.1 s, hls.js, Shaka and video.js each started, and played on with no hold.
