# Input that costs us more than its sender

**The rule:** a speaker is charged for the work that their bytes ask for, not for the bytes, and before that work is done. The
figures are in [speakers.md](../docs/guides/speakers.md#limits).

## The problem

Every limit counted packets or bits. An outside review found two inputs for which those say nothing: an offer of 454 KB that took
a relay 7 to 10 s, and 250 kbit/s of video that held 600 pictures a second. We then built the worst input that we could for
everything else that a speaker can send. All figures are single runs on a busy Xeon, and vary by a third.

## At the relay

`BenchmarkAbuse` sends 500 datagrams a second into a room of nine. A normal room costs about 5 millicores.

| millicores | one speaker, before | after | all nine, after |
|---|---|---|---|
| NACKs in datagrams of 64 KB, which IP reassembles | **3,130** | 2 | 3 |
| NACKs in 1,500 bytes, naming 6,200 packets each | 88 | 4 | 31 |
| STUN of 64 KB, full of attributes | 52 | 1 | 3 |
| STUN of 1,500 bytes | | 3 | 20 |
| sender reports, jumps in sequence or timestamp, tiny keyframes, an endless frame, new SSRCs, FEC | 3 or less | 4 or less | 13 or less |
| audio whose packets all differ in size, with or without RED | 9 to 20 | 11 to 33 | 54 to 117 |

The first row was worse than the reported case: RTP was held to 1,500 bytes, but RTCP and STUN were not. The last row is mostly
system calls, as no two packets share a GSO batch. Sorting them into batches was also quadratic, and now takes 96 at a time: nine
such speakers went from 147 to 101. `BenchmarkLoop`, old and new at once on one core, gave 2,152 and 2,147 ns a packet, 2,524 and 2,523, and 2,304 and 2,318.

**Offers.** A size limit alone would not do. Chromium's offer with simulcast has 54 KB, so the limit can't be much under 150, and 140 KB
still took 0.6 s. With formats read in one pass it takes 1.3 ms, and a refusal 2 µs. Control limits each token, but every control node
does so separately, so the relay has its own limit for each speaker.

**TCP.** With 600 files, 700 strangers locked a speaker out. Refusing newcomers gives the port to whoever filled it, so they evict instead.
By reading, we also found that a stranger could have a frame of two bytes forwarded at any rate, and that one speaker could hold 1,500 connections.

**Wrong guesses.** We expected DTLS to be the worst. A certificate with a 60 KB RSA modulus cost 20 ms, because pion refuses keys over 8,192 bits.
570 datagrams full of empty handshake messages cost 50 to 120 ms, because its buffers are bounded. We added nothing for either.
PLI and FIR were not measured: they already restart a slot at most once a second, with at most 150 packets.

## At the mixer

`BenchmarkHostileCamera` gives cores for a room with one 1080p camera at 15 frames/s. An empty stage costs 0.04, and six honest 360p cameras 0.23.

| | before | after |
|---|---|---|
| one skipped picture in each frame | 0.16 | 0.15 to 0.18 |
| forty in each frame | **1.14**, and the feed gained 45 s in 68 | 0.04 |
| only keyframes | 0.25 | 0.21 |
| a new size in each, with 16 reference frames | 0.55 | 0.04 |
| eight overlapping pictures that look like slices | | 0.38 |

**Where to charge.** The obvious place is where a frame is parsed. But pictures are decoded only when shown, so frames that all came late
can be saved up for one stall, and a new codec decodes the whole chain again. A budget for each stream is renewed by reconnecting. So
the charge is made where frames are handed to the codec, and the aligner keeps the account, for each speaker.

**Overlapping slices** pass a check of where slices start. We expected forty to cost forty pictures, but OpenH264 gave up after 18 ms, where one
costs 6. Fed one NAL unit at a time it stops after 10.

Slices that overlap and skip their macroblocks still got past this, so a speaker now [also pays for the CPU time taken](codec-libraries.md#wrong-guesses).

**Opus** packets of 50 bytes can hold 120 ms. 500 a second took a tenth of a core, under the room's lock. Audio is now decoded at twice real time at most.
A frame that never ends costs the aligner 1 millicore, and was left alone.

**What is left.** A macroblock costs from 0.2 µs (skipped) to about 0.7 (intra), and the limit must admit honest video. By those figures nine speakers who
all send only intra frames at their limit need most of a core, several times a real room's price. We did not run that.
