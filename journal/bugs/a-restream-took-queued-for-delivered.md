# A restream took what its socket had queued for delivered

**Found by** an independent test of the clients and connectors.

**How it showed.** FFmpeg, paused for 6 s across its edge's SIGTERM or the room's end, never got the last 2.3 to 2.5 s.
A destination that read at half speed was 25 to 49 s behind, and listed as `live`. When it was at last called slow, the old connection went on beside the new, and timestamps stepped back by 49.6 s.

**Cause.** Linux grew the send buffer to megabytes, so no write waited. The edge then closed the socket with that queued. The kernel either discarded it at the destination's next acknowledgement, or delivered it long after.

**Fix.** The socket takes no more while 16 KB are unsent, so the sender sees the lag. At a hand-over and at the end, the sender closes only its own half, and waits for the destination to hang up. Any other close resets the connection, also that of a killed edge.

That alone still lost 4 s at a SIGTERM. The heartbeats stopped at the signal, so the edge was declared down while it waited, and its successor began at the live end. They now go on until the hand-over is done.

**Not chosen.** A successor could resume from what `SIOCOUTQ` shows as taken. But it can begin only at a keyframe, and would repeat or skip the rest of a segment.

**Cost.** A destination can keep an edge from stopping for 7.5 s, and not 5. It serves viewers meanwhile. At first it did not, and one stalled destination kept a lone edge's viewers out for 11 s at a restart. A destination that ignores the end of its input delays a hand-over by as long. At first that was 10 s, after which the successor skipped 11 s to live, as an independent test found. A lag in the destination's own buffers is still not seen.

**Test.** internal/rtmp/restream/backlog_test.go, and `TestASignalledEdgeWaitsForADestinationThatIsBehind` in e2e.
With twelve cells on three cores, that failed one run of four. Its FFmpeg listens again only after a restart, the successor's retries reached it 6.4 s later, and the stream was then over 10 s behind and skipped.

**Role.** Edge.
