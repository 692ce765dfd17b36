# A Go speaker lost the first second of speech after every unmute

**Found by** an independent test of the clients.

**How it showed.** Nothing from the 1.0 s after an unmute was heard or saved. It is now 23 ms.

**Cause.** It shares its code with RTMP, and so said `muxed`, which applies the video's `encoding_ms` to the audio.

**Fix.** With `Config.PromptAudio`, its offer has `a=x-prompt-audio`. The relay then dates its audio by its sender reports, with no allowance for encoding.

| tried or weighed | why not |
|---|---|
| No `muxed` | In virtual time, all of a muted backlog that was written late went on air at a new relay. |
| A short `encoding_ms` | A slow encoder that sends only video would be shown from under the mute. |
| A new field in the offer's JSON | Control nodes of the last release do not know it. They pass the SDP on as it is. |

At first every Go speaker said so. A second independent test wrote its audio 700 ms late, and 33 muted packets got out. Only the program knows its delay, so by default the second is withheld again.

No default can serve both. The time of capture counts from any moment, so a program that began 700 ms earlier and writes 700 ms late passes the same values at the same times. Comparing with its video shows only a delay that the two do not share. It was listed as a limit, and that was [refuted](../refuting-the-limits.md#the-third-round).

The times at which each frame was written, and at which the unmute was heard, were weighed too. They are the same for both programs, and a write bounds a capture only from above. A gap in the writes proves nothing either, since a program may gate its frames behind its delay. Only a new interface, which takes the instant of capture, would do.

**That interface** is `Config.Epoch`, the instant from which the times count. The timestamps then go out as they are, the sender reports give the capture clock, and the offer states no delay. A timestamp from the future moves the epoch earlier, which can only withhold more. An error was weighed for that case, but a sound card that runs 0.01% fast would earn one within minutes.
On real processes, audio that was written 0, 0.7 and 1.5 s late was heard from within 0.5 s of the unmute, and none from before it. Without the epoch, the first lost its second, and the last let out 0.45 s from under the mute. `TestAGoSpeakerWithAnEpochIsHeardFromItsUnmuteAndNoSooner` shows that.

**Cost.** A program that says neither is still unheard for that second. A relay of the last release still drops the second.

**Test.** `TestPromptAudioGoesOnAirAtAnUnmuteUnlessItIsABacklog` and `TestAnEncodersOfferSaysWhetherItsAudioIsPrompt`.

**Role.** Relay.
