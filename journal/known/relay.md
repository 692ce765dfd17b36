# Admitted faults: relays

| row | what | outcome | evidence |
|---|---|---|---|
| K1 | A relay that misses a mute and its unmute saves nothing of the next 3 s. | known issue | [Fixed for a stalled link's backlog](../bugs/a-relay-missed-a-return.md), once the relay has heard. Not for what arrives promptly while it is cut off. `go test ./internal/store -run ItsRelayMissed` |
| K2 | A feed once lacked 600 ms that its track has. | known issue | The run was starved, and was not repeated. By reading only. It is listed, with no test. |
| K3 | Going on air drops about a round trip of sound. | known issue | `TestTheFirstSoundAfterAnUnmuteIsSaved`. [The larger loss after a stall](../bugs/a-swollen-rtt-condemned-speech.md) is fixed. |
| K6 | A room's last 1.4 s may be saved nowhere. | known issue | `Keeper.End` gives them up on purpose, and docs/tracks.md still says so. By reading only. It is listed, with no test. |
| K7 | Speech that reaches a relay after an exit is not saved, nor what a relay without its post forwards. | known issue | Fixed in part, [for mutes and backstage](../bugs/speech-that-a-mute-overtook-was-lost.md) and [for a lost post](../bugs/a-relay-left-a-stalled-speaker.md), and [for kicks and leaves](../bugs/speech-that-a-kick-overtook-was-lost.md). `EndOfABacklogThatIsCutShort` shows the rest. |
| K8 | A relay's watermark passes what it has dropped itself. | not examined | Three causes are fixed: [read errors](../bugs/a-passing-read-error-lost-speech.md), [failed syncs](../bugs/a-failed-sync-was-only-logged.md) and [bursts](../bugs/a-burst-overran-a-history.md). A log that is out of both memory and disk was not tried. |
| K9 | Video that a relay sheds is saved nowhere. | known issue | [One fix was tried, and taken back](../bugs/shed-video-is-in-no-track.md). |
| K15 | Speech that nothing dates after an unmute is dropped. | limit | A link that stalled under the mute delivers the same packets at the same times. `NothingDates`. The next mute no longer drops what is still held. |
| K17 | Two muted packets were saved, behind queues of seconds. | known issue | Not repeated. [A sender's backlog](../bugs/a-senders-backlog-passed-for-new.md) would explain it, by inference alone. By reading only. It is listed, with no test. |
| K18 | 4,000 rooms broke `absent` and `content` on one machine. | known issue | It needs many machines. By reading only. It is listed, with no test. |
| K19 | A sender that stalls across an unmute is heard from under it. | fixed | [Its pace now shows the backlog](../bugs/a-senders-backlog-passed-for-new.md). |
| K20 | An encoder that is slower than it states shows video from under a mute. | limit | [Nothing else shows its delay](../bugs/a-delay-inside-a-sender-let-a-mute-out.md). A stated one now holds for `video_off` too. |
| K21 | A relay that nothing reaches goes on forwarding. | limit | It cannot tell a cut that hides a kick from an outage of control, through which speakers must talk on. By reading only. |
| K22 | A frame was sent 1.02 s after `mute_video`. | fixed | [The cause is inferred](../bugs/a-kicked-speaker-was-retransmitted.md). `backstage.yaml` has since passed in one valid run, at seed 1. |
| K25 | One picture ran backward. | known issue | By reading only. It is listed, with no test. |
| K26 | Sound runs backward if a sender's clock steps back at a move. | known issue | By reading only. It is listed, with no test. |
| K33 | A queue on a first connection, or a step of a clock, mixes a speaker out of step. | not examined | Only [a second device's track](../bugs/a-second-device-was-dated-by-the-first.md) is fixed. |
| K37 | A queue that lets ICE answers pass lets muted speech out. | limit | Fixed if it drains, and [for FFmpeg's interleaving](../bugs/a-delay-inside-a-sender-let-a-mute-out.md). `TestAQueueThatStandsInASenderLetsOutNothingFromUnderAMute` shows the rest. |
| leads 1 to 3 | A full inbox, a passing read error and a failed sync lose speech. | fixed | [The inbox](../bugs/a-full-inbox-was-vouched-for.md), and the two under K8. |
| a change of relay | One frame of audio is lost as its speaker moves. | known issue | Not traced. One run of `stalls.yaml` lost the last frame before a move, at a relay that had just lost and regained the room. |
