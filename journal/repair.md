# How do we repair loss? Parity going up, resends coming down

**The rule.** Our own client's uplink is repaired by parity, and its downlink by retransmissions.

This is the design for our own client. [Browsers get another](stock-repair.md).

**The problem.** At 5% loss on each of two hops, a picture of two packets meets a loss about one time in five, and every
later picture waits for it. The promise is 400 ms at p99; the target is 280 ms for at most 30% more bytes.

**What the arithmetic said before we built anything** (calculated). A frame takes about 115 ms. One repair adds about
130: to notice, to ask, and for the resend to come. So the target allows one repair, and all the ways of needing two
must add up to under 1%. There are three:

- The request or the resend is lost: one repair in ten.
- The loss is the last packet before a pause, which no gap shows until the next frame, 67 ms later (thin: 200).
- Both hops lose a packet of the same frame: 1.1% of frames, which is too much by itself.

## What we built and measured

[`scenarios/extra/repair.yaml`](../scenarios/extra/repair.yaml): 30 rooms for 25 s, links of 40 ms plus up to 20, 5% loss
each way; then the same with losses in bursts of 4. Each is one run on a shared machine. The chosen design was run twice
to show the noise: 5 ms of delay (13 in bursts) and 10% of the CPU.

| | p99 in ms, audio / video | in bursts | overhead: all (up, down) | relay us a packet |
|---|---|---|---|---|
| plain NACK | 375 / 476 | 389 / 493 | 0.08 (0.06, 0.09) | 5.6 |
| ask twice, resend twice | 277 / 410 | 364 / 453 | 0.14 (0.10, 0.14) | 5.7 |
| and suspect the tail | 256 / 338 | 339 / 424 | 0.22 (0.11, 0.24) | 5.1 |
| **and parity and redundancy going up** | **255 / 256** | **304 / 393** | **0.21 (0.56, 0.15)** | 5.8 |
| the same again | 260 / 262 | 301 / 406 | 0.21 (0.56, 0.15) | 6.4 |
| with tail probes from the relay in place of suspicion | 252 / 255 | 305 / 393 | 0.20 (0.56, 0.14) | 5.0 |
| with parity and redundancy coming down too | 155 / 236 | 296 / 386 | 0.58 (0.56, 0.59) | 6.4 |
| parity and redundancy on both hops, plain NACK | 160 / 297 | 338 / 451 | 0.56 (0.55, 0.56) | 6.8 |

Commit `115fd28` has every row behind a switch. The relay's CPU here is mostly the fixed cost of a lightly loaded
loop, and the rows do not differ by much more than the noise.

## Why this one

- **Parity on the uplink is free.** It costs 56% of a sixth of the bytes, and wins that back: a frame that is late at the
  relay makes every listener ask for it in vain, just as it leaves. It takes 80 ms off video's p99.
- **Parity on the downlink is not.** It buys 20 ms of video and 100 ms of audio for nearly three times the overhead, which
  is over even the promised 0.5. In bursts it buys nothing, since a burst takes the parity too.
- **Probes and suspicion tie.** A probe is an empty packet after each picture. Suspicion is the receiver asking for the
  next number when the newest packet has no marker, or when the next frame is overdue by the stream's own cadence. We
  kept suspicion because it adds no datagram on a clean link, where probes add one to every two; because it covers
  sound; and because it needs nothing of the sender, so the relay uses it on browsers too.
- Redundant audio on the downlink alone would have bought most of that 100 ms for about 6% (calculated). Audio meets the
  target without it, so we left it out.
- Speakers send parity only while the relay's reports show loss, so a clean link pays for 3 s.

Nothing here does well in bursts. The twin of a request follows by 4 ms and often shares its fate. No promise of
400 ms covers such links; on lossy.yaml's poor ones, 98% of video and 99.8% of audio arrived within the second allowed.

## At full size

lossy.yaml, 300 rooms, seed 6, passed: p99 250 ms for audio and 251 for video in both groups, with an overhead of 0.220
(0.575 up, 0.153 down). [`bystanders.yaml`](../scenarios/extra/bystanders.yaml) is the same without the bad guests: its
bystanders had 252 and 253 ms. So the bad guests cost the other rooms nothing that one run of each can show.

Every run of lossy.yaml at full size while we built this, on a shared machine:

