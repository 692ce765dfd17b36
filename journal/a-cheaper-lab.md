# How does the lab carry 13,200 speakers in ten cores?

**The rule.** Speakers share a loop and a socket. Each takes its packets in batches, no later than its link's least delay, and does what it would have done
one packet at a time ([incoming.go](../internal/rtc/speaker/incoming.go)). No saving may change what the servers are sent, or add lag.

## The problem

On `storm.yaml` the lab took 15 of the machine's 32 cores, over 1 ms for each second of a thin speaker. Such a speaker gets
33 trains a second and sends 21 datagrams. A profile of 600 rooms put two thirds of the lab's time in the speakers' loops. Two
fifths of that was the kernel, at one system call for each datagram and one `epoll` event for each train. Most of the rest
was waiting for memory: about 40 cache lines for each packet, none of them in the cache.

## What we did

One run each of 500 thin rooms, on ten cores of a busy machine. The mixer did the same work in every run, so its column
shows the noise.

| | commit | lab | relays | mixers | lab's lag at p99 | lab's memory |
|---|---|---|---|---|---|---|
| a socket for each connection, two runs | `8c348e0` | 2.9, 3.2 | 2.1, 2.1 | 0.97, 0.99 | 86, 115 ms | 1,436 MB |
| one socket for each loop | `6aa9f9f` | 1.89 | 1.52 | 0.73 | 9 ms | 1,324 MB |
| the long tick; no wakings in a pause; shorter histories | `28d8889` | 1.85 | 1.37 | 0.80 | 8 ms | 953 MB |
| prefetching; played frames filed a second at a time | `bb80432` | 1.66 | 1.37 | 0.82 | 8 ms | 936 MB |
| no parity for lone packets at light loss | `e4a7ea2` | 1.59 | 1.30 | 0.82 | 7 ms | 976 MB |

The first two runs were late, and so paid for needless repairs; one of them was also being profiled. The first step is
therefore smaller than it looks. On `main.yaml`'s workload, at 130 rooms and without its `cpus`, the lab went from 2.20 cores
to 1.78.

- **One socket for a loop, and an address for each connection.** The lab's host has 4,094 spare addresses. `IP_PKTINFO` says
  which one a datagram leaves from or came to, so a turn needs one `recvmmsg` and one `sendmmsg`. A relay still sees a
  different source for each connection, and the same wire. A speaker who rebinds keeps sockets of its own, as does every
  speaker on a machine without spare addresses, or whose sockets may not hold 4 MB.
- **This flatters the relay.** On one machine, its `sendmmsg` also runs the receiver's half of the kernel. About a tenth of its
  time went on waking the lab's `epoll` and finding cold sockets. That was never its work, and between machines it never paid
  it, but figures from before and after `6aa9f9f` do not compare. Nor does the bare loop, whose receivers are its own.
- **Thin rooms always keep a tick of 50 ms**: 27 trains a second for each listener instead of 39. It costs 20 ms at the median
  and 40 at p99, which is then 300 ms at 2% loss and 313 at 5%.
- **Parity for a picture of one packet is a whole copy.** Without any, on 50 thin rooms:

  | loss | video p99 with, without | datagrams to the relay with, without |
  |---|---|---|
  | 2% | 293, 301 ms | 138,000, 114,000 |
  | 5% | 311, 340 ms | 157,000, 142,000 |

  So such a picture now gets parity only above 3.5% loss. The standard profile has none of one packet.
- **A fresh virtual machine has no memory yet.** Its host supplies each page at the first touch, and a huge page took about
  7 ms, inside a loop. That was 8% of the machine during the ramp. Twice we ran the same commit two times running, and both
  times the first run was invalid and the second valid. The lab now touches what a run will need before it starts. That
  cannot help where the guest hands free memory back to its host, and we have no run that shows its gain alone.
- **Relays go first on a shared core whenever the workers do.** Behind the lab's threads, their loops had stopped for over
  500 ms with a sixth of the machine idle.

## What we did not keep

- **Sharing a port between connections to different relay ports** needs no spare addresses. By our count it leaves a loop 30
  sockets for 48 trains, so we did not build it.
- **A short cut in resolving a playlist's names** saved 0.2 µs of 0.4, and was not worth its lines.

## Wrong guesses

- **"A thin speaker has too few packets to share a system call."** It has, with itself. Four hundred have plenty.
- **"Prefetching will take two thirds off the loops' own time."** It took about a quarter.
- **"A machine is full when it is 100% busy."** Threads waited for tens of milliseconds with 13 to 19% of it idle. About 26 of
  32 cores can be used.

