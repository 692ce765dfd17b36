# Every keyframe stands alone

**The rule.** A speaker's relay makes each H.264 keyframe open with a packet that has all that a new decoder needs, and gives every frame a
capture time that rises with its sequence number. Nothing after that point knows how the sender refreshes its picture (`internal/media/avc`).

## The problem

A keyframe was "a packet with an SPS". That is how browsers send, and it is one of several legal ways. An encoder that sent its parameter sets once was never
seen again after an unmute. Sets in a frame of their own broke the mixer's chain, a 51st slice refused the frame, and B-frames were refused outright.
Four readers start at keyframes: listeners, the standby, a new mixer, and saved tracks.

## Parameter sets

| option | |
|---|---|
| Each reader remembers the sets | A reader that starts after a mute or a failover has never seen them. They would need a channel of their own to all four. |
| The relay inserts a packet | It would have to renumber a stream that is still being repaired. The keyframe's first packet may itself come late. |
| **The relay wraps the keyframe's first slice with the sets** | The packet keeps its number, so histories, the log and the trunk are unchanged. A listener's slot, which numbers its own packets, sends it as two. |

Only the third was built. A sender counts as regular until it shows otherwise, and a regular sender's packets are never touched. A missing SPS shows nothing
by itself, as it may have been lost: a test makes each packet of a stream late in turn, and finds none changed.

## Recovery points

The mixer starts at the latest recovery point from which the picture is already whole, so a new codec shows no sweep. Until then the tile is empty.

- A decoder that starts at an open GOP meets B-frames whose references it lacks. With `err_detect=explode` it refused them, and lost the picture at every keyframe. Such a decoder now runs without that.
- A browser starts only at an IDR picture. A listener who starts at a recovery point first gets a grey one, which the relay writes from the SPS at one byte a macroblock. Chromium then decoded 379 of 379 frames, with one keyframe and no request.

## B-frames

Their timestamps run backward, and the bounds on capture time and the aligner both assume that they don't. Teaching each was not tried. The relay gives a frame
the timestamp of the picture that a decoder *yields* for it, so the mixer shows the decoder's output as before. The record keeps the true timestamp too.

**Chromium does not play them, and we could not make it.** It decoded 46 of 602 frames and asked for 68 keyframes in 12 s. Our guess is that its receiver rewrites the SPS to say that nothing
is reordered. Repeating the SPS as FU-A fragments, which it does not parse, made it worse: it drops such a packet ("SPS id out of bounds: -1"), and decoded none.
That was taken out. The speaker is [told](problems.md) instead, while anyone watches.

## Long GOPs

OBS and FFmpeg ignore requests, and default to 250 frames. Three bounds assumed a sender that answers:

| bound | was | is |
|---|---|---|
| the relay's hold on the last keyframe | 8 s | 14 s, for an encoder only. A mixer that is over 4 s late still gets only 8 |
| a new decoder's work | all at once within its share, or nothing until the next keyframe | as many parts as it takes, with the tile empty meanwhile |
| frames since a keyframe | the picture froze at 600 | the oldest make way, and a running decoder goes on |

With FFmpeg's default GOP at 720p and 30 frames/s, a mixer that was killed 15 s into the show cost 7 of the feed's frames (one run).
After an unmute nothing can help: the frames that the next ones refer to were muted.

## Slices

The limit of 50 units was a library's. The real cost is that each slice may cover the whole picture, so the limit is now on slices times macroblocks: 512 at 1080p.
