# An RTMP encoder's video from under `video_off` was saved, behind a queue

**Found by** an independent test of the clients.

**How it showed.** The encoder's link had a standing queue of 6 s. After `camera_on`, 89 pictures from before it were in the track.

**Cause.** The edge moves late media up to the present, and its sender reports say by how much. Relays read those for a mute. A pause was judged only by mixers and stores, by the moved times.

**First fix.** For such a connection the relay dropped video that may be from before the end of the speaker's last pause. It takes that time from the ledger, so it holds at a relay that missed the pause, or got the room later. A pause that the encoder's own arrival ended does not count, so that its first keyframe is shown.

To judge every pause by a packet's slack was weighed. That would leave out the mix and the listeners, and cost every browser its first keyframe.

A second independent test broke that. A relay that missed `camera_on` knew no end of the pause, and 3 s were saved. By reading, the same held for the moment before any relay hears of it.
In virtual time, a WHIP encoder, a Go speaker with prompt audio and a client whose encoder takes 0.9 s were not gated at all. And timestamps that stand still across `video_off` date paused video before the pause.

**Fix.** A pause had a weaker mechanism than `mute_video`, and now it has the same. `Seats.WithholdsVideo` is true under either, unless the `video_off` said `stopped`. Relays drop the video meanwhile, and treat the end as an unmute.
The end counts in `VideoUnmutes`, with which a relay marks each packet. So mixers, stores and the other relay know what was taken by a relay that had not heard of it, with no clock. The first fix is deleted.

| weighed | why not |
|---|---|
| Gate only open pauses at the relay | A relay can miss both changes. |
| Judge pauses by a packet's slack | Copies and restarted logs have none, and it covers neither the mix nor listeners. |
| Only for encoders | Any client's encoder may be slow, and says so in the same `encoding_ms`. |

The other changes were read for the same gap. An unmute, `on_stage` and `go_live` open a new stream, and `unmute_video` has the count, so what a relay takes before it hears of one is never judged as new.

**Cost.** After `camera_on`, a sender that did not say `stopped` waits for its `encoding_ms`, 200 ms and a keyframe, which the relay asks for. So does an encoder that takes over a seat whose video was left off in that way. Our pages say `stopped`.
Other speakers no longer get video that is off. Video from before the pause that a stall delivers after it needs [proof of its age](speech-that-a-mute-overtook-was-lost.md), and at most 3.75 MiB of it are held. No format changes.
`BenchmarkRoomsPerCore`, alternately on a shared machine, gave 165, 151 and 152 rooms before, and 186, 172 and 167 after. So no cost shows above the noise.

A relay that hears of `video_off` and misses `camera_on` now loses the video until it does, as [after any mute](a-relay-missed-a-return.md). An independent test lost 9.3 s of a WHIP encoder's in a cut of 12 s, where the earlier build lost none.
To log paused video and leave it to the air log would save that. It was not built: timestamps that stand still date such video before the pause, so it needs a mark of its own in the log.

**On the real programs,** stock FFmpeg had its video off from second 10.7 to 12.7 of its film, roughly. The track had 0 to 10.4 and all from about 16 on: on a clean link, through a stall of 9 s, and behind a queue of 6 s that later drained. The last lacked 0.2 s more, at second 4.4.

**Test.** `go test ./internal/relay -run 'APause|HadStoppedPasses'`, and `TestVideoThatARelayTookBeforeItHeardOfCameraOnIsKeptOnlyOnProof` in internal/room.
The model relays in the tests of mixers and stores now mark video with the count, as real ones do.

**Role.** Edge.
