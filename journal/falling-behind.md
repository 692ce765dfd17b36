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
