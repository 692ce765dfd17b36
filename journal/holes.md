# How does a browser's video arrive in 400 ms? Past a hole, and not by FEC on the uplink (trade-off 11)

**The rule.** No video packet waits over 20 ms for one that is missing. A slot leaves a hole in its numbers, sends what follows, and fills the hole when the uplink's repair comes.
Each hop then gets one round of repair, which must not fail: the relay NACKs three times, and sends two or three copies, all of them spaced. The code is `internal/relay/holes.go`, `retransmit.go` and `internal/rtc/losses.go`.

## The problem

On links of 40 ms, 20 ms of jitter and 5% loss, Chromium showed video [442 to 638 ms late](mouth-to-ear.md#the-runs) at p99. A frame takes about 130 ms, and a round of repair 120 to 170, so there is time for one. Two were common:

- The relay forwarded whole frames, so all that waited for the uplink had no time left on the downlink.
- Chromium retransmits a packet once in an RTT, however often it is asked, so one loss in ten needed a second round. That RTT is its video stream's own, from our receiver reports. They now show it none.

## The two designs

`kitelab browsers two`, on 8 cores of a quiet EPYC, beside two or three other such runs. Each cell has both listeners of three seeds, each with two keyframe settings that made no difference (below), but for the last row.
The loser is `0ce0b58`. It has the same NACKs and copies, whole frames, and ULPFEC, for which Chromium must keep its own rate control.

| | past a hole | whole frames, with ULPFEC |
|---|---|---|
| glass to glass at p99, ms | 346 to 388, and once 414 | 316 to 377, and once 408 |
| frozen, s a minute | 0 to 0.4, and once 0.8 | 0 to 0.7 |
| pictures at 720p | 12 of 12 | 7 of 12; the others stayed at 360p |
| the encoder's target, kbit/s | 1,436 to 1,550 | 456 to 1,316 |
| sent, kbit/s | 1,917 to 2,043 | 1,273 to 3,675, and over 2,600 at 720p |
| received, kbit/s | 1,550 to 1,671 | 570 to 1,319 |
| with losses in runs of three: p99, and frozen | 407 to 574, and 0.7 to 2.9 | 384 to 546, and 0.4 to 2.0 |

FEC is some 20 ms quicker, partly because it shows a smaller picture. It takes up to three bytes on the uplink for each of video, still holds senders below their top layer, works only for VP8 in a browser,
and cannot have [the relay's rate control](uplink.md), since Chromium sizes its FEC by the counts that we withhold. Holes cost the uplink a fifth, and serve every sender.

In the relay's model (four stock speakers at 15 frames/s, a tick of 20 ms, three seeds of 40 s), where the uplink's FEC is FlexFEC at one packet for two:

| | p99 until a frame can be decoded, ms | with runs of three | added bytes of video: up, down |
|---|---|---|---|
| past a hole | 295 | 320 | 0.19, 0.27 |
| that, with FEC on the uplink too | 284 | 353 | 0.57, 0.17 |

## Each change by itself

In that model, one after another:

| | p99, ms | with runs of three | added bytes, down |
|---|---|---|---|
| holes, three NACKs, three copies a tick apart | 298 | 321 | 0.32 |
| the third copy only for a layer that would otherwise freeze once in 150 s | 301 | 339 | 0.25 |
| that, and a margin for reordering that shrinks four times as fast | 291 | 316 | 0.28 |
| or a wait for the frame of 12 ms in place of 25 | 295 | 321 | 0.24 |
| or no wait | 293 | 330 | 0.25 |

We kept a wait of 20 ms, since whole frames make fewer and larger batches, and a margin between the two.

## The runs

Pairs are p50 / p99 in ms, for each listener. As it ships, at `d7c494a`, on a quiet EPYC of 32 cores. The runs with losses in runs of three lasted 40 s, on 8 of those cores, beside 30 rooms of pion.

| | mouth to ear at p99 | voice ahead | glass to glass | frozen, s a minute |
|---|---|---|---|---|
| `two`, seed 18382 | 300, 295 | 2, 12 | 297 / 348, 297 / 364 | 0, 0 |
| 19461 | 295, 300 | 15, 4 | 300 / 366, 304 / 372 | 0.2, 0 |
| 18076 | 285, 310 | 35, 25 | 300 / 354, 295 / 362 | 0.2, 0 |
| `--burst 3`, 22485 | 320, 305 | 9, 1 | 319 / 520, 306 / 389 | 2.0, 0.3 |
| 9027, invalid: the cameras gave 94% of their frames | 340, 330 | 22, 7 | 307 / 612, 297 / 623 | 6.4, 5.6 |
| 16561 | 320, 320 | 16, -8 | 311 / 430, 302 / 387 | 0.6, 0.4 |

Pion's video took 342, 367 and 339 ms at p99 in those three, and its audio 331, 340 and 330.

The next came before the copies were 12 ms apart, the NACKs 15, and the uplink's loss judged over two spans, and are the runs of the first table.

| | mouth to ear at p99 | voice ahead | glass to glass | frozen, s a minute |
|---|---|---|---|---|
| `two`, seed 13573 | 300, 290 | 2, 20 | 297 / 363, 296 / 346 | 0, 0 |
| 25371 | 290, 300 | 32, 10 | 292 / 358, 300 / 414 | 0.2, 0.8 |
| 25757 | 300, 290 | 13, 26 | 308 / 362, 301 / 382 | 0, 0.2 |
| `nine`, the same seeds | 310, 305, 305 | -22, -23, -26 | 273 / 404, 267 / 419, 269 / 405 | 2.0, 1.9, 1.8 |

On a shared machine, one run each:

| | |
|---|---|
| `two`, the first build | 298 / 381 and 287 / 387, frozen for 0.5 s, with the voice 70 ms ahead as audio did not yet wait |
| `two`, on 8 cores beside much other work | about 313 / 460 and 309 / 403, from the pages' records; the run lost its folder and gave no report |
| `nine`, as it ships | 261 / 394, frozen for 1.7 s |
| `cap1000`, as it ships | the capped listener's audio 310 / 395, and video 291 / 708 |
| 30 rooms of stock pion, as it ships | video 131 / 344 and audio 115 / 333, for 1.38 bytes on the wire each way. The clients lagged 19 ms at p99. The target for video is 320 |
| 40 rooms of `repair-stock.yaml`, with three copies always | video p99 318 ms, and an overhead of 0.404 (0.21 up, 0.44 down) |

In the room of nine every picture is a thumbnail of 15 frames/s, mostly one packet each, and 7% of the frames are not shown. Each such frame adds 67 ms to the wait, so two in a row make the 400.
The pictures' gaps did not follow changes of layer. We NACK an overdue frame of one packet without waiting for the next, which may account for the 394; one run cannot show that.
The cause of the rest was not found. A buffer over 180 ms and keyframes that cost a thumbnail less are untried.

## What a hole may turn out to be

| the missing packet | what happens |
|---|---|
| is of a neighbour's frame | It gets that timestamp. A hole always lies between two packets that were sent. |
| is a frame of its own | It gets its capture time, between its neighbours'. Each hole has kept a tick free. |
| is padding | An empty packet takes its number. |
| opens a keyframe that needs parameter sets before it | One number is too few. The slot starts again at that keyframe, and the layer is forwarded in whole frames from then on. |
| never comes | The chain asks for a keyframe as before. The listener has been sent frames that they cannot decode, for a second's packets at most. |
| comes after a mute or a kick | It is not sent. We do not close the gap with an empty packet, as a broken frame would then look whole. |
| comes after a change of layer | It is sent from the layer before. A slot that is about to change opens no hole, and leaves a frame unfinished after 300 ms. |

A number is sealed once, when its hole is filled, and a NACK of a hole finds no record. So no SRTP nonce is used for other bytes, which every guest of the model checks.

## Wrong guesses

- **"The prototype leaves a gap within a frame."** The test turned its listeners' loss off and, with some seeds, muted the speaker in the same instant. The gap was a loss from just before, which is rightly not repaired after a mute.
  Any change to the number of random draws could show it. The test waited a second for a while, and [has its old timing again](the-tests-of-the-ladder.md).
- **"A hole is given up when the chain has skipped it."** A layer that has been stopped skips at once, while the packet is still on its way. A hole now lasts 2 s. In one seed of 150, such a skip still cuts a frame short for the keyframe behind it.
- **"The lab's checks do not care."** `kept` wanted every frame that a listener had whole to decode in its track. Behind a hole that is never filled, listeners now have frames that nobody can decode.
  The track had them too. The check now asks that they be intact there, and that the frame before them reached nobody. To hold back a packet of each such frame would have met the old check, at the price of more copies.
- **"The 720p keyframe every 2 s makes the tail."** With one in 4 s, p99 was 354 to 388 ms, against 346 to 382 and one 414. We left it, since mixers and new listeners want those keyframes.
- **"A fifth of 48 packets lost is a full uplink."** With runs of three that held the encoders' targets at 1,320 to 1,520 kbit/s, with extra keyframes. The sender of the 414 had been cut too. It now takes two such spans, or over half of one.
