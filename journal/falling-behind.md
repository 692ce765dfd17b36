# What should a relay do when it cannot keep up?

## The problem

Admission goes by a forecast, and the same rooms cost a relay anything from 4.6 to 6.0 ms a second here, from one minute to the next,
according to what shares its core's cache and hyperthread. So a full relay will sometimes have too little time. What followed was out
of all proportion: two seconds at 100% became seven in which nobody saw anybody, in every room of the loop, and the feeds lost a tenth
of their frames.

## What we saw

170 rooms on one core, of which another process took 80 ms in every 500. Each row is a second, as the loop tipped over.

| datagrams read | dropped by the socket | packets that we asked for again | forwarded |
|---|---|---|---|
| 101,000 | 0 | 1,600 | 259,000 |
| 114,000 | 23,000 | 8,000 | 226,000 |
| 97,000 | 58,000 | 39,000 | 150,000 |
| 89,000 | 96,000 | 73,000 | 119,000 |

**The relay caused its own flood.** A step read at most 8,192 datagrams, and then asked for all that was missing *by now*. Those packets
were in its own socket. Every speaker sent them again, twice, which nearly doubled what there was to read.

## What we did

1. **A loop asks for nothing while datagrams wait**, and reads for up to 100 ms instead of up to a count. In the same test it then
   stayed at 1,400 to 2,300 requests a second with no drops, at 85% of the core and the other process on top, after one bad second at the start.
2. **Listeners no longer guess at an overdue picture**, unless pictures are 100 ms or more apart. The next one shows the loss almost as soon,
   and a relay that stalls is not asked for every frame. With stalls of 80 ms, the busier of two relays resent 23% more than the other before,
   and 6% more after; p99 was 330 and 334 ms. The larger gain was a surprise: it made [a longer tick](sending.md#the-tick) affordable.
3. **If steps still take over 100 ms for about a second, the newest rooms lose their pictures**, an eighth of the rooms at a time, and get them back
   oldest first. Their sound and their feeds go on. It breaks a promise for those rooms, but it is the fifth promise's order of preference.

## Wrong guesses

- **"Shedding will cure it."** We built that first. It kept the feeds whole in four overloads of seven, but in the others it shed most of the
  rooms and the loop stayed behind, because the trouble was on the way in.
- **"Shed early."** After half a second, it turned a lapse that would have cost everyone a little into gaps of 8 s for some.
- **"It is the collector."** A collection takes a full relay 20 ms of CPU, once in many seconds.

## A reserve for a bad moment

[`overload.yaml` still failed now and then](admission.md#side-a-a-price-corrected-by-measured-cpu). Two profiles of the same rooms, at a cheap moment and at a
dear one, differ by 1.7 times, and mostly where the loop waits for memory: three times as long in the prefetches and in `recvmmsg`. The mixers beside
it hardly change. So it is the host's caches or its placing of our cores, it strikes one relay at a time, and no meter can see it coming.

Worse, a loop that reached 100% got *dearer*. Its steps grew to 100 ms, listeners asked again for what had not come, and it answered twice: 22 resends
for 100 packets instead of 13. We wanted the opposite, a loop that gets cheaper just when it must, and pays with the 90 ms that the promise leaves.

`BenchmarkLoop` on 5% links, all variants at once on one core. The ns are of the median of three cores, and the others agreed within 3 points.

| tick, ms | a resend waits for a tick that is within | trips a packet | ns a packet |
|---|---|---|---|
| 80 | | 0.171 | 2,347 |
| 80 | 40 ms | 0.156 | 2,387 |
| 100 | 40 ms | 0.132 | 2,262 |
| 120 | | 0.142 | 2,259 |
| **120** | **40 ms** | **0.093** | **2,010** |
| 140 | 60 ms | 0.074 | 1,998 |

Neither a longer tick nor waiting gains much alone, which is why we had [dropped the second](prefetching.md). Together they save a seventh. The
requests for what a tick lost come a round trip after it: just *after* the next tick if that is 80 ms later, and just *before* it if 120. So the gain
depends on the link, and is less on one whose round trip is longer. Held there for a whole run, 200 rooms had a video p99 of 350 ms.

**A loop's ticks now slip by as much as it is behind, up to 40 ms, and a resend for a room whose tick is overdue leaves with that tick.** That needs no
threshold and no estimate, and acts within a few steps. And a request is not answered again before the first answer could have arrived.

We could not measure the whole effect well. We had another process take a share of the relay's core for 8 s, so that it lacked up to a fifth of what it
had just needed. But the host moved the cost by more than that within each run, and neither version's outcome followed the share.

| | runs that kept every promise |
|---|---|
| before; short by 0 to 20% | 1 of 9 |
| a tick that follows the load from 72 to 88%, with and without the rule against second answers; short by 7 to 17% | 1 of 9 |
| **slipping by up to 40 ms**; short by 0 to 20% | 4 of 9, one of them at 20% |
| slipping by up to 100 ms; short by 13 to 17% | 0 of 4. Answers waited so long that they were asked for again |
| all of `overload.yaml`, and a quarter of both survivors' cores taken: before, and after | 1 of 3, and 1 of 3 |

So the reserve is the benchmark's seventh, and these runs show no more than that it does no harm. Without shedding at all, three runs of five failed,
and two of those damaged the feeds, so that stays.

Short by a quarter or a third, a loop cannot even read all that comes, and the feeds suffer whatever it sheds. Shedding at every step that leaves
datagrams unread lost 2.0 to 3.4 s of their pictures, against 1.2 to 5.1, in four runs each. That was no clear gain, and was not kept.
