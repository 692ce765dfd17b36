# How does a browser hear the other within 400 ms? Audio does not wait for video

**The rule.** A slot's audio and video are separate streams, so a browser's own lip sync is off. The relay bounds the video's jitter buffer with the
playout-delay extension: at most 180 ms, and on a lossy hop at least what one retransmission takes. Our client lets the audio's buffer trail the video's by at most 70 ms.
Lost audio is [repaired by RED](stock-repair.md). The code is `internal/relay/playout.go` and `web/static/client/lipsync.js`.

On 5% links that keeps the promise, with **220 to 285 ms** at p99 in rooms of two and nine, and at most 0.5% concealed. Glass to glass [misses its target](#what-is-missed).

Since then video [passes holes](holes.md), which meets the target, and audio waits to within 20 ms of it.

## The problem

Chromium had been heard about 570 ms late in a real room and 300 in a synthetic one, and nobody knew why. `getStats` does not give a delay from end to end, so we first
built [`kitelab browsers`](../docs/operations/lab.md#real-browsers), which takes it from the signal. In the tables, a pair is p50 / p99 in ms, and each listener has one.

| before this work, two speakers at 360p | mouth to ear | concealed | audio buffer: held, and needed | glass to glass at p99 | frozen, s a minute |
|---|---|---|---|---|---|
| 5% loss and 20 ms of jitter, three runs | 205 to 300 / 285 to 325 | 2.6 to 4.2% | 89 to 126, and 85 to 126 | 731 to 844 | 7.5 to 11.3 |
| 5% loss and no jitter (invalid: 20% steal) | **585 / 655, 535 / 555** | 0 | 432 and 117, 374 and 78 | 558, 570 | 0.2, 0 |

Those are two different failures, and both come from Chromium's estimate of the video's jitter:

- **It takes a retransmission on the speaker's uplink for jitter**, as it cannot see that hop. Its target for video is then 350 to 400 ms, and lip sync holds the audio for as long.
  That is the 570 ms. A listener on a clean link gets it too, from any lossy speaker.
- **It leaves out every frame for which it sent a NACK**, and where packets are reordered that is nearly all of them. The estimate is then zero. Audio is prompt but
  concealed, and video freezes at every retransmission.

## The designs for audio

Each is one run of two speakers at 360p, unless it says more.

| with jitter | mouth to ear | concealed |
|---|---|---|
| no lip sync, two runs | 205 to 300 / 285 to 310 | 1.5 to 4.3% |
| and no NACK: in-band FEC alone | 200 / 210, 210 / 230 | 4.7%, 4.1% |
| or no in-band FEC: NACK alone | 325 / 340, 340 / 340 | 0.7%, 0.4% |
| or `jitterBufferTarget` of 180 ms, to wait for NACKs | 325 / 325, 325 / 335 | 0.4%, 0.3% |
| or RED on both hops (720p) | 205 / 210, 200 / 205 | 0.2%, 0.1% |

| with no jitter | mouth to ear | concealed | glass to glass |
|---|---|---|---|
| RED, with lip sync (`ddbf427`) | 505 / 525, 575 / 600 | 0 | 418 / 420, 553 / 604 |
| lip sync, with video held to 150 ms, and no RED | 495 / 515, 500 / 600 | 0 | 286 / 435, 268 / 418 |
| RED, no lip sync, and a video `jitterBufferTarget` of 200 ms (`ccb7f8c`) | 205 / 205, 220 / 230 | 0.1%, 0 | 369 / 386, 364 / 380 |
| **RED, playout delay, and our own lip sync** (`727c62c`) | 245 / 250, 255 / 270 | 0, 0.4% | 342 / 442, 330 / 364 |

So neither RED nor the end of lip sync is enough alone. Our own lip sync costs audio 20 to 40 ms. Without it the voice is about 150 ms ahead of the lips, and with it
about 125, where viewers accept 90. We did not close that gap: people who talk over each other are the worse trouble.

`jitterBufferTarget` did as well as the extension in that run, but it is only a lower bound. Chromium's own target was 286 and 429 ms, and in an earlier run
(20% steal) it acted on it, and showed video 507 and 529 ms late at the median. The extension bounds both sides, serves clients that are not ours, and costs 4 bytes a packet.
On a clean link it adds about 25 ms to video, which then takes 160.

Two settings of Opus lost:

| | mouth to ear | concealed | |
|---|---|---|---|
| packets of 10 ms | 210 / 220, 225 / 240 | 0.6%, 0.4% | no quicker, for twice the packets |
| DTX, in the room of nine | 275 / 340 | 3.7% | audio takes 10 kbit/s in place of 65, but NetEq doubles its buffer |

## Stage by stage

Medians of `kitelab browsers two --seed 21 --stages`, in ms.

| | audio | video | from |
|---|---|---|---|
| filling a packet, and Opus's look-ahead | 27 | | calculated |
| encoding and pacing | | 7 | `getStats` |
| two links | 100 | 100 | their setting |
| the jitter buffer | 79 to 88 | 171 | `getStats` |
| decoding | | 3 | `getStats` |
| the rest: the relay's tick, and for video the wait for the uplink's retransmissions and for the display | 10 to 14 | 70 | by subtraction |
| **measured** | **220 to 225** | **349 to 355** | the signal |

## The designs for video

Two speakers at 720p, with jitter, for 40 s.

| | glass to glass | frozen, s a minute | frames/s |
|---|---|---|---|
| Chromium's own buffer | 224 / 439, 208 / 408 | 5.7, 4.2 | 17 |
| fixed at 100 ms | 242 / 489, 245 / 461 | 2.0, 2.0 | 21 |
| at 160 | 274 / 468, 290 / 419 | 3.4, 1.3 | 26 |
| at 220 | 367 / 404, 348 / 463 | 0.3, 0.9 | 28 |

The buffer buys smoothness with the median, and does not move the tail. That needs both hops: with loss on the uplink alone, p99 was 361 and 376, and on the downlink
alone 386 and 412 (invalid: 39% steal). At 720p about two frames in three wait behind a retransmission on the uplink (calculated). FEC then fails for one in 30 on the downlink,
and its retransmission comes too late for it and the frames behind it.

So we built the one FEC that Chromium sends, **ULPFEC** for VP8 (`2a2781c` has it):

| with the buffer at 180 ms, two runs each | glass to glass at p99 | frozen, s a minute | the encoder's target, kbit/s | sent, kbit/s |
|---|---|---|---|---|
| **without** | 448 to 500 | 0 to 1.2 | 1,540 to 1,590 | 2,400 to 3,100 |
| with | 351 to 398 | 0 to 0.7 | 1,190 to 1,310 | 3,100 to 3,800 |
| with, reporting only the loss that it left (four runs) | 393 to 615 | 0.3 to 2.1 | 1,200 to 1,540 | 2,600 to 3,200 |

It meets both targets, and we removed it. Chromium gives it half of its bandwidth estimate, at 1% loss too, and then may never probe far enough for the next layer.
In two runs of four speakers, two of the six lossy senders stayed at 180p from start to end, on an unlimited link. In other runs 720p came late or never, and a higher start bitrate
did not cure it. A thumbnail for a whole show is worse than 100 ms on one frame in twenty.

Chromium ignores a second NACK within an RTT of its last answer, so we also tried repeating ours every fifth of an RTT. In two runs each, p99 was 424 to 470 against 449 to 492, and 4 packets
against 11 took over 290 ms. That is within what the runs below differ by, and it was not committed.

## The runs

On virtual machines of 8 cores. Seeds 21 to 24 ran at `e32b00e`, and the others at `62657cd`. Seed 1 is `scripts/bench browsers`.

| `two` | steal | mouth to ear | concealed, % | glass to glass | frozen, s a minute |
|---|---|---|---|---|---|
| 21 | 0.1% | 225 / 230, 220 / 220 | 0.38, 0.17 | 355 / 638, 349 / 483 | 2.5, 2.2 |
| 22 | 0.2% | 215 / 220, 225 / 230 | 0.25, 0.27 | 341 / 442, 346 / 482 | 0.9, 1.9 |
| 23 | 0.8% | 220 / 225, 215 / 220 | 0.17, 0.12 | 346 / 462, 377 / 510 | 0.9, 1.5 |
| 41 | 0.6% | 225 / 230, 235 / 240 | 0.10, 0.24 | 336 / 503, 349 / 449 | 2.9, 0 |
| 42 | 0.4% | 215 / 225, 225 / 265 | 0.12, 0.25 | 353 / 504, 363 / 500 | 1.4, 1.4 |
| 43 | 1.0% | 225 / 225, 220 / 225 | 0.13, 0.24 | 338 / 454, 352 / 484 | 0.5, 1.1 |
| 1 | 0.6% | 220 / 225, 235 / 260 | 0.22, 0.12 | 360 / 526, 351 / 502 | 1.5, 1.4 |

All showed 720p at 26 to 28 frames/s. Three earlier runs were invalid, with 22 to 31% steal. Even there mouth to ear was at most 305 ms at p99.

| while capped | steal | mouth to ear | concealed, % | least frames/s | full quality after | another listener's p99: before, during |
|---|---|---|---|---|---|---|
| `cap1000`, 21 | 4% | 275 / 370 | 0.71 | 11.6 | 5 s | 230, 260 |
| 22, invalid | 11% | 295 / 370 | 1.13 | 13.1 | 5 s | 230, 235 |
| 23 | 1% | 290 / 355 | 0.46 | 13.2 | 6 s | 225, 230 |
| 24 | 1% | 285 / 345 | 0.55 | 13.7 | 5 s | 240, 240 |
| 41 | 1% | 285 / 355 | 0.52 | 13.6 | 5 s | 245, 240 |
| 1 | 1% | 290 / 395 | 0.69 | 13.0 | 6 s | 230, 260 |
| `cap300`, 21 | 4% | 265 / 385 | 0.93 | no video | 7 s | 235, 235 |
| 22 | 4% | 270 / 385 | 0.84 | no video | 7 s | 235, 240 |
| 23 | 2% | 260 / **never** | 1.15 | no video | 7 s | 225, 235 |
| 41 | 0% | 265 / 380 | 1.06 | no video | 8 s | 255, 280 |
| 1 | 4% | 245 / 370 | 1.20 | no video | 7 s | 225, 225 |

The other listener's video kept its size, its frame rate and its bitrate in all of them.

| `nine` | steal | kbit/s | mouth to ear | concealed, % | glass to glass | frozen, s a minute |
|---|---|---|---|---|---|---|
| 21 | 0.1% | 2,051 | 230 / 270 | 0.41 | 300 / 433 | 1.3 |
| 22 | 1.7% | 1,948 | 220 / 260 | 0.43 | 303 / 438 | 2.1 |
| 23 | 0.2% | 2,121 | 240 / 270 | 0.50 | 313 / 479 | 1.5 |
| 41 | 0.3% | 1,953 | 225 / 270 | 0.49 | 319 / 496 | 4.0 |
| 1 | 1.3% | 2,038 | 255 / 270 | 0.49 | 311 / 492 | 2.9 |

A first run of each at `ee9d810`, with seed 1, gave a p99 of 385 ms at 1 Mbit/s, 355 ms at 300 kbit/s, and 285 ms and 1,964 kbit/s in the room of nine.

The rooms of four and nine have cameras of 360p, since 8 cores cannot encode more. One run of each at 720p was invalid for that reason. In them the capped listener's p99 was 385 ms, and the listener of nine got 2,219 kbit/s.

## What is missed

- **Glass to glass is 442 to 638 ms at p99**, where the target is 400, and video is frozen for 0 to 2.9 s a minute (the worst of eight pictures for up to 4), where it is 1. The cause and the designs are above.
- **At 300 kbit/s, one run of six had no p99.** 1.02% of its speech was not heard, all of it at the moment of the cap, when the queue overflowed before feedback could reach the relay. The rest came within 390 ms at p95.

## Wrong guesses

- **"The benchmark will show 570 ms."** On the promise's own links it showed 250, and we doubted it. Only a link without jitter, or a clean listener, gave the 570.
- **"Bound the video, and lip sync can stay."** Lip sync follows Chromium's estimate, not the bound.
- **"In-band FEC helps a NACK."** With it, NetEq settles on a buffer that is too short for retransmissions, and conceals five times as much as without.
- **Speech counted as unheard if the mean mismatch over 140 ms was high.** One concealed packet of 22 ms then made 140 ms unheard, and a run with 0.45% concealed had no p99. It now takes a gap of 80 ms. That was
  changed before the runs above.
- **Our first scene had two patterns moving through each other.** Chromium answered it by scaling 720p down to 180p.
