# Speech after a return from the standby lay seconds early

**Found by** an independent test of the core, with a model of a browser that sends no abs-capture-time.

**How it showed.** A guest moved to the standby in a stall, and returned as it ended. Their first 0.15 to 0.6 s were saved early by the time away, in 10 of 10 rooms.

**Cause.** The timestamps had stood still, and the primary had heard nothing meanwhile. So the packets are those that a longer backlog would have, until a report and a round trip show the slip.

**Fix.** The video of the same connection follows the clock, and a sender never holds audio back behind later pictures. So audio that seems over 250 ms older than a picture which came before it is flagged `MayBeFresh`.
A mixer leaves flagged audio unsettled for up to 3 s, until a packet with sure bounds has come, and places it by that packet. It used to take the first unflagged one, which often had no bounds.

| time away, in a stall of 2 s on both paths | speech that lay early | now |
|---|---|---|
| 0.6 to 0.9 s | over 1 s | at most 40 ms |
| 1.0 to 1.6 s | 940 to 120 ms | at most 40 ms |
| 1.7 to 2.6 s | at most 60 ms, with the mixer's half of the fix | at most 40 ms |

**What failed.** We first flagged audio that seemed to be from after the first packet at the other relay. That changed no figure. If only the primary's path stalls, the relay already knew that the speaker was away.
If both stall, the other relay's packets come in the same instant as the backlog, and are dated by their arrival.

**What is left** is a limit. A sender with no video gives nothing that shows where the visit lay, and the live mix may already have used the early date.

**Test.** `TestSpeechAfterAReturnAtTheEndOfAStallLiesInItsPlace` tries 21 times away, with one path stalled and with both.

**Role.** Relay.
