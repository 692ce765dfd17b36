# Admitted faults: edges

| row | what | outcome | evidence |
|---|---|---|---|
| K14 | A dying relay loses its last instant. | limit | What only a dead process held is nowhere. The length of that instant is a choice. `go test ./internal/relay -run TestTheLastInstant` shows it. |
| K16 | A lost ledger takes its last seconds of speech. | limit | The disks that survive are the same with and without a last kick. `go test ./internal/store -run OutlastsTheLedger` shows it. |
| K34 | An edge that is cut off serves stale playlists. | no bug | It answers 503: `TestAnEdgeThatHasLostItsSourcesSaysSoAtOnce`. The sentence in docs/operating.md was wrong. |
| K61 | A download through another cell ends if its upstream dies. | fixed | [It goes on at another edge](../bugs/a-far-download-waited-for-a-silent-edge.md). That of a live room whose file has grown still ends, with an error. |
| K85 | A death of a WHIP encoder's relay stalls viewers, and an edge's leaves a gap of 3 s in restreams. | limit | By reading only. The stall is [a wait for a relay that may be paused](../bugs/a-short-pause-left-an-encoder-out.md), within a failover's 3 s. A successor cannot know what a dead edge has sent, and must not step back. [A SIGTERM](../bugs/a-sigterm-cut-a-restream.md) and [a pause](../bugs/a-paused-edge-restreamed-old-frames.md) are mended. |
| K86 | Changes in a full cell miss 50 ms at p99. | known issue | By reading only, and with no test. docs/control.md has the figures. |
| K108 | Shaka misplaces the segments of formats 1 to 5. | limit | [The cause is in their bytes](../bugs/shaka-showed-no-live-frame.md), and a saved segment never changes. |
| K110 | `tls: bad record MAC` as stores' writes time out. | no bug | A plain Go server whose write deadline has passed gives its client this error, in three requests of three: TLS has counted a record that was never sent, so its closing alert does not verify. The write fails either way. It was not traced in a cell. |

## Other rows

These were settled by reading the manual and the journal. None of the original runs was repeated. "No test" means a line under [the issues that have none](../../docs/known-issues.md#seen-with-no-test-yet).

| row | what | outcome | evidence |
|---|---|---|---|
| K62 | The tutorial's viewer once showed no current picture. | known issue | No test, and no known cause. |
| K79 | The 400 ms hold only on links of up to 40 ms. | limit, and known issue | No server can undo a link's own delay, so some bound is forced. That it must be as low as 40 ms is not shown: see K80 and K96. |
| K80 | Browsers miss 400 ms across an ocean. | known issue | No test. |
| K81 | Far trunks have no congestion control, a cut region's seats time out, and nobody returns to a revived site. | known issue, and limit | No test. The timeout is the limit: control cannot tell a speaker behind a cut from one who has gone. |
| K82 | A queue or a long round trip keeps a speaker out of the feed. | limit, and known issue | A queue at a join [looks like a late start](../../docs/limits.md#capture-times). The bounds of 520 and 550 ms have no such proof, and no test. |
| K83 | Stock hls.js stays behind, and keeps its edge while offline. | limit | The player chooses its position, its rate and when it asks. docs/viewers.md names the setting. |
| K84 | The watch page is 6 s behind on a narrow link and busy cores. | known issue | No test that is expected to fail. |
| K96 | A browser's video misses 400 ms at 5% loss. | known issue | Already listed, with a test that was not run again. |
| K97 | A narrowing downlink loses 0.3 s of audio. | known issue | Already listed. `go test ./internal/relay -run TestADownlinkThatNarrows` shows it. |
| K98 | A busy camera is slow to follow a link. | known issue | As K96. |
| K104 | New keys are `unavailable` while several cells upgrade. | known issue | Only from format 6. No test that is expected to fail. |
| K109 | No run shows that a drain on SIGTERM keeps the time limits. | not examined | Reading cannot settle it: it needs a run of `scale-in` that is not starved. |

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
