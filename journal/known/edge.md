# Admitted faults: edges

| row | what | outcome | evidence |
|---|---|---|---|
| K14 | A dying relay loses its last instant. | not examined | docs/limits.md still has it. |
| K16 | A lost ledger takes its last seconds of speech. | not examined | docs/limits.md still has it. |
| K34 | An edge that is cut off serves stale playlists. | no bug | It answers 503: `TestAnEdgeThatHasLostItsSourcesSaysSoAtOnce`. The sentence in docs/operating.md was wrong. |
| K61 | A download through another cell ends if its upstream dies. | fixed | [It goes on at another edge](../bugs/a-far-download-waited-for-a-silent-edge.md). That of a live room whose file has grown still ends, with an error. |
| K85 | A death of a WHIP encoder's relay stalls viewers, and an edge's leaves a gap of 3 s in restreams. | not examined | Only [a SIGTERM](../bugs/a-sigterm-cut-a-restream.md) and [a pause](../bugs/a-paused-edge-restreamed-old-frames.md) were mended. A successor cannot know what a dead edge has sent, and must not step back. |
| K86 | Changes in a full cell miss 50 ms at p99. | not examined | docs/control.md has the figures. |
| K108 | Shaka misplaces the segments of formats 1 to 5. | limit | [The cause is in their bytes](../bugs/shaka-showed-no-live-frame.md), and a saved segment never changes. |
| K110 | `tls: bad record MAC` as stores' writes time out. | no bug | A plain Go server whose write deadline has passed gives its client this error, in three requests of three: TLS has counted a record that was never sent, so its closing alert does not verify. The write fails either way. It was not traced in a cell. |
