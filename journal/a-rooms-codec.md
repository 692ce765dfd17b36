# How does a room agree on a video codec?

**The rule:** it has none. Each connection agrees on every video codec that it offers, in each direction, and each packet names its own. A real room's answer lists VP8 first.
When a speaker could send something that another cannot decode, the relay names the codec that most can, and who is left out, in signaling and in its log.

## The problem

The relay never transcodes. Debian's Firefox has only VP8, a WHIP encoder or an app may have only H.264, and Chromium has both. They join in any order, and connect to two relays that share no state.

## The options

Only the last was built.

| | |
|---|---|
| The room takes the codec of its first speaker | Chromium picks H.264, and Firefox is shut out. It also needs a write to the ledger, for the relays to agree. |
| The room is created with a codec | The application must foresee its guests, and one H.264 encoder forces the choice on everyone. |
| VP8 whenever the sender has it, and nothing else | It needs no state, and browsers always meet. But an app with only H.264 never sees Chromium, which could have sent that. |
| That, and a choice for each sender when it matters | Chosen. |

The choice is a function of the offers, which both relays get, so they agree without talking. It travels in the primary's presence report, which control already polls,
and only for rooms whose clients differ. Our client changes codec with `setParameters`, and needs no new offer. A stock browser gets the choice as the first codec of its answer.
One that ignores a later change is reported by what it really sends.

We accept an H.264-only encoder into a room with a Firefox, and do not refuse either: the feed and the other speakers can show it, and Firefox still hears it.
H.264's profiles count as one codec. A browser that offers Constrained Baseline decodes High without B-frames, as the test with Chromium shows.

## VP8's picture ids

A VP8 packet may carry a picture id and temporal-layer numbers, and a receiver that gets them orders frames by them. They jump whenever a slot changes its source or its layer.
The usual cure rewrites them for each listener. That means a copy of every packet for each of them, and a record of the offsets, since a retransmission must repeat its bytes.

All those fields are optional (RFC 7741), and without them libwebrtc goes by RTP sequence numbers, as it does for H.264. So the relay cuts them off once, as the packet comes in, and a slot knows nothing of VP8.
What we give up is a receiver's freedom to skip a lost frame of an upper temporal layer. The relay repairs each hop and sends only whole chains, so it never offered that.
We did not measure what a jump costs: with the fields left in, Chromium still showed a slot's next VP8 source in the end.

## Opus that never came

The mixer used to leave a lost packet's time silent. It now takes the end of the gap from the next packet's in-band FEC, and conceals the rest, up to 120 ms. A gap in the timestamps with none in the
sequence numbers is DTX, and stays silent. With every seventh packet of a synthetic voice lost, the signal was 14.1 dB above the damage with FEC, and 6.9 dB with concealment alone.
A part's last packet is recovered from one that belongs to the next part, which has long arrived by the deadline.