| seed | cores | verdict | p99 in ms, audio / video | overhead | the lab's lag at p99 |
|---|---|---|---|---|---|
| 6, before the relay's trains | 10 | invalid: the cores were nearly full | | 0.198 | 92 ms |
| 6 | 14 | passed | 250 / 251 | 0.220 | 5 ms |
| 1 | 11 | invalid, and promises broke; the cause was not found | | | 442 ms |
| 2 | 11 | passed | 256 / 258 | 0.223 | 6 ms |
| 3 | 11 | passed, but over the target of 280 | 277 / 298 | 0.231 | 18 ms |
| 4 | 11 | passed | 267 / 276 | 0.226 | 12 ms |

Delay follows the lab's lag, which a repaired frame pays several times. In every passing run some speaker got three
keyframe requests in 3 s, which is the limit, and in the invalid ones some got four: each relay paces its own requests,
so a speaker who swings between the two can be asked by both.

## Poor links

One run of `main.yaml` failed because a guest on a poor link got 43% of 230 frames within a second, where half is promised. To see how rare that
was, we ran 300 rooms of a host and a poor guest, and looked at the first 15 s of some 350 such pairs. Two things were wrong. The two copies
of a request, and of its answer, went out together, so one burst took both; and on such a link there is time for only two rounds. And a
listener who lost 15% was always at the limit of their share of resends.

Now, past a round trip of 180 ms, the second request follows half a round trip after the first, and each is answered once.

| video within 1 s | to the poor link: median, p1, worst | from it | repair bytes, down | resends refused |
|---|---|---|---|---|
| copies together | 96%, 64%, 58% | 95%, 79%, 74% | 32% | 2,427 |
| **copies apart** | 100%, 90%, 87% | 97%, 84%, 81% | 27% | 9 |

## Stock browsers

Two headless Chromiums, each behind the 5% link, for a minute, by their own `getStats`
(`KITELINE_TALK=60s go test ./e2e -run Lossy -v`). Neither changed relay in any run.

| | frames decoded | freezes, and their seconds | sound concealed | jitter buffer in ms, video / audio |
|---|---|---|---|---|
| at first | 891 and 398 | 2 (0.5) and 25 (35.7) | 5.8% and 7.8% | 140 / 112 and 63 / 56 |
| with RTX and audio NACK | 917 and 933 | 3 (0.8) and 4 (1.0) | 0.8% and 0.7% | 129 / 151 and 119 / 163 |
| later, with `sps-pps-idr-in-keyframe` | 905 and 912 | 2 (0.5) and 5 (1.4) | 0.9% and 0.6% | 137 / 147 and 128 / 151 |

Both kept their camera at 600 kbit/s, so transport-cc did not take the random loss for congestion. A browser sends no
parity and asks only once, and that is the second of freezing that remains.

## Wrong guesses

- **"RTX is only bookkeeping."** We resend the same packet on the same SSRC, and at first offered browsers no RTX. One of
  the two then froze for more than half of the minute, and its camera was asked for a keyframe 26 times. Our reading:
  without RTX, Chromium puts its padding among its video and does not resend it, so a lost one is a hole that never
  fills. Taking RTX on the uplink ended it.
- **"An answer may only echo the offer."** Chromium never offers NACK for sound, but uses it if the answer lists it.
- **"The first packet to come is about the first that was sent."** A slot opens with a keyframe and the frames behind it,
  in a burst that jitter shuffles. The receiver dropped all that lay more than 7 before the first arrival, as
  duplicates, and waited a second to ask for a keyframe. Steady runs never showed it. In
  [`joins.yaml`](../scenarios/extra/joins.yaml) it broke the 2 s promise for 2% of joins (p99 2.2 s; it is now 1.2 s). We first suspected the handshake,
  and found the cause by printing what each listener held when it gave up.
- **"So a slot can be numbered from its first packet."** If a speaker's first sound was lost on the way up, the relay had it resent, and
  then had no number to give it. `random-1543.yaml` failed by that one packet, in a group that had seven. A new slot now keeps three numbers free. In 800 short rooms
  at 3% loss, 12 speakers' first packets had reached nobody, and now none is lost in that way. The file still failed two runs of 31,
  and in the one that we traced the packet had been lost on the way down too, after the listener's one guess at it. So those three go twice. A slot that has been used cannot do the same without
  a hole that may never fill, so there the first packet has only the redundancy of the second.