## A second try

The lab took 10.5 ms for each second of a standard room, and the target was 6. **It is missed by far.** A profile, in percent:

| | sending, in the kernel | reading, in the kernel | the loops' own work | viewers and probes | the rest, chiefly Go's runtime |
|---|---|---|---|---|---|
| standard | 26 | 8 | 41 | 15 | 10 |
| thin | 21 | 6 | 34 | 21 | 18 |

Every datagram has its own jitter, so none can share a trip through the kernel with another, and each visit to a speaker finds it cold. Only fewer datagrams change that much.

| change | gain |
|---|---|
| The probes read parts with mp4ff, which uses no reflection | Parsing had been 5% of a thin lab, and 3% of a standard one. The new parser passed boxes of unknown versions, which `TestTwoParsersAgreeOnEveryDamagedHeader` showed, so those are checked beside it. |
| One flush for a turn; prefetching for NACKs and for the record; no URL parsing of plain names | Not measured alone. |
| **All of those,** before and after, in ms a room: 200 standard rooms and 500 thin, on 8 of 32 busy cores | 13.13, 13.06; 4.50, 4.34 |
| The same, twice side by side on 4 cores each: 100 standard rooms | 11.02, 10.63; 12.45, 11.81. The relays, which had not changed, differed by as much. |
| and 220 thin rooms | 3.90, 3.40; 4.30, 4.16 |
| Not kept: loops of 320 speakers every 2 ms, and thin ones of 800 every 8 | 6% and 7% more. But it adds to every delay that the lab measures, and spends the lag that decides whether a large run is valid. |
| Not kept: thin loops of 800 alone | 2%, within the noise. |

So 4,000 thin rooms would still take the lab about 17 cores, and were not run.

## A third try

On a Xeon the lab took 12 ms for each second of a standard room, 17 for a stock one and 3.4 for a thin one. **It is now only a little cheaper.** What is left is in the table below,
and none of it can go while every datagram passes through the kernel, is opened, and is checked.

| standard rooms, % | sending, in the kernel | reading, in the kernel | SRTP | checking payloads | repair and decoding | capture | viewers and probes | Go's scheduler |
|---|---|---|---|---|---|---|---|---|
| | 21 | 7 | 11 | 5 | 14 | 10 | 12 | 4 to 8 |

**Lookahead.** Nothing that a speaker does about a packet reaches the relay in under the link's delay, 40 ms. So the loop lets packets collect for 30 ms, and then
has the speaker take them with the clock set back for each. Handshakes and checks are still taken on time, and so are captures, so the lab's lag means what it did.
`TestASpeakerThatLooksAheadDoesAllTheSameAtTheSameTimes` compares every byte sent and every frame played, to the millisecond, with a speaker that has no lookahead.
One thing differs from before. A frame is now stamped with the turn in which it was due, unless the loop is over 10 ms late, so measured delays are 1 to 4 ms shorter.

The loops alone were timed in virtual time, two builds at once on one core, which repeats within 1%. Whole labs ran side by side on the same eight cores. Each figure is one run.

| change | loops alone: standard, stock, thin | the whole lab |
|---|---|---|
| Lookahead, with packets read in place | −8%, −9%, −4 to −6% | |
| A playlist's known segments are not parsed again; unplayed frames are filed once a second | | parsing had been 8% of a thin lab |
| Both of those | | −2.5%, −5.8%, −0.4% |
| Buffers by size, and prefetching the history | −1%, −2%, −1% | |
| Not kept: a turn every 2 ms | | −2.4%, for 1 ms more lag |
| Not kept: one loop for 630 speakers, in place of four | | −14%, with a lag of 186 ms |
| Not kept: sleeping in the kernel, past Go's scheduler | | no gain |
| Not kept: prefetching each speaker's tracks just before its visit; smaller batches of passages | within 1.5% | |
| Not kept: no prefetching for a visit | +9%, +15%, +11% | |
| Not kept: no prefetching of a datagram that is about to be sent | +3%, +3%, +2% | |

**Memory.** A worker collects at five times its live heap, and had begun to touch all of that ahead, though few runs get so far. It now touches 256 MB beyond what it has used.

**Wrong guesses.**

- That a tenth as many visits would halve the cost of receiving. Prefetching had already hidden most of the misses, and a packet's 400 ns of repair and decoding are mostly instructions.
- That waking a thousand times a second was much of the cost. Half as many turns saved 2.4%.
- We did not build a packet socket with a transmit ring, which might save 8%. It would have to repeat the lab's cuts and detours, and would change what a relay's reads cost.
