# Encoders that we did not write

**The rule.** A connection whose offer has no receive slots is an encoder's. Its frames are placed by their arrivals and [the answers to our ICE checks](bugs/senders-without-rtcp-could-not-be-placed.md), or by arrivals alone once it has ignored about a second of
those. Its echoes are not used, the length of its handshake does not count, and it is never asked for a sender report (`capture.Connection.SendOnly`).
For any connection, the relay NACKs nothing that it has policed, and no video if the offer lacks `nack`.

## The problem

A review of 108a10a found that GStreamer with x264 got no picture into the feed at 1.5 Mbit/s, with a million NACKs in 40 s. At 600 to 900 kbit/s the feed was blank and
silent for 23 s, in four runs of five. Our own test of WHIP used Chromium, which is nothing like an encoder.

We did not have the reviewer's pipeline, so we wrote `e2e/testdata/whip.py`, and varied it. Each figure below is one run on loopback.

| what the encoder met | how it showed | now |
|---|---|---|
| The offer's profile was `42c01e`, and we looked for `42e0` | 400 | accepted |
| The limit of 1.3 Mbit/s. The relay NACKed what it had dropped, and dropped the answers | at 108a10a and 1.5 Mbit/s: 489,059 NACKs in 27 s, and 81 frames decoded | the limit is 8 Mbit/s in a real room. At 11 Mbit/s: 14 to 70 NACKs in 10 to 12 s, a line in the log, and audio but no video in the feed |
| Our request for a sender report (RFC 6051), which was added after 108a10a | GStreamer 1.22's RTCP thread hung at its next report, and all media stopped within 0.7 s, in every run with audio | not sent to an encoder |
| Its first sender report came with an echo, so we took it for an exact bound. In the run that we traced it was wrong by 2.6 s, and the next came 7 s later | blank and silent for 8, 25 and 25 s, in three runs of three | in the first segment after the offer, in three runs of three |
| We waited for an echo for ten times the length of the handshake | in virtual time, a handshake of 2.2 s cost 23 s | 1 s |
| x264 puts an access unit delimiter before the SPS | in virtual time, the relay knew of no keyframe after the first | found anywhere in the frame |
| `a=setup:passive`, which we understand FFmpeg's muxer to send | 400 | the relay starts DTLS |
| Then its first keyframe overtook the end of our handshake | 57 datagrams dropped, and a keyframe request, which a broadcast encoder may ignore | kept until the keys come |
| The ICE-TCP bridge passed 1,200 frames a second, less than the relay's new limit | at 11 Mbit/s a queue grew in TCP, and took the audio out of the feed too | 2,400 |

Now 720p and 1080p at 6 Mbit/s, audio alone, video alone, and x264 with its lookahead are each in the first segment that starts after the offer.

The wrong reports come from a pipeline that never handles GStreamer's latency message, as a short script may well not, and that has a backlog when it connects
(`--careless --wait=2`). Its reports' RTP times then run at about twice the true rate.

**The 23 s were not reproduced at 108a10a.** Seven runs of that build at 600 and 800 kbit/s were all in the feed within a second. The figure fits its rule, which waited
for 20 s after any echo. The two rules above that replaced it could each still cause a blank of that length, and both are gone for encoders.

## The options for capture times

| option | result |
|---|---|
| Treat an encoder like any sender | The table above. |
| Stop the requests and the wait for a slow handshake, but keep the echoes | Passed with a careful pipeline. The careless one was blank for up to 25 s. |
| Believe an encoder from its first steady frames | Not built. The first second finds the quickest frames, and the mixer places half of it in hindsight anyway. |
| **Arrivals only, after 20 ignored reports** | Kept. |

What that costs: an encoder that answers no ICE checks and is behind a queue that stands for over a second is mixed late by that queue, even if it echoes. That was already so for those that never echo
([promises](../docs/reference/promises.md)). Its path is taken to be 50 ms long.

## Wrong guesses

- We took the hang for a fault of our script, and gave the script a handler for latency. That changed nothing, except to hide the wrong reports for a while.
- The first fix for the NACKs was to send none for video for a second after any was policed. That left audio, which a unit test then had NACKed 13,078 times.
  Now the receiver is told the sequence number of each policed packet, and asks for nothing up to it.
- All the first runs went over TCP without our knowing: libnice does not use loopback unless it is told to. Only the bridge's limit gave that away.
