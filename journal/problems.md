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

## When a whole node sheds

The note is one for the room, and the report writes each distinct problem once with the rooms that have it. For 2,000 rooms that is under 40 KB. A guest is signaled only their own.
The webhook has no queue, only each room's latest list, with 64 posts in flight at the lowest priority. Each loop logs 20 lines a second at most.

## Figures

With a 4:4:4 camera, the signal, the room's state and the webhook all had the problem 2.3 s after the offer's answer, and had cleared it 2.7 s after the camera was mended (one run).

## Left out

A list that changes again before the receiver has accepted it is never delivered. And unlike events, problems have no stand-in for a first control node that cannot reach the receiver.
