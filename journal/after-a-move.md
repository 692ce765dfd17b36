# Why were speakers missing from the feed, or out of step, just after a relay's death?

## The problem

At 464c375 `storm.yaml` failed two runs of three, on a busy host. In one, a speaker's sound was missing from the feed for 1.4 s. In the other, two speakers' sound was mixed
147 and 243 ms late, in two rooms at the same instant. Both came within seconds of the relay's death. On a quiet host the same code passed, so more runs would have shown nothing.

A busy host stops a virtual core now and then. So we did that on purpose: 600 thin rooms, a relay's death, and `SIGSTOP` for the lab's worker, in two patterns. All such runs are
invalid, since the lab is late. But they broke the same promises, in the same way.

| after the relay's death | 464c375 | 9469491, and again e8aa60b |
|---|---|---|
| for 5 s, the lab and then the relays stop for 25 ms in every 65 | 1.6% of all pictures missing from the feed, for up to 4 s; holds of 5.8 s | nothing missing, and no hold, in two runs |
| eight times, the lab stops for 260 ms | `content` broke in two runs of two, by sound that was 244 and 275 ms late | it held in four of four |

They were two bugs. (Six more runs at e8aa60b had ten cores each and not sixteen, on a busier host, and the lab lagged in the ramp too. Five broke `content`, mostly by sound that was
stamped 80 to 130 ms early: [every probe of a new connection had met a queue](capture-times.md#a-round-trip-that-is-long-from-the-start). That was mended later.)

## A relay that never sees an empty path

A track is unsure until an echo comes within 25 ms of the least round trip ([why](capture-times.md#time-proves-nothing)). When 12,000 speakers arrive at once, every echo may be
later than that for seconds, and all that they say is left out.

| option | |
|---|---|
| Allow more than 25 ms | Not built. What is allowed is added to the error, and two speakers must stay within 80 ms. |
| Probe idle standby connections, so that the standby knows each sender's clock | Not built. It needs sender reports on a connection that sends nothing, which a browser does not give. |
| **The mixer remembers what the last relay knew** | Each packet already carries its time on the sender's own clock, which is the same in all their streams. |

So the mixer keeps a *bearing* for each track: the last packet that a relay was sure of. For 20 s (pictures: 10) it places the unsure packets of another stream.
It costs no traffic, and no state that a successor could not rebuild from its replay. We had spent two rounds making the relay's evidence stricter, when the better
evidence was already at the mixer.

At first it could move a packet by 400 ms either way. A review showed that a sender's clock that steps at the move would then break the 300 ms, which the relay's doubt had
kept. It may now move one 170 ms earlier, or 40 later.

It does not guide its own stream. There the relay knew as much, and may be unsure because the sender's timestamps have jumped, which would mislead the bearing too.

## A sender that stalls

An echo proves that what comes behind it *left* the sender recently. We had taken that to mean that it was *captured* recently. A sender that stalls sends all that it captured
meanwhile in one burst, with a perfectly prompt echo among it. Mostly the burst ends with a fresh packet, which puts the others right. But if it holds a speaker's first word on that
connection, and the word ended during the stall, nothing follows. In a storm 9,000 silent speakers are about to say their first word.

The sender's report does know: it says how old those timestamps are. So for a track's first 150 ms only the report counts, if there is one. A sender whose reports lie waits
those 150 ms, and the mixer then corrects them by what follows.

## A first word, and a short stretch

- In `random-914.yaml` a guest's first word was over before the relay's first echo, so no sure packet ever followed it. The pictures' bearing now guides sound that has never been sure.
- The [audit](audit.md) found that a move within 600 ms of an unmute cost the rest of those 600 ms (finding 12). We let the mixer leave a short stretch when the sender's clock and the relays
  name the same distance. That was wrong twice. A bearing makes the two witnesses one, so a clock that stepped back ran sound backward (14). And asking that the stream be still
  running did not help when the speaker came back. It must now also have begun last. The test for that found an older hole: sound took the picture's word for a move even for packets from before it.

## What is left

- A sender's clock that steps forward at a move, while a queue is as long as the step, looks like no queue and no step. What the new relay is unsure of is then mixed late by the step.
- A speaker who moves just after an unmute, and is back within 500 ms, loses that time.
- A stall of half a second can still cost a quiet speaker their 95% of `speaker_delay`. No system can deliver in 400 ms what is sent 500 ms late.
