# RTMP, out and in

**Rule in force:** edges do both. A restream reads committed parts, and its sender is named in a record of its own. For an encoder, its edge is an ordinary speaker of the room.

## The library

gortmplib 1.0.1 does the handshake, and writes chunks and AMF. Its readers [lacked too much](bugs/legal-rtmp-was-dropped.md). 1.0.7 needs versions of two other modules that could not be had. Their difference showed two faults to keep clear of:

- AMF's nesting has no bound, so we parse no command of over 16 KiB.
- A continuation chunk gets an extended timestamp of 0. A successor that connects after 4.6 hours of a show would hit that with its first keyframe. So the one-chunk configuration carries the large timestamp.

Its `Client` and `ServerConn` were read, and not used. Their errors print the peer's whole command, key included. The client takes any command of under three values for an error, and any stream id but 1.
The server can refuse only with "authentication failed". The commands of a publication are about 150 lines.

## Out

| question | options | chosen |
|---|---|---|
| Who sends? | The room's mixer has the bytes, but its death would cut the connection, and it holds parts that are not committed. An edge has only committed ones, a cache, and a way to the internet. | an edge |
| Where is the key? | In the seats it would go to every relay and mixer, and be one forgotten line from a signal. | A key of its own, written in the seats' transaction, and encrypted. The seats list only ids |
| Who chooses the edge? | Control's planner would need one more kind of post. | Edges, by rendezvous hashing and a compare-and-swap. Each waits 500 ms for each that ranks before it |
| Where does a successor start? | Recording progress is a write a second for each destination, and the dead sender may have sent more. | Past the head that it reads after its claim. Only a clean stop records a place |
| How does a sender learn that it is out? | A watch may lag, and an edge that is cut off from the ledger still borrows heads from other edges. | It reads its record before each part, in batches of up to 100 |

An edge's death therefore leaves a gap: 2.5 to 3.4 s in five runs, of which 2.25 s is the wait for its heartbeats. A drain left none.

## In

| question | options | chosen |
|---|---|---|
| Which role? | A relay's death would cut the encoder off. Control holds the ledger. Mixers have no public port. | an edge |
| How to the relay? | By WHIP it has no standby. `internal/rtc/speaker` already moves between two relays. | the speaker, with real samples |
| Transcode the video? | That would remove B-frames and give keyframes on request. It was not built: a decoder and an encoder for each would be about a real room's cost, on a node that admission does not count. | No. B-frames are reported, as for WHIP |

Two things that a WHIP encoder does not have:

- **Its audio waits for its video,** by about 2 s with x264's defaults. The relay let audio through at once after an unmute, so muted or backstage speech would have gone on air.
  Dropping it at the edge would race the relay's own news of the change. So the offer says `muxed`, and the relay holds both kinds to `encoding_ms`.
- **It follows a move.** Relays took every connection without slots for one that cannot, so a drain would have waited for the show's end. They now go by whether it names a client.

## Figures

A cell of nine nodes, a publisher and a sink on three shared cores of a busy virtual machine. The encoder sent 720p30 at 2.5 Mbit/s, with AAC at 44.1 kHz; the feed had 1.5 to 2 Mbit/s.
CPU is from the threads' `schedstat`, in three windows of 4 s in each of two runs.

| the edge's cores | first run | second run |
|---|---|---|
| idle | 0.016, 0.016, 0.014 | |
| one encoder | 0.066, 0.057, 0.056 | 0.053, 0.062, 0.051 |
| its codec, of 33 MB | 0.028, 0.025, 0.025 | 0.024, 0.028, 0.026 |
| and one restream | 0.067, 0.071, 0.072 | 0.070, 0.065, 0.070 |
| and eight | 0.105, 0.116, 0.115 | 0.094, 0.087, 0.084 |

| | first run | second run |
|---|---|---|
| From a frame's time in the feed to the destination, at p50 and p99 | 1.17 s, 1.29 s | 1.16 s, 1.25 s |
| From an encoder's connection until it may send | 137 ms | 162 ms |
| A keyframe, from the encoder to another speaker, at p50 of 22 | 25 ms | 25 ms |
| The slowest of those | 805 ms | 292 ms, which was the listener's first; then 30 ms |
| A frame's time in the feed, less that of its sending | | -31 ms |
| The slowest of 100 calls to add, list, remove, and make a key | 27, 8, 31 and 17 ms | |

Not tried: OBS, a hardware encoder, a real platform, HE-AAC, a lossy link from the encoder, and the calls in a full cell.

A wrong guess: a restream seemed to lose its last two frames. The test took a thin room for 15 frames a second, and it has 5.
