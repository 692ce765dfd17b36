# A picture that was turned off came back

**How it showed.** From 2 to 6 s after "Turn camera off" or "Stop sharing", the other speakers saw the last frame again for about 3 s, under the words "camera off".
That was 9 tries of 13.

**The cause.** A client shows video that signaling has not announced, so that a camera can be turned on while control is down. It took any frames that
were less than 3 s apart for one run of video, and a run that went on for 1.5 s after the `video_off` for live video.

The frames were not late ones, as we first guessed. A Chromium that gets no video sends a PLI every 3 s, and the relay answers with all that it holds since the
last keyframe. These are a listener's figures after one `video_off`:

| ms | frames decoded | keyframes | PLIs |
|---|---|---|---|
| 152 | 103 | 5 | 2 |
| 3,151 | 125 | 6 | 3 |
| 6,153 | 147 | 7 | 4 |

So whether the picture came back depended on whether two looks at the statistics were just under or just over 3 s apart. One repeat took 600 ms.

**The options.**

| | for | against |
|---|---|---|
| Never show video that signaling calls off | The simplest. | A camera that is turned on in an outage of control stays unseen, though the speakers' path must wait for nothing. |
| Only stop the relay's repeats | It saves their bytes. | Frames that were held up on a TCP link would do the same. |
| **Demand steady video** | It holds whatever sends the burst. | Video that signaling has not announced shows after 3 s, and not 1.5 s. |

**The fix.** Such video must have run for over 3 s with no gap of over 1.2 s. A repeat covers at most the 2 s between a browser's keyframes. While it is shown, the tile does not
say "camera off". After a `camera_on`, the picture also waits for a frame that is decoded later, since the video element still holds the one from before the pause.

**The tests.** `web/test/seats.js` tries bursts of several lengths and distances. `TestAPictureThatWasTurnedOffStaysOffUntilVideoRunsAgain` does so in Chromium.

**Role.** Clients.
