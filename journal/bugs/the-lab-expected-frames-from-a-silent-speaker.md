# The lab expected frames from a speaker who sent none

**Found by** `tunnels.yaml`, which broke "back within 3 s" as a sender, as a listener and in the feed.

**The wrong guess** was that phones came back late. They do not. On e6d77022, with 80 and 110 rooms, we timed the first picture after each stall where the cameras were on:

| first picture, after the stall's end | cases | median | worst |
|---|---|---|---|
| its place in the feed | 271 | 0.05 s | 0.95 s |
| at a listener | 321 | 0.2 s | 1.06 s |
| from another speaker | 321 | 0.2 to 0.4 s | 0.72 s |

**Cause.** The clause demanded some frame in the 3 s. It dates from before mutes of video, when a camera always ran. `tunnels.yaml` mutes video, and its speakers talk half of the time. In each of the five breaches of the first run, the sender's video was muted, or was about to be, and the sender said nothing for the 3 s. No server can pass that without breaking `absent`.

**Fix.** The clause is unchanged while the sender's video counts, and for a sender who talks in the last of the three seconds. Otherwise it waits for their next three frames, of which one must arrive within 400 ms of the third. A silence that lasts into the next stall, or until either speaker goes off air, shows nothing.

| option | verdict |
|---|---|
| Judge no speaker whose video is muted. | It would pass a speaker whose audio never comes back. |
| Demand one of the frames that were captured in the 3 s. | It would fail a speaker who is back after 2 s and spoke only in the first. |
| Demand the very next frame. | A link may lose a talk spurt of one packet, which nothing then repairs. |

The same records showed [a real fault](audio-stayed-choppy-after-a-stall.md), which this clause cannot see.

**Test.** `TestASpeakerWithMutedVideoMustBeBackWithTheirNextWords` in internal/lab/check.

**Role.** Tests.
