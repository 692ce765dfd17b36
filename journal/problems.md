# What is not carried

**The rule.** Whoever drops a speaker's media notes why, each time. A note lasts 2 s. Relays and mixers list their notes in the presence report, and control shows them.

## The problem

Only lateness reached the speaker, by a list in the mixer's heartbeat that held about fifty guests. It took 5 s to begin. The policer and the decoder logged once for
each connection, and never that it had ended. Shedding, a missing keyframe and a second SSRC were reported to nobody.

## Options

| | |
|---|---|
| In the heartbeat, as lateness was | One datagram cannot name the rooms of a relay that sheds. |
| As events in the room's order | They would be durable and ordered, but 2,000 writes would meet the ledger just as a relay is overloaded, and each would push a seat change out of the 64 that a room remembers. |
| **In the presence report** | Every control node already fetches it twice a second, and it already feeds a signal and the room's state. Mixers now serve one too. |

Only the third was built. It deletes the heartbeat's list and its truncation, and the policer's and the aligner's own "logged once" flags.

A note that lapses needs no code to clear it, so no path can forget to: not a mute, a new connection, or the death of the node.

## Speech that is partly missed

`late` needed over half of the packets in six parts. A sender that stalled for 0.7 s in every 1.7 lost 7 to 10% of its speech, and was never listed.

The mixer now remembers each speaker's lossy parts for 30 s of speech. At each new one it looks back to each earlier one, leaves out the worst second between them, and lists the speaker if the rest is 4% and 20 packets.
A packet that never came counts too, but for the first of each gap: an encoder with no repair loses 5% on an ordinary link, and concealment covers that.
The problem is then held for three times the longest pause between losses, from 10 to 30 s. One unbroken outage has no pause, and clears as quickly as before.

These are counts among 200 simulated speakers who talk for two minutes, and lose runs of five packets at random:

| share lost | 10 packets, held for three pauses: listed, listed twice | 20 packets, and held for 10 s at least |
|---|---|---|
| 1% | 62, 4 | 17, 0 |
| 2% | 180, 85 | 106, 18 |
| 6.5% | 200, 19 | 200, 2 |
| 10% | 200, 11 | 200, 0 |

With single packets, none is listed at 2%, and all are listed once at 5%. A hold of twice the last pause was tried first, and flapped in the first test of random bursts.
The cost of the larger count is time: the stalling sender above is listed after 11 s, and not 6. A speaker without losses costs two additions a part.

## When a whole node sheds

The note is one for the room, and the report writes each distinct problem once with the rooms that have it. For 2,000 rooms that is under 40 KB. A guest is signaled only their own.
The webhook has no queue, only each room's latest list, with 64 posts in flight at the lowest priority. Each loop logs 20 lines a second at most.

## Figures

With a 4:4:4 camera, the signal, the room's state and the webhook all had the problem 2.3 s after the offer's answer, and had cleared it 2.7 s after the camera was mended (one run).

## Left out

A list that changes again before the receiver has accepted it is never delivered. And unlike events, problems have no stand-in for a first control node that cannot reach the receiver.
