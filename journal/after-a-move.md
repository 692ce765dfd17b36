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

## Stays

That last patch lost what a speaker said on a short trip to the other relay (17). This time we wrote a sweep first: a speaker begins, moves after 30 to 560 ms, and comes back after
340 to 700 ms or never. For order, their clock also steps by up to 400 ms at the move, the new relay is wrong by up to 190 ms the same way, and they may talk in short words or have no camera.

It showed that finding 14 was not closed. A step back of 57 ms ran sound backward with a single move. Sound took the picture's word that a stream was the later, though
the picture had never left that stream, and had only begun after the sound. It now takes the word only of a picture that has moved.

And we had been asking the wrong question, which stream is running. A stream is a series of *stays*, and two stays cannot overlap. So a short stay is left for one that begins when it is over, and outlasts it by 200 ms
by both witnesses. A stay counts both tracks, and packets that have come but are not yet due.

| | the running stream (999335a) | stays (907cb72) |
|---|---|---|
| trips that run backward, of 168,000 | 3,237 | 0 |
| trips that lose anything, of 840 with packets that take up to 100 ms and relays that agree | 530 | 0 |
| the most sound lost on a trip there and back, with packets that take 150 or 250 ms | 920 ms, 920 ms | 40 ms, 180 ms |
| the same with one move | 20 ms, 100 ms | the same |

Two drafts failed the sweep. One asked only that the two stays together last 200 ms. The other measured the 200 ms by the sender's clock alone.

No rule can both lose nothing and be safe against any error. A stay that a step and a wrong relay have carried right past another looks just like one that came before it, and the deadline
shows us only 260 ms ahead. We chose the bound that the old rule meant to have.

## A false start

`failover.yaml` had passed on every build for a long time, and then failed once at 62fc3c4: a guest who joined during the drain lacked 540 ms of sound. We had kept no record. So we drained four times a minute under
many joins (`joins-and-drains.yaml`), and of about 90 guests who changed relay within 200 ms of their first frame, five lost their next 7 to 9 pictures.

Our first four runs, of 110 larger rooms, were invalid and showed nothing. `joins-and-drains.yaml` too is mostly invalid on 8 or 9 cores; its run on the final code had 20.

They had left the first relay before its first echo, so it was never sure of anything. The second relay's bearing placed those few packets, and they were mixed. But then nothing independent could show
that the second stream came after the first, and it waited out the 600 ms.

| option | |
|---|---|
| Let the unsure relay's guess be the second witness, since a bearing moves it by under 200 ms | The sweep of order ran backward at once. A guess can itself be early. |
| Have our speaker stay 600 ms before a planned move | Not built. It would mend one client. |
| **Leave the false start out** | It costs under 300 ms that come before the join shows. The new test lost 29 packets and 9 pictures before, as the failed run had 28 and 9. |

That was half of it: two of the next 62 such guests lost the same nine pictures. We had believed the unit test, and should have looked. With the mixer's refusals logged, the second stream seemed to have opened days
before the first. A relay takes any report that is not the camera's for the microphone's, and before the first picture it does not know the camera's. So at every move, the first 60 ms of sound was
timed by the wrong report. That had also cost those three packets in about one move of 900. The relay now keeps the first report of a datagram, and drops it if the first sound has another source.
After that, none of 29 such guests lost anything, and one move of 4,300 lost three packets. Three of those four runs were invalid, as the lab lags under so many handshakes.

The false start is held only against the packets from before the move ([finding 35](audit.md)).

## What is left

- A sender's clock that steps forward at a move, while a queue is as long as the step, looks like no queue and no step. What the new relay is unsure of is then mixed late by the step.
- In a stream's first 600 ms, order can be wrong if the sender's clock steps back by over 200 ms at a move, and a relay is as wrong the same way. We saw that at 242 ms, with a draft.
- If the relays differ by over 80 ms, or the sender never reports, a move in those 600 ms loses the rest of them, as it did.
- A stall of half a second can still cost a quiet speaker their 95% of `speaker_delay`. No system can deliver in 400 ms what is sent 500 ms late.
