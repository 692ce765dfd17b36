# An encoder's two tracks

**Rule in force:** the edge moves each track of an RTMP encoder up to the present on its own. The track's sender reports move by as much, so the relay still knows how old its samples may be.

## The problem

A phone's app often counts samples and frames for its timestamps. A call or a change of headset stops the microphone while the camera goes on, and the sound's timestamps are then behind for good.
The edge's timeline had one run of late samples for both tracks, which each prompt picture ended, and it could only move both together.

A script stood in for the phone, at 15 pictures a second. No real phone was run.

| | before | now |
|---|---|---|
| the microphone pauses for 2 s | no sound again | whole after about 0.2 s, and 8 ms from its picture |
| for 0.5 s | 67 to 69% of the sound, 0.5 s ahead of the picture | whole, and 23 ms from its picture |
| the camera pauses for 6 s | no picture again | whole from the next keyframe |

## The design

Each track has its own epoch, which is its quickest arrival, and is late by that. So an encoder whose pictures have always come a second after their sound is not moved, and the relay keeps it in step as before.

Both tracks share one TCP connection. A lag that only one has is therefore not the link's, and needs no 2 s in which the link might recover.

| a track is moved if it stays | for | why |
|---|---|---|
| 200 ms late | 2 s | The link may be draining a backlog. This is the earlier rule. |
| 120 ms behind the other | 200 ms, and five samples | The mix begins to miss it. The wait tells a pause from a backlog that comes in one burst. |
| 60 ms behind the other | 2 s | It is out of step, but an encoder's jitter can look alike for a moment. |

A move never makes a sample seem younger. The reports of a track run ahead by all that it was moved, until a ping [rules out a queue](bugs/a-pause-delayed-every-later-unmute.md). The other track's unmutes take no longer for that.

## Options that lost

These were reasoned, and not built.

| option | why not |
|---|---|
| One epoch for both tracks, and move whichever is behind | A camera whose clock is fast, or whose queue drains, would make the sound seem late. Each step of the sound is heard. A track that runs ahead now changes only the video's reports. |
| Move a track at its first sample after a silence | An audio thread that stalls delivers its buffer in one burst, which would then be placed over the next speech. |
| 60 ms as the limit for a lag of both tracks | A mobile link's delay swings by more, and each swing would leave a gap and then a cut. |
| Give both tracks the longer queue in their reports | After a pause of the camera, speech would wait as much longer at each unmute. |
| Resample a slow sound clock | It needs a control loop in the codec's process. At 0.5% the edge leaves a gap of 60 ms about every 15 s, and real crystals are fifty times better. |

## What other inputs showed

The same script then played other mishaps against the real programs. Two went wrong.

- **After a pause of 20 or 40 s, the picture stopped for 1.5 s in two runs of five.** The first sound to return is dated at the pause's start. The mixer forgets a stream 15 s after the capture of its last packet, and so dropped the stream with its decoder. It now goes by the later of the two tracks.
- **A camera whose clock was 3% fast left a gap of 60 ms in the sound every 3 s.** The mixer places both tracks by the quicker, so the sound went along with the picture, and fell back at each trim of the video's reports. After the first such trim, the reports now stay up to 30 ms ahead of the drift. The sound was then whole, and 1 ms from its picture.

A sound clock that was 1% slow left a gap of 60 ms every 8 s, and was at most 98 ms ahead of its picture. A camera that gave a fifth fewer frames than it counted had 13 of 15 shown, 0.1 to 0.2 s early.

## What it costs

The first 0.2 s after a pause are late, and so are only in the speaker's track. A track that is slow by degrees counts as queued, as a whole encoder did before, so its unmutes take longer and longer.

## Tests

instep_test.go in internal/rtc/speaker plays pauses of 0.1 to 90 s, clocks that are up to 1% off, and queues, on a clear and a jittery link. `TestSoundThatCatchesUpAloneTakesNothingFromUnderAMute` in e2e fails if the reports do not move with the track.
