# How does AAC go on across a failover?

**The rule:** a part's audio looks 69 ms past its end, and nothing behind its start. An encoder that is given other samples than it foresaw starts afresh from them.

## The problem

FLAC's frames owe nothing to each other. Each of AAC's spans two blocks of 1,024 samples, and a decoder gets a block by adding the halves of two frames. libavcodec holds
one block more, to look for attacks. A part is 22 to 25 blocks, and seldom ends on one. So an encoder that is fed part by part always has 43 to 64 ms inside it. They die
with their mixer, although the head says that they are saved, and after a kick they would come out in the next part.

## The options

Only the last was built.

| where a successor gets those samples | why not, or why |
|---|---|
| From the head | 4 to 6 KB in each of the ledger's writes. They are a sum, so a kick would cost everyone their last 60 ms. |
| From a track of the last part | A takeover would wait for a store. The kick is as above. |
| From the relays' replay | If a relay dies too, speech that was confirmed as saved is in no part. |
| It needs none | Chosen. The part before has finished every block that begins in it, since it could see past its own end. |

A part is cut 340 ms after its end, so the next 69 ms have nearly always come. The aligner lays them out with a copy of its cursor. They come again in the next part, and
if they are the same the encoder just goes on. A failover, a kick and a late packet are then one case: the samples differ, so it is primed anew.

- Only a speaker who is still on air 69 ms after the part's end is in its lookahead.
- A packet in a part's first 69 ms that was not foreseen may be cut short in the mix. It gets no receipt, so it is saved in its speaker's track.
- The encoder is primed with the mirror image of its first blocks. We expected silence to pass for an attack, and bring a short window that does not fit the frame before. We did not try it.
- A successor's limiter starts at rest. If the room is being limited just then, the overlap fades from one gain to the other. That is not tested.

## What we measured

The worst sample, out of 32,767, with a new encoder or mixer for each of 16 parts:

| | one encoder | a new one each time |
|---|---|---|
| Three steady tones, against the input | 6 | 7 |

| two tones through Opus, against one mixer; audio replayed before the seam | 115 ms | 215 | 315 | 515 |
|---|---|---|---|---|
| | 1,259 | 84 | 7 | 6 |

## A wrong guess

We thought that AAC was the whole seam. The first test through a whole room was off by a fifth of a tone's amplitude, and that was Opus: its decoder predicts from the last
packets, and a successor had 115 ms of them. FLAC rooms had the same fault, and no test listened for it. A successor now asks for 315 ms.

## The libraries

No option sets an encoder's sample format, and a frame's channel layout lies at another place in each release. The format is found from the offset of the option `ar`, and
the frame is allocated as a picture. `TestTheCodecEncodesALadderWithEachFFmpegThatIsInstalled` passed with FFmpeg 5.1, 6.1, 7.1, 8 and 9 (`FFMPEG_LIBRARIES` names further folders).
