# Admitted faults: edges

| row | what | outcome | evidence |
|---|---|---|---|
| K14 | A dying relay loses its last instant. | not examined | docs/limits.md still has it. |
| K16 | A lost ledger takes its last seconds of speech. | not examined | docs/limits.md still has it. |
| K34 | An edge that is cut off serves stale playlists. | no bug | It answers 503: `TestAnEdgeThatHasLostItsSourcesSaysSoAtOnce`. The sentence in docs/operating.md was wrong. |
| K61 | A download through another cell ends if its upstream dies. | fixed | [It goes on at another edge](../bugs/a-far-download-waited-for-a-silent-edge.md). That of a live room whose file has grown still ends, with an error. |
| K85 | A death of a WHIP encoder's relay stalls viewers, and an edge's leaves a gap of 3 s in restreams. | limit | By reading only. The stall is [a wait for a relay that may be paused](../bugs/a-short-pause-left-an-encoder-out.md), within a failover's 3 s. A successor cannot know what a dead edge has sent, and must not step back. [A SIGTERM](../bugs/a-sigterm-cut-a-restream.md) and [a pause](../bugs/a-paused-edge-restreamed-old-frames.md) are mended. |
| K86 | Changes in a full cell miss 50 ms at p99. | not examined | docs/control.md has the figures. |
| K108 | Shaka misplaces the segments of formats 1 to 5. | limit | [The cause is in their bytes](../bugs/shaka-showed-no-live-frame.md), and a saved segment never changes. |
| K110 | `tls: bad record MAC` as stores' writes time out. | no bug | A plain Go server whose write deadline has passed gives its client this error, in three requests of three: TLS has counted a record that was never sent, so its closing alert does not verify. The write fails either way. It was not traced in a cell. |

## Leads about encoders, restreams and media that gets out

| what | outcome | evidence |
|---|---|---|
| Muted media crosses relays, and backstage media reaches a demoted listener. | fixed | [One predicate decides](../bugs/repairs-did-not-check-the-listeners-right.md). |
| A repeated unmute interrupts a speaker who is backstage. | fixed | `TestARepeatedUnmuteInterruptsNobodyBackstage` |
| A picture from before `camera_on` is shown or saved. | fixed | [Relays enforce the pause](../bugs/a-queued-encoders-paused-video-was-saved.md). |
| A replaced encoder's speech is saved after the takeover. | fixed, but for a known issue | [A new standby asks the primary](../bugs/a-replaced-encoder-came-back.md). |
| One frame a second, or AAC at 8 kHz, is not mixed. | fixed | [Bursts are paced](../bugs/an-encoder-that-sent-bursts-was-left-out.md). |
| An encoder that falls behind once, or whose clock is slow, leaves the feed. | fixed | [It is moved up to the present](../bugs/an-encoder-never-returned-to-the-feed.md). The slow clock is by reading. |
| Several PPS, many slices, short NAL lengths, odd chunks, and panics in a reader. | fixed | [Legal RTMP is carried](../bugs/legal-rtmp-was-dropped.md). |
| A restream can reach the service's public addresses. | fixed | `TestTheServicesOwnHostsIncludeItsPublicOnes` |
| Video that is stamped 3 s ahead of its sound freezes in the feed. | not examined | With 2 s, its track was whole in one run. The feed was not read. |
