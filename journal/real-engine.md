# Where do the real codecs run?

**The rule:** in a sandboxed process for each room, `kitecodec`, which is told exactly what each frame holds. It began with OpenH264, as below,
and [now loads FFmpeg's libraries](codec-libraries.md), which also has today's costs.

## The problem

Real rooms need H.264 decoded and encoded, and no encoder for it is written in Go. Every
one that exists is C, and we feed it bytes from strangers. A crash or a hang must cost
at most one room's picture, briefly; `kiteline` must stay one static binary; and a real
room must go through the same aligner, commit and failover as a synthetic one.

## The options

| | why not, or why |
|---|---|
| cgo or purego in the mixer | One crash ends 2,000 rooms, and a hang cannot be interrupted. Either one also links the binary dynamically. |
| The `ffmpeg` command for each room | It is isolated, but it keeps its own time. We could not say which input frame went into which output frame, which is what the seat promise rests on. |
| A small process of ours for each room, with OpenH264 | Chosen. The mixer says exactly what each frame holds. |

Only the third was built. `kitecodec` loads OpenH264 at run time through purego, so
it needs no compiler and no headers, and a machine without the library simply takes no
real rooms. Opus, G.711 and FLAC are Go, and stay in the mixer; so a room keeps its sound
whatever the video codec does.

## Pictures that are not decoded yet

The aligner wants to decode each frame as it comes and to hold the result. Sending pixels
back from the child would cost 350 KB a frame. Instead a "decoded picture" is only a link
in a chain of compressed frames that leads back to a keyframe. When a picture is to be
shown, the encoder sends the child the links that it has not had. This gave three things
for nothing:

- A late frame is still decoded, because it is on the way to the next.
- A new child, after a crash or a refused commit, catches up from the same chain.
- The aligner's interface did not change.

The child names each camera before it decodes that camera's frame. If it then dies or is
silent for 1 s, that camera is shut out for 4 s, twice as long each time, and the part is
made again. If two children in a row fail, the part is filled with keyframes of an empty
stage that were encoded when the mixer started. The numbers never skip.

## Wrong guesses

- We first called the codec from the mixer's round, as the synthetic engine is. A part
  takes about 95 ms, and the room's lock holds up the trunk that all rooms share. A cut now
  yields a draft, which a real room encodes on a goroutine of its own.
- We had the relay ask browsers for a keyframe every 3 s, so that a successor could always
  be replayed one. That broke the relay's rule of asking only when someone is stuck. Our
  client sends one every 2 s unasked, as broadcast encoders do.

## The price

`go test ./internal/media/real -bench SixCameras`: six 360p cameras of moving test
pattern into 720p at 15 frames/s and 1.8 Mbit/s take **0.19 cores** (one run of 20 s, on a
2.3 GHz Xeon that was busy with other work). A plain x264 composite of six takes 0.4 to 0.8.
That is not like for like: OpenH264 makes Constrained Baseline, which needs more bits for the
same quality.

FLAC at 48 kHz is dear for viewers, several hundred kbit/s while someone talks. We took it
because a FLAC frame owes nothing to the one before, so a failover leaves no seam.
